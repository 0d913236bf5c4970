"""Why a gateway cannot run an added model, and what to do about it."""

from joulefed.errors import JoulefedError
from joulefed.protocol.models import ModelFault

FAULT_FIXES = {
    ModelFault.TRAINER_NOT_ALLOWED: (
        "copy the trainer's module into the gateway's trainer_directory, or add a model with --trainer FILE"
    ),
    ModelFault.TRAINER_FAILED_TO_LOAD: "see `model_unavailable` in the gateway's log",
    ModelFault.MISSING_DEPENDENCY: "install it on the gateway, whose log names it",
    ModelFault.MISSING_CHANNEL: "use a trainer whose channels the default model has too",
    ModelFault.OTHER_LABEL_RANGE: "add the model with a kind of label that has its trainer's range",
    ModelFault.JOBS_FAILING: "see `job_failed` in the gateway's log",
    ModelFault.FETCHING_PACKAGE: "wait, or check the gateway's backhaul",
    ModelFault.SIGNATURE_INVALID: "if the authority is new, run `joulefed model sign NAME FILE`",
    ModelFault.SIGNATURE_OUTDATED: "if a restore has undone its retirement, run `joulefed model sign NAME`",
    ModelFault.PACKAGE_INVALID: "run `joulefed audit`, and check the replicas",
    ModelFault.PACKAGE_NOT_STORED: "free space on the gateway's disk",
    ModelFault.TRAINER_NOT_APPROVED: "the farm adds the package's digest to its file approved_trainers",
    ModelFault.SANDBOX_UNAVAILABLE: "the gateway needs libseccomp, and Landlock or user namespaces",
    ModelFault.MEMORY_EXCEEDED: "use a trainer that needs less, or raise the gateway's trainer_memory_bytes",
}


class ModelFaultError(JoulefedError):
    """Only `fault` leaves the farm, because the text can come from the trainer."""

    def __init__(self, fault: ModelFault, detail: str) -> None:
        super().__init__(detail)
        self.fault = fault
