"""The interface between the planner and a policy."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import NamedTuple

from joulefed.planner.queues import Queues
from joulefed.planner.round_state import CheckInBatch, RoundState
from joulefed.planner.tally import Tally
from joulefed.planner.types import Floats, Indexes, PartitionForecast, Records


class Selection(NamedTuple):
    """New jobs, and the answer to each report for the case that its sensor has no job."""

    jobs: Records
    reasons: Indexes
    poll_at_s: Floats
    queues: Queues | None = None  # With the new jobs. None has them rebuilt when they are next needed.
    commit: Callable[[], None] | None = None  # Replaces `record_batch`, to reuse the work of the selection.


class Policy(ABC):
    """Lives for one round. Its state is advisory: budgets and capacity never depend on it."""

    allows_offload = True

    def __init__(self, state: RoundState) -> None:
        self.state = state

    @abstractmethod
    def select_jobs(self, tally: Tally) -> Selection:
        """Decide on `tally.batch`, without changing any state."""

    @abstractmethod
    def record_batch(self, batch: CheckInBatch) -> None:
        """Learn from a batch that `state` has just committed or replayed."""

    @abstractmethod
    def load_declarations(self) -> None:
        """Make room for the sensors that `state` has gained."""

    @abstractmethod
    def build_partition_forecast(self, tally: Tally) -> PartitionForecast: ...

    def update_partition_forecast(self, partition_forecast: PartitionForecast) -> PartitionForecast:
        """Complete a recent result of `build_partition_forecast` with what takes constant time."""
        return partition_forecast
