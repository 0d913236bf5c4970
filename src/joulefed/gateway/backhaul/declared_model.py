"""What a gateway declares about one model.

Results derive from the farm's labels. New ones leave only after the coordinator has accepted the label key
again, because the key may have been replaced meanwhile.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import structlog

from joulefed.gateway.store.farm_store import LabelKeyState
from joulefed.learning.labels import POLICY_FIXES, LabelKey
from joulefed.protocol.messages import ModelDeclaration, Scores
from joulefed.protocol.models import Comparison, ModelFault
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.training import Validation

JOB_TIME_STEP = 1.25
MIN_JOB_TIME_S = 0.25  # The planner gains nothing from shorter ones, and they vary most.

logger = structlog.get_logger()


class Results(NamedTuple):
    scores: Scores | None = None
    validation: Validation | None = None
    comparison: Comparison | None = None


class DeclaredModel:
    def __init__(
        self,
        model_id: int,
        request_declaration: Callable[[], None],
        schedule_declaration: Callable[[], None],
        withholds_results: bool,
    ) -> None:
        """`schedule_declaration` may wait for other models. A formal budget `withholds_results`."""
        self.model_id = model_id
        self.on_key_answer: Callable[[LabelKeyState], None] = lambda _: None
        self.is_key_new: Callable[[], bool] = lambda: False
        self.label_key: LabelKey | None = None
        self.fault: ModelFault | None = None
        self.job_cpu_s = 0.0  # 0 stands for that of the gateway's profile.
        self.results = Results()
        self.sendable_results = Results()
        self._request_declaration = request_declaration
        self._schedule_declaration = schedule_declaration
        self.withholds_results = withholds_results
        self._label_policy: LabelPolicy | None = None
        self._obstacle: LabelPolicy | None = None

    @property
    def label_policy(self) -> LabelPolicy | None:
        if self._obstacle and self._label_policy and self._label_policy.has_labels:
            return self._obstacle
        return self._label_policy

    def build_declaration(self) -> ModelDeclaration:
        _, validation, comparison = self.sendable_results
        return ModelDeclaration(
            self.model_id, self.label_policy, self.fault, self.job_cpu_s, validation, comparison
        )

    def set_fault(self, fault: ModelFault | None) -> None:
        if fault is not self.fault:
            self.fault = fault
            self._request_declaration()

    def set_job_time(self, measured_s: float) -> None:
        """Declare it in coarse steps: that needs few declarations, and hides what the readings add to it."""
        measured_s = max(measured_s, MIN_JOB_TIME_S)
        if not self.job_cpu_s / JOB_TIME_STEP < measured_s < self.job_cpu_s * JOB_TIME_STEP:
            self.job_cpu_s = JOB_TIME_STEP ** round(math.log(measured_s, JOB_TIME_STEP))
            self._schedule_declaration()

    def set_obstacle(self, obstacle: LabelPolicy | None) -> None:
        """State why jobs get no labels although the farm has some, or None if they do."""
        previous_policy = self.label_policy
        self._obstacle = obstacle
        if self.label_policy is not previous_policy:
            self._request_declaration()
            if obstacle:
                logger.warning("labels_withheld", cause=obstacle.value, fix=POLICY_FIXES[obstacle])

    def set_label_policy(self, policy: LabelPolicy | None, key: LabelKey | None) -> None:
        if (policy, key) != (self._label_policy, self.label_key):
            self._label_policy = policy
            self.label_key = key
            self.results = self.sendable_results = Results()
            self._request_declaration()

    def set_scores(self, scores: Scores | None) -> None:
        self._set_results(self.results._replace(scores=scores))

    def set_validation(self, validation: Validation) -> None:
        self._set_results(self.results._replace(validation=validation))

    def set_comparison(self, comparison: Comparison | None) -> None:
        self._set_results(self.results._replace(comparison=comparison))

    def confirm_results(self, results: Results) -> None:
        """The coordinator has accepted `label_key` in a declaration that is newer than `results`."""
        if results is self.results and results != self.sendable_results:
            self.sendable_results = results
            self._request_declaration()

    def _set_results(self, results: Results) -> None:
        if self.withholds_results:
            results = Results(validation=results.validation and Validation(results.validation.label_tag))
        if results == self.results:
            return
        self.results = results
        sent = self.sendable_results
        if self._label_policy is LabelPolicy.OPTED_OUT:
            self.sendable_results = results
        else:  # The coordinator drops the scores and the comparison of a declaration that omits them.
            self.sendable_results = Results(
                scores=sent.scores if sent.scores == results.scores else None,
                comparison=sent.comparison if results.comparison else None,
            )
        self._schedule_declaration()
