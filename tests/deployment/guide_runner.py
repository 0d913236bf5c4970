"""Runs the commands of the how-to guides, with a directory and a loopback address for each machine.

`scp` copies between the directories, `systemctl` runs a unit's ExecStart, and `sudo` and `chown` have no
effect. `pip install` removes the machine from `source_directories`.
`gateway install` gets the machine's directory as `--root`. Every other command runs as written.
"""

import os
import random
import re
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

GUIDE_DIRECTORY = Path(__file__).parents[2] / "docs" / "how-to"
EXECUTABLE = str(Path(sys.executable).with_name("joulefed"))
REPLICA_NAMES = ["replica-1", "replica-2", "replica-3"]
WORKSTATION, GATEWAY = "the workstation", "the gateway"
GUIDE_HOSTS = {
    "replica-1": "192.0.2.1",
    "replica-2": "192.0.2.2",
    "replica-3": "192.0.2.3",
    GATEWAY: "198.51.100.1",
    "replica-4": "192.0.2.4",
}


def read_blocks(page, heading, language="sh"):
    section = (GUIDE_DIRECTORY / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)


class GuideRunner:
    def __init__(self, directory, substitutions):
        self._directory = directory
        generator = random.SystemRandom()
        network = f"127.{generator.randint(1, 254)}.{generator.randint(1, 254)}"
        self._machines = {f"{network}.{number}": name for number, name in enumerate(GUIDE_HOSTS, start=1)}
        self._substitutions = dict(zip(GUIDE_HOSTS.values(), self._machines, strict=True)) | substitutions
        self._daemons = {}
        self.source_directories = {}  # By machine or daemon: the source of an earlier release that it runs.
        for machine in (WORKSTATION, *GUIDE_HOSTS):
            self.reinstall_machine(machine)

    def close(self):
        for name in list(self._daemons):
            self._stop_daemon(name)

    def get_home(self, machine):
        return self._get_root(machine) / "home"

    def reinstall_machine(self, machine):
        self._stop_daemon(machine)
        shutil.rmtree(self._get_root(machine), ignore_errors=True)
        for path in ("home", "var/lib/joulefed", "etc/systemd/system"):
            (self._get_root(machine) / path).mkdir(parents=True)

    def substitute_text(self, text):
        """Return `text` with the test's values. No address outside the loopback network may remain."""
        pattern = "|".join(map(re.escape, self._substitutions))
        text = re.sub(pattern, lambda match: self._substitutions[match[0]], text)
        assert set(re.findall(r"\d+(?:\.\d+){3}", text)) <= set(self._machines), text
        return text

    def run_blocks(self, *blocks):
        for block in blocks:
            comment, *lines = block.splitlines()
            location = comment.removeprefix("# On ")
            machines = REPLICA_NAMES if location == "each replica" else [location]
            with ThreadPoolExecutor() as executor:
                for line in lines:
                    list(executor.map(self.run_line, machines, [line] * len(machines)))

    def run_line(self, machine, line, expected_exit_code=0):
        """Run one command, and return its standard output."""
        match words := self._split_line(machine, line):
            case ["chown", *_]:
                return ""
            case [pip, "install", *_] if Path(pip).name == "pip":
                self.source_directories.pop(machine, None)
                return ""
            case ["scp", "-rp", source, destination]:
                host, path = destination.split(":")
                target = self.get_home(self._machines[host]) / path
                if target.is_dir():  # scp copies into an existing directory.
                    target /= Path(source).name
                shutil.copytree(self.get_home(machine) / source, target, dirs_exist_ok=True)
                return ""
            case [_, "gateway", "install", *options] if "--root" not in options:
                self.run_line(machine, f"{line} --root /")
                self._control_unit(machine, "restart", "joulefed-gateway")
                return ""
            case ["systemctl", action, *_, unit]:
                self._control_unit(machine, action, unit)
                return ""
        result = subprocess.run(words, **self._get_process_options(machine), capture_output=True, text=True)
        assert result.returncode == expected_exit_code, f"{machine}: {line}\n{result.stdout}{result.stderr}"
        return result.stdout

    def start_daemon(self, machine, name, line):
        with (self._directory / f"{name}.log").open("ab") as log:
            words = self._split_line(machine, line)
            self._daemons[name] = subprocess.Popen(
                words, **self._get_process_options(machine, name), stdout=log, stderr=log
            )

    def _control_unit(self, machine, action, unit):
        text = (self._get_root(machine) / f"etc/systemd/system/{unit}.service").read_text()
        self._stop_daemon(machine)
        if action != "stop":
            self.start_daemon(machine, machine, re.search("ExecStart=/opt/joulefed/bin/(.*)", text)[1])

    def _stop_daemon(self, name):
        if process := self._daemons.pop(name, None):
            process.terminate()
            process.wait()

    def _get_process_options(self, machine, daemon_name=None):
        environment = os.environ | {
            "PYTHONPATH": str(self.source_directories.get(daemon_name or machine, ""))
        }
        return {"cwd": self.get_home(machine), "env": environment}

    def _get_root(self, machine):
        return self._directory / machine.removeprefix("the ")

    def _split_line(self, machine, line):
        line = re.sub("^sudo (-u joulefed )?", "", line)
        words = shlex.split(self.substitute_text(line))
        words = [f"{self._get_root(machine)}{word}" if word.startswith("/") else word for word in words]
        return [EXECUTABLE, *words[1:]] if words[0] == "joulefed" else words
