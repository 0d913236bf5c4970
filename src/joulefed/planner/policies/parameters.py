"""Each policy as parameters of the one loop in selection/admission.py. priorities.py has their orders."""

from typing import NamedTuple

from joulefed.protocol.outcomes import PolicyName


class Policy(NamedTuple):
    # The quota comes from the forecast, and is partly filled with offers. Otherwise it is zero until the wake
    # window ends, and then a fixed multiple of the quorum.
    has_forecast: bool = False
    has_floor: bool = False  # Sensors without a job poll, and replace lost jobs.
    allows_offload: bool = True
    repairs: bool = True  # Without repair, jobs can exceed a gateway's capacity.


POLICIES = {
    PolicyName.INCREMENTAL: Policy(has_forecast=True, has_floor=True),
    PolicyName.BATCH: Policy(has_floor=True),
    PolicyName.RANDOM: Policy(allows_offload=False),
    PolicyName.FEDCS: Policy(allows_offload=False),
    PolicyName.GREEDY: Policy(repairs=False),
}
