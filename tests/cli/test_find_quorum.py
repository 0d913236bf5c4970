import pytest

from joulefed.errors import JoulefedError
from tests.support.in_process_cli import run_for_json

SCENARIO = "round_count = 4\nfleet = { farm_sizes = [12, 8] }\n"


def test_found_quorum_is_sustained_and_the_next_is_not(tmp_path):
    (fixed := tmp_path / "fixed.toml").write_text(SCENARIO)
    (lowerable := tmp_path / "lowerable.toml").write_text(SCENARIO + "round = { min_quorum = 1 }")
    result = run_for_json("simulate", lowerable, "--find-quorum")
    quorum = result["largest_quorum"]
    assert (result["published_count"], result["lowered_quorum_count"]) == (4, 0)
    assert run_for_json("simulate", fixed, "--quorum", quorum)["abandoned_count"] == 0
    assert run_for_json("simulate", fixed, "--quorum", quorum + 1)["abandoned_count"] > 0


def test_fleet_that_sustains_no_quorum_is_reported(tmp_path):
    (path := tmp_path / "dark.toml").write_text(
        SCENARIO + "sensor = { harvest_j = 0, initial_charge = 0.05 }"
    )
    with pytest.raises(JoulefedError, match="not even quorum=1"):
        run_for_json("simulate", path, "--find-quorum")


def test_scenario_may_have_a_quorum_above_the_size_of_the_inventory(tmp_path):
    (path := tmp_path / "sensors.csv").write_text("sensor_id,farm_id,energy_j\na,f,9\nb,f,9\nc,f,9")
    assert (
        1
        <= run_for_json("simulate", "solar", "--sensors", path, "--rounds", 1, "--find-quorum")[
            "largest_quorum"
        ]
        <= 3
    )
