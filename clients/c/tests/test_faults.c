/* Lost, repeated and forged datagrams, failing gateways, and failing hardware. */
#include "mock_farm.h"

#include <string.h>

static mock_gateway *const gateway = &farm.gateways[0];
static const jf_event *const job_end = &farm.events[JF_EVENT_JOB_ENDED];
static uint32_t random_state;
static unsigned trigger_count;

static void start_farm(unsigned gateway_count, uint32_t row_count, jf_mode mode) {
    reset_farm(gateway_count, row_count, mode);
    CHECK_EQUAL(boot_sensor(), JF_OK);
}

static uint64_t get_gap_ms(unsigned index) {
    return farm.transmissions[index].time_ms - farm.transmissions[index - 1].time_ms;
}

static void test_silent_gateway_gets_the_retransmissions_of_rfc_7252(void) {
    start_farm(1, 0, JF_MODE_SIT_OUT);
    gateway->is_silent = true;
    run_until(200000);
    CHECK(get_gap_ms(1) >= 2000 && get_gap_ms(1) <= 3000);
    for (unsigned index = 2; index < 5; index++) {
        CHECK_EQUAL(get_gap_ms(index), 2 * get_gap_ms(index - 1));
    }
    CHECK(get_gap_ms(5) >= 2 * get_gap_ms(4) + 2500 && get_gap_ms(5) <= 2 * get_gap_ms(4) + 5000);
    CHECK_EQUAL(farm.events[JF_EVENT_REQUEST_FAILED].error, JF_ERROR_TIMEOUT);
}

static void test_backoff_doubles_up_to_two_minutes(void) {
    start_farm(1, 0, JF_MODE_SIT_OUT);
    farm.energy = 1;
    gateway->error_codes[CHECK_IN] = JF_COAP_UNAVAILABLE;
    run_until_round(2);
    for (unsigned index = 2; index < 12; index++) {
        uint64_t limit_ms = JF_MIN(5000u << (index - 2), 120000);
        CHECK(get_gap_ms(index) >= limit_ms / 2 && get_gap_ms(index) <= limit_ms + 10);
    }
}

static void test_low_charge_lengthens_the_backoff_but_no_round_is_missed(void) {
    start_farm(1, 0, JF_MODE_SIT_OUT);
    farm.energy = 1;
    run_until_round(2);
    gateway->is_silent = true;
    run_until_round(8);
    for (unsigned round = 8; round < 12; round++) {
        unsigned datagram_count = gateway->datagram_count;
        run_until((uint64_t)round * PERIOD_MS + 30100);
        CHECK(gateway->datagram_count > datagram_count);
        run_until_round(round + 1);
        CHECK_EQUAL(gateway->datagram_count - datagram_count, 5);
    }
}

static void test_failover_follows_goodput_and_stays_with_the_gateway_that_answered(void) {
    start_farm(3, 0, JF_MODE_SIT_OUT);
    farm.gateways[2].goodput_bps = 2000000;
    farm.gateways[2].is_silent = true;
    run_until_round(3);
    CHECK(farm.gateways[2].datagram_count == 2 && farm.transmissions[2].time_ms == 4000);
    CHECK(gateway->request_counts[CHECK_IN] == 3 && farm.gateways[1].datagram_count == 0);
}

static void test_retry_ends_at_its_first_silent_gateway(void) {
    const unsigned expected_order[] = {0, 1, 2, 0, 1, 2, 0};
    start_farm(3, 0, JF_MODE_SIT_OUT);
    for (unsigned index = 0; index < 3; index++) {
        farm.gateways[index].is_silent = true;
    }
    run_until_round(1);
    for (unsigned index = 1, attempt = 1; attempt < COUNT_OF(expected_order); index++) {
        if (farm.transmissions[index].gateway_index != farm.transmissions[index - 1].gateway_index) {
            CHECK_EQUAL(farm.transmissions[index].gateway_index, expected_order[attempt]);
            CHECK(attempt < 3 ? get_gap_ms(index) <= 2000 : get_gap_ms(index) > 2500);
            attempt++;
        }
    }
}

static void test_airtime_is_retried_until_the_deadline_and_a_transfer_never(void) {
    start_farm(1, 100, JF_MODE_OFFLOAD);
    gateway->error_codes[AIRTIME] = JF_COAP_UNAVAILABLE;
    run_until_round(1);
    CHECK(gateway->request_counts[AIRTIME] > 5 && gateway->request_times_ms[AIRTIME] < DEADLINE_MS);
    gateway->error_codes[AIRTIME] = 0;
    gateway->error_codes[READINGS] = JF_COAP_UNAVAILABLE;
    run_until_round(2);
    CHECK(gateway->request_counts[READINGS] == 1 && job_end->error == JF_ERROR_UNAVAILABLE);
}

static void test_refusal_ends_the_job_at_any_step(void) {
    const resource steps[] = {AIRTIME, SLICE, UPDATE};
    for (size_t index = 0; index < COUNT_OF(steps); index++) {
        start_farm(1, 100, JF_MODE_LOCAL);
        gateway->error_codes[steps[index]] = JF_COAP_CONFLICT;
        run_until_round(1);
        CHECK(job_end->error == JF_ERROR_JOB_REFUSED && job_end->job_state == 4);
        CHECK_EQUAL(gateway->request_counts[steps[index]], 1);
    }
}

static bool drop_one_in_ten(buffer *datagram) {
    (void)datagram;
    return draw_random(&random_state) % 10 != 0;
}

static void test_every_job_arrives_once_despite_loss(void) {
    start_farm(1, 300, JF_MODE_OFFLOAD);
    random_state = 7;
    farm.filter_request = drop_one_in_ten;
    farm.filter_response = drop_one_in_ten;
    for (unsigned round = 0; round < 40; round++) {
        farm.mode = round % 2 ? JF_MODE_LOCAL : JF_MODE_OFFLOAD;
        farm.rows.end += 15;
        run_until_round(round + 1);
        CHECK_EQUAL(farm.upload_counts[round], 1);
    }
    CHECK_EQUAL(gateway->negotiation_count, 1);
}

static bool restart_at_trigger(buffer *datagram) {
    (void)datagram;
    if (gateway->datagram_count == trigger_count) {
        restart_gateway(0);
    }
    return true;
}

static void test_restart_before_any_message_costs_at_most_that_job(void) {
    for (trigger_count = 1; trigger_count < 24; trigger_count++) {
        start_farm(1, 300, trigger_count % 2 ? JF_MODE_LOCAL : JF_MODE_OFFLOAD);
        farm.filter_request = restart_at_trigger;
        run_until_round(3);
        CHECK(farm.upload_count >= 2 && farm.upload_counts[0] <= 1 &&
              farm.event_counts[JF_EVENT_JOB_ENDED] == 3);
    }
}

static bool replay_and_corrupt(buffer *datagram) {
    static buffer previous;
    buffer corrupted = *datagram;
    corrupted.data[corrupted.length - 1] ^= 1;
    deliver_datagram(0, (jf_bytes){corrupted.data, corrupted.length});
    memcpy(previous.data, datagram->data, JF_COAP_HEADER_BYTES + JF_TOKEN_BYTES);
    deliver_datagram(0, (jf_bytes){previous.data, previous.length});
    deliver_datagram(1, (jf_bytes){datagram->data, datagram->length});
    CHECK_EQUAL(farm.response.length, 0);
    deliver_datagram(0, (jf_bytes){datagram->data, datagram->length});
    previous = *datagram;
    return true;
}

static void test_corrupt_replayed_and_repeated_responses_are_ignored(void) {
    start_farm(2, 100, JF_MODE_LOCAL);
    farm.filter_response = replay_and_corrupt;
    run_until_round(2);
    CHECK(farm.upload_count == 2 && farm.event_counts[JF_EVENT_REQUEST_FAILED] == 0);
}

static bool separate_response(buffer *datagram) {
    uint8_t acknowledgement[] = {0x60, 0, datagram->data[2], datagram->data[3]};
    unsigned datagram_count = gateway->datagram_count;
    deliver_datagram(0, (jf_bytes){acknowledgement, sizeof acknowledgement});
    farm.now_ms += 20000;
    CHECK(jf_run_sensor(&farm.sensor, farm.now_ms).is_listening && gateway->datagram_count == datagram_count);
    datagram->data[0] &= 0xcf;
    datagram->data[2] ^= 0x55;
    return true;
}

static void test_separate_response_is_awaited_and_acknowledged(void) {
    start_farm(1, 100, JF_MODE_OFFLOAD);
    farm.filter_response = separate_response;
    run_until_round(1);
    CHECK(farm.upload_count == 1 && farm.acknowledgement_count == gateway->datagram_count);
}

static bool forge_one_hint(buffer *datagram) {
    uint8_t *end =
        jf_write_bytes(datagram->data + JF_COAP_HEADER_BYTES + JF_TOKEN_BYTES, parse_hex("ff811863"));
    datagram->data[1] = JF_COAP_BAD_REQUEST;
    datagram->length = (size_t)(end - datagram->data);
    farm.filter_response = NULL;
    return true;
}

static void test_forged_hint_changes_nothing_that_lasts(void) {
    start_farm(1, 0, JF_MODE_SIT_OUT);
    run_until_round(1);
    farm.filter_response = forge_one_hint;
    run_until_round(2);
    CHECK(farm.write_count == 1 && gateway->negotiation_count == 1 &&
          farm.event_counts[JF_EVENT_CHECKED_IN] == 2);
}

static void test_replaced_gateway_is_never_trusted_again(void) {
    start_farm(2, 0, JF_MODE_SIT_OUT);
    gateway->key_generation = 5;
    run_until_round(1);
    CHECK(gateway->request_counts[CHECK_IN] == 1 && farm.event_counts[JF_EVENT_REQUEST_FAILED] == 0);
    gateway->key_generation = 4;
    restart_gateway(0);
    boot_sensor();
    run_until_round(2);
    CHECK(gateway->request_counts[CHECK_IN] == 1 && farm.gateways[1].request_counts[CHECK_IN] > 0);
    CHECK_EQUAL(farm.events[JF_EVENT_REQUEST_FAILED].error, JF_ERROR_UNAUTHENTICATED);
}

static void test_key_generation_stays_with_its_gateway_id(void) {
    start_farm(1, 0, JF_MODE_SIT_OUT);
    gateway->key_generation = 5;
    run_until_round(1);
    farm.config.gateway_ids[0] = "new";
    farm.config.gateway_ids[1] = "gateway";
    farm.config.gateway_count = 2;
    boot_sensor();
    CHECK(farm.sensor.persistent.key_generations[0] == 0 && farm.sensor.persistent.key_generations[1] == 5);
}

static void test_failing_storage_stops_what_depends_on_it(void) {
    start_farm(1, 100, JF_MODE_OFFLOAD);
    farm.is_storage_unwritable = true;
    run_until_round(1);
    CHECK(job_end->error == JF_ERROR_STORAGE && gateway->request_counts[AIRTIME] == 0);
    gateway->key_generation = 1;
    run_until_round(2);
    CHECK_EQUAL(gateway->negotiation_count, 1);
    CHECK_EQUAL(boot_sensor(), JF_ERROR_STORAGE);
    farm.is_storage_unwritable = false;
    farm.is_storage_unreadable = true;
    CHECK_EQUAL(boot_sensor(), JF_ERROR_STORAGE);
    farm.is_storage_unreadable = false;
    CHECK_EQUAL(boot_sensor(), JF_OK);
    run_until_round(3);
    CHECK_EQUAL(farm.upload_counts[2], 1);
}

static void test_min_boot_count_continues_after_lost_records(void) {
    reset_farm(1, 0, JF_MODE_SIT_OUT);
    farm.config.min_boot_count = 1000;
    boot_sensor();
    boot_sensor();
    run_until(1000);
    CHECK_EQUAL(farm.check_in.boot_count, 1001);
}

static void test_nothing_is_sent_without_random_bytes(void) {
    start_farm(1, 0, JF_MODE_SIT_OUT);
    farm.is_random_broken = true;
    run_until_round(1);
    CHECK(gateway->datagram_count == 0 && farm.events[JF_EVENT_REQUEST_FAILED].error == JF_ERROR_RANDOM);
    farm.is_random_broken = false;
    run_until_round(2);
    CHECK(farm.event_counts[JF_EVENT_CHECKED_IN] > 0);
}

static bool overwrite_rows_during_upload(buffer *datagram) {
    farm.rows.first = datagram->length > 1000 ? 200 : farm.rows.first;
    return true;
}

static void test_overwritten_row_ends_the_upload(void) {
    start_farm(1, 300, JF_MODE_OFFLOAD);
    farm.filter_request = overwrite_rows_during_upload;
    run_until_round(1);
    CHECK(job_end->error == JF_ERROR_READINGS && farm.upload_count == 0);
    run_until_round(2);
    CHECK_EQUAL(farm.uploaded_row_count, 100);
}

int main(void) {
    RUN_TEST(test_silent_gateway_gets_the_retransmissions_of_rfc_7252);
    RUN_TEST(test_backoff_doubles_up_to_two_minutes);
    RUN_TEST(test_low_charge_lengthens_the_backoff_but_no_round_is_missed);
    RUN_TEST(test_failover_follows_goodput_and_stays_with_the_gateway_that_answered);
    RUN_TEST(test_retry_ends_at_its_first_silent_gateway);
    RUN_TEST(test_airtime_is_retried_until_the_deadline_and_a_transfer_never);
    RUN_TEST(test_refusal_ends_the_job_at_any_step);
    RUN_TEST(test_every_job_arrives_once_despite_loss);
    RUN_TEST(test_restart_before_any_message_costs_at_most_that_job);
    RUN_TEST(test_corrupt_replayed_and_repeated_responses_are_ignored);
    RUN_TEST(test_separate_response_is_awaited_and_acknowledged);
    RUN_TEST(test_forged_hint_changes_nothing_that_lasts);
    RUN_TEST(test_replaced_gateway_is_never_trusted_again);
    RUN_TEST(test_key_generation_stays_with_its_gateway_id);
    RUN_TEST(test_failing_storage_stops_what_depends_on_it);
    RUN_TEST(test_min_boot_count_continues_after_lost_records);
    RUN_TEST(test_nothing_is_sent_without_random_bytes);
    RUN_TEST(test_overwritten_row_ends_the_upload);
}
