import asyncio
import math
import os
import sqlite3
import time
from contextlib import closing
from datetime import date
from pathlib import Path

import pytest
from msgspec.structs import replace

from joulefed.config import load_config
from joulefed.deployment.findings import Severity
from joulefed.deployment.gateway_checks import check_labels
from joulefed.deployment.sensors import scouting_files, sensor_files
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.jobs.job_labels import JobLabels
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.label_periods import LabelPeriods, Period
from joulefed.gateway.wall_clock import WallClock
from joulefed.isolation.loading import load_trainer
from joulefed.learning.labels import LabelKey
from joulefed.runtime.fsync import replace_file
from joulefed.runtime.locks import acquire_file_lock

KEY_PATH = Path("office/farm.labels.key")
PERIODS_PATH = Path("sensors/farm/label-periods.json")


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


@pytest.fixture
def import_sensors(run_command):
    def run_import(gateway, **plot_ids):
        rows = [f"{sensor_id},{plot_id}\n" for sensor_id, plot_id in plot_ids.items()]
        Path("sensors.csv").write_text("".join(["sensor_id,plot_id\n", *rows]))
        run_command("sensor", "import", "sensors.csv", gateway=gateway)

    return run_import


def list_labeled_days(gateway):
    config = load_config(Path(f"{gateway}.toml"), GatewayConfig)
    with FarmStore(config.data_directory) as store:
        by_plot = JobLabels(config, load_trainer(config.model), lambda *_: None).load_farm(store).observations
    return {key: [time.gmtime(item).tm_mday for item in rows.times_s] for key, rows in by_plot.items()}


def format_results(plot_ids, *days):
    return "\n".join(f"{plot_id},2025-06-{day}T12:00Z,1" for plot_id in plot_ids.split() for day in days)


@pytest.mark.parametrize("is_sensor_first", [True, False])
def test_renamed_plot_gets_no_second_labels_and_is_not_scored_again(import_plot, is_sensor_first):
    import_plot("a", "North")
    expected, _ = load_labels("a")
    for plot_id, epsilon in (("Creek", 4.0), ("ridge", math.inf)):
        import_plot("a", plot_id, is_sensor_first=is_sensor_first)
        assert load_labels("a", epsilon) == ([], 0)
    import_plot("a", "north", is_sensor_first=is_sensor_first)
    assert load_labels("a", epsilon=4.0) == (expected, 0)


def test_renamed_plot_of_a_farm_that_has_opted_out_keeps_its_results_and_is_not_scored_again(import_plot):
    for plot_id, scored_count in (("north", 96), ("creek", 0)):
        import_plot("a", plot_id)
        assert load_labels("a", math.inf) == ([1.0] * 96, scored_count)


def test_renamed_plot_gets_no_second_labels_on_a_replacement(import_plot, run_command, monkeypatch):
    import_plot("a", "north")
    run_command("gateway", "observations", "delete", "office/scouting.csv")
    import_plot("a", "creek")
    monkeypatch.setenv("TZ", "America/Denver")
    import_plot("spare", "creek")
    assert load_labels("a") == load_labels("spare") == ([], 0)


def test_renamed_plot_has_labels_for_later_results_only(import_sensors, import_observations):
    import_sensors("a", s1="north")
    import_observations("a", rows=format_results("north", 10, 11))
    import_sensors("a", s1="creek")
    for gateway in ("a", "spare"):
        for day in (10, 11, 12):
            import_observations(gateway, rows=format_results("creek", day))
        import_sensors(gateway, s1="creek")
        assert list_labeled_days(gateway) == {"creek": [12]}


def test_gateway_with_the_former_name_keeps_its_history_and_does_not_reverse_the_rename(
    import_sensors, import_observations
):
    for gateway in "ab":
        import_sensors(gateway, s1="north")
        import_observations(gateway, rows=format_results("north", 10))
    import_sensors("a", s1="creek")
    for gateway in "aba":
        import_observations(gateway, rows=format_results("north creek", 10, 11))
    assert (list_labeled_days("a"), list_labeled_days("b")) == ({"creek": [11]}, {"north": [10]})


@pytest.mark.parametrize(
    ("imports", "expected"),
    [
        ([{"s1": "p2", "s2": "p2", "s3": "p3"}], {"p2": [11], "p3": [11]}),
        ([{"s1": "p3"}, {"s2": "p3"}], {"p2": [10, 11], "p3": [11]}),
        ([{"s3": "p3", "s4": "p2", "s5": "p3"}], {"p1": [10, 11], "p2": [11], "p3": [11]}),
        ([{"s1": "p2"}], {"p1": [10, 11], "p2": [10, 11]}),
        ([{"s4": "p3"}], {"p1": [10, 11], "p2": [10, 11], "p3": [10, 11]}),
    ],
    ids=["renumbered", "two_imports", "reused_name", "corrected_sensor", "new_plot"],
)
def test_result_has_a_label_only_under_the_first_plot_id_of_a_sensor(
    import_sensors, import_observations, imports, expected
):
    plot_ids = {"s1": "p1", "s2": "p1", "s3": "p2"}
    import_sensors("a", **plot_ids)
    import_observations("a", rows=format_results("p1 p2", 10))
    for changes in imports:
        import_sensors("a", **changes)
        plot_ids |= changes
    import_sensors("b", **plot_ids)
    for gateway in "ba":
        import_observations(gateway, rows=format_results("p1 p2 p3", 10, 11))
        assert list_labeled_days(gateway) == expected


@pytest.mark.parametrize(("plot_id", "expected"), [("north", [10]), ("creek", [])])
def test_new_sensor_gets_the_labels_that_its_retired_predecessor_had(
    import_sensors, import_observations, run_command, plot_id, expected
):
    for name in ("north", plot_id):
        import_sensors("a", s1=name)
        import_observations("a", rows=format_results(name, 10))
    run_command("sensor", "retire", "s1")
    for gateway in ("a", "spare"):
        import_sensors(gateway, s2=plot_id)
        import_observations(gateway, rows=format_results(plot_id, 10))
        assert list_labeled_days(gateway) == {plot_id: expected}


def test_new_device_with_a_retired_id_has_its_own_periods(import_sensors, import_observations, run_command):
    for gateway in "ab":
        import_sensors(gateway, s1="north")
        import_observations(gateway, rows=format_results("north creek", 10))
    run_command("sensor", "retire", "s1")
    for gateway in ("a", "b"):
        import_sensors(gateway, s1="creek")
        import_observations(gateway, rows=format_results("creek", 10))
        assert list_labeled_days(gateway) == {"creek": [10]}
    import_sensors("spare", s1="ridge")
    import_observations("spare", rows=format_results("ridge", 10, 11))
    assert list_labeled_days("spare") == {"ridge": [11]}


def test_id_that_an_earlier_release_has_reused_keeps_its_periods(
    import_sensors, import_observations, run_command
):
    import_sensors("a", s1="north")
    run_command("sensor", "retire", "s1")
    import_sensors("a", s1="north")
    Path("sensors/farm/s1.reused").unlink()
    with FarmStore(Path("a")) as store:
        (record,) = store.list_sensors()
        store.remove_sensors(["s1"], retire_keys=False)
        store.add_sensors([replace(record, enrollment_id="")])
    import_observations("a", rows=format_results("north", 10))
    import_sensors("spare", s1="creek")
    import_observations("spare", rows=format_results("creek", 10, 11))
    assert list_labeled_days("spare") == {"creek": [11]}


def test_import_of_new_sensors_reports_withheld_results(import_sensors, import_observations, capsys):
    import_sensors("a", s1="north")
    for gateway, plot_id in (("a", "north"), ("spare", "creek")):
        import_observations(gateway, rows=format_results(plot_id, 10))
    capsys.readouterr()
    import_sensors("spare", s1="creek")
    assert "jobs do not get the earlier results of 1 plot(s), such as 'creek'" in capsys.readouterr().err


def test_store_of_an_earlier_release_keeps_its_labels_until_a_rename(import_plot):
    import_plot("a", "north")
    expected, _ = load_labels("a")
    KEY_PATH.with_suffix(".json").unlink()
    with closing(sqlite3.connect("a/farm.sqlite")) as connection, connection:
        connection.execute("DELETE FROM label_periods")
    assert load_labels("a")[0] == expected
    import_plot("a", "creek")
    assert load_labels("a")[0] == []


@pytest.mark.parametrize("first_value", [0, 1])
def test_plot_keeps_its_labels_when_it_gets_the_sensor_of_another(import_plot, first_value):
    import_plot("a", "creek", first_value)
    expected, _ = load_labels("a")
    import_plot("a", "north")
    load_labels("a")
    import_plot("a", "creek", first_value)
    assert load_labels("a")[0] == expected


@pytest.mark.parametrize("first_value", [0, 1])
def test_plot_gets_no_labels_with_a_reused_id_of_another_plot(import_plot, run_command, first_value):
    import_plot("a", "creek", first_value)
    run_command("sensor", "retire", "s1")
    import_plot("a", "north")
    assert len(load_labels("a")[0]) == 96
    import_plot("a", "creek", first_value)
    assert load_labels("a") == ([], 0)


@pytest.mark.parametrize("is_renamed_on_first_gateway", [True, False])
def test_replacement_keeps_the_labels_of_an_unrecorded_rename(import_plot, is_renamed_on_first_gateway):
    import_plot("a", "north")
    expected, _ = load_labels("a")
    if is_renamed_on_first_gateway:
        import_plot("a", "creek", is_sensor_first=False)
    import_plot("spare", "creek")
    assert load_labels("spare")[0] in (expected, [])


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize(("plot_id", "expected"), [("north", [10, 11]), ("creek", [11])])
def test_replacement_detects_the_rename_of_a_plot_that_got_its_sensor_after_the_last_import(
    import_sensors, import_observations, run_command, is_replaced, plot_id, expected
):
    if is_replaced:
        import_sensors("a", s0="north")
    import_observations("a", rows=format_results("north", 10))
    if is_replaced:
        run_command("sensor", "replace", "s0", "s1")
    else:
        import_sensors("a", s1="north")
    assert list_labeled_days("a") == {"north": [10]}
    import_sensors("spare", s1=plot_id)
    import_observations("spare", rows=format_results(plot_id, 10, 11))
    assert list_labeled_days("spare") == {plot_id: expected}


@pytest.mark.parametrize("is_scouted_first", [False, True])
def test_plot_id_that_is_corrected_before_the_gateway_has_results_withholds_none(
    import_sensors, import_observations, is_scouted_first
):
    if is_scouted_first:
        import_observations("b", rows=format_results("north creek", 10))
    import_sensors("a", s1="nort", s2="north", s3="creek", s4="north")
    import_sensors("a", s1="ridge", s2="creek")
    for plot_id in ("north", "creek", "ridge"):
        import_observations("a", rows=format_results(plot_id, 10))
    assert list_labeled_days("a") == {"north": [10], "creek": [10], "ridge": [10]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-bundled-sensor-hides-rename.md")
def test_replacement_detects_a_rename_after_an_upgrade(import_sensors, import_observations):
    import_sensors("a", s1="north")
    import_observations("a", rows=format_results("north", 10))
    KEY_PATH.with_suffix(".json").unlink()  # Releases 0.2.0 and 0.3.0 write only the key.
    import_sensors("spare", s1="creek")
    import_observations("spare", rows=format_results("creek", 10))
    assert list_labeled_days("spare") == {"creek": []}


def test_sensor_directory_does_not_change_the_periods_of_a_gateway(import_sensors, import_observations):
    import_sensors("a", s1="north")
    import_observations("a", rows=format_results("north", 10))
    PERIODS_PATH.write_text('{"by_sensor": {"s1": [[1750000000, "creek"]]}}')
    import_sensors("a", s1="north")
    assert list_labeled_days("a") == {"north": [10]}


@pytest.mark.parametrize("module", [sensor_files, scouting_files])
def test_shared_periods_are_written_under_a_lock(import_sensors, import_observations, monkeypatch, module):
    def replace_locked_file(path, data):
        if path.suffix == ".json":
            descriptor = os.open(path.parent, os.O_RDONLY)
            with pytest.raises(BlockingIOError):
                acquire_file_lock(descriptor, 0, 0)
            os.close(descriptor)
            paths.append(path)
        replace_file(path, data)

    paths = []
    monkeypatch.setattr(module, "replace_file", replace_locked_file)
    import_observations("a")
    import_sensors("a", s1="north")
    assert len(paths) == 1


def test_scouting_file_can_be_in_the_data_directory(import_sensors, import_observations, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.store.database.BUSY_TIMEOUT_S", 1.0)
    import_sensors("a", s1="north")
    import_observations("a", Path("a").absolute(), rows=format_results("north", 10))
    assert list_labeled_days("a") == {"north": [10]}


def test_sensor_directory_keeps_the_periods_of_a_concurrent_import(tmp_path):
    files = sensor_files.SensorFiles(tmp_path, "farm")
    files.directory.mkdir()
    expected = {"s1": [Period(10, "north")], "s2": [Period(10, "creek")]}
    for sensor_id, periods in expected.items():
        files.store_label_periods(LabelPeriods({sensor_id: periods}))
    assert files.read_label_periods().by_sensor == expected


def test_damaged_file_of_periods_is_refused_before_a_sensor_changes(import_sensors):
    import_sensors("a", s1="north")
    expected = Path("sensors/farm/s1.toml").read_text()
    PERIODS_PATH.write_text('{"by_sensor": {')
    with pytest.raises(InputError, match=r"label-periods\.json is damaged"):
        import_sensors("a", s1="creek")
    assert Path("sensors/farm/s1.toml").read_text() == expected


@pytest.mark.parametrize("first_value", [0, 1])
def test_corrected_plot_id_does_not_reveal_whether_both_plots_have_equal_results(import_plot, first_value):
    import_plot("a", "north")
    assert len(load_labels("a")[0]) == 96
    import_plot("a", "creek", first_value)
    assert load_labels("a") == ([], 0)


def test_import_as_root_gives_the_shared_file_to_the_directory_owner(import_observations, monkeypatch):
    owners = {}
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(os, "chown", lambda path, uid, *_, **__: owners.update({path: uid}))
    import_observations("a")
    assert owners.get(KEY_PATH.with_suffix(".json")) == KEY_PATH.parent.stat().st_uid


def load_kind_labels(gateway, kind, **settings):
    config = replace(load_config(Path(f"{gateway}.toml"), GatewayConfig), **settings)
    model = config.default_model._replace(label_kind=kind)
    with FarmStore(config.data_directory) as store:
        farm = JobLabels(config, load_trainer(config.model), lambda *_: None, model).load_farm(store)
    return farm.observations["north"].values


def test_each_kind_has_its_own_observations_draws_and_epsilon(
    import_sensors, import_observations, run_command
):
    rows = "\n".join(f"north,{date.fromordinal(738000 + day)},1" for day in range(400))
    for gateway in ("a", "b"):
        import_sensors(gateway, s1="north")
        import_observations(gateway, rows=rows)
    disease = load_kind_labels("a", "default")
    for gateway in ("a", "b"):
        import_observations(gateway, "office", "--kind", "frost", rows=rows)
    frost = load_kind_labels("a", "frost")
    assert (load_kind_labels("a", "default") == disease).all()
    assert (load_kind_labels("b", "frost") == frost).all()
    # Independent flips of 12% coincide on 1.4% of the labels, and shared ones on 12%.
    assert ((disease < 0) & (frost < 0)).mean() < 0.06 < min((disease < 0).mean(), (frost < 0).mean())
    assert load_kind_labels("a", "frost", label_epsilons={"frost": 1.0}).max() == pytest.approx(
        1.582, abs=1e-3
    )
    assert load_kind_labels("b", "frost", label_epsilon=math.inf).max() == pytest.approx(1.157, abs=1e-3)
    run_command("gateway", "observations", "delete", "office/scouting.csv", "--kind", "frost", gateway="a")
    assert (len(load_kind_labels("a", "frost")), len(load_kind_labels("a", "default"))) == (0, 400)


def test_first_import_of_a_kind_fixes_its_range_for_the_farm(import_observations):
    options = ("office", "--kind", "minimum")
    with pytest.raises(InputError, match="-3"):
        import_observations("a", *options, rows="north,2025-06-30,-3")
    import_observations("a", *options, "--range", "-50", "50", rows="north,2025-06-30,-3")
    with pytest.raises(InputError, match="has the range"):
        import_observations("b", *options, "--range", "-40", "40")
    import_observations("b", *options, rows="north,2025-06-30,-3")
    with FarmStore(Path("b")) as store:
        assert store.read_label_ranges() == {"minimum": (-50, 50)}
        assert not len(store.read_observations("north").times_s)
