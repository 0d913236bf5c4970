/* Rounds on a link that loses nothing. */
#include "mock_farm.h"

#include <string.h>

static mock_gateway *const gateway = &farm.gateways[0];
static const jf_event *const job_end = &farm.events[JF_EVENT_JOB_ENDED];

static void start_farm(unsigned gateway_count, uint32_t row_count, jf_mode mode) {
    reset_farm(gateway_count, row_count, mode);
    CHECK_EQUAL(boot_sensor(), JF_OK);
}

static bool has_profile(void) {
    return farm.check_in.profile.optional_profile_choice == optional_profile_sensor_profile_m_c;
}

static void test_sit_out_costs_one_message_a_round_with_the_radio_off_between(void) {
    start_farm(1, 100, JF_MODE_SIT_OUT);
    for (unsigned round = 0; round < 20; round++) {
        run_until_round(round + 1);
        CHECK(gateway->request_times_ms[CHECK_IN] - round * PERIOD_MS <= 30100 && !farm.wait.is_listening);
        CHECK_EQUAL(gateway->datagram_count, round + 2);
    }
    CHECK_EQUAL(farm.write_count, 1);
}

static void test_poll_follows_a_long_wait_and_repeats_no_readings(void) {
    start_farm(1, 100, JF_MODE_OFFLOAD);
    farm.poll_count = 1;
    farm.poll_wait_s = 400;
    run_until(399000);
    CHECK(gateway->request_counts[CHECK_IN] == 1 && farm.check_in.recent_readings.len == 512 &&
          !farm.wait.is_listening);
    run_until_round(1);
    CHECK(gateway->request_counts[CHECK_IN] == 2 && farm.check_in.recent_readings.len == 0);
    CHECK_EQUAL(farm.upload_count, 1);
}

static void test_profile_is_sent_after_a_change_and_once_on_request(void) {
    start_farm(1, 0, JF_MODE_SIT_OUT);
    run_until_round(2);
    CHECK(!has_profile());
    farm.config.profile.train_j = 3;
    run_until_round(3);
    CHECK(has_profile() && farm.check_in.profile.sensor_profile_m.train_j.Int == 3);
    farm.reason = 13;
    run_until_round(4);
    CHECK(has_profile() && gateway->request_counts[CHECK_IN] == 5);
}

static void test_offload_waits_and_then_sends_only_missing_rows(void) {
    start_farm(1, 500, JF_MODE_OFFLOAD);
    run_until_round(1);
    CHECK(farm.uploaded_row_count == 500 && job_end->error == JF_OK &&
          job_end->job_state == JF_STATE_RECEIVED);
    CHECK(gateway->request_times_ms[AIRTIME] >= gateway->request_times_ms[CHECK_IN] + 3000);
    CHECK(gateway->request_times_ms[READINGS] >= gateway->request_times_ms[AIRTIME] + 2000);
    farm.rows.end += 4; /* They fit the check-in. */
    run_until_round(2);
    CHECK(farm.check_in.recent_readings.len == 8 + 4 * ROW_BYTES && farm.check_in.missing_bytes == 8);
    CHECK(farm.uploaded_row_count == 0 && farm.check_in.last_job_round_id == FIRST_ROUND_ID);
    farm.rows.end += 100;
    farm.rows.first += 50;
    run_until_round(3);
    CHECK(farm.check_in.missing_bytes == 8 + 100 * ROW_BYTES && farm.uploaded_row_count == 100);
    CHECK_EQUAL(farm.check_in.oldest_reading_unix_s, get_row(50).unix_s);
    CHECK_EQUAL(farm.upload_count, 3);
}

static void test_upload_of_every_length_around_a_block_boundary(void) {
    for (uint32_t row_count = 43; row_count < 260; row_count++) {
        start_farm(1, row_count, JF_MODE_OFFLOAD);
        run_until_round(1);
        CHECK_EQUAL(farm.uploaded_row_count, row_count);
    }
}

static void test_upload_keeps_to_raw_bytes_and_the_limit(void) {
    start_farm(1, 500, JF_MODE_OFFLOAD);
    farm.config.profile.raw_bytes = 8 + 300 * ROW_BYTES + 11;
    farm.upload_limit_bytes = 8 + 120 * ROW_BYTES;
    run_until_round(1);
    CHECK(farm.uploaded_row_count == 120 && !gateway->has_row[199] && gateway->has_row[200] &&
          !gateway->has_row[320]);
    run_until_round(2);
    CHECK(farm.check_in.missing_bytes == 8 + 180 * ROW_BYTES && gateway->has_row[439] &&
          !gateway->has_row[440]);
}

static void test_reboot_uploads_nothing_that_the_gateway_holds(void) {
    start_farm(1, 500, JF_MODE_OFFLOAD);
    run_until_round(1);
    boot_sensor();
    run_until_round(2);
    CHECK(farm.upload_count == 2 && farm.uploaded_row_count == 0);
}

static void test_gateway_that_loses_its_rows_during_a_job_gets_them_in_the_next(void) {
    start_farm(1, 500, JF_MODE_OFFLOAD);
    run_until_round(1);
    while (farm.event_counts[JF_EVENT_JOB_STARTED] < 2) {
        run_until(farm.now_ms + 1000);
    }
    memset(gateway->has_row, 0, sizeof gateway->has_row);
    run_until_round(2);
    CHECK(job_end->error == JF_ERROR_JOB_REFUSED && job_end->job_state == JF_STATE_MISSING_READINGS);
    run_until_round(3);
    CHECK(farm.check_in.missing_bytes == 8 + 500 * ROW_BYTES && farm.uploaded_row_count == 500);
}

static void test_infinite_reading_is_sent_as_missing(void) {
    start_farm(1, 100, JF_MODE_OFFLOAD);
    farm.infinite_row = 90;
    run_until_round(2);
    CHECK(farm.upload_count == 2 && gateway->has_row[90]);
}

static void test_first_release_gets_no_optional_fields_until_it_restarts(void) {
    start_farm(1, 100, JF_MODE_OFFLOAD);
    gateway->refuses_optional_fields = true;
    run_until_round(2);
    CHECK(gateway->request_counts[CHECK_IN] == 3 && farm.upload_count == 2 && farm.uploaded_row_count == 100);
    gateway->refuses_optional_fields = false;
    restart_gateway(0);
    run_until_round(4);
    CHECK(farm.check_in.trainer_id_present && farm.uploaded_row_count == 0);
}

static void test_local_job_trains_and_reports_the_served_version(void) {
    start_farm(1, 24 * 10, JF_MODE_LOCAL);
    run_until_round(1);
    CHECK(job_end->error == JF_OK && farm.update_weight == 10 && farm.min_version == 0 && farm.delta[0] != 0);
    farm.slice_size_exponent = 2;
    run_until_round(2);
    CHECK(farm.upload_count == 2 && farm.min_version == SERVED_VERSION);
}

static int32_t train_in_three_calls(void *context, const jf_training_job *job) {
    CHECK_EQUAL(job->round_id, FIRST_ROUND_ID);
    if (job->call_count < 2) {
        return JF_TRAINING_PENDING;
    }
    for (uint32_t index = 0; index < job->block_count * job->block_size; index++) {
        job->values[index] =
            *(float *)context * job->values[index] + (float)jf_get_block_index(job, index / job->block_size);
    }
    return (int32_t)job->observation_count;
}

static void test_custom_model_gets_the_slice_and_its_delta_is_uploaded(void) {
    float factor = 1024;
    reset_farm(1, 0, JF_MODE_LOCAL);
    farm.config.model.train_slice = train_in_three_calls;
    farm.config.model.context = &factor;
    boot_sensor();
    run_until_round(1);
    CHECK_EQUAL(farm.update_weight, JF_MAX_OBSERVATION_COUNT);
    for (unsigned index = 0; index < COUNT_OF(farm.delta); index++) {
        CHECK(farm.delta[index] == (float)(index + 9 * (index / MAX_BLOCK_SIZE)));
    }
}

static int32_t train_without_end(void *context, const jf_training_job *job) {
    (void)context;
    (void)job;
    farm.now_ms += 100000;
    return JF_TRAINING_PENDING;
}

static void test_local_job_that_cannot_train_sends_no_update(void) {
    start_farm(1, 3, JF_MODE_LOCAL);
    run_until_round(1);
    CHECK_EQUAL(job_end->error, JF_ERROR_TRAINING);
    farm.config.model.slice_buffer_length -= 8;
    run_until_round(2);
    CHECK_EQUAL(job_end->error, JF_ERROR_SLICE_TOO_LARGE);
    farm.config.model.slice_buffer_length += 8;
    farm.config.model.train_slice = train_without_end;
    run_until_round(3);
    CHECK(job_end->error == JF_ERROR_TRAINING && job_end->round_id == FIRST_ROUND_ID + 2);
    CHECK_EQUAL(gateway->request_counts[UPDATE], 0);
}

static void test_sensor_without_a_trainer_declares_an_unaffordable_cost(void) {
    reset_farm(1, 100, JF_MODE_LOCAL);
    farm.config.model.train_slice = NULL;
    boot_sensor();
    run_until_round(1);
    CHECK(farm.check_in.profile.sensor_profile_m.train_j.Float > 1e11 &&
          gateway->request_counts[AIRTIME] == 0);
}

static void test_job_at_another_gateway_is_followed_by_a_status_request(void) {
    start_farm(2, 100, JF_MODE_OFFLOAD);
    farm.job_gateway_id = "barn";
    run_until_round(1);
    CHECK(farm.gateways[1].request_counts[READINGS] == 1 && gateway->request_counts[AIRTIME] == 0);
    farm.mode = JF_MODE_SIT_OUT;
    run_until_round(4);
    CHECK(farm.gateways[1].request_counts[STATUS] == 1 && farm.gateways[1].request_counts[CHECK_IN] == 0);
    CHECK(farm.events[JF_EVENT_JOB_STATUS].job_state == 2 &&
          farm.events[JF_EVENT_JOB_STATUS].round_id == FIRST_ROUND_ID);
}

static void test_job_without_a_link_ends_at_once(void) {
    start_farm(2, 100, JF_MODE_OFFLOAD);
    farm.job_gateway_id = "unknown";
    run_until_round(1);
    CHECK_EQUAL(job_end->error, JF_ERROR_NO_LINK);
    farm.job_gateway_id = "barn";
    farm.gateways[1].goodput_bps = 0;
    run_until_round(2);
    CHECK(job_end->error == JF_ERROR_NO_LINK && farm.event_counts[JF_EVENT_JOB_ENDED] == 2);
    CHECK(farm.gateways[1].datagram_count == 0 && farm.check_in.goodput_bps.quantity_m_count == 1);
}

static void test_largest_check_in_fits_its_buffer(void) {
    static char ids[JF_MAX_GATEWAY_COUNT][JF_MAX_GATEWAY_ID_BYTES + 1];
    struct real_r largest = {.Float = 0.1, .real_choice = real_float_c};
    struct check_in_request request = {
        INT32_MAX,
        INT32_MAX,
        {INT32_MAX, INT32_MAX},
        largest,
        2,
        largest,
        FIRST_ROUND_ID,
        .profile.sensor_profile_m = {largest, largest, largest, largest, largest, largest, largest, INT32_MAX,
                                     INT32_MAX},
        .profile_present = true,
        .recent_readings = {farm.response.data, JF_MAX_RECENT_READINGS_BYTES},
        .recent_readings_present = true,
        .oldest_reading_unix_s = UINT32_MAX,
        .oldest_reading_unix_s_present = true,
        .missing_bytes = INT32_MAX,
        .missing_bytes_present = true,
        .stored.stored_readings_m = {UINT32_MAX, UINT32_MAX, UINT32_MAX},
        .stored_present = true,
        .trainer_id = UINT32_MAX,
        .trainer_id_present = true,
    };
    for (size_t index = 0; index < JF_MAX_GATEWAY_COUNT; index++) {
        request.goodput_bps.quantity_m[request.goodput_bps.quantity_m_count++] =
            (struct goodput_map_quantity_m){{(uint8_t *)ids[index], JF_MAX_GATEWAY_ID_BYTES}, largest};
    }
    CHECK_EQUAL(cbor_encode_check_in_request(farm.sensor.transfer.encoded, JF_MAX_ENCODED_REQUEST_BYTES,
                                             &request, NULL),
                0);
}

static void test_invalid_configuration_is_refused_before_any_write(void) {
    for (int fault = 0; fault < 6; fault++) {
        reset_farm(fault == 0 ? 0 : 1, 0, JF_MODE_SIT_OUT);
        farm.config.gateway_ids[0] = fault == 1 ? "" : "gateway";
        farm.config.model.channel_count = fault == 2 ? JF_MAX_CHANNEL_COUNT + 1 : 2;
        farm.config.model.slice_buffer = fault == 3 ? NULL : farm.slice_buffer;
        farm.config.model.block_size = fault == 4 ? 0 : 256;
        farm.platform.read_row = fault == 5 ? NULL : farm.platform.read_row;
        CHECK(boot_sensor() == JF_ERROR_CONFIG && farm.write_count == 0);
    }
}

int main(void) {
    RUN_TEST(test_sit_out_costs_one_message_a_round_with_the_radio_off_between);
    RUN_TEST(test_poll_follows_a_long_wait_and_repeats_no_readings);
    RUN_TEST(test_profile_is_sent_after_a_change_and_once_on_request);
    RUN_TEST(test_offload_waits_and_then_sends_only_missing_rows);
    RUN_TEST(test_upload_of_every_length_around_a_block_boundary);
    RUN_TEST(test_upload_keeps_to_raw_bytes_and_the_limit);
    RUN_TEST(test_reboot_uploads_nothing_that_the_gateway_holds);
    RUN_TEST(test_gateway_that_loses_its_rows_during_a_job_gets_them_in_the_next);
    RUN_TEST(test_infinite_reading_is_sent_as_missing);
    RUN_TEST(test_first_release_gets_no_optional_fields_until_it_restarts);
    RUN_TEST(test_local_job_trains_and_reports_the_served_version);
    RUN_TEST(test_custom_model_gets_the_slice_and_its_delta_is_uploaded);
    RUN_TEST(test_local_job_that_cannot_train_sends_no_update);
    RUN_TEST(test_sensor_without_a_trainer_declares_an_unaffordable_cost);
    RUN_TEST(test_job_at_another_gateway_is_followed_by_a_status_request);
    RUN_TEST(test_job_without_a_link_ends_at_once);
    RUN_TEST(test_largest_check_in_fits_its_buffer);
    RUN_TEST(test_invalid_configuration_is_refused_before_any_write);
}
