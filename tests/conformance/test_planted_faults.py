"""`sensor check` names the rule that each planted fault in the C library breaks."""

import re
import subprocess
from contextlib import ExitStack

import pytest

from joulefed.conformance.endpoint import SENSOR_ID, SENSOR_SECRET
from joulefed.conformance.rules import Outcome, Rule
from joulefed.conformance.runner import check_sensor
from tests.support.c_sensors import (
    BUILD_DIRECTORY,
    CLIENT_DIRECTORY,
    build_example,
    create_c_sensor,
    is_target_skipped,
)
from tests.support.sensor_check import CheckOperator

pytestmark = pytest.mark.skipif(is_target_skipped("linux"), reason="CMake or a C compiler is not installed")

TIME_SCALE = 40
# The rule, the scenarios, the file, and the text to replace in it.
FAULTS = [
    ("message_format", "polls", "payloads.c", "real.Float = (double)value", "real.Float = -1"),
    ("keys", "polls", "oscore.c", '"joulefed v1"', '"joulefed v2"'),
    (
        "negotiation",
        "restarts",
        "exchange.c",
        "option.kid_context.length > 0",
        "get_security(sensor)->id_context_length == 8",
    ),
    ("unique_nonces", "polls", "exchange.c", "next_sequence_number++", "next_sequence_number++ / 2"),
    (
        "authentic_replies",
        "forgery",
        "crypto_mbedtls.c",
        "mbedtls_ccm_auth_decrypt",
        "mbedtls_ccm_encrypt_and_tag",
    ),
    ("replacement", "keys", "exchange.c", "generation <= get_stored_generation(sensor)", "true"),
    (
        "forged_hint",
        "keys",
        "exchange.c",
        "sensor->exchange.is_hinted = true;",
        "sensor->persistent.key_generations[0] = generation;",
    ),
    ("no_rollback", "keys", "exchange.c", "generation <= get_stored_generation(sensor)", "false"),
    ("no_rollback", "keys power", "storage.c", "state.key_generations[index]);", "0);"),
    ("retransmission", "datagrams", "exchange.c", "#define MAX_RETRANSMIT 4", "#define MAX_RETRANSMIT 0"),
    ("separate_response", "datagrams", "exchange.c", "outer.type == JF_COAP_CON", "false"),
    (
        "duplicates",
        "datagrams",
        "exchange.c",
        "exchange->message_id)) {",
        "exchange->message_id)) { if (sensor->transfer.is_active) set_failure(result, JF_ERROR_MALFORMED);",
    ),
    ("report_order", "power", "sensor.c", "state.boot_count + 1", "1"),
    ("profile", "polls", "check_in.c", "reason != REASON_PROFILE_NEEDED", "true"),
    (
        "sleep",
        "polls",
        "check_in.c",
        "schedule_check_in(sensor, jf_decode_delay(&decision->wait_s.real_m))",
        "schedule_check_in(sensor, 0)",
    ),
    ("backoff", "backoff", "job.c", "is_transient(reply->error)", "false"),
    (
        "job_steps",
        "local",
        "job.c",
        "schedule_airtime(sensor, TRANSFER_UPDATE, 0)",
        "jf_schedule_step(sensor, JF_STEP_UPDATE, 0)",
    ),
    ("round_ids", "offload", "job.c", ".round_id = reply->round_id", ".round_id = (uint32_t)reply->round_id"),
    ("airtime", "offload", "job.c", "8 * (float)byte_count", "(float)byte_count"),
    ("size_option", "offload", "transfer.c", "block.number == 0", "false"),
    ("upload_limit", "incremental", "job.c", "job->upload_limit_bytes > 0", "false"),
    ("stored_readings", "offload", "readings.c", "= sensor->checksum;", "= ~sensor->checksum;"),
    ("stored_readings", "incremental", "job.c", "|| state == JF_STATE_MISSING_READINGS", ""),
    ("versions", "local", "job.c", "JF_MAX(sensor->min_version, job->base_version)", "0"),
    ("training", "local", "disease_model.c", "DECAY 0.95f", "DECAY 0.94f"),
    ("refusal", "backoff", "job.c", "is_transient(reply->error)", "delay_ms <= 10000"),
    (
        "single_transfer",
        "restarts",
        "job.c",
        "struct job_status status = {0};",
        "struct job_status status = {0}; if (reply->code == JF_COAP_INCOMPLETE) { return; }",
    ),
    ("single_job", "power", "job.c", "jf_save_state(sensor, state);", "JF_OK; sensor->persistent = state;"),
    ("failover", "gateways", "check_in.c", "check_in->gateway_order[get_position(sensor)]", "0"),
]
# These faults leave the sensor without a valid request, so the check ends at its timeout.
STALLING_RULES = {"message_format", "negotiation", "replacement", "failover"}


def build_faulty_sensor(directory, file_name, original, replacement):
    """The faulty object file comes before the library, so the linker takes it instead of the library's."""
    build_example("linux")
    pattern = r"\s+".join(map(re.escape, original.split()))
    source, count = re.subn(pattern, replacement, (CLIENT_DIRECTORY / "src" / file_name).read_text())
    assert count == 1
    (directory / file_name).write_text(source)
    build = BUILD_DIRECTORY / "linux"
    includes = [CLIENT_DIRECTORY / "include", CLIENT_DIRECTORY / "src", build / "generated"]
    crypto = ["-lmbedcrypto"]
    if (build / "libmbedcrypto.a").exists():
        crypto = [
            build / "libmbedcrypto.a",
            f'-DMBEDTLS_CONFIG_FILE="{CLIENT_DIRECTORY}/cmake/mbedtls_config.h"',
        ]
        includes.append(BUILD_DIRECTORY / "mbedtls/include")
    libraries = [build / "libjoulefed_sensor.a", build / "libjoulefed_payloads.a", *crypto, "-lm"]
    command = ["cc", "-DZCBOR_CANONICAL", *(f"-I{path}" for path in includes), file_name]
    subprocess.run(
        [*command, *build.glob("examples/**/*.o"), *libraries, "-o", "sensor"], cwd=directory, check=True
    )
    return directory / "sensor"


def test_every_rule_has_a_planted_fault():
    assert {fault[0] for fault in FAULTS} == {rule.name.lower() for rule in Rule}


@pytest.mark.parametrize("fault", FAULTS, ids=lambda fault: fault[0])
def test_planted_fault_breaks_its_rule(tmp_path, fault):
    rule, scenarios, *edit = fault
    executable = build_faulty_sensor(tmp_path, *edit)

    def create_sensor(ports):
        return create_c_sensor(
            tmp_path, [executable], SENSOR_ID, SENSOR_SECRET, ports, time_scale=TIME_SCALE, raw_bytes=4000
        )

    timeout_s = 2 if rule in STALLING_RULES else 30
    with ExitStack() as stack:
        operator = CheckOperator(stack, create_sensor)
        ports = [0, 0] if rule == "failover" else [0]
        results = check_sensor(
            "127.0.0.1", ports, scenarios.split(), TIME_SCALE, timeout_s, operator.handle_line
        )
    assert rule in [result.rule for result in results if result.outcome is Outcome.BROKEN]
