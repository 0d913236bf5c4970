import errno
import math

import numpy as np
import pytest

from joulefed.gateway.jobs import score_noise
from joulefed.gateway.jobs.score_noise import CHANGE_NOISE_STD, ScoreNoise, ScoreSeries
from joulefed.gateway.store import checked_files, privacy_ledger
from joulefed.gateway.store.privacy_ledger import LedgerStore
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO, FULL_DAY_COUNT
from tests.support.sealing import create_zero_bytes

MAX_CHANGE_RATIO = score_noise.CHANGE_RATIO_FACTOR * DEFAULT_SIGNAL_RATIO
MIN_LEVEL_STD = score_noise.LEVEL_UNIT / DEFAULT_SIGNAL_RATIO


@pytest.fixture
def create_noise(tmp_path, monkeypatch):
    """Return a function that loads the ledger as a restarted gateway does. By default, it draws zeros."""
    monkeypatch.setattr(checked_files, "replace_file", lambda path, data: path.write_bytes(data))

    def load_noise(round_id=0, random_bytes=create_zero_bytes):
        store = LedgerStore(tmp_path, lambda: 1e9 + 900 * round_id)
        return ScoreNoise(store, DEFAULT_SIGNAL_RATIO, random_bytes)

    return load_noise


def release_versions(series, losses, best_version):
    return series.release_scores(losses, best_version, FULL_DAY_COUNT, lambda _: {"bias": 0.25})


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_scores_of_672_rounds_stay_within_their_budgets_across_restarts(
    create_noise, monkeypatch, is_disk_full
):
    def raise_disk_full(path, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    if is_disk_full:
        monkeypatch.setattr(checked_files, "replace_file", raise_disk_full)
    changes = []
    precision = 0.0
    for round_id, change in enumerate(np.random.default_rng(1).normal(0, 0.1, 672).tolist()):
        noise = create_noise(round_id)
        changes.append(noise.release_change(change, FULL_DAY_COUNT))
        precision += 3 / noise.reserve_levels(3, FULL_DAY_COUNT) ** 2
    assert 0.4 * MAX_CHANGE_RATIO < np.linalg.norm(changes) / CHANGE_NOISE_STD <= MAX_CHANGE_RATIO
    assert MIN_LEVEL_STD <= precision**-0.5 < 2.5 * MIN_LEVEL_STD


def test_small_changes_leave_whole_and_keep_the_budget_for_a_large_one(create_noise):
    noise = create_noise()
    assert [noise.release_change(-1e-3, 18) for _ in range(100)] == pytest.approx([-1e-3] * 100)
    assert 0.01 < noise.release_change(4.0, 18) < 0.02
    assert noise.release_change(4.0, 1) < 0.007


def test_noise_has_its_stated_size(create_noise):
    noise = create_noise(random_bytes=np.random.default_rng(1).bytes)
    changes = [noise.release_change(0.0, FULL_DAY_COUNT) for _ in range(400)]
    assert np.std(changes) == pytest.approx(CHANGE_NOISE_STD, rel=0.1)


def test_damaged_ledger_releases_nothing(create_noise, tmp_path):
    (tmp_path / privacy_ledger.FILE_NAME).write_bytes(b"damaged")
    scores = release_versions(ScoreSeries(create_noise()), {1: 0.2, 2: 3.0}, 1)
    assert [(score.loss, score.metrics) for score in scores.values()] == [(math.log(2), {})] * 2


def test_each_version_is_released_once_and_few_have_a_level(create_noise):
    series = ScoreSeries(create_noise(random_bytes=np.random.default_rng(1).bytes))
    metric_versions = []
    for version in range(1, 50):
        scores = release_versions(series, {1: 0.6, version: 0.59}, 1)
        spent = series.noise.ledger.ledger
        assert release_versions(series, {1: 0.3, version: 0.9}, 1) == scores
        assert series.noise.ledger.ledger == spent
        metric_versions += [version] * bool(scores[version].metrics)
    assert metric_versions == [1, 2, 4, 8, 16, 32, 48]


def test_losses_follow_the_exact_ones_from_best_version_to_best_version(create_noise):
    series = ScoreSeries(create_noise())
    for version in range(1, 20):
        losses = {key: 0.6 - 0.002 * key for key in range(max(version - 3, 0), version + 1)}
        scores = release_versions(series, losses, version - 1)
        assert list(scores) == [version - 1, version]
        assert scores[version].loss - scores[version - 1].loss == pytest.approx(-0.002)
        assert scores[version].loss == pytest.approx(losses[version], abs=0.002)
    assert release_versions(series, {25: 0.1}, 25)[25].loss == scores[18].loss  # A copy of the best.
