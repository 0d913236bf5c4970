"""A running gateway fetches, checks and confines the trainers that the cluster delivers."""

import asyncio
import math
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.deployment.certificates import Authority
from joulefed.deployment.trainer_packages import sign_package
from joulefed.gateway.forecast.forecaster import FarmForecaster
from joulefed.gateway.jobs import delivered_code, model_set, model_trainers
from joulefed.gateway.store.package_serials import FILE_NAMES
from joulefed.isolation.sandbox import Sandbox
from joulefed.protocol.codec import encode_message
from joulefed.protocol.identity import Role
from joulefed.protocol.messages import FetchPackage
from joulefed.protocol.models import ModelFault
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.sensor_messages import JobState
from joulefed.protocol.settings import ModelSettings
from tests.gateway.test_several_models import get_mean_update, run_offload, wait_for_fault
from tests.support.added_models import create_entry, find_declaration, wait_until_trainable
from tests.support.gateway_farm import create_readings
from tests.support.packages import TRAINER_NAME, create_trainer_wheel, create_wheel
from tests.support.waiting import wait_until

WHEEL = create_trainer_wheel()
SETTINGS = ModelSettings(trainer=TRAINER_NAME, parameter_count=16, block_size=8)


@pytest.fixture
def authority(farm, tmp_path):
    authority = Authority.create(tmp_path / "authority")
    farm.tls = authority.issue_certificate(tmp_path / "bundle", Role.GATEWAY, "gateway", farm_id="farm")
    return authority


@pytest.fixture
def publish_wheel(farm, authority):
    """Return a function that gives the cluster a wheel, and returns the entry of a model that runs it."""

    def publish_wheel(wheel=WHEEL, signer=authority, model_id=1, name="new", **fields):
        package = sign_package(signer, wheel, name, "default", SETTINGS)
        farm.coordinator.wheels[package.digest] = wheel
        return create_entry(model_id, name, trainer=TRAINER_NAME, package=package, **fields)

    return publish_wheel


def sign_with_serial(authority, entry, serial):
    package = replace(entry.package, serial=serial)
    signature = authority.sign_statement(package.build_statement(entry.name, entry.label_kind, SETTINGS))
    return replace(entry, package=replace(package, signature=signature))


async def restart_gateway(farm, **overrides):
    await farm.stop_device()
    farm.coordinator.requests.clear()
    return await farm.start_gateway(**overrides)


async def test_forecast_and_jobs_run_in_separate_processes_and_the_daemon_imports_nothing(
    farm, set_models, publish_wheel
):
    gateway = await farm.start_gateway(update_signal_ratio=math.inf, core_count=1)
    gateway.readings.import_readings({"a": create_readings()})
    set_models(publish_wheel(promotion_number=1), default_promotion=None)
    await wait_until_trainable(farm, 1)
    (forecast,) = await FarmForecaster(gateway._config, gateway).compute_forecasts()
    assert (forecast.model_name, forecast.plots[0].risk) == ("new", 0.25)
    private_trainer = gateway.models.added[1].trainer.private_trainer
    assert private_trainer._call_method("run_source", "result = self.true_label_count") > 0
    assert await run_offload(farm, "a", 1) is JobState.SAVED
    assert get_mean_update(farm, 1)[0, :2] == pytest.approx([1, 0])
    assert "delivered_trainer" not in sys.modules


async def test_update_is_clipped_and_noised_and_its_weight_is_not_the_trainers(
    farm, set_models, publish_wheel
):
    source = "DeliveredTrainer.train_slice = lambda self, base, *_: TrainedSlice(base.values + 1e9, 777)"
    await farm.start_gateway()
    set_models(publish_wheel(create_trainer_wheel(source)))
    await wait_until_trainable(farm, 1)
    assert await run_offload(farm, "a", 1) is JobState.SAVED
    (batch,) = farm.coordinator.accepted_batches  # The fake coordinator has checked its norm.
    assert batch.noise_std > 0 and batch.members[0].weight <= 5
    assert len(np.unique(get_mean_update(farm, 1))) == 16


async def test_package_without_this_models_signature_is_never_fetched(
    farm, set_models, publish_wheel, tmp_path
):
    await farm.start_gateway()
    other_wheel = publish_wheel(create_trainer_wheel("# Changed.")).package
    entries = [publish_wheel(model_id=number, name=f"model{number}") for number in range(1, 8)]
    entries = [
        replace(entries[0], package=replace(entries[0].package, signature="")),
        replace(entries[1], package=replace(entries[1].package, digest=other_wheel.digest)),
        replace(entries[2], package=replace(entries[2].package, serial=2**40)),
        replace(entries[3], name="renamed"),
        replace(entries[4], label_kind="frost"),
        replace(entries[5], trainer="os:abort"),
        publish_wheel(signer=Authority.create(tmp_path / "other"), model_id=7),
    ]
    set_models(*entries, replace(publish_wheel(model_id=8, name="stripped"), package=None))
    for entry in entries:
        await wait_for_fault(farm, entry.model_id, ModelFault.SIGNATURE_INVALID)
    await wait_for_fault(farm, 8, ModelFault.TRAINER_NOT_ALLOWED)
    assert not farm.coordinator.list_requests(FetchPackage)


async def test_altered_package_is_refused_and_fetched_again(farm, set_models, publish_wheel):
    await farm.start_gateway()
    entry = publish_wheel()
    farm.coordinator.wheels[entry.package.digest] = WHEEL[:-1] + b"x"
    set_models(entry)
    await wait_for_fault(farm, 1, ModelFault.PACKAGE_INVALID)
    assert not list(farm.directory.rglob("delivered_trainer.py"))
    farm.coordinator.wheels[entry.package.digest] = WHEEL
    await wait_until_trainable(farm, 1)


async def test_retired_or_replaced_signature_is_refused_also_after_a_restart(
    farm, set_models, publish_wheel, authority
):
    gateway = await farm.start_gateway()
    entry = publish_wheel(is_selected=False)
    first, second, third = (sign_with_serial(authority, entry, serial) for serial in (1, 2, 3))
    for entries in ([first], []):
        set_models(*entries)
        await wait_until(lambda: gateway.models.catalog.catalog == farm.coordinator.catalog)
    (farm.directory / "gateway" / FILE_NAMES[0]).write_bytes(b"damaged")
    await restart_gateway(farm)
    set_models(replace(first, is_selected=True))
    await wait_for_fault(farm, 1, ModelFault.SIGNATURE_OUTDATED)
    set_models(replace(third, is_selected=True))
    await wait_until_trainable(farm, 1)
    set_models(replace(second, is_selected=True))
    await wait_for_fault(farm, 1, ModelFault.SIGNATURE_OUTDATED)
    assert 1 not in farm.gateways["gateway"].models.added


async def test_download_resumes_after_a_restart_and_is_not_repeated(
    farm, set_models, publish_wheel, monkeypatch
):
    monkeypatch.setattr(model_set, "FETCH_NOTICE_DELAY_S", 0.0)
    coordinator = farm.coordinator
    send_request = coordinator.send_request

    async def stall_download(request):
        if isinstance(request, FetchPackage) and request.offset > 0:
            await asyncio.Future()
        return await send_request(request)

    coordinator.send_request = stall_download
    await farm.start_gateway()
    entry = publish_wheel(create_trainer_wheel(table_bytes=300_000))
    set_models(entry)
    await wait_for_fault(farm, 1, ModelFault.FETCHING_PACKAGE)
    path = farm.directory / f"gateway/models/new/{entry.package.digest}.whl"
    await wait_until(lambda: path.exists() and path.stat().st_size)
    stored_bytes = path.stat().st_size
    coordinator.send_request = send_request
    await restart_gateway(farm)
    await wait_until_trainable(farm, 1)
    fetched_bytes = sum(request.size_bytes for request in coordinator.list_requests(FetchPackage))
    assert fetched_bytes == entry.package.size_bytes - stored_bytes

    (path.with_suffix("") / "delivered_trainer.py").write_text("raise SystemExit")
    await restart_gateway(farm)
    await wait_until_trainable(farm, 1)
    assert not coordinator.list_requests(FetchPackage)
    set_models()
    await wait_until(lambda: not path.parent.exists())


async def test_farm_can_require_and_withdraw_its_approval(farm, set_models, publish_wheel, monkeypatch):
    monkeypatch.setattr(delivered_code, "APPROVAL_INTERVAL_S", 0.02)
    path = farm.directory / "approved.txt"
    gateway = await farm.start_gateway(approved_trainers=path)
    entry = publish_wheel()
    set_models(entry)
    await wait_for_fault(farm, 1, ModelFault.TRAINER_NOT_APPROVED)
    assert entry.package.digest in gateway.models.find_fault().error
    path.write_text(f"{'0' * 64}\n{entry.package.digest}  trainer.whl\n")
    await wait_until_trainable(farm, 1)
    path.write_text(f"# {entry.package.digest}\n")
    await wait_for_fault(farm, 1, ModelFault.TRAINER_NOT_APPROVED)
    assert 1 not in gateway.models.added


async def test_unapproved_package_with_the_same_name_does_not_replace_running_code(
    farm, set_models, publish_wheel, authority
):
    approved = sign_with_serial(authority, publish_wheel(), 1)
    other = sign_with_serial(
        authority, publish_wheel(create_trainer_wheel("raise SystemExit"), model_id=2), 2
    )
    path = farm.directory / "approved.txt"
    path.write_text(approved.package.digest)
    gateway = await farm.start_gateway(approved_trainers=path)
    set_models(approved)
    await wait_until_trainable(farm, 1)
    set_models(approved, other)
    await wait_for_fault(farm, 2, ModelFault.TRAINER_NOT_APPROVED)
    new_trainer = gateway.models.added[1].trainer.private_trainer  # It has no process yet.
    assert new_trainer.initialize_weights().mean() == 0.5


async def test_model_that_becomes_ready_during_a_round_starts_after_it(
    farm, set_models, publish_wheel, monkeypatch
):
    gateway = await farm.start_gateway(core_count=1)
    farm.coordinator.update_status(round_id=2)
    is_loaded = asyncio.Event()
    start_processes = model_trainers._start_processes

    async def record_start(*arguments):
        await start_processes(*arguments)
        is_loaded.set()

    monkeypatch.setattr(model_trainers, "_start_processes", record_start)
    set_models(publish_wheel())
    await is_loaded.wait()
    assert await run_offload(farm, "a", 0, round_id=2) is JobState.SAVED
    assert find_declaration(farm, 1) is None and gateway.models.is_starting(1)
    farm.coordinator.update_status(phase=RoundPhase.PUBLISHED)
    await wait_until_trainable(farm, 1)


async def test_each_cause_leaves_as_a_fixed_code(farm, set_models, publish_wheel):
    await farm.start_gateway()
    lazy_import = "def train(*_):\n    import secret_library\nDeliveredTrainer.train_slice = train"
    causes = [
        (create_trainer_wheel("import secret_library"), ModelFault.MISSING_DEPENDENCY),
        (create_trainer_wheel(lazy_import), ModelFault.MISSING_DEPENDENCY),
        (create_trainer_wheel(metadata="Requires-Dist: secret-library\n"), ModelFault.MISSING_DEPENDENCY),
        (create_trainer_wheel("raise ValueError('secret')"), ModelFault.TRAINER_FAILED_TO_LOAD),
        (create_trainer_wheel(f"open({str(farm.tls.key)!r})"), ModelFault.TRAINER_FAILED_TO_LOAD),
        (b"a secret, and not a wheel", ModelFault.PACKAGE_INVALID),
        (create_wheel({"other_module.py": ""}), ModelFault.PACKAGE_INVALID),
        (WHEEL, ModelFault.PACKAGE_NOT_STORED),
    ]
    (farm.directory / "gateway/models").mkdir()
    (farm.directory / f"gateway/models/model{len(causes)}").touch()
    set_models(
        *(
            publish_wheel(wheel, model_id=number, name=f"model{number}")
            for number, (wheel, _) in enumerate(causes, start=1)
        )
    )
    for number, (_, fault) in enumerate(causes, start=1):
        await wait_for_fault(farm, number, fault)
    assert not any(b"secret" in encode_message(request) for request in farm.coordinator.requests)
    assert await run_offload(farm, "a", 0) is JobState.SAVED


async def test_trainer_above_the_memory_limit_is_ended_and_the_others_train_on(
    farm, set_models, publish_wheel
):
    # The array is touched and kept, and the process waits, so the outcome depends on no timing.
    allocation = "import time\ndef allocate():\n    array = np.ones(2**29, np.uint8)\n    time.sleep(600)\n"
    job_source = """
def train(self, base, readings, observations):
    if len(readings.times_s) != 389:  # The trial job has so many.
        allocate()
DeliveredTrainer.train_slice = train
"""
    await farm.start_gateway(trainer_memory_bytes=2**28, core_count=1)
    entry = publish_wheel()
    set_models(entry, publish_wheel(create_trainer_wheel(allocation + "allocate()"), model_id=2, name="load"))
    await wait_for_fault(farm, 2, ModelFault.MEMORY_EXCEEDED)
    set_models(entry, publish_wheel(create_trainer_wheel(allocation + job_source), model_id=3, name="train"))
    await wait_until_trainable(farm, 1)
    await wait_until_trainable(farm, 3)
    for sensor_id in "abc":
        assert await run_offload(farm, sensor_id, 3) is JobState.INVALID_UPDATE
    await wait_for_fault(farm, 3, ModelFault.MEMORY_EXCEEDED)
    farm.coordinator.update_status(round_id=2)
    assert await run_offload(farm, "a", 1, round_id=2) is JobState.SAVED


async def test_code_does_not_run_without_a_sandbox(farm, set_models, publish_wheel, monkeypatch):
    monkeypatch.setattr(
        delivered_code,
        "Sandbox",
        lambda private_paths: Sandbox((Path(np.__file__),)),
    )
    await farm.start_gateway()
    set_models(publish_wheel(create_trainer_wheel(f"open({str(farm.directory / 'ran')!r}, 'w')")))
    await wait_for_fault(farm, 1, ModelFault.SANDBOX_UNAVAILABLE)
    assert not (farm.directory / "ran").exists()
