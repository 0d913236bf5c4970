"""`joulefed coordinator run`."""

import asyncio
from typing import Annotated

import typer

from joulefed.cli.output import ConfigOption
from joulefed.config import ReplicaConfig, load_config
from joulefed.runtime.limits import apply_daemon_limits
from joulefed.runtime.logs import configure_logging
from joulefed.supervisor.replica import run_supervisor


def run_command(
    config_path: ConfigOption,
    stop_on_stdin_close: Annotated[
        bool, typer.Option("--stop-on-stdin-close", help="Stop when the pipe on standard input closes.")
    ] = False,
) -> None:
    """Run one replica: its start gate, metadata store and partition workers."""
    config = load_config(config_path, ReplicaConfig)
    configure_logging(replica=config.name)
    apply_daemon_limits()
    asyncio.run(run_supervisor(config, config_path.absolute(), stop_on_stdin_close))
