import gc
import re
from pathlib import Path

import msgspec
import pytest

from joulefed.errors import InputError
from joulefed.simulation.world.scenario import Scenario
from joulefed.simulation.world.scenario_files import list_built_in_scenarios, load_scenario


def load_text(tmp_path, text):
    path = tmp_path / "scenario.toml"
    path.write_text(text, encoding="utf-8")
    return load_scenario(path)


def test_documented_keys_have_the_default_values(tmp_path):
    page = Path(__file__).parents[3] / "docs/reference/scenarios.md"
    documented = load_text(tmp_path, re.search(r"```toml\n(.*?)```", page.read_text(), re.DOTALL)[1])
    assert documented.build_round_settings().lowest_quorum == Scenario().build_round_settings().quorum
    table = msgspec.structs.replace(documented.round, quorum=None, min_quorum=None)
    assert msgspec.structs.replace(documented, round=table) == load_scenario("hulda") == Scenario()


@pytest.mark.parametrize("name", list_built_in_scenarios())
def test_built_in_scenario_loads_with_overrides(name):
    scenario = load_scenario(name, seed=0, round_count=3)
    gc.collect()  # Some union types crash msgspec here.
    assert (scenario.seed, scenario.round_count) == (0, 3)


def test_farm_sizes_replace_the_counts_and_set_the_default_quorum(tmp_path):
    scenario = load_text(tmp_path, "\N{BYTE ORDER MARK}fleet.farm_sizes = [90, 20, 10]")
    assert (scenario.farm_count, scenario.sensor_count, scenario.build_round_settings().quorum) == (
        3,
        120,
        30,
    )


@pytest.mark.parametrize(
    ("text", "key"),
    [
        ("sensor.harvest = 1", "harvest"),
        ("added_model = [{name = 'default', quorum = 1}]", "another model"),
        ("added_model = [{name = 'frost', quorum = 40001}]", "'frost': quorum"),
        ("added_model = [{name = 'frost', quorum = 1, min_quorum = 2}]", "min_quorum"),
        ("sensor.harvest_j = [4, 1]", "harvest_j"),
        ("sensor.harvest_j = [1, 2, 3]", "sensor.harvest_j"),
        ("sensor.train_j = nan", "sensor.train_j"),
        ("sensor.storage_j = inf", "sensor.storage_j"),
        ("sensor.cost_sigma = [0, 1]", "sensor.cost_sigma"),
        ("sensor.dropout_probability = 1.5", "sensor.dropout_probability"),
        ("sensor.harvest_profile = 'wind'", "sensor.harvest_profile"),
        ("sensor.slice_bytes = 100", "sensor.slice_bytes"),
        ("sensor.report_age_s = 1e9", "sensor.report_age_s"),
        ("gateway.capacity = -1", "gateway.capacity"),
        ("gateway.capacity = 1.5", "gateway.capacity"),
        ("sensor.cost_scale = 0", "sensor.cost_scale"),
        ("sensor.reading_bytes = -1", "sensor.reading_bytes"),
        ("sensor.observation_interval_s = 0", "sensor.observation_interval_s"),
        ("round.precision_bits = 16", "round.precision_bits"),
        ("event = [{kind = 'gateway_outage', gateway_index = 1}]", "gateway_index"),
        ("event = [{kind = 'drain', value = 1, gateway_index = 0}]", "gateway_index"),
        ("speed = 1", "speed"),
        ("gateway.core_count = 0", "gateway.core_count"),
        ("link.loss_probability = 1", "link.loss_probability"),
        ("link.min_bps = 1e7", "link.min_bps"),
        ("round.quorum = 50000", "round.quorum"),
        ("round.min_quorum = 20000", "round.min_quorum"),
        ("round.deadline_s = 1000", "round.deadline_s"),
        ("fleet.sensor_count = 120", "fleet.farm_count"),
        ("fleet.sensor_count = 1_000_000_000", "fleet.sensor_count"),
        ("fleet.farm_sizes = []", "fleet.farm_sizes"),
        ("model.block_size = 0", "model.block_size"),
        ("event = [{kind = 'hail'}]", "kind"),
        ("event = [{kind = 'drain', value = 1, duration_s = 5}]", "duration_s"),
        ("event = [{kind = 'gateway_outage', value = 1}]", "value"),
        ("event = [{kind = 'dropout', value = 2}]", "value"),
        ("event = [{kind = 'link_scale'}]", "value"),
    ],
)
def test_impossible_value_is_refused_in_one_line_that_names_the_key(tmp_path, text, key):
    with pytest.raises(InputError) as error:
        load_text(tmp_path, text)
    assert re.fullmatch(rf".*\.toml: .*{re.escape(key)}.*", str(error.value))


def test_counts_may_be_integral_floats_and_the_model_is_padded_to_whole_blocks(tmp_path):
    scenario = load_text(tmp_path, "model.parameter_count = 5e5\nsensor.slice_bytes = 2e6")
    assert scenario.slice_block_count == scenario.model.layout.block_count == 1954


def test_unknown_name_lists_the_built_in_scenarios():
    with pytest.raises(InputError, match="herding, hulda"):
        load_scenario("hulba")
