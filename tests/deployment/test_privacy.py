import math
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from joulefed.audit.auditor import RemoteLog
from joulefed.cli.main import build_app
from joulefed.client.operator import OperatorClient
from joulefed.config import load_config
from joulefed.deployment.backup import write_backup
from joulefed.deployment.findings import Severity
from joulefed.deployment.gateway_checks import check_labels
from joulefed.errors import InputError, JoulefedError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.protocol.identity import Role
from tests.support.in_process_cli import run_for_json
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round

RELEASE_BUNDLE = Path(__file__).parents[1] / "compatibility/release-0.1.0/kits/cluster/gateways/hillside/shed"


async def test_read_only_client_can_take_a_backup_but_cannot_read_update_sums(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.start()
        async with (
            OperatorClient(cluster.client_config) as operator,
            OperatorClient(cluster.issue_client_config(Role.READ_ONLY, "analyst")) as analyst,
            await connect_gateway(cluster) as gateway,
        ):
            await publish_round(operator, gateway)
            (segment,) = (await write_backup(analyst, tmp_path / "backup")).get_update_segments()
            assert await RemoteLog(operator).read_blob(segment)
            with pytest.raises(JoulefedError, match="may not read the log"):
                await RemoteLog(analyst).read_blob(segment)


def test_release_gateway_loses_its_plot_blocks_and_scores_no_observation_that_it_has_trained_on(tmp_path):
    config = load_config(shutil.copytree(RELEASE_BUNDLE, tmp_path / "bundle") / "gateway.toml", GatewayConfig)
    with FarmStore(config.data_directory) as store:
        (before,) = store.list_sensors()
        store.remove_plot_blocks(config.model)
        (after,) = store.list_sensors()
        assert len(before.blocks) > 4 and (after.blocks, after.master_secret) == (
            bytes(4),
            before.master_secret,
        )
        assert store.scores.record_new_labels({"creek": store.read_observations("creek")}) == []
    (finding,) = check_labels(config)
    assert finding.status is Severity.OK


def test_enroll_and_doctor_give_the_step_for_a_trainer_that_needs_true_labels(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    model = "--trainer examples.frost.frost_model:FrostTrainer --parameter-count 416 --block-size 26"
    run_for_json(*f"cluster init cluster --sensors 4 --replica 127.0.0.1:7400 {model}".split())
    Path("gateways.csv").write_text("farm_id;gateway_id;label_epsilon\na;g;1,5\nb;g;inf\n")
    arguments = ["gateway", "enroll", "gateways.csv", "--cluster", "cluster"]
    result = CliRunner().invoke(build_app(arguments), arguments)
    assert "farm 'a', sit out: set label_epsilon = inf" in result.stderr
    configs = [load_config(Path(f"cluster/gateways/{farm}/g/gateway.toml"), GatewayConfig) for farm in "ab"]
    assert [config.label_epsilon for config in configs] == [1.5, math.inf]
    (withheld,), (opted_out,) = map(check_labels, configs)
    assert (withheld.status, opted_out.status) == (Severity.FAILED, Severity.OK)
    assert "label_epsilon = inf" in withheld.fix
    for text in ("0", "nan", "high"):
        Path("gateways.csv").write_text(f"farm_id,gateway_id,label_epsilon\na,g,{text}\n")
        with pytest.raises(InputError, match="neither inf nor a number"):
            run_for_json("gateway", "enroll", "gateways.csv", "--cluster", "cluster")
