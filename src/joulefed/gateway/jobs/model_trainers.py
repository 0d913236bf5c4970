"""The trainers of added models. The cluster names one, but only the farm can allow its code."""

from collections.abc import AsyncIterator, Sequence
from contextlib import ExitStack, asynccontextmanager, closing
from typing import cast

from joulefed.errors import InputError, JoulefedError
from joulefed.gateway.config import GatewayConfig
from joulefed.isolation.loading import is_in_directory, load_trainer
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, IsolatedTrainer, TrainerCode, run_in_trainer_thread
from joulefed.learning.trainer import Trainer, TrainerError
from joulefed.protocol.models import ModelFault
from joulefed.protocol.settings import ModelSettings
from joulefed.runtime.tasks import gather_or_cancel

MAX_PRESTARTED_COUNT = 4  # Of a trainer's processes.
FAULT_FIXES = {
    ModelFault.TRAINER_NOT_ALLOWED: "copy the trainer's module into the gateway's trainer_directory",
    ModelFault.TRAINER_FAILED_TO_LOAD: "install the trainer's dependencies on the gateway",
    ModelFault.MISSING_CHANNEL: "use a trainer whose channels the default model has too",
    ModelFault.OTHER_LABEL_RANGE: "add the model with a kind of label that has its trainer's range",
    ModelFault.JOBS_FAILING: "see `job_failed` in the gateway's log",
}


class ModelFaultError(JoulefedError):
    """Only `fault` leaves the farm, because the text can come from the trainer."""

    def __init__(self, fault: ModelFault, detail: str) -> None:
        super().__init__(detail)
        self.fault = fault


def check_permission(config: GatewayConfig, settings: ModelSettings) -> None:
    directory = config.get_trainer_directory()
    if settings.trainer != config.model.trainer and not is_in_directory(settings.trainer, directory):
        detail = f"trainer={settings.trainer!r} is not MODULE:FACTORY with a module in {directory}"
        raise ModelFaultError(ModelFault.TRAINER_NOT_ALLOWED, detail)


@asynccontextmanager
async def open_trainer(
    config: GatewayConfig, settings: ModelSettings, channel_names: Sequence[str]
) -> AsyncIterator[Trainer]:
    """Yield the trainer of `settings`, or raise ModelFaultError. The sensors send `channel_names`."""
    check_permission(config, settings)
    with ExitStack() as stack:
        try:
            if settings.trainer == ModelSettings().trainer:
                trainer = load_trainer(settings)
            else:
                isolated = stack.enter_context(
                    closing(IsolatedTrainer(settings, TrainerCode(config.get_trainer_directory())))
                )
                await run_in_trainer_thread(DEFAULT_TIMEOUT_S, isolated.load_attributes, trainer=isolated)
                # A first job that waited for the imports would be late, and lose the model's first round.
                starts = (
                    run_in_trainer_thread(DEFAULT_TIMEOUT_S, isolated.start_process, trainer=isolated)
                    for _ in range(min(config.core_count, MAX_PRESTARTED_COUNT) - 1)
                )
                await gather_or_cancel(*starts)
                trainer = cast(Trainer, isolated)
        except (InputError, TrainerError) as error:
            raise ModelFaultError(ModelFault.TRAINER_FAILED_TO_LOAD, str(error)) from error
        missing_names = [name for name in trainer.channel_names if name not in channel_names]
        if missing_names:
            detail = f"it needs the channel {missing_names[0]!r}, and sensors send {', '.join(channel_names)}"
            raise ModelFaultError(ModelFault.MISSING_CHANNEL, detail)
        yield trainer
