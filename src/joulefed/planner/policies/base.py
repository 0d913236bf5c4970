"""The interface between the planner and a policy."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import NamedTuple

from joulefed.planner.budget import LedgerUpdate
from joulefed.planner.options import Options
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Floats, Indexes, Mask, PartitionForecast, Records


class Selection(NamedTuple):
    """New jobs, and the answer to each report for the case that its sensor has no job."""

    jobs: Records
    reasons: Indexes
    poll_at_s: Floats


class Policy(ABC):
    """Lives for one round. Its state is advisory: budgets and capacity never depend on it."""

    def __init__(self, state: RoundState) -> None:
        self.state = state

    @abstractmethod
    def observe_check_ins(self, update: LedgerUpdate, options: Options, is_first: Mask, now_s: float) -> None:
        """Learn from a batch before it is decided or replayed. `is_first` excludes polls and retries."""

    @abstractmethod
    def select_jobs(self, options: Options, now_s: float, peers: Sequence[PartitionForecast]) -> Selection:
        """Decide on the batch that was last observed. The result may be discarded."""

    @abstractmethod
    def record_decisions(self, decisions: Records, jobs: Records) -> None:
        """Learn the committed answers to the batch that was last observed, and its new jobs."""

    @abstractmethod
    def get_outlook(self, now_s: float) -> PartitionForecast: ...

    @abstractmethod
    def end_round(self, now_s: float) -> None:
        """Store what later rounds need in `state.statistics`."""
