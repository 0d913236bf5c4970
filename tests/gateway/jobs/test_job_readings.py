import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from joulefed.gateway.jobs.job_readings import JobReadings
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.series import Readings, encode_readings
from joulefed.protocol.sensor_messages import ReadingsUpload

DAY_S = 86400
MAX_BYTES = 100_000
TRAINER = SimpleNamespace(channel_names=("a", "b"), history_s=6 * DAY_S)


@pytest.mark.parametrize("is_mqtt", [False, True])
@pytest.mark.parametrize("interval_days", [6, 7])  # One contiguous window, or separate ones.
def test_job_reads_and_gets_only_the_newest_rows_that_fit_the_limit(tmp_path, is_mqtt, interval_days):
    observed_s = DAY_S * (19_000 + interval_days * np.arange(1, 33))
    times_s = np.arange(19_000 * DAY_S, observed_s[-1] + 1, 60)
    history = Readings(times_s, np.ones((len(times_s), 2), np.float32))
    sensor = SensorRecord(sensor_id="s", plot_id="p", blocks=b"", master_secret=b"", is_mqtt=is_mqtt)
    upload = ReadingsUpload(1, b"" if is_mqtt else encode_readings(history, 1000))
    with ReadingsStore(tmp_path, ("a", "b"), 2**30) as store:
        store.import_readings({"s": history})
        tracemalloc.start()
        try:
            readings = JobReadings(store, MAX_BYTES).collect_readings(TRAINER, sensor, upload, observed_s)
            peak_bytes = tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
    assert len(readings) <= MAX_BYTES
    assert readings == encode_readings(history, MAX_BYTES)
    assert peak_bytes < 20 * MAX_BYTES
