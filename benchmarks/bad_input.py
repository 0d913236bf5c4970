"""Send malformed and oversized input to a cluster on loopback, while it runs rounds.

Each field of each message takes each of `BAD_VALUES` in turn, as does each argument of the listed commands.
Each listed file is replaced by each of `BAD_BODIES`, and by a sparse file of 4 GiB. Any answer is right,
except a traceback, status 500, a timeout, an exited process, a failed audit or a round that never publishes.
"""

import argparse
import asyncio
import json
import logging
import os
import resource
import shutil
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import aiohttp
import msgspec
import structlog
import uvloop
from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from joulefed import __version__
from joulefed.audit.auditor import audit_cluster
from joulefed.protocol import endpoints, messages
from joulefed.supervisor.start_gate.client import GRANT_PATH, MEMBERS_PATH, RELEASE_HEADER
from joulefed.tls import create_client_context
from tests.faults.harness import Harness, open_harness
from tests.faults.runner import publish_first_round, run_stage
from tests.faults.schedules import QUICK_SETUP

MAX_MEMORY_BYTES = 2**30  # Of each of the product's processes.
TIMEOUT_S = 30.0
NESTING_DEPTH = 30_000
BAD_VALUES = [
    *(None, True, [], {}, [[0] * 20_000]),
    *(-1, 0, 2**31 - 1, 2**31, 2**53 - 1, 2**64 - 1),
    *(5e-324, 1e12, -1e12, 1e308, float("inf"), float("nan")),
    *("", "\n=<b>%s\u202e/..", "x" * 5000),
]
BAD_BODIES = [
    *(b"", b"null", b"[]", b'{"a":', b'{"\xff":"\xff"}', bytes(range(256)), b"9" * 60_000),
    *(b'{"a":' + b"[" * NESTING_DEPTH, b"\x81\xa1a" + b"\x91" * NESTING_DEPTH, b"\xdd\xff\xff\xff\xff"),
    b" " * 2**22,
]
# A replica connects to the addresses of a newer member list, so these fields only get wrong types.
ADDRESS_FIELDS, WRONG_TYPES = ("host", "port", "generation"), BAD_VALUES[:5]
DIGEST = "0" * 64
PARAMETERS = {
    endpoints.BATTERIES: {"farm_id": "farm-0", "limit": 5},
    endpoints.SENSORS: {"farm_id": "farm-0", "limit": 5, "offset": 0},
    endpoints.ARCHIVED_ROUND: {"round_id": 1},
    endpoints.ROUND_LEDGER: {"round_id": 1, "partition": 0},
    endpoints.HOLD: {},
    endpoints.RENEW: {
        "renewals": [{"serial": "ab", "certificate": "AAAA", "replaced_serials": ["cd"]}],
        "is_first_page": True,
    },
    endpoints.PARTITION_BATTERIES: {"farm_id": "farm-0", "limit": 5},
    endpoints.PARTITION_LEDGER: {"round_id": 1, "partition": 0},
    endpoints.PARTITION_SHARES: {"digest": DIGEST},
    endpoints.PARTITION_SUMS: {"digests": {"0": DIGEST}, "children": [{"digests": {"1": DIGEST}}]},
    endpoints.PARTITION_CORRECTION: {"digest": DIGEST, "scales": {"0": {"0": 0.5}}},
    endpoints.OPEN_PORTS: {"partition_count": 1},
    endpoints.GROW: {"partition_count": 1},
}


def list_field_paths(value: object, path: tuple = ()) -> Iterator[tuple]:
    yield path
    if isinstance(value, dict | list):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from list_field_paths(item, (*path, key))


def replace_field(value, path: tuple, replacement: object) -> object:
    if not path:
        return replacement
    value = value.copy()
    value[path[0]] = replace_field(value[path[0]], path[1:], replacement)
    return value


class InputSender:
    def __init__(self, harness: Harness, directory: Path) -> None:
        self.counts, self.failures = Counter(), []
        self._harness, self._directory = harness, directory
        self._log_offsets, self._used_farm_ids = Counter(), set()

    def record_outcome(self, target: str, case: object, error: str) -> None:
        self.counts[target] += 1
        for path in map(self._harness.cluster.get_log_path, self._harness.replicas):
            with path.open() as log:
                log.seek(self._log_offsets[path])
                lines, self._log_offsets[path] = log.readlines(), log.tell()
            error += "".join(line for line in lines if "Traceback" in line or "Warning:" in line)
        if error:
            self.failures.append(f"{target} with {case!r:.100}: {error[-300:]}")
            print(self.failures[-1], file=sys.stderr, flush=True)

    async def send_variants(self, target, tls, method, url, build_message, codec=msgspec.json) -> None:
        connector = aiohttp.TCPConnector(ssl=create_client_context(tls))
        async with aiohttp.ClientSession(
            connector=connector, headers={RELEASE_HEADER: __version__}
        ) as session:

            async def send_request(case: object, **options) -> None:
                try:
                    async with (
                        asyncio.timeout(TIMEOUT_S),
                        session.request(method, url, **options) as response,
                    ):
                        body = await response.read()
                    error = repr(body) if response.status == 500 else ""
                except (TimeoutError, aiohttp.ClientError) as exception:
                    error = repr(exception)
                self.record_outcome(target, case, error)

            def build_fields() -> object:
                return codec.decode(codec.encode(build_message()))

            for path in list_field_paths(build_fields()):
                for value in WRONG_TYPES if set(path) & set(ADDRESS_FIELDS) else BAD_VALUES:
                    fields = replace_field(build_fields(), path, value)
                    if method == "POST":
                        await send_request((path, value), data=codec.encode(fields))
                    elif path:
                        await send_request(
                            (path, value), params={key: str(fields[key])[:2000] for key in fields}
                        )
            for body in BAD_BODIES if method == "POST" else ():
                await send_request(body, data=body)

    async def send_operator_requests(self) -> None:
        cluster = self._harness.cluster
        config = cluster.replica_configs[self._harness.find_leader().name]
        address, operator_tls = config.address, cluster.client_config.tls
        for endpoint, fields in PARAMETERS.items():
            tls = config.tls if "/peer/" in endpoint.path else operator_tls
            url = address.get_worker_url(0) + endpoint.path
            await self.send_variants(endpoint.path, tls, endpoint.method, url, fields.copy)
        for tls, path, message in (
            (operator_tls, endpoints.ADD_REPLICA.path, address),
            (operator_tls, endpoints.REMOVE_REPLICA.path, {"name": "unknown", "serials": ["ab"]}),
            (config.tls, MEMBERS_PATH, config.seed_membership),
            (config.tls, GRANT_PATH, {"generation": 0, "formation": {"token": "a"}}),
        ):
            await self.send_variants(
                path, tls, "POST", address.supervisor_url + path, msgspec.to_builtins(message).copy
            )

    async def send_gateway_requests(self) -> None:
        """Use the identity of a running gateway, so that hand-overs and releases name real offers."""
        harness = self._harness
        exchanges = harness.history.exchanges

        def has_offers(exchange) -> bool:
            return isinstance(exchange.reply, messages.Decisions) and len(exchange.reply.offers) > 1

        first = await harness.fleet.wait_for_exchange(
            lambda item: has_offers(item) and item.farm_id not in self._used_farm_ids
        )
        self._used_farm_ids.add(first.farm_id)

        def find_newest(matches):
            return next(
                item for item in reversed(exchanges) if item.gateway_id == first.gateway_id and matches(item)
            )

        def build_report() -> messages.CheckIns:
            reply = find_newest(has_offers).reply
            report = find_newest(lambda item: getattr(item.request, "check_ins", None)).request
            (offer, *_, released), round_id, check_in = (
                reply.offers,
                reply.status.round_id,
                report.check_ins[0],
            )
            check_in = replace(
                check_in,
                goodput_bps={first.gateway_id: 1e6},
                profile=harness.history.measurements[check_in.sensor_id][-1].profile,
                sequence=10_000 + self.counts["CheckIns"],
                battery=messages.Battery(30_000.0, 300.0, 4e9),
                poll_after_s=1.0,
            )
            hand_over = messages.HandOver(round_id, offer.sensor_id, offer.mode, offer.gateway_id, 0.5, 0.0)
            releases = (messages.Release(round_id, released.sensor_id),)
            return replace(
                report, check_ins=[check_in], lost_jobs=(), hand_overs=(hand_over,), releases=releases
            )

        def build_declaration() -> messages.Declare:
            declaration = find_newest(lambda item: isinstance(item.reply, messages.Declared)).request
            health = messages.GatewayHealth("0.3.0", 0.0, 1, 0.5, "fault", ("replica-1",), 1e6, 0.1)
            return replace(declaration, sequence=10 + self.counts["Declare"], health=health)

        tls = harness.cluster.issue_gateway_config(first.farm_id, first.gateway_id).tls
        url = harness.cluster.replica_configs[harness.find_leader().name].address.get_worker_url(0)
        for name, build_message in {
            "WatchRound": lambda: messages.WatchRound(0, 0, 10.0, messages.PROTOCOL_VERSION, True),
            "FetchModel": lambda: messages.FetchModel(
                0, block_gaps=(0,), base_id=0, max_bytes=999, hold_s=0.1
            ),
            "Declare": build_declaration,
            "CheckIns": build_report,
        }.items():
            await self.send_variants(
                name, tls, "POST", url + endpoints.GATEWAY_PATH, build_message, msgspec.msgpack
            )

    async def run_command(self, *arguments: str) -> tuple[int, str]:
        """Return the exit code, and the error output."""
        limits = ("timeout", str(TIMEOUT_S), "prlimit", f"--data={MAX_MEMORY_BYTES}")
        process = await asyncio.create_subprocess_exec(
            *(*limits, sys.executable, "-m", "joulefed", *arguments),
            cwd=self._directory,
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
        )
        _, output = await process.communicate()
        return process.returncode, output.decode(errors="replace")

    async def check_command(self, target: str, case: object, arguments: list[str]) -> None:
        code, output = await self.run_command(*arguments)
        has_failed = code not in (0, 1, 2) or "Traceback" in output or "MemoryError" in output
        self.record_outcome(target, case, f"{output} (exit code {code})" * has_failed)

    async def send_arguments(self) -> None:
        await self.run_valid_commands(
            "cluster grow --cluster offline --config cluster/client.toml --sensors 9"
        )
        for command in (
            "cluster grow --cluster offline --sensors",
            "replica remove --cluster offline --",
            "fleet batteries --farm",
            "fleet batteries --limit",
            "rounds --round",
            "explain sensor-0@gateway-0a --round",
            "fleet export --",
        ):
            *words, last_word = command.split()
            for value in BAD_VALUES[5:]:
                arguments = [*words, "--config", "cluster/client.toml", last_word, str(value)]
                await self.check_command(command, value, arguments)
        for port in ("x", "-1", "65536", "9" * 5000, "1e3", "1:2"):
            arguments = ["replica", "add", "--cluster", "offline", "--config", "cluster/client.toml"]
            await self.check_command("replica add", port, [*arguments, f"127.0.0.1:{port}"])
        for command in (
            "fleet gateways",
            "fleet batteries",
            "status",
            "doctor",
        ):  # On the recorded bad values.
            await self.check_command(command, None, [*command.split(), "--config", "cluster/client.toml"])

    async def run_valid_commands(self, *commands: str) -> None:
        for command in commands:
            code, output = await self.run_command(*command.split())
            assert code == 0, output

    async def send_files(self) -> None:
        bundle, directory = "offline/gateways/farm/barn", self._directory
        (directory / "sensors.csv").write_text("sensor_id,farm_id\ns1,farm\n")
        install, config = f"gateway install {bundle} --root root", f"--config {bundle}/gateway.toml"
        import_sensors = "sensor import sensors.csv --cluster offline --sensor-directory sensors"
        enroll = "gateway enroll --cluster offline --farm farm --gateway barn"
        await self.run_valid_commands(enroll, import_sensors, install)
        commands = {path: install for path in (directory / bundle).rglob("*") if path.is_file()} | {
            directory / bundle / "members.json": install,
            directory / "sensors.csv": import_sensors,
            directory / "readings.csv": f"gateway readings delete readings.csv {config}",
            directory / bundle / "data/clock.json": f"doctor {config}",
            directory / bundle / "data/faults.json": f"doctor {config}",
        }
        for path, command in commands.items():
            original = path.read_bytes() if path.exists() else b""
            for body in (*BAD_BODIES, original[: len(original) // 2], None):
                path.write_bytes(body or b"")
                if body is None:
                    os.truncate(path, 2**32)
                await self.check_command(path.name, "4 GiB" if body is None else body, command.split())
            path.write_bytes(original)


async def run_parts(directory: Path, parts: list[str]) -> InputSender:
    setup = replace(QUICK_SETUP, partition_count=1, uses_proxies=False, deadline_s=450.0)
    async with open_harness(directory / "cluster", setup) as harness:
        await publish_first_round(harness)
        processes = [item for replica in harness.replicas.values() for item in replica.list_processes()]
        for process in processes:
            process.rlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
        sender = InputSender(harness, directory)
        port = harness.cluster.replica_configs["replica-1"].address.port
        await sender.run_valid_commands(
            f"cluster init offline --replica replica-1=127.0.0.1:{port} --sensors 40"
        )
        # A command compares the running cluster's authority with that of its `--cluster` directory.
        shutil.copytree(
            harness.cluster.authority.directory, directory / "offline/authority", dirs_exist_ok=True
        )
        for part in parts:
            await getattr(sender, f"send_{part}")()
            await run_stage(harness, f"publish after {part}", harness.wait_for_new_versions())
        sender.failures += [f"{item} has exited" for item in processes if not item.is_running()]
        harness.opens_rounds_early = False
        await run_stage(harness, "pause", harness.operator.pause())
        sender.failures += (await audit_cluster(harness.cluster.client_config)).violations
    return sender


def main() -> None:
    parts = ["gateway_requests", "operator_requests", "arguments", "files"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    options = parser.parse_args()
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    directory = Path(tempfile.mkdtemp(prefix="joulefed-bad-input-"))
    sender = uvloop.run(run_parts(directory, options.parts))
    print(
        json.dumps(
            {"counts": sender.counts, "failure_count": len(sender.failures), "failures": sender.failures[-5:]}
        )
    )
    if not sender.failures:
        shutil.rmtree(directory)
    sys.exit(bool(sender.failures))


if __name__ == "__main__":
    main()
