from joulefed.supervisor.etcd import leadership
from joulefed.supervisor.etcd.admin import EtcdAdmin
from joulefed.tls import create_client_context


async def find_leader(stores):
    statuses = [await store.call_api(leadership.STATUS_PATH, {}, 10.0) for store in stores]
    return [status["header"]["member_id"] for status in statuses].index(statuses[0]["leader"])


async def test_leadership_moves_only_from_the_one_slow_member(cluster, operator, monkeypatch):
    async def measure_latency(store):
        return 0.5 if store in slow_stores else 0.002

    monkeypatch.setattr(leadership, "_measure_latency", measure_latency)
    config = next(iter(cluster.replica_configs.values()))
    admin = EtcdAdmin(config, create_client_context(config.tls))
    stores = list(map(admin.get_store, config.replicas))
    leader = stores.pop(await find_leader(stores))
    own, third = stores
    leader_indexes = []
    for slow_stores in ([], [third], [leader, third], [leader]):  # noqa: B007
        await leadership.replace_slow_leader(own, [leader, third])
        leader_indexes.append(await find_leader([own, leader, third]))
    await admin.close()
    assert leader_indexes == [1, 1, 1, 0]
