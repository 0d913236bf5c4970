from joulefed.gateway.forecast import evidence
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from tests.support.gateway_farm import BLOCKS, START_S, TRAINER, create_readings


def test_row_limit_divides_the_history_of_a_plot_among_its_sensors(tmp_path, monkeypatch):
    monkeypatch.setattr(evidence, "MAX_ROW_COUNT", 1000)
    sensors = [SensorRecord(sensor_id=name, plot_id="p", blocks=BLOCKS, master_secret=b"") for name in "abcd"]
    with FarmStore(tmp_path) as farm, ReadingsStore(tmp_path, TRAINER.channel_names, 2**30) as readings:
        farm.add_observations(("p", START_S + 86400 * day, 0) for day in range(2, 100, 2))
        readings.import_readings(dict.fromkeys("abcd", create_readings(2400)))
        items = evidence.collect_evidence(TRAINER, sensors, farm, readings, {})
    assert sum(len(item.readings.times_s) for item in items) == 1000
    assert len({time_s for item in items for time_s in item.observations.times_s}) > 10
