import json
from pathlib import Path

import numpy as np
import pytest

from examples.firmware import disease_model
from joulefed.learning.blocks import ModelSlice, parse_blocks
from joulefed.learning.disease import create_trainer
from joulefed.learning.series import Observations, Readings, decode_observations, decode_readings
from joulefed.protocol.settings import ModelLayout

PUBLISHED_VECTORS = json.loads(Path(disease_model.__file__).with_name("training_vectors.json").read_text())
LAYOUT = ModelLayout(2048, 256)


@pytest.mark.parametrize(
    "vector", PUBLISHED_VECTORS + disease_model.build_vectors(), ids=lambda vector: vector["name"]
)
def test_trainer_matches_the_published_vectors_and_the_scalar_implementation(vector):
    initial, expected = (
        np.frombuffer(bytes.fromhex(vector[key]), "<f4").reshape(-1, vector["block_size"])
        for key in ("values", "trained_values")
    )
    trainer = create_trainer(ModelLayout(8, vector["block_size"]))
    model_slice = ModelSlice(np.arange(len(initial), dtype=np.uint32), initial)
    readings = decode_readings(bytes.fromhex(vector["readings"]), 2)
    observations = decode_observations(bytes.fromhex(vector["observations"]))

    risks = trainer.predict_values(model_slice, readings, observations.times_s)
    np.testing.assert_allclose(risks, np.array(vector["initial_risks"], float), atol=1e-9)
    trained = trainer.train_slice(model_slice, readings, observations)
    assert trained.example_count == vector["example_count"]
    np.testing.assert_allclose(trained.values, expected, rtol=0, atol=1e-6)


def test_training_converges_where_the_curvature_is_highest():
    trainer = create_trainer(LAYOUT)
    readings = Readings(np.array([40_000, 86_400]), np.zeros((2, 2), np.float32))  # Every cosine is 1.
    observations = Observations(np.array([86_400, 86_400]), np.array([0, 1], np.float32))
    model_slice = ModelSlice(np.arange(4, dtype=np.uint32), np.full((4, 256), 0.5, np.float32))
    for _ in range(30):
        model_slice = model_slice._replace(
            values=trainer.train_slice(model_slice, readings, observations).values
        )
    assert trainer.predict_values(model_slice, readings, observations.times_s) == pytest.approx(0.5, abs=1e-3)


@pytest.mark.parametrize(("max_block_count", "expected_count"), [(1, 1), (2, 2), (2047, 2), (2048, 2048)])
def test_slice_has_block_zero_and_the_variety_unless_it_is_dense(max_block_count, expected_count):
    blocks = create_trainer(LAYOUT).choose_blocks({"variety": "Merlot"}, max_block_count)
    assert len(parse_blocks(blocks.tobytes(), LAYOUT)) == expected_count
    assert blocks[0] == 0


def test_slice_depends_only_on_a_variety_that_several_farms_grow():
    attributes = {"sensor_id": "a", "farm_id": "f", "plot_id": "p", "variety": "Riesling"}

    def choose_blocks(**changes):
        return create_trainer(LAYOUT).choose_blocks(attributes | changes, 4).tolist()

    assert choose_blocks(sensor_id="b", farm_id="g", plot_id="q", variety="riesling") == choose_blocks()
    assert choose_blocks(variety="Merlot") != choose_blocks()
    assert choose_blocks(variety="") == choose_blocks(variety_farm_count="1") == [0]
