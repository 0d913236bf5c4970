import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.state import validation
from joulefed.deployment.findings import Severity
from joulefed.deployment.fleet_checks import check_training
from joulefed.protocol.models import Comparison
from joulefed.protocol.settings import RoundSettings
from joulefed.protocol.training import (
    MAX_HELD_OUT_COUNT,
    MAX_VALIDATION_LOSS,
    TrainingState,
    Validation,
    ValidationFigures,
    VersionLoss,
)
from tests.support.memory_log import start_round

SETTINGS = RoundSettings(quorum=1, rest_after_versions=2)


def build_gateway(losses, label_count=50, metrics=None):
    return Validation(0, label_count, tuple(VersionLoss(*item, metrics) for item in losses.items()))


def build_figures(losses, farm_count=3, label_count=50, **fields):
    return ValidationFigures(((build_gateway(losses, label_count),),) * farm_count, **fields)


def review_losses(state, losses, settings=SETTINGS, **fields):
    return validation.review_training(state, build_figures(losses, **fields), settings, max(losses))


def test_best_version_is_compared_on_the_current_labels():
    state = review_losses(TrainingState(), {0: 0.7, 1: 0.6, 2: 0.65})
    assert state.best_version == 1
    assert [score.loss_change for score in state.scores] == [None, pytest.approx(-0.1), pytest.approx(0.05)]
    assert review_losses(state, {1: 0.9, 3: 0.8}).best_version == 3
    assert review_losses(state, {1: 0.3, 3: 0.4}).best_version == 1


def test_model_rests_after_a_revert_until_labels_or_settings_change():
    state = review_losses(TrainingState(), {1: 0.6, 2: 0.7})
    assert not validation.is_revert_due(state, SETTINGS)
    state = review_losses(state, {1: 0.6, 3: 0.7})
    assert validation.is_revert_due(state, SETTINGS)
    assert not validation.is_revert_due(state, replace(SETTINGS, force_rounds=True))
    assert not validation.record_revert(state, ValidationFigures(label_digest=1), SETTINGS, 4).is_resting

    state = validation.record_revert(state, ValidationFigures(), SETTINGS, 4)
    assert (state.best_version, validation.is_revert_due(state, SETTINGS)) == (4, False)
    assert review_losses(state, {4: 0.6}).is_resting
    assert not review_losses(state, {4: 0.6}, label_digest=1).is_resting
    assert not review_losses(state, {4: 0.6}, replace(SETTINGS, hyperparameters={"rate": 1})).is_resting
    assert not validation.review_training(state, None, replace(SETTINGS, force_rounds=True), 4).is_resting


@pytest.mark.parametrize(
    "figures",
    [
        ValidationFigures(unscored_farm_count=40),
        build_figures({1: 0.6}, farm_count=1, label_count=validation.MIN_LABEL_COUNT - 1),
        build_figures({1: 0.6}, farm_count=2, unscored_farm_count=1),
        build_figures({2: 0.6}),  # No such version exists.
    ],
)
def test_model_stays_unvalidated_and_trains_without_enough_scores(figures):
    assert validation.review_training(TrainingState(), figures, SETTINGS, 1) == TrainingState()


def test_score_waits_for_most_farms():
    farms = build_figures({1: 0.6}, 3).farms + build_figures({1: 0.6, 2: 0.5}, 3).farms
    assert validation.score_version(ValidationFigures(farms), 2, 1) is None
    assert validation.score_version(ValidationFigures(farms[1:]), 2, 1).is_best
    state = validation.review_training(TrainingState(), ValidationFigures(farms[1:]), SETTINGS, 2)
    assert state.best_version == 1
    assert validation.review_training(state, ValidationFigures(farms[1:]), SETTINGS, 3).best_version == 2


def test_gain_within_the_spread_of_the_farms_does_not_replace_the_best_version():
    farms = tuple((build_gateway({1: 0.6, 2: loss}),) for loss in (0.58, 0.61) * 5)
    score = validation.score_version(ValidationFigures(farms), 2, 1)
    assert score.loss_change < 0 and not score.is_best
    assert validation.score_version(ValidationFigures(farms * 10), 2, 1).is_best


@pytest.mark.parametrize("honest_count", [2, 3, 9, 100])
@pytest.mark.parametrize("honest_change", [-0.01, 0.01])
def test_one_farm_with_many_gateways_cannot_reverse_the_result(honest_count, honest_change):
    changes = honest_change * np.random.default_rng(1).uniform(0.5, 1.5, honest_count)
    farms = [(build_gateway({1: 0.6, 2: 0.6 + change}, metrics={"recall": 0.5}),) for change in changes]
    lie = {1: MAX_VALIDATION_LOSS, 2: 0.0} if honest_change > 0 else {1: 0.0, 2: MAX_VALIDATION_LOSS}
    farms.append((build_gateway(lie, MAX_HELD_OUT_COUNT, {"recall": 1e9, "other": 1.0}),) * 16)
    score = validation.score_version(ValidationFigures(tuple(farms)), 2, 1)
    assert score.loss_change == pytest.approx(honest_change, rel=0.5)
    assert score.loss == pytest.approx(0.6, abs=0.02)
    assert score.is_best == (honest_change < 0)
    assert score.metrics == {"recall": 0.5}


def build_noised_figures(losses, has_budget):
    """Return ten farms whose changes scatter far more than they differ from 0."""
    gateways = (
        build_gateway({**losses, max(losses): losses[max(losses)] + error}) for error in (-0.03, 0.03) * 5
    )
    return ValidationFigures(
        tuple((replace(item, noise_std=0.2, has_budget=has_budget),) for item in gateways)
    )


def test_noised_model_takes_any_gain_and_rests_only_once_the_budgets_are_low():
    state = TrainingState(best_version=1)
    state = validation.review_training(state, build_noised_figures({1: 0.6, 2: 0.599}, True), SETTINGS, 2)
    assert state.best_version == 2 and not validation.is_revert_due(state, SETTINGS)
    assert state.scores[-1].noise_std == pytest.approx(0.2 / 10**0.5)

    figures = build_noised_figures({2: 0.6, 4: 0.601}, True)
    state = validation.review_training(state, figures, SETTINGS, 4)
    assert validation.is_revert_due(state, SETTINGS)
    state = replace(validation.record_revert(state, figures, SETTINGS, 5), last_copy=(5, 2))
    assert not state.is_resting

    for version in (6, 7):
        assert not validation.is_revert_due(state, SETTINGS)
        figures = build_noised_figures({version - 1: 0.6, version: 0.599}, False)
        state = validation.review_training(state, figures, SETTINGS, version)
    assert state.best_version == 7 and validation.is_revert_due(state, SETTINGS)
    assert validation.record_revert(state, figures, SETTINGS, 8).is_resting


@pytest.mark.parametrize(("exact_count", "expected_farm_count"), [(9, 19), (10, 10)])
def test_exact_losses_decide_alone_if_half_of_the_farms_send_them(exact_count, expected_farm_count):
    farms = (
        build_figures({1: 0.6, 2: 0.5}, exact_count).farms
        + build_noised_figures({1: 0.6, 2: 0.6}, True).farms
    )
    score = validation.score_version(ValidationFigures(farms), 2, 1)
    assert score.farm_count == expected_farm_count
    assert bool(score.noise_std) == score.has_budget == (exact_count < 10)


def test_comparison_of_three_farms_has_a_standard_error():
    farms = [[Comparison(1, 0, 1, 50, loss, 0.6)] for loss in (0.5, 0.6, 0.7)]
    assert validation.compare_models(farms, "a", "b").standard_error == pytest.approx(0.1 / 3**0.5)


def test_rollback_becomes_the_best_version_and_a_pin_outlasts_better_ones():
    state = validation.record_rollback(review_losses(TrainingState(), {1: 0.7, 2: 0.5}), 4, is_pinned=True)
    assert review_losses(state, {3: 0.1, 4: 0.7}).best_version == 4
    state = review_losses(state, {4: 0.7, 5: 0.6})
    assert (state.best_version, state.served_version) == (5, 4)


@pytest.mark.parametrize(("pinned_version", "expected_source"), [(None, 7), (5, 5)])
async def test_served_version_gets_a_higher_number_after_a_restore(pinned_version, expected_source):
    log = start_round()
    await log.end_round()
    entry = replace(
        log.view.round, version=10**6, training=TrainingState(best_version=7, pinned_version=pinned_version)
    )
    assert validation.find_renumbering(replace(log.view, round=entry)) is None
    view = replace(log.view, round=entry, control=replace(log.view.control, restored_round_id=10**6))
    _, source_version, state = validation.find_renumbering(view)
    assert (source_version, state.served_version) == (expected_source, 10**6 + 1)
    assert validation.find_renumbering(replace(view, round=replace(entry, training=state))) is None


def test_doctor_warns_of_unvalidated_versions_and_of_forced_rounds_without_gain():
    state = review_losses(TrainingState(), {1: 0.6, 9: 0.7})
    assert check_training(state, 10, SETTINGS).status is Severity.OK
    assert "after 9 are unvalidated" in check_training(state, 20, SETTINGS).detail
    assert "after 0 are unvalidated" in check_training(TrainingState(), 20, SETTINGS).detail
    assert check_training(state, 10, replace(SETTINGS, force_rounds=True)).status is Severity.WARNING


@pytest.mark.parametrize("gateway_count", [0, 1, 1024, 1025, 40_000])
def test_sample_of_scoring_gateways_is_bounded(gateway_count):
    sample_size = gateway_count / validation.choose_scoring_modulus(gateway_count)
    assert min(gateway_count, 512) <= sample_size <= 1024
