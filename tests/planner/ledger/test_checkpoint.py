import msgspec
import numpy as np
import pytest

from joulefed.errors import InputError
from joulefed.planner.ledger.checkpoint import FORMAT_VERSION, decode_ledger, encode_ledger
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.ledger.tables import ReportTable
from joulefed.planner.table import add_column
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import create_planner, load_planner, run_round


@pytest.mark.parametrize("is_column_stored", [True, False])
def test_checkpoint_opens_after_a_column_was_removed_or_added(monkeypatch, is_column_stored):
    columns = [ReportTable.COLUMNS, ReportTable.COLUMNS | {"added": add_column("f8", 7.0)}]
    monkeypatch.setattr(ReportTable, "COLUMNS", columns[is_column_stored])
    planner = create_planner(10)
    run_round(planner, 1, 3, build_reports(np.arange(10)))
    checkpoint = encode_ledger(planner.ledger)

    monkeypatch.setattr(ReportTable, "COLUMNS", columns[not is_column_stored])
    reopened = load_planner(checkpoint)

    np.testing.assert_array_equal(
        reopened.ledger.get_budgets(np.arange(10), 60.0), planner.ledger.get_budgets(np.arange(10), 60.0)
    )
    assert len(run_round(reopened, 2, 3, build_reports(np.arange(10))).assignments) >= 3


def test_invalid_checkpoint_is_refused():
    valid = encode_ledger(Ledger())
    newer = msgspec.msgpack.decode(valid) | {"format_version": FORMAT_VERSION + 1}
    for data in (b"", b"\x01", valid[:-1], *map(msgspec.msgpack.encode, ({"format_version": 2}, newer))):
        with pytest.raises(InputError, match="invalid planner checkpoint"):
            decode_ledger(data)
