"""A cluster directory, and a copy of each bundle that runs as if on a machine of its own."""

import asyncio
import shutil
import subprocess
import sys
from pathlib import Path

from msgspec.structs import replace

from joulefed.config import ReplicaConfig, load_config, save_config
from joulefed.deployment.ports import reserve_ports
from joulefed.supervisor.directory_lock import lock_data_directory
from tests.support.in_process_cli import run_for_json

HOST = "127.0.0.1"


class Machines:
    """The replicas are killed when `stack` closes."""

    def __init__(self, directory, stack):
        self.cluster_directory = directory / "cluster"
        self._directory, self._stack, self._processes = directory, stack, {}

    async def run_command(self, *arguments):
        return await asyncio.to_thread(run_for_json, *arguments, "--cluster", self.cluster_directory)

    async def start_pilot(self, *init_options):
        await self.start_cluster(1, *init_options)

    async def start_cluster(self, replica_count, *init_options, time_scale=1.0):
        """Create a paused cluster of `replica-1` and so on. Later replicas inherit `time_scale`."""
        options = (*(f"--replica={self.reserve_address()}" for _ in range(replica_count)), *init_options)
        created = await asyncio.to_thread(run_for_json, "cluster", "init", self.cluster_directory, *options)
        for name in created["replicas"]:
            if time_scale != 1.0:
                path = Path(created["replicas"][name])
                save_config(path, replace(load_config(path, ReplicaConfig), time_scale=time_scale))
            path = self.get_replica_path(name)
            save_config(path, replace(load_config(path, ReplicaConfig), start_paused=True))
            await asyncio.to_thread(run_for_json, "cluster", "bootstrap", "--config", path)
            self.start_replica(name)

    async def add_replica(self):
        address = self.reserve_address()
        registered = await self.run_command("replica", "add", address)
        assert registered["state"] == "registered"
        self.start_replica(registered["name"])
        added = await self.run_command("replica", "add", address, "--wait")
        assert added == {**registered, "state": "active"}
        return added["name"]

    def copy_bundle(self, config_path):
        source = self.cluster_directory / config_path
        if not (target := self._directory / source.parent.name).exists():
            shutil.copytree(source.parent, target)
        return target / source.name

    def get_replica_path(self, name):
        return self.copy_bundle(f"replicas/{name}/replica.toml")

    def get_data_directory(self, name):
        return self._directory / name / "data"

    def start_replica(self, name):
        path = self.get_replica_path(name)
        command = [
            sys.executable,
            "-m",
            "joulefed",
            "coordinator",
            "run",
            "--stop-on-stdin-close",
            "--config",
            path,
        ]
        with path.with_name("replica.log").open("ab") as log:
            self._processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        self._stack.callback(self.kill_replica, name)

    def kill_replica(self, name):
        with self._processes[name] as process:
            process.kill()
        with lock_data_directory(self.get_data_directory(name), timeout_s=60.0):
            pass

    def reserve_address(self):
        return f"{HOST}:{self._stack.enter_context(reserve_ports(HOST))}"
