"""Record the files and messages of release 0.3.0 (commit c74a410) into the directory that the argument names.

Run it in a checkout of that commit: `PYTHONPATH=. .venv/bin/python PATH/THIS_FILE DIRECTORY`.
It repeats the history of release 0.2.0, and adds a primary cell, offers and a gateway's health.
"""

import asyncio
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from joulefed.gateway.mqtt.subscriber import SessionFile
from joulefed.protocol import messages
from joulefed.protocol.outcomes import LabelPolicy
from tests.compatibility import record_release_0_2_0
from tests.compatibility.record_release_0_2_0 import SCORES, lose_job, record_gateway_state, record_rounds
from tests.support.messages import GATEWAY_PROFILE, build_check_ins

HEALTH = messages.GatewayHealth("0.3.0", 0.5, 10**9, 0.25, None, ("replica-1",), 1e6, 0.1)
CELL = messages.Battery(30000.0, 300.0, 1_950_000_000.0)


async def hand_over_offer(gateway):
    """Report a cell, hand over one offer of the open round and release the others. Return the messages."""
    declaration = messages.Declare(1, 2, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED, SCORES, 22, health=HEALTH)
    (check_in,) = build_check_ins(["cell"], energy_j=9000.0).check_ins
    cell_report = messages.CheckIns(0, [replace(check_in, battery=CELL, waited_s=0.5, poll_after_s=5.0)])
    for request in (declaration, cell_report):
        await gateway.send_request(request)
    check_ins = [replace(item, poll_after_s=1.0) for item in build_check_ins(["o1", "o2", "o3"]).check_ins]
    offers = await gateway.send_request(messages.CheckIns(0, check_ins, (), 1, 1))
    (used, *unused), round_id = offers.offers, offers.status.round_id
    report = replace(
        build_check_ins([used.sensor_id], sequence=1),
        connection_number=1,
        sequence=2,
        hand_overs=(messages.HandOver(round_id, used.sensor_id, used.mode, "g", used.limit_j, 0.0),),
        releases=tuple(messages.Release(round_id, offer.sensor_id) for offer in unused),
    )
    await gateway.send_request(report)
    await gateway.send_request(messages.CheckIns(0, [], (messages.LostJob(round_id, used.sensor_id),)))
    return {"cell_report": cell_report, "health": declaration, "offers": offers, "report": report}


async def record_rounds_with_offers(*arguments):
    recorded = {}

    async def lose_job_and_offer(operator, gateway):
        await lose_job(operator, gateway)
        recorded.update(await hand_over_offer(gateway))

    with patch.object(record_release_0_2_0, "lose_job", lose_job_and_offer):
        return await record_rounds(*arguments) | recorded


def record_gateway_state_with_session(config, trainer):
    asyncio.run(SessionFile(config).save_changes())
    return record_gateway_state(config, trainer)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        patch.object(record_release_0_2_0, "record_rounds", record_rounds_with_offers),
        patch.object(record_release_0_2_0, "record_gateway_state", record_gateway_state_with_session),
    ):
        record_release_0_2_0.record_fixtures(Path(directory), Path(sys.argv[1]).absolute())
