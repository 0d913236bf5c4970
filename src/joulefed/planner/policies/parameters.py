"""Each policy as parameters of the one loop in selection/admission.py."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from joulefed.planner.estimates.queues import Queues
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.policies import priorities
from joulefed.planner.selection.admission import Choice
from joulefed.planner.selection.options import Options
from joulefed.protocol.outcomes import PolicyName


class Policy(NamedTuple):
    # The order of the sensors wherever no forecast gives one.
    prioritize: Callable[[RoundState, Options, Queues, float, float], Choice] = priorities.prefer_fastest
    # The quota is zero until the wake window ends, and then a fixed multiple of the quorum. Otherwise it
    # comes from the forecast, has a floor, and is partly filled with offers.
    awaits_window: bool = True
    allows_offload: bool = True
    repairs: bool = True  # Without repair, jobs can exceed a gateway's capacity.


POLICIES: Mapping[PolicyName, Policy] = {
    PolicyName.INCREMENTAL: Policy(awaits_window=False),
    PolicyName.BATCH: Policy(),
    PolicyName.RANDOM: Policy(priorities.prefer_random, allows_offload=False),
    PolicyName.FEDCS: Policy(priorities.prefer_fastest_training, allows_offload=False),
    PolicyName.GREEDY: Policy(priorities.prefer_best_responses, repairs=False),
}
