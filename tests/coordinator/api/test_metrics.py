from joulefed.coordinator.api.metrics import WorkerMetrics
from joulefed.protocol.outcomes import ErrorCode, RefusalReason, RetryCause


def test_every_labelled_counter_is_exported_before_its_first_increment():
    text = WorkerMetrics().render_metrics([]).decode()
    for label, values in (("reason", RefusalReason), ("code", ErrorCode), ("cause", RetryCause)):
        assert [value for value in values if f'_total{{{label}="{value}"}}' not in text] == []
