import subprocess
import sys
from functools import partial

import pytest

from joulefed.supervisor.processes import set_timer_slack


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has a timer slack")
def test_timer_slack_applies_to_the_executed_program():
    command = ["cat", "/proc/self/timerslack_ns"]
    assert int(subprocess.check_output(command, preexec_fn=partial(set_timer_slack, 0.005))) == 5_000_000
