from collections import Counter

from joulefed.archive.export import _make_id_unique, _write_parts
from tests.support.in_process_cli import run_in_process


def test_plan_reads_any_id_that_a_gateway_has_stored(tmp_path):
    ids = ["a", "a ", "a~2", "a", " ", "b\u200b2", "x\r=1", "\u200b" * 64, "\u200b" * 63, "=" * 64, "7E+15"]
    counts, path = Counter(), tmp_path / "sensors.csv"
    columns = {"sensor_id": [_make_id_unique(item, counts) for item in ids], "farm_id": ["farm"] * len(ids)}
    _write_parts(path, [columns | {"energy_j": [10] * len(ids)}])
    assert len(run_in_process("plan", path, "--csv").splitlines()) == 1 + len(ids)
