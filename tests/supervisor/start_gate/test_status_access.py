from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import web

from joulefed.errors import UnavailableError
from joulefed.protocol.identity import Identity, Role
from joulefed.supervisor.start_gate import api
from joulefed.supervisor.start_gate.gate import Phase


async def test_one_failed_read_does_not_let_a_revoked_client_see_the_status(monkeypatch):
    errors = [UnavailableError("etcd has restarted")]

    async def read_metadata():
        if errors:
            raise errors.pop()
        driver.revoked_serials = {"abc"}

    driver = SimpleNamespace(
        state=SimpleNamespace(phase=Phase.SERVING),
        revoked_serials=set(),
        read_metadata=read_metadata,
        build_status=dict,
    )
    monkeypatch.setattr(api, "parse_identity", lambda _: Identity(Role.OPERATOR, "operator", None, "abc"))
    with pytest.raises(web.HTTPForbidden):
        await api.GateApi(driver)._handle_status(Mock())
