import asyncio
import time
from datetime import date
from pathlib import Path

import pytest
from msgspec.structs import replace

from joulefed.config import load_config
from joulefed.deployment.findings import Severity
from joulefed.deployment.gateway_checks import check_labels
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.jobs.job_labels import JobLabels
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.wall_clock import WallClock
from joulefed.isolation.loading import load_trainer
from joulefed.learning.labels import LabelKey

KEY_PATH = Path("office/farm.labels.key")


@pytest.fixture
def import_observations(run_command):
    def run_import(gateway, directory="office", *options, rows="north,2025-06-30,1"):
        Path(directory).mkdir(exist_ok=True)
        (path := Path(directory, "scouting.csv")).write_text(f"plot_id,time,value\n{rows}\n")
        run_command("gateway", "observations", "import", path, *options, gateway=gateway)
        return read_key_state(gateway).key

    return run_import


def read_key_state(gateway):
    with FarmStore(Path(gateway)) as store:
        return store.read_label_key()


def record_answer(gateway, farm_key):
    with FarmStore(Path(gateway)) as store:
        store.record_farm_key_id(store.read_label_key()._replace(farm_key_id=farm_key.key_id))


def confirm_clock(gateway):
    config = load_config(Path(f"{gateway}.toml"), GatewayConfig)
    asyncio.run(WallClock(Path(gateway)).adopt_time(time.time(), config))


def get_severity(gateway):
    return check_labels(load_config(Path(f"{gateway}.toml"), GatewayConfig))[0].status


def test_operator_who_prepares_a_bundle_never_has_the_key(run_command):
    Path("sensors.csv").write_text("sensor_id\ns1\n")
    run_command("sensor", "import", "sensors.csv")
    assert get_severity("a") is Severity.OK
    assert read_key_state("a") is None
    assert [path.name for path in Path("sensors/farm").iterdir()] == ["s1.toml"]


def test_every_gateway_and_replacement_gets_the_key_beside_the_scouting_file(import_observations):
    assert len({import_observations(gateway) for gateway in ("a", "b", "spare")}) == 1
    assert KEY_PATH.stat().st_mode & 0o777 == 0o600


def test_refused_key_gives_way_and_an_accepted_one_does_not(import_observations):
    farm_key, _ = import_observations("a"), import_observations("b", "elsewhere")
    for gateway in "ab":
        record_answer(gateway, farm_key)
    assert (get_severity("a"), get_severity("b")) == (Severity.OK, Severity.FAILED)
    with pytest.raises(InputError, match="is not the farm's label key"):
        import_observations("a", "elsewhere")
    KEY_PATH.unlink()
    import_observations("b")
    assert not KEY_PATH.exists()
    assert import_observations("a") == import_observations("b") == farm_key


def test_lost_key_is_replaced_only_after_a_refusal_and_only_for_later_observations(import_observations):
    lost_key, _ = import_observations("a"), import_observations("spare", "elsewhere")
    with pytest.raises(InputError, match="only for a gateway whose label key"):
        import_observations("spare", "elsewhere", "--new-label-key")
    for gateway in ("a", "spare"):
        record_answer(gateway, lost_key)
    confirm_clock("spare")
    key = import_observations("spare", "elsewhere", "--new-label-key")
    assert key.replaced_key_id == lost_key.key_id and key.start_unix_s > time.time() + 86400
    assert load_config(Path("elsewhere/farm.labels.key"), LabelKey) == key
    assert import_observations("a", "elsewhere") == key


def test_damaged_key_file_is_refused_before_anything_is_stored(import_observations):
    import_observations("a")
    KEY_PATH.write_text('secret = "AAAA"')
    with pytest.raises(InputError, match=r"farm\.labels\.key"):
        import_observations("b")
    assert read_key_state("b") is None


def test_one_file_yields_the_same_labels_in_any_time_zone_and_spelling_of_the_plot(
    import_observations, run_command, monkeypatch
):
    def draw_labels(gateway, zone, plot_id, epsilon=2.0):
        monkeypatch.setenv("TZ", zone)
        Path("sensors.csv").write_text(f"sensor_id,plot_id\ns1,{plot_id}\n")
        run_command("sensor", "import", "sensors.csv", gateway=gateway)
        rows = [f"north,2025-06-{day} {hour:02}:00,1" for day in range(10, 14) for hour in range(24)]
        import_observations(gateway, rows="\n".join(rows))
        config = replace(load_config(Path(f"{gateway}.toml"), GatewayConfig), label_epsilon=epsilon)
        with FarmStore(config.data_directory) as store:
            labels = JobLabels(config, load_trainer(config.model), lambda *_: None)
            labels.store = store
            labels.set_farm(farm := labels.load_farm(store))
            labels.record_use(plot_id, farm.observations[plot_id].times_s)
        return farm.observations[plot_id]

    first = draw_labels("a", "UTC", "north")
    for later in (
        draw_labels("a", "Europe/Berlin", "north", 4.0),
        draw_labels("b", "Europe/Berlin", "North"),
    ):
        assert later.times_s.tolist() == (first.times_s - 7200).tolist()
        assert later.values.tolist() == first.values.tolist()


def test_import_and_new_key_use_the_clusters_time_when_the_system_clock_is_behind(
    import_observations, monkeypatch
):
    lost_key, _ = import_observations("a"), import_observations("spare", "elsewhere")
    record_answer("spare", lost_key)
    now_s = time.time()
    confirm_clock("spare")
    monkeypatch.setattr(time, "time", lambda: now_s - 30 * 86400)
    assert import_observations("spare", "elsewhere", "--new-label-key").start_unix_s > now_s + 86400
    import_observations("spare", "elsewhere", rows=f"north,{date.fromtimestamp(now_s)},1")


def test_new_key_is_refused_until_the_cluster_has_confirmed_the_clock(import_observations):
    lost_key, refused_key = import_observations("a"), import_observations("spare", "elsewhere")
    record_answer("spare", lost_key)
    with pytest.raises(InputError, match="needs the cluster's time"):
        import_observations("spare", "elsewhere", "--new-label-key")
    assert read_key_state("spare").key == refused_key


@pytest.mark.parametrize("offsets", [("", "+02:00", ""), ("+02:00", "", "+02:00")])
def test_row_that_gains_its_zone_keeps_its_draw_on_another_gateway(import_observations, monkeypatch, offsets):
    monkeypatch.setenv("TZ", "Europe/Berlin")
    draw_times_s = []
    for gateway, offset, value in zip(("a", "spare", "b"), offsets, (1, 0, 0.5), strict=True):
        import_observations(gateway, rows=f"north,2025-06-30 09:00{offset},{value}")
        with FarmStore(Path(gateway)) as store:
            draw_times_s += store.read_history("north", 0).draw_times_s.tolist()
            assert store.read_observations("north").values.tolist() == [value]
    assert draw_times_s == draw_times_s[:1] * 3


def test_damaged_file_of_time_forms_is_refused(import_observations):
    import_observations("a")
    KEY_PATH.with_suffix(".json").write_text('{"north": [')
    with pytest.raises(InputError, match=r"farm\.labels\.json is damaged"):
        import_observations("b")


def test_earlier_form_of_a_time_does_not_outlast_a_corrected_zone(import_observations, monkeypatch):
    import_observations("a", rows="north,2025-06-30 09:00Z,1")
    for zone in ("UTC", "Europe/Berlin"):
        monkeypatch.setenv("TZ", zone)
        import_observations("b", rows="north,2025-06-30 09:00,1")
    with FarmStore(Path("b")) as store:
        assert (store.read_observations("north").times_s % 86400).tolist() == [7 * 3600]


@pytest.fixture
def import_plot(import_observations, run_command):
    """Return a function that puts sensor `s1` on `plot_id`, and gives that plot 96 results."""

    def run_imports(gateway, plot_id, first_value=1, is_sensor_first=True):
        times = [f"2025-06-{day} {hour:02}:00" for day in range(10, 14) for hour in range(24)]
        rows = [f"{plot_id},{text},{1 if index else first_value}" for index, text in enumerate(times)]
        Path("sensors.csv").write_text(f"sensor_id,plot_id\ns1,{plot_id}\n")
        if is_sensor_first:
            run_command("sensor", "import", "sensors.csv", gateway=gateway)
        import_observations(gateway, rows="\n".join(rows))
        run_command("sensor", "import", "sensors.csv", gateway=gateway)

    return run_imports


def load_labels(gateway, epsilon=2.0):
    """Return the labels of the gateway's only plot, and the count of those that it would score."""
    config = replace(load_config(Path(f"{gateway}.toml"), GatewayConfig), label_epsilon=epsilon)
    with FarmStore(config.data_directory) as store:
        by_plot = JobLabels(config, load_trainer(config.model), lambda *_: None).load_farm(store).observations
        (labels,) = by_plot.values()
        return labels.values.tolist(), len(store.scores.record_new_labels(by_plot))


@pytest.mark.parametrize("is_sensor_first", [True, False])
def test_renamed_plot_keeps_its_labels_and_is_not_scored_again(import_plot, is_sensor_first):
    import_plot("a", "North")
    expected, _ = load_labels("a")
    for plot_id in ("Creek", "ridge", "north"):
        import_plot("a", plot_id, is_sensor_first=is_sensor_first)
        assert load_labels("a", epsilon=4.0) == (expected, 0)


def test_renamed_plot_keeps_its_labels_on_a_replacement(import_plot, run_command, monkeypatch):
    import_plot("a", "north")
    expected, _ = load_labels("a")
    Path("sensors.csv").write_text("sensor_id,plot_id\ns1,creek\n")
    run_command("sensor", "import", "sensors.csv")
    run_command("gateway", "observations", "delete", "office/scouting.csv")
    import_plot("a", "creek")
    monkeypatch.setenv("TZ", "Asia/Tokyo")
    import_plot("spare", "creek")
    assert load_labels("a")[0] == load_labels("spare")[0] == expected


def test_renamed_plot_keeps_its_labels_if_its_results_are_in_several_files(
    import_plot, import_observations, run_command
):
    import_plot("a", "north")
    expected, _ = load_labels("a")
    Path("sensors.csv").write_text("sensor_id,plot_id\ns1,creek\n")
    run_command("sensor", "import", "sensors.csv")
    import_observations("a", rows="creek,2025-06-10 00:00,1")
    import_plot("a", "creek")
    assert load_labels("a") == (expected, 0)


def test_plot_with_other_results_gets_neither_the_former_plots_draws_nor_second_ones(
    import_plot, import_observations
):
    import_plot("a", "north")
    expected, _ = load_labels("a")
    for gateway in ("a", "spare"):
        import_plot(gateway, "creek", first_value=0)
        assert load_labels(gateway) == ([], 0)
        import_observations(gateway, rows="creek,2025-06-30,1")
        assert len(load_labels(gateway)[0]) == 1
    for gateway in ("a", "spare"):
        import_plot(gateway, "creek")
        assert load_labels(gateway)[0][:-1] == expected


def test_plot_has_its_own_labels_if_no_job_can_have_had_those_of_its_sensors_former_plot(import_plot):
    import_plot("b", "creek", first_value=0)
    import_plot("a", "north")
    import_plot("a", "creek", first_value=0)
    assert load_labels("a")[0] == load_labels("b")[0]


@pytest.mark.parametrize("first_value", [0, 1])
def test_plot_keeps_its_labels_when_it_gets_the_sensor_of_another(import_plot, run_command, first_value):
    import_plot("a", "creek", first_value)
    expected, _ = load_labels("a")
    run_command("sensor", "retire", "s1")
    import_plot("a", "north")
    load_labels("a")
    import_plot("a", "creek", first_value)
    assert load_labels("a")[0] == expected


@pytest.mark.xfail(strict=True, reason="journal/bug-unrecorded-rename-draws-labels-twice.md")
@pytest.mark.parametrize("is_renamed_on_first_gateway", [True, False])
def test_replacement_keeps_the_labels_of_an_unrecorded_rename(import_plot, is_renamed_on_first_gateway):
    import_plot("a", "north")
    expected, _ = load_labels("a")
    if is_renamed_on_first_gateway:
        import_plot("a", "creek", is_sensor_first=False)
    import_plot("spare", "creek")
    assert load_labels("spare")[0] in (expected, [])


@pytest.mark.xfail(strict=True, reason="journal/bug-corrected-plot-reveals-equal-results.md")
def test_corrected_plot_id_does_not_reveal_whether_both_plots_have_equal_results(import_plot):
    outcomes = []
    for gateway, first_value in (("a", 0), ("b", 1)):
        import_plot(gateway, f"north-{gateway}")
        former_labels, _ = load_labels(gateway)
        import_plot(gateway, f"creek-{gateway}", first_value)
        outcomes.append(load_labels(gateway)[0] == former_labels)
    assert outcomes[0] == outcomes[1]
