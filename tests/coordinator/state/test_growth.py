from msgspec.structs import replace

from joulefed.coordinator.log.records import CONTROL_KEY, Counts, Head, LogPosition, get_head_key
from joulefed.coordinator.state.growth import build_grown_values, is_log_awaited
from joulefed.coordinator.state.rounds import count_farms, open_round
from joulefed.planner.types import PartitionForecast
from joulefed.protocol.membership import Membership
from tests.support.memory_log import MemoryLog


def build_head(farm_count, split_count):
    return Head(
        position=LogPosition(split_count=split_count), forecast=PartitionForecast(farm_count=farm_count)
    )


def test_each_farm_counts_once_while_only_some_partitions_have_split():
    view = replace(MemoryLog().view, heads=[build_head(7, 0)])
    control = build_grown_values(view, Membership(generation=1, partition_count=2, members=()))[CONTROL_KEY]
    for parent, child in (((7, 0), (3, 1)), ((4, 1), (0, 0)), ((4, 1), (3, 1))):
        assert (
            count_farms(replace(view, control=control, heads=[build_head(*parent), build_head(*child)])) == 7
        )


def test_an_unsplit_partition_holds_only_its_own_and_its_ancestors_logs():
    view = MemoryLog().view
    view = replace(view, control=replace(view.control, former_partition_counts=(2, 4)))
    for split_count, expected in ((2, []), (1, [3, 7]), (0, [1, 3, 7])):
        heads = [*[build_head(0, 2)] * 7, build_head(0, split_count)]
        assert [index for index in range(8) if is_log_awaited(replace(view, heads=heads), index)] == expected


def test_forecast_of_only_the_unsplit_partitions_lowers_no_quorum():
    forecast = PartitionForecast(
        reachable_count=60, has_forecast=True, sustainable_count=60, arrived_count=80, sensor_count=80
    )
    view = MemoryLog(quorum=100).view
    control = replace(view.control, settings=replace(view.control.settings, min_quorum=10))
    view = replace(view, control=control, heads=[Head(forecast=forecast)] * 2)
    control = build_grown_values(view, Membership(generation=1, partition_count=4, members=()))[CONTROL_KEY]
    heads = [build_head(2, 1), view.heads[1], Head(), Head()]  # A split starts without estimates.
    assert open_round(replace(view, control=control, heads=heads), 0.0, 0.0).quorum == 100


def test_each_update_of_an_added_model_counts_once_after_a_split():
    position = LogPosition(counts=Counts(update_count=5), added_counts={1: Counts(update_count=3)})
    view = replace(MemoryLog().view, heads=[Head(position=position)])
    values = build_grown_values(view, Membership(generation=1, partition_count=2, members=()))
    view = replace(view, heads=[*view.heads, values[get_head_key(1)]])
    assert [view.sum_counts(model_id).update_count for model_id in (0, 1)] == [2, 3]
