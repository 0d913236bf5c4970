"""A round that passed while no owner ran."""

from msgspec.structs import replace

from joulefed.archive.export import export_fleet
from joulefed.archive.reader import explain_round, explain_sensor_in_round
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.records import ROUND_KEY, encode_stored, parse_view
from joulefed.coordinator.state import rounds
from joulefed.protocol.operator import RoundLimit
from joulefed.protocol.outcomes import RoundPhase
from joulefed.storage.factory import open_metadata_store
from tests.support.live_cluster import connect_gateway, create_cluster, publish_round, wait_for_phase


async def test_round_that_no_owner_opened_is_explained(tmp_path):
    with create_cluster(tmp_path, replica_count=1, partition_count=1) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            async with await connect_gateway(cluster) as gateway:
                await publish_round(operator, gateway)
                cluster.stop()
                store = open_metadata_store(*cluster.replica_configs.values())
                view = parse_view(await store.read_snapshot())
                now_s = view.round.written_at_s
                announced = rounds.open_round(view, now_s, view.round.written_unix_s, 1.0)
                await store.compare_and_swap({}, {ROUND_KEY: encode_stored(announced)})
                closed = rounds.close_round(parse_view(await store.read_snapshot()), announced.close_by_s)
                closed = replace(closed, written_at_s=announced.close_by_s)
                await store.compare_and_swap({}, {ROUND_KEY: encode_stored(closed)})
                await store.close()
                cluster.start()
                await wait_for_phase(gateway, RoundPhase.ABANDONED)
            explanation = await explain_round(operator, 2)
            assert (explanation.limit, explanation.limiting_farm_ids) == (RoundLimit.COORDINATOR, ())
            assert "replica-1 left requests waiting" in explanation.summary
            assert "no check-in" in (await explain_sensor_in_round(operator, 2, "s0")).summary
            await export_fleet(operator, tmp_path / "export")
            assert "s0" in (tmp_path / "export/sensors.csv").read_text()
