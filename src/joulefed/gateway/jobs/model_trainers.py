"""The trainers of added models. A replica can name one, but cannot make a gateway run code."""

from collections.abc import AsyncIterator, Sequence
from contextlib import ExitStack, asynccontextmanager, closing
from typing import cast

import structlog

from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.jobs.model_faults import ModelFaultError
from joulefed.isolation.loading import is_in_directory, load_trainer
from joulefed.isolation.trainer import (
    DEFAULT_TIMEOUT_S,
    IsolatedTrainer,
    MemoryLimitError,
    MissingModuleError,
    SandboxError,
    TrainerCode,
    run_in_trainer_thread,
)
from joulefed.learning.trainer import Trainer, TrainerError
from joulefed.protocol.models import ModelFault
from joulefed.protocol.settings import ModelSettings
from joulefed.runtime.tasks import gather_or_cancel

MAX_PRESTARTED_COUNT = 4  # Of a trainer's processes.

logger = structlog.get_logger()


def find_local_code(config: GatewayConfig, settings: ModelSettings) -> TrainerCode:
    """Return the code of a trainer that the farm has installed, or raise ModelFaultError."""
    directory = config.get_trainer_directory()
    if settings.trainer != config.model.trainer and not is_in_directory(settings.trainer, directory):
        detail = f"trainer={settings.trainer!r} is not MODULE:FACTORY with a module in {directory}"
        raise ModelFaultError(ModelFault.TRAINER_NOT_ALLOWED, detail)
    return TrainerCode(directory)


@asynccontextmanager
async def open_trainer(
    config: GatewayConfig, settings: ModelSettings, code: TrainerCode, channel_names: Sequence[str]
) -> AsyncIterator[Trainer]:
    """Yield the trainer of `settings`, or raise ModelFaultError. The sensors send `channel_names`."""
    with ExitStack() as stack:
        try:
            if (
                settings.trainer == ModelSettings().trainer
            ):  # It gets no noise, so `code` must not replace it.
                trainer = load_trainer(settings)
            else:
                isolated = stack.enter_context(closing(IsolatedTrainer(settings, code)))
                await _start_processes(isolated, code, min(config.core_count, MAX_PRESTARTED_COUNT))
                trainer = cast(Trainer, isolated)
        except SandboxError as error:
            raise ModelFaultError(ModelFault.SANDBOX_UNAVAILABLE, str(error)) from error
        except MissingModuleError as error:
            raise ModelFaultError(ModelFault.MISSING_DEPENDENCY, str(error)) from error
        except MemoryLimitError as error:
            raise ModelFaultError(ModelFault.MEMORY_EXCEEDED, str(error)) from error
        except (InputError, TrainerError) as error:
            raise ModelFaultError(ModelFault.TRAINER_FAILED_TO_LOAD, str(error)) from error
        missing_names = [name for name in trainer.channel_names if name not in channel_names]
        if missing_names:
            detail = f"it needs the channel {missing_names[0]!r}, and sensors send {', '.join(channel_names)}"
            raise ModelFaultError(ModelFault.MISSING_CHANNEL, detail)
        yield trainer


async def _start_processes(trainer: IsolatedTrainer, code: TrainerCode, count: int) -> None:
    """A first job that waited for the imports would be late, and lose the model's first round."""
    await run_in_trainer_thread(DEFAULT_TIMEOUT_S, trainer.load_attributes, trainer=trainer)
    if code.sandbox is not None:
        error = await run_in_trainer_thread(DEFAULT_TIMEOUT_S, trainer.run_trial_job, trainer=trainer)
        if error:
            logger.warning("trial_job_failed", error=str(error))
    await gather_or_cancel(
        *(
            run_in_trainer_thread(DEFAULT_TIMEOUT_S, trainer.start_process, trainer=trainer)
            for _ in range(count - 1)
        )
    )
