"""A scenario's added models on real processes."""

from tests.support.demo_process import DemoProcess

SCENARIO = """
round_count = 2
round = { period_s = 100, deadline_s = 100, quorum = 3 }
fleet = { farm_sizes = [7, 5], wake_window_s = 5 }
sensor = { initial_charge = 0.9, dropout_probability = 0.0, raw_bytes = 20000 }
model = { parameter_count = 4096 }
added_model = [
    { name = "trial", quorum = 2, parameter_count = 2048, farm_fraction = 0.6 },
    { name = "unlabelled", quorum = 2, parameter_count = 2048, label_fraction = 0.0 },
]
"""


def test_each_model_with_labels_publishes_in_every_round(tmp_path):
    with DemoProcess(tmp_path, SCENARIO, "--replicas=1", "--processes=2", "--time-scale=10") as demo:
        result = demo.wait_for_result()
    models = [(model["name"], model["published_count"]) for model in result["models"]]
    assert models == [("default", 2), ("trial", 2), ("unlabelled", 0)]
    assert result["models"][1]["applied_count"] >= 4
    assert result["violation_count"] == result["budget_violation_count"] == 0
    assert result["publish_delay_p99_s"] < 90  # The round did not wait for the model without labels.
