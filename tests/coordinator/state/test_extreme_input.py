"""An exception in a commit would end every worker that takes over, so no valid message may raise one."""

import math
import random

import msgspec
import pytest
from msgspec.structs import asdict, replace

from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.state.partition import Partition
from joulefed.protocol.codec import decode_request, encode_message
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.messages import Accepted, CheckIn, CheckIns, Declare, LostJob
from joulefed.protocol.outcomes import Mode, PolicyName
from joulefed.protocol.settings import RoundSettings
from tests.support.memory_log import GATEWAY, MemoryLog
from tests.support.messages import GATEWAY_PROFILE, SENSOR_PROFILE, build_constant_batch

EXTREME_VALUES = {float: [0.0, 5e-324, 1e-30, 1.0, MAX_QUANTITY], int: [0, 1, 2**31 - 1]}
SENDERS = {name: replace(GATEWAY, name=name) for name in "gh"}


class ExtremeRandom(random.Random):
    def choose_value(self, default):
        return self.choice(EXTREME_VALUES[type(default)]) if self.random() < 0.3 else default

    def choose_fields(self, profile):
        return {name: self.choose_value(value) for name, value in asdict(profile).items()}

    def build_declaration(self, connection_number):
        profile = replace(GATEWAY_PROFILE, **self.choose_fields(GATEWAY_PROFILE))
        return Declare(connection_number, 1, replace(profile, core_count=max(profile.core_count, 1)))

    def build_check_ins(self, round_id):
        check_ins = [
            CheckIn(
                sensor_id=str(self.randrange(20)),
                boot_count=round_id,
                sequence=self.choose_value(1),
                energy_j=self.choose_value(15.0),
                age_s=self.choose_value(0.0),
                last_job_round_id=self.choose_value(0),
                goodput_bps={name: self.choose_value(1e6) for name in SENDERS if self.random() < 0.8},
                profile=replace(SENSOR_PROFILE, **self.choose_fields(SENSOR_PROFILE)),
            )
            for _ in range(self.choice([0, 1, 20]))
        ]
        request = CheckIns(0, check_ins, (LostJob(round_id, str(self.randrange(20))),))
        return decode_request(encode_message(request))


@pytest.mark.filterwarnings("error:.* encountered in:RuntimeWarning")  # NumPy's overflows and NaNs.
@pytest.mark.parametrize("policy", [PolicyName.INCREMENTAL, PolicyName.BATCH])
async def test_extreme_values_commit_and_replay(policy):
    generator, log, update_count = ExtremeRandom(0), MemoryLog(), 0
    log.control = replace(log.control, settings=RoundSettings(quorum=3, policy=policy))
    for round_id in range(1, 13):
        for sender in SENDERS.values():
            log.send_request(generator.build_declaration(log.connect_gateway(sender)), sender)
        log.open_round()
        jobs = {}
        for _ in range(10):
            log.now_s += generator.choice([0.0, 1.0, 30.0])
            request = generator.build_check_ins(round_id)
            for check_in, decision in zip(
                request.check_ins, log.send_request(request).decisions, strict=True
            ):
                assert math.isfinite(decision.budget_j + decision.estimated_j)
                if decision.mode is not Mode.SIT_OUT:
                    jobs[check_in.sensor_id] = SENDERS[decision.gateway_id]
        for sensor_id, sender in jobs.items():
            batch = build_constant_batch(round_id, log.entry.version, [sensor_id])
            assert isinstance(log.send_request(batch, sender), Accepted)
        replayed = await replay_log(log.read_blob, Partition(0), log.partition.position.newest)
        assert replayed.position == log.partition.position
        update_count += (await log.end_round()).update_count
    assert update_count > 0


def test_period_whose_reciprocal_overflows_is_refused():
    with pytest.raises(msgspec.ValidationError, match="period_s"):
        msgspec.convert({"quorum": 1, "period_s": 5e-324, "deadline_s": 5e-324}, RoundSettings)
