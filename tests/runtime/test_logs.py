"""Libraries' log records become JSON events at a bounded rate."""

import json
import subprocess
import sys

from joulefed.runtime.logs import MAX_LIBRARY_RECORD_COUNT

SCRIPT = """
import logging, time, structlog
from joulefed.runtime import logs

logs.configure_logging(farm_id="farm")
time.monotonic = lambda: 0.0
for _ in range(100):
    logging.getLogger("coap").error("bad %s", "packet", exc_info=ValueError("cause"))
    structlog.get_logger().info("own_event")
logging.getLogger("asyncio").warning("other")
time.monotonic = lambda: logs.WINDOW_S
logging.getLogger("coap").warning("later")
"""


def test_library_records_are_json_and_rate_limited():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True, check=True)
    events = [json.loads(line) for line in result.stderr.splitlines()]
    assert sum(event["event"] == "own_event" for event in events) == 100
    assert [(event["message"], event["dropped_count"]) for event in events if "logger" in event] == [
        *[("bad packet\nValueError: cause", 0)] * MAX_LIBRARY_RECORD_COUNT,
        ("other", 0),
        ("later", 100 - MAX_LIBRARY_RECORD_COUNT),
    ]
