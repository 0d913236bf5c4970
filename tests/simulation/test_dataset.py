import math

import numpy as np
import pytest

from joulefed.learning.blocks import ModelSlice
from joulefed.learning.disease import create_trainer
from joulefed.learning.history_sample import sample_history
from joulefed.learning.labels import randomize_labels
from joulefed.learning.series import decode_readings, encode_observations
from joulefed.learning.trainer import run_job
from joulefed.protocol.settings import ModelLayout, ModelSettings
from joulefed.simulation.dataset import DAY_S, Dataset, compute_broome_index
from joulefed.simulation.weather import load_weather

DEFAULT_LAYOUT = ModelSettings().layout


def create_fleet(sensor_count=80, layout=DEFAULT_LAYOUT, slice_block_count=4, seed=3):
    trainer = create_trainer(layout)

    def get_blocks(sensor):
        others = np.random.default_rng(sensor).permutation(layout.block_count - 1)[: slice_block_count - 1]
        return np.append(0, 1 + np.sort(others)).astype(np.uint32)

    return trainer, Dataset(seed, layout, np.arange(sensor_count) // 20, get_blocks), get_blocks


def compute_losses(trainer, dataset, selections):
    versions = [trainer.initialize_weights()]
    for sensors in selections:
        versions.append(dataset.train_version(trainer, versions[-1], sensors, 0.0, 10.0, 1000.0))
    return [dataset.compute_held_out_loss(trainer, weights) for weights in versions]


def test_weather_is_one_year_with_the_sun_at_noon():
    hourly_ghi = load_weather().ghi_w_m2.reshape(365, 24).mean(axis=0)
    assert (hourly_ghi[0], hourly_ghi.argmax()) == (0, 12)
    assert [column[0] for column in load_weather()] == [0, 10.0, 77]


def test_broome_index_matches_reference_values():
    logits = compute_broome_index(np.array([4.0, 10, 12, 20]), np.full(4, 20.0))
    np.testing.assert_allclose(logits, [-1.637, -0.121, 0.384, 2.406], atol=1e-3)


@pytest.mark.parametrize("sensor_count", [200, 40_000])
def test_held_out_loss_falls_in_each_early_round(sensor_count):
    trainer, dataset, _ = create_fleet(sensor_count)
    random = np.random.default_rng(1)
    losses = compute_losses(trainer, dataset, [random.permutation(sensor_count)[:50] for _ in range(3)])
    assert losses[0] == pytest.approx(math.log(2))
    assert (np.diff(losses) < 0).all()


def test_rotating_participants_reach_a_lower_loss_than_fixed_ones():
    trainer, dataset, _ = create_fleet()
    fixed = compute_losses(trainer, dataset, [range(0, 80, 4)] * 24)
    rotating = compute_losses(trainer, dataset, [range(index % 4, 80, 4) for index in range(24)])
    assert rotating[-1] < 0.98 * fixed[-1]


@pytest.mark.parametrize(
    ("block_count", "block_size", "slice_block_count"), [(1, 1, 1), (3, 7, 2), (64, 16, 64), (2, 5000, 2)]
)
def test_every_layout_learns(block_count, block_size, slice_block_count):
    trainer, dataset, _ = create_fleet(20, ModelLayout(block_count, block_size), slice_block_count)
    initial_loss, loss = compute_losses(trainer, dataset, [range(20)])
    assert loss < initial_loss


def test_encoded_job_equals_the_simulated_one():
    trainer, dataset, get_blocks = create_fleet()
    weights, blocks = trainer.initialize_weights(), get_blocks(5)
    model_slice = ModelSlice(blocks, weights[blocks])
    true_labels = dataset.get_observations(5, 900.0)
    observations = encode_observations(
        sample_history(randomize_labels(true_labels, "5", dataset.label_key, 2.0, (0, 1)), "5", 900)
    )
    for raw_bytes in (32, 300, 96_000):
        readings = dataset.encode_readings(5, 900.0, raw_bytes)
        assert len(readings) == raw_bytes
        update = run_job(trainer, model_slice, readings, observations)
    version = dataset.train_version(trainer, weights, [5], 900.0, 10.0, 1000.0)
    np.testing.assert_allclose(version[blocks], update.delta, atol=1e-6)


def test_labels_arrive_days_late_never_change_and_exclude_held_out_days():
    _, dataset, _ = create_fleet()
    for sensor, (_, held_out) in dataset._held_out_examples.items():
        early, late = (
            dict(zip(*dataset.get_observations(sensor, day * DAY_S), strict=True)) for day in (0, 9)
        )
        assert max(early) <= dataset.get_unix_time() - 2 * DAY_S < max(late)
        assert early | late == late | early
        assert set(held_out.times_s).isdisjoint(early | late)


def test_recent_readings_end_now_and_depend_only_on_the_seed():
    first, same, other = (create_fleet(seed=seed)[1] for seed in (1, 1, 2))
    data = first.encode_recent_readings(3, 7200.0)
    assert same.encode_recent_readings(3, 7200.0) == data != other.encode_recent_readings(3, 7200.0)
    assert decode_readings(data, 2).times_s[-1] == first.get_unix_time(7200.0)
