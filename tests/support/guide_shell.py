"""A Bash shell that runs the `sh` blocks of a documentation page, with free ports for the page's own."""

import os
import re
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from joulefed.deployment.ports import reserve_ports

REPOSITORY = Path(__file__).parents[2]
END_MARKER = "end of block"


class GuideShell:
    """A context manager that ends every process of the page on exit. `mktemp` uses `directory`."""

    def __init__(self, page, directory, documented_ports):
        self.blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / page).read_text(), re.DOTALL)
        self._reservation = ExitStack()
        first_port = self._reservation.enter_context(reserve_ports("127.0.0.1"))
        self.ports = {port: first_port + 10 * index for index, port in enumerate(documented_ports)}
        search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
        self._shell = psutil.Popen(
            ["bash"],
            cwd=REPOSITORY,
            env=os.environ | {"PATH": search_path, "TMPDIR": str(directory)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        # Unlike `set -e`, this keeps the shell alive as the parent of its background jobs.
        self.run_script(f"trap 'echo \"{END_MARKER}: status $? from $BASH_COMMAND\"' ERR")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._shell.suspend()
        for process in [*self._shell.children(recursive=True), self._shell]:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        self._shell.communicate()
        self._reservation.close()

    @property
    def working_directory(self):
        return Path(self._shell.cwd())

    def run_blocks(self, block_count=1):
        """Run the next `block_count` blocks, and return their standard output."""
        script = "".join(self.blocks.pop(0) for _ in range(block_count))
        return self.run_script(
            re.sub(r"\b\d{4}\b", lambda match: str(self.ports.get(int(match[0]), match[0])), script)
        )

    def run_script(self, script):
        print(script, f"echo {END_MARKER}", sep="\n", file=self._shell.stdin, flush=True)
        lines = []
        while (line := self._shell.stdout.readline()) and not line.startswith(END_MARKER):
            print(line, end="")
            lines.append(line)
        assert line.strip() == END_MARKER
        return "".join(lines)
