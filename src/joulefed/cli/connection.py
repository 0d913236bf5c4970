"""Running one operator call from a command."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from joulefed.cli.output import print_notes
from joulefed.client.calls import RevocationsPendingError
from joulefed.client.operator import OperatorClient
from joulefed.config import AnyConfig, ClientConfig, load_config
from joulefed.errors import JoulefedError, UnavailableError

ResultT = TypeVar("ResultT")


def load_client_config(path: Path) -> ClientConfig:
    return load_config(path, AnyConfig)


def call_cluster(
    config_path: Path, operation: Callable[[OperatorClient], Awaitable[ResultT]], timeout_s: float = 10.0
) -> ResultT:
    async def run_operation() -> ResultT:
        async with OperatorClient(config, timeout_s) as client:
            try:
                return await operation(client)
            except RevocationsPendingError:
                from joulefed.deployment import access  # Slow to import, and needed only after a restore.

                await access.resend_revocations(config_path, config)
            return await operation(client)

    async def store_result() -> None:
        results.append(await run_operation())  # `asyncio.run` spends seconds on the `repr` of a large result.

    config = load_client_config(config_path)
    results: list[ResultT] = []
    try:
        asyncio.run(store_result())
    except UnavailableError as error:
        from joulefed.gateway.certificate import (
            find_certificate_fault,  # Its imports would slow each command.
        )

        if fault := find_certificate_fault(config.tls):
            raise UnavailableError(f"this client's {fault.error}: {fault.fix}") from error
        raise
    _send_pending_revocations(config_path, config)
    return results[0]


def _send_pending_revocations(config_path: Path, config: ClientConfig) -> None:
    if any(any(parent.glob("authority/pending/*")) for parent in config_path.resolve().parents):
        from joulefed.deployment import access

        try:
            if authority := access.find_authority(config_path):
                asyncio.run(access.revoke_serials(authority, config, []))
                print_notes(["the cluster has confirmed the pending revocations"])
        except JoulefedError as error:
            print_notes([f"a revocation is pending until `joulefed certificate revoke` succeeds: {error}"])
