"""Another trainer with the same layout gives the same weights another meaning."""

import asyncio

import pytest
from msgspec.structs import asdict, replace

from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.operator import OperatorClient
from joulefed.config import save_config
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.deployment.doctor import Severity, diagnose_config
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from tests.support.live_cluster import create_cluster
from tests.support.messages import MODEL

OTHER_MODEL = replace(MODEL, trainer="joulefed.learning.disease:DiseaseTrainer")
BOTH_TRAINERS = "disease:DiseaseTrainer differs from .*disease:create_trainer"


async def test_other_trainer_is_refused_by_connect_doctor_and_restore(tmp_path):
    with create_cluster(tmp_path / "cluster", replica_count=1) as cluster:
        cluster.start()
        config = GatewayConfig(
            **asdict(cluster.issue_gateway_config("farm", "g")),
            farm_id="farm",
            gateway_id="g",
            data_directory=tmp_path / "gateway",
            listen_port=0,
            model=OTHER_MODEL,
        )
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            await write_backup(operator, tmp_path / "backup")
        async with GatewayClient(config, "farm") as client, asyncio.timeout(60):
            with pytest.raises(RequestRejectedError, match=BOTH_TRAINERS):
                await Gateway(config, client).run()

        save_config(tmp_path / "gateway.toml", config)
        findings = await asyncio.to_thread(diagnose_config, tmp_path / "gateway.toml")
        (failure,) = (finding for finding in findings if finding.status is Severity.FAILED)
        assert MODEL.trainer in failure.detail and OTHER_MODEL.trainer in failure.detail

        replica = replace(
            cluster.replica_configs["replica-1"], data_directory=tmp_path / "new", model=OTHER_MODEL
        )
        with pytest.raises(InputError, match=BOTH_TRAINERS):
            await asyncio.to_thread(restore_replica, replica, tmp_path / "backup")
