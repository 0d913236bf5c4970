"""The operator's changes to the models, and which models a round trains."""

import pickle

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.catalog import DELETED_ROUND_ID, Retention
from joulefed.coordinator.log.records import Control, RoundEntry, decode_stored, encode_stored
from joulefed.coordinator.state import model_commands, rounds
from joulefed.coordinator.state.catalog import build_catalog
from joulefed.coordinator.state.model_terms import build_model_terms
from joulefed.coordinator.state.validation import compare_models
from joulefed.errors import InputError
from joulefed.planner.models import order_models
from joulefed.planner.types import PartitionForecast
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import RoundChanged
from joulefed.protocol.models import MAX_MODEL_COUNT, Comparison, Trial, get_model_index
from joulefed.protocol.operator import NewModel
from joulefed.protocol.settings import ModelSettings
from joulefed.protocol.training import TrainingState
from joulefed.storage.blobs import parse_file_name
from joulefed.storage.refs import FILE_NAME_PATTERN, BlobKind, BlobRef, get_model_kind
from tests.support.memory_log import MemoryLog

SMALL_MODEL = ModelSettings(trainer="frost:create", parameter_count=64, block_size=16)


def add_model(log, name, trial=None, label_kind="default", specification=SMALL_MODEL, **settings):
    request = NewModel(
        name,
        trial,
        specification=specification,
        weights=b"",
        settings={"quorum": 2} | settings,
        label_kind=label_kind,
        hyperparameter_defaults={"rate": 0.1},
    )
    blob = log.store_model(log.entry.round_id, 0, np.zeros(64, np.float32), SMALL_MODEL.layout)
    log.control, log.entry = model_commands.add_model(log.view, request, blob)
    return model_commands.get_model(log.control, name)


def run_command(log, command, *arguments):
    log.control = command(log.view, *arguments)
    return {model.name: model.use.role for model in log.control.models.values()}


def get_promotion_numbers(log):
    entries = build_catalog(log.view, "farm").models
    return {entry.name: entry.promotion_number for entry in entries if entry.promotion_number is not None}


def test_first_model_of_a_label_kind_serves_unless_it_has_a_trial():
    log = MemoryLog()
    assert add_model(log, "mildew", Trial(fraction=0.5), "mildew").use.role == "candidate"
    assert add_model(log, "frost", label_kind="frost").use.role == "serving"
    assert add_model(log, "frost-2", label_kind="frost").use.role == "candidate"


def test_each_step_of_a_replacement_can_be_undone_and_raises_the_promotion_number():
    log = MemoryLog()
    add_model(log, "new", Trial(frozenset({"a"})))
    numbers = [get_promotion_numbers(log)["default"]]
    assert [item.is_selected for item in build_catalog(log.view, "b").models] == [True, False]
    assert run_command(log, model_commands.promote_model, "new") == {"default": "candidate", "new": "serving"}
    assert [item.is_selected for item in build_catalog(log.view, "b").models] == [True, True]
    numbers.append(get_promotion_numbers(log)["new"])
    assert run_command(log, model_commands.demote_model, "new") == {"default": "serving", "new": "candidate"}
    assert [item.is_selected for item in build_catalog(log.view, "b").models] == [True, False]
    numbers.append(get_promotion_numbers(log)["default"])
    run_command(log, model_commands.promote_model, "new")
    numbers.append(get_promotion_numbers(log)["new"])
    assert run_command(log, model_commands.retire_model, "default") == {
        "default": "retired",
        "new": "serving",
    }
    assert [terms.model_id for terms in build_model_terms(log.view)] == [1]
    with pytest.raises(InputError, match="no unretired model served before 'new'"):
        run_command(log, model_commands.demote_model, "new")
    with pytest.raises(InputError, match="only unretired"):
        run_command(log, model_commands.retire_model, "new")
    run_command(log, model_commands.set_trial, "default", None)
    assert run_command(log, model_commands.retire_model, "new") == {"default": "serving", "new": "retired"}
    numbers.append(get_promotion_numbers(log)["default"])
    assert numbers == sorted(set(numbers))


def test_predecessor_of_a_retired_predecessor_serves_again():
    log = MemoryLog()
    for name in ("second", "third"):
        add_model(log, name)
        run_command(log, model_commands.promote_model, name)
    run_command(log, model_commands.retire_model, "second")
    assert run_command(log, model_commands.demote_model, "third")["default"] == "serving"
    for name in ("third", "default"):  # Each is then the other's predecessor.
        run_command(log, model_commands.promote_model, name)
    run_command(log, model_commands.retire_model, "third")
    with pytest.raises(InputError, match="no unretired model served before 'default'"):
        run_command(log, model_commands.demote_model, "default")


@pytest.mark.parametrize(
    ("trial", "label_kind", "supply_count", "expected"),
    [
        (Trial(fraction=0.1), "default", 6000, 200),
        (Trial(frozenset({"a"})), "default", 6000, 1000),
        (Trial(frozenset({"a"})), "frost", 6000, 1500),
        (Trial(frozenset({"a"})), "default", 40, 20),
        (None, "default", 6000, 20),
    ],
)
def test_promotion_scales_the_quorum_of_a_trial_until_it_is_undone(trial, label_kind, supply_count, expected):
    log = MemoryLog(quorum=1000)
    add_model(log, "new", trial, label_kind, quorum=20)
    head = replace(log.view.heads[0], forecast=PartitionForecast(farm_count=100, supply_count=supply_count))
    log.control = model_commands.promote_model(replace(log.view, heads=(head,)), "new")
    assert log.control.models[1].settings.quorum == expected
    log.control = model_commands.change_settings(log.control, "new", {"min_quorum": expected}, None)
    run_command(
        log, model_commands.retire_model if label_kind == "frost" else model_commands.demote_model, "new"
    )
    settings = log.control.models[1].settings
    assert (settings.quorum, settings.min_quorum) == (20, 20)


@pytest.mark.parametrize(
    ("trial", "expected"), [(Trial(frozenset({"a"})), True), (Trial(fraction=0.5), False), (None, False)]
)
def test_catalog_marks_a_trial_whose_farms_may_all_join_a_round(trial, expected):
    log = MemoryLog()
    add_model(log, "new", trial)
    view = replace(log.view, heads=(replace(log.view.heads[0], gateway_count=40000),))
    assert build_catalog(view, "a").models[1].is_small_trial is expected


def test_names_and_ids_are_never_reused_and_unretired_models_have_distinct_indexes():
    log = MemoryLog()
    for number in range(1, MAX_MODEL_COUNT):
        add_model(log, f"m{number}")
    with pytest.raises(InputError, match="16 models"):
        add_model(log, "extra")
    log.open_round()
    run_command(log, model_commands.retire_model, "m3")
    with pytest.raises(InputError, match="let its round end"):
        add_model(log, "extra")
    log.entry = replace(log.entry, phase=rounds.RoundPhase.ABANDONED)
    with pytest.raises(InputError, match="never reused"):
        add_model(log, "m3")
    assert add_model(log, "extra").model_id == 19
    assert len(set(map(get_model_index, log.control.active_models))) == MAX_MODEL_COUNT
    with pytest.raises(InputError, match="'extra' has taken the index of 'm3'"):
        run_command(log, model_commands.promote_model, "m3")


def test_16_networks_fit_the_metadata_store_and_tens_of_bytes_each_on_the_wire():
    log = MemoryLog()
    shapes = {f"layer{number}.block.convolution.weight": (1,) for number in range(320)}  # As ResNet-50 has.
    network = replace(SMALL_MODEL, parameter_count=320, tensor_shapes=shapes, tensor_kinds={})
    for number in range(1, MAX_MODEL_COUNT):
        add_model(log, f"m{number}", specification=network, quorum=6500)
    log.open_round()
    assert decode_stored(encode_stored(log.control), Control).models == log.control.models
    assert decode_stored(encode_stored(log.entry), RoundEntry).models == log.entry.models
    assert len(encode_stored(log.control)) < 2**18 and len(encode_stored(log.entry)) < 2**14
    status = rounds.build_round_status(log.view, 0.0)
    message = encode_message(RoundChanged(status, models=build_model_terms(log.view)))
    assert len(message) - len(encode_message(RoundChanged(status))) < 10 * MAX_MODEL_COUNT


def test_specifications_beyond_the_size_limit_are_refused_until_a_retired_model_is_deleted():
    log = MemoryLog()
    shapes = {f"{number:0200}": (1,) for number in range(320)}
    large = replace(SMALL_MODEL, parameter_count=320, tensor_shapes=shapes, tensor_kinds={})
    for number in range(5):
        add_model(log, f"m{number}", specification=large)
    with pytest.raises(InputError, match="specifications would take"):
        add_model(log, "extra", specification=large)
    deletion = Retention(DELETED_ROUND_ID, 1)
    with pytest.raises(InputError, match="still in use"):
        run_command(log, model_commands.prune_versions, 1, deletion)
    run_command(log, model_commands.retire_model, "m0")
    run_command(log, model_commands.prune_versions, 1, deletion)
    add_model(log, "extra", specification=large)
    with pytest.raises(InputError, match="every version"):
        run_command(log, model_commands.promote_model, "m0")


def test_blob_kind_of_an_added_model_survives_every_encoding():
    ref = BlobRef(0, get_model_kind(17), 5, "0" * 64)
    assert FILE_NAME_PATTERN.fullmatch(ref.file_name) and parse_file_name(0, 5, ref.file_name) == ref
    assert pickle.loads(pickle.dumps(ref)) == msgspec.msgpack.decode(encode_stored(ref), type=BlobRef) == ref
    with pytest.raises(ValueError, match="model-0"):
        BlobKind("model-0")


def test_shared_settings_change_for_all_models_and_the_others_for_one():
    log = MemoryLog()
    add_model(log, "new", priority="3")
    changes = {"quorum": 7, "reserve_j": 5, "hyperparameters": {"rate": "0.5"}}
    control = model_commands.change_settings(log.control, "new", changes, {"rate": 0.1})
    settings = [model.settings for model in control.models.values()]
    assert [(item.quorum, item.priority, item.reserve_j, item.hyperparameters) for item in settings] == [
        (3, 0, 5, {}),
        (7, 3, 5, {"rate": 0.5}),
    ]
    with pytest.raises(InputError, match="'period_s' is not a setting of one model"):
        add_model(log, "other", period_s=60)


@pytest.mark.parametrize(("name", "value"), [("link_bps", "10"), ("noise_std", "5e-324")])
def test_setting_that_gateways_would_not_recover_from_is_refused(name, value):
    with pytest.raises(InputError, match=rf">= .*\.{name}"):
        model_commands.change_settings(MemoryLog().control, "default", {name: value}, None)


async def test_model_with_a_longer_period_is_due_until_it_publishes_and_idle_periods_are_skipped():
    log = MemoryLog()
    add_model(log, "slow", training_period_s=2700)
    log.open_round()
    assert list(log.entry.due_models) == [0, 1]
    await log.end_round()
    log.open_round()
    assert list(log.entry.due_models) == [0, 1]
    await log.end_round()
    log.entry = log.entry.replace_models(replace(log.entry.models[1], trained_at_s=900.0))
    log.open_round()
    assert (log.entry.opened_at_s, list(log.entry.due_models)) == (1800, [0])
    await log.end_round()
    log.entry = replace(log.entry, training=TrainingState(is_resting=True))
    log.entry = rounds.open_round(log.view, 2700.0, 0.0)
    assert (log.entry.round_id, log.entry.is_skipping, log.entry.next_open_at_s) == (3, True, 3600)
    log.open_round()
    assert (log.entry.round_id, log.entry.is_skipping, list(log.entry.due_models)) == (4, False, [1])


def test_candidate_yields_to_a_serving_model_unless_its_priority_is_higher():
    log = MemoryLog()
    add_model(log, "equal")
    add_model(log, "higher", priority=1)
    log.open_round()
    for round_id in (1, 2):
        assert [quota.model_id for quota in order_models(log.entry.build_spec().models, round_id)] == [
            2,
            0,
            1,
        ]


def test_model_that_ends_a_rest_first_trains_when_the_sensors_wake():
    log = MemoryLog()
    log.entry = replace(log.entry, training=TrainingState(is_resting=True))
    resting = log.view
    add_model(log, "new")
    assert resting.is_suspended and not log.view.is_suspended
    assert rounds.keep_schedule(resting, log.entry, 1000.0).next_open_at_s == 1800


def test_restore_raises_the_catalog_revision_and_the_first_version_of_a_later_model():
    log = MemoryLog()
    log.control = replace(model_commands.renumber_catalog(log.control, 10**6), restored_round_id=10**6)
    assert (log.control.catalog_revision, get_promotion_numbers(log)) == (10**6, {"default": 10**6})
    assert add_model(log, "new").first_version == log.entry.models[1].version == 10**6


def test_larger_trial_includes_the_farms_of_a_smaller_one():
    farm_ids = [f"farm-{number}" for number in range(2000)]
    small, large = ({name for name in farm_ids if Trial(fraction=f).includes_farm(name)} for f in (0.1, 0.5))
    assert small < large
    assert (len(small), len(large)) == pytest.approx((200, 1000), rel=0.2)


def test_one_farm_cannot_reverse_a_comparison():
    honest = [[Comparison(4, 0, 9, 100, 0.3 + number / 100, 0.5)] for number in range(9)]
    comparison = compare_models([*honest, [Comparison(4, 0, 9, 2048, 4.6, 0.0)]], "new", "default")
    assert -0.2 <= comparison.loss_change <= -0.12
    assert comparison.farm_count == 10 and comparison.standard_error < 0.02
    assert compare_models(honest[:3], "new", "default").standard_error == pytest.approx(0.01 / 3**0.5)
