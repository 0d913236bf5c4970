/* From the sensor's wake to its decision: check-ins, polls, and the choice among gateways. */
#include "readings.h"
#include "schedule.h"
#include "steps.h"
#include <string.h>

#define FAILOVER_TIMEOUT_MS 4000 /* It allows one retransmission, and doubles with each retry. */
#define MAX_FAILOVER_TIMEOUT_MS 512000
#define MAX_STATUS_REQUEST_COUNT                                                                             \
    3                       /* Per job, at one a round: listening for a gateway that is off is costly. */
#define ASSUMED_CHARGE 0.5f /* For a gauge in millivolts, which only the gateway can convert. */
#define REASON_PROFILE_NEEDED 13
#define REASON_LAYOUT_MISMATCH 14

static void schedule_check_in(jf_sensor *sensor, uint32_t delay_ms) {
    jf_check_in *check_in = &sensor->check_in;
    check_in->first_position = 0;
    check_in->tried_count = 0;
    check_in->is_retry = false;
    check_in->timeout_ms = FAILOVER_TIMEOUT_MS;
    jf_reset_backoff(sensor);
    jf_schedule_step(sensor, JF_STEP_CHECK_IN, delay_ms);
}

/* Only the job's gateway knows the outcome of an upload, and a check-in at another would not bring it. */
jf_error jf_start_wake(jf_sensor *sensor) {
    jf_last_upload *upload = &sensor->last_upload;
    sensor->check_in.delivered_end = 0;
    sensor->check_in.has_resent_profile = false;
    if (upload->state == JF_STATE_RECEIVED && upload->gateway_index != sensor->check_in.relay_index &&
        upload->request_count < MAX_STATUS_REQUEST_COUNT) {
        upload->request_count++;
        jf_schedule_step(sensor, JF_STEP_STATUS, 0);
    } else {
        schedule_check_in(sensor, 0);
    }
    return JF_OK;
}

static void record_job_status(jf_sensor *sensor, const struct job_status *status) {
    jf_last_upload *upload = &sensor->last_upload;
    unsigned gateway_index = sensor->transfer.gateway_index;
    bool is_authoritative = gateway_index == upload->gateway_index || status->round_id > upload->round_id;
    if (!is_authoritative || (status->round_id == upload->round_id && status->state == upload->state)) {
        return;
    }
    upload->round_id = status->round_id;
    upload->state = status->state;
    upload->gateway_index = gateway_index;
    jf_emit_event(sensor, (jf_event){.type = JF_EVENT_JOB_STATUS,
                                     .gateway_index = gateway_index,
                                     .round_id = status->round_id,
                                     .job_state = status->state});
}

jf_error jf_start_status(jf_sensor *sensor) {
    jf_transfer *transfer = &sensor->transfer;
    size_t length;
    if (cbor_encode_status_request(transfer->encoded, sizeof transfer->encoded, &sensor->last_upload.round_id,
                                   &length) != ZCBOR_SUCCESS) {
        return JF_ERROR_CONFIG;
    }
    jf_prepare_transfer(sensor, sensor->last_upload.gateway_index, "status", length);
    transfer->expires_at_ms = sensor->now_ms + FAILOVER_TIMEOUT_MS;
    return jf_start_transfer(sensor);
}

void jf_finish_status(jf_sensor *sensor, jf_reply *reply) {
    struct job_status status;
    if (reply->error == JF_OK) {
        jf_record_decoding(reply,
                           cbor_decode_job_status(reply->payload.data, reply->payload.length, &status, NULL));
    }
    if (reply->error == JF_OK) {
        record_job_status(sensor, &status);
    } else {
        jf_report_failure(sensor, reply);
    }
    schedule_check_in(sensor, 0);
}

/* The gateway that last answered comes first, and the others follow by goodput. */
static void order_gateways(jf_sensor *sensor) {
    uint8_t *order = sensor->check_in.gateway_order;
    uint64_t ranks[JF_MAX_GATEWAY_COUNT];
    for (unsigned index = 0; index < sensor->config->gateway_count; index++) {
        ranks[index] = index == sensor->check_in.relay_index
                           ? UINT64_MAX
                           : sensor->platform->get_goodput_bps(sensor->platform->context, index);
        unsigned position = index;
        for (; position > 0 && ranks[order[position - 1]] < ranks[index]; position--) {
            order[position] = order[position - 1];
        }
        order[position] = (uint8_t)index;
    }
}

static unsigned get_position(const jf_sensor *sensor) {
    return ((unsigned)sensor->check_in.first_position + sensor->check_in.tried_count) %
           sensor->config->gateway_count;
}

static void add_goodput(const jf_sensor *sensor, struct goodput_map *map) {
    for (unsigned index = 0; index < sensor->config->gateway_count; index++) {
        const char *id = sensor->config->gateway_ids[index];
        uint32_t goodput_bps = sensor->platform->get_goodput_bps(sensor->platform->context, index);
        if (goodput_bps > 0) {
            struct goodput_map_quantity_m *entry = &map->quantity_m[map->quantity_m_count++];
            entry->quantity_m_key = (struct zcbor_string){(const uint8_t *)id, strlen(id)};
            entry->quantity_m = jf_encode_quantity((float)goodput_bps);
        }
    }
}

static void add_energy(jf_sensor *sensor, struct check_in_request *request) {
    const jf_config *config = sensor->config;
    float level = sensor->platform->measure_energy(sensor->platform->context);
    sensor->check_in.charge = ASSUMED_CHARGE;
    if (config->energy_unit == JF_UNIT_BATTERY_PERCENT) {
        level = level > 100 ? 100 : level;
        sensor->check_in.charge = level / 100;
    } else if (config->energy_unit == JF_UNIT_JOULES && config->profile.storage_j > 0) {
        sensor->check_in.charge = level / config->profile.storage_j;
    }
    request->energy_level = jf_encode_quantity(level);
    request->energy_unit = config->energy_unit;
    request->age_s = jf_encode_quantity(0);
    request->last_job_round_id = sensor->persistent.started_round_id; /* No job runs during a check-in. */
}

static void add_profile(jf_sensor *sensor, struct optional_profile_r *field) {
    jf_check_in *check_in = &sensor->check_in;
    const jf_profile *profile = &sensor->config->profile;
    bool can_train = sensor->config->model.train_slice != NULL;
    bool is_known =
        check_in->is_profile_declared && memcmp(profile, &check_in->sent_profile, sizeof *profile) == 0;
    check_in->is_profile_declared = false; /* Unknown until the gateway answers. */
    check_in->sent_profile = *profile;
    field->optional_profile_choice = is_known ? optional_profile_nil_c : optional_profile_sensor_profile_m_c;
    field->sensor_profile_m = (struct sensor_profile){
        .train_j = jf_encode_quantity(can_train ? profile->train_j : JF_MAX_QUANTITY),
        .train_s = jf_encode_quantity(profile->train_s),
        .tx_power_w = jf_encode_quantity(profile->tx_power_w),
        .rx_power_w = jf_encode_quantity(profile->rx_power_w),
        .idle_power_w = jf_encode_quantity(profile->idle_power_w),
        .message_j = jf_encode_quantity(profile->message_j),
        .storage_j = jf_encode_quantity(profile->storage_j),
        .raw_bytes = profile->raw_bytes,
        .slice_bytes = profile->slice_bytes,
    };
}

/* No message is in flight, so the exchange's buffer can hold the rows until the request is encoded. */
static bool add_recent_readings(jf_sensor *sensor, jf_row_range recent, struct zcbor_string *field) {
    uint8_t *buffer = sensor->exchange.datagram;
    uint32_t length = jf_count_readings_bytes(sensor, recent);
    *field = (struct zcbor_string){buffer, jf_count_rows(recent) > 0 ? length : 0};
    uint8_t *output = jf_write_readings_header(sensor, recent, buffer);
    return jf_copy_rows(sensor, recent.first, 0, length - JF_READINGS_HEADER_BYTES, output);
}

/* docs/reference/sensor-protocol.md, "Incremental uploads", step 1. */
static bool add_readings(jf_sensor *sensor, unsigned gateway_index, struct check_in_request *request) {
    jf_check_in *check_in = &sensor->check_in;
    jf_row_range rows = jf_get_job_rows(sensor);
    uint32_t cursor = jf_get_cursor(sensor, gateway_index, rows);
    uint32_t fitting_count = jf_count_fitting_rows(sensor, JF_MAX_RECENT_READINGS_BYTES);
    jf_row_range recent = {rows.end - JF_MIN(rows.end - cursor, fitting_count), rows.end};
    if (gateway_index == check_in->relay_index && check_in->delivered_end == rows.end) {
        recent.first = rows.end;
    }
    if (!sensor->gateways[gateway_index].has_cursor || recent.first == cursor) {
        cursor = rows.end;
    }
    jf_row_range claimed = {rows.first, check_in->has_optional_fields ? cursor : rows.first};
    uint32_t oldest_unix_s = UINT32_MAX; /* Without rows, the sensor covers no observation. */
    if (jf_count_rows(rows) > 0 && !jf_read_row_time(sensor->platform, rows.first, &oldest_unix_s)) {
        return false;
    }
    check_in->sent_end = rows.end;
    check_in->claimed_end = jf_count_rows(claimed) > 0 ? claimed.end : 0;
    request->oldest_reading_unix_s = oldest_unix_s;
    request->missing_bytes = jf_count_readings_bytes(sensor, (jf_row_range){cursor, rows.end});
    return add_recent_readings(sensor, recent, &request->recent_readings) &&
           jf_describe_rows(sensor, claimed, &request->stored);
}

static jf_error encode_check_in(jf_sensor *sensor, unsigned gateway_index, size_t *length) {
    const jf_model *model = &sensor->config->model;
    bool has_optional_fields = !sensor->gateways[gateway_index].is_basic;
    struct check_in_request request = {
        .boot_count = sensor->persistent.boot_count,
        .layout = {model->block_count, model->block_size},
        .profile_present = true,
        .recent_readings_present = true,
        .oldest_reading_unix_s_present = true,
        .missing_bytes_present = has_optional_fields,
        .stored_present = has_optional_fields,
        .trainer_id = model->trainer_id,
        .trainer_id_present = has_optional_fields,
    };
    sensor->check_in.has_optional_fields = has_optional_fields;
    if (!add_readings(sensor, gateway_index, &request)) {
        return JF_ERROR_READINGS;
    }
    request.sequence = ++sensor->check_in.sequence;
    add_energy(sensor, &request);
    add_goodput(sensor, &request.goodput_bps);
    add_profile(sensor, &request.profile);
    int result = cbor_encode_check_in_request(sensor->transfer.encoded, sizeof sensor->transfer.encoded,
                                              &request, length);
    return result == ZCBOR_SUCCESS ? JF_OK : JF_ERROR_CONFIG;
}

jf_error jf_start_check_in(jf_sensor *sensor) {
    jf_check_in *check_in = &sensor->check_in;
    size_t length = 0;
    if (check_in->tried_count == 0) {
        order_gateways(sensor);
        check_in->has_timed_out = false;
    }
    unsigned gateway_index = check_in->gateway_order[get_position(sensor)];
    jf_error error = encode_check_in(sensor, gateway_index, &length);
    jf_prepare_transfer(sensor, gateway_index, "check-in", length);
    if (sensor->config->gateway_count > 1) {
        sensor->transfer.expires_at_ms = sensor->now_ms + check_in->timeout_ms;
    }
    return error == JF_OK ? jf_start_transfer(sensor) : error;
}

/* Only the first attempt tries every gateway. A retry ends at its first silent one, and the next begins after
 * it. */
static void retry_check_in(jf_sensor *sensor, jf_error error) {
    jf_check_in *check_in = &sensor->check_in;
    if (error == JF_ERROR_INVALID_REQUEST && check_in->has_optional_fields) {
        sensor->gateways[sensor->transfer.gateway_index].is_basic = true;
        jf_schedule_step(sensor, JF_STEP_CHECK_IN, 0);
        return;
    }
    if (error == JF_ERROR_TIMEOUT) {
        check_in->has_timed_out = true;
    }
    if (error == JF_ERROR_TIMEOUT && check_in->is_retry) {
        check_in->first_position = (uint8_t)(get_position(sensor) + 1);
    } else if (++check_in->tried_count < sensor->config->gateway_count) {
        jf_schedule_step(sensor, JF_STEP_CHECK_IN, 0);
        return;
    }
    check_in->tried_count = 0;
    check_in->is_retry = true;
    check_in->timeout_ms = JF_MIN(2 * check_in->timeout_ms, MAX_FAILOVER_TIMEOUT_MS);
    uint32_t delay_ms = jf_draw_backoff(sensor, check_in->has_timed_out ? check_in->charge : 1);
    jf_schedule_step(sensor, JF_STEP_CHECK_IN, jf_limit_retry_delay(sensor, delay_ms));
}

static void record_reply(jf_sensor *sensor, const struct check_in_reply *reply) {
    jf_check_in *check_in = &sensor->check_in;
    unsigned gateway_index = sensor->transfer.gateway_index;
    uint32_t reason = reply->decision.reason;
    check_in->relay_index = gateway_index;
    check_in->delivered_end = check_in->sent_end;
    check_in->is_profile_declared = reason != REASON_PROFILE_NEEDED && reason != REASON_LAYOUT_MISMATCH;
    if (check_in->has_optional_fields) {
        sensor->gateways[gateway_index].has_cursor = true;
        sensor->gateways[gateway_index].cursor =
            reply->is_stored_present && reply->is_stored ? check_in->claimed_end : 0;
    }
    jf_record_opening(sensor, reply->round_id, jf_decode_delay(&reply->next_round_after_s));
    record_job_status(sensor, &reply->last_job);
    jf_emit_event(sensor, (jf_event){.type = JF_EVENT_CHECKED_IN,
                                     .gateway_index = gateway_index,
                                     .round_id = reply->round_id,
                                     .mode = (jf_mode)reply->decision.mode,
                                     .reason = reason,
                                     .unix_time_s = reply->unix_time_s});
}

static void follow_decision(jf_sensor *sensor, const struct check_in_reply *reply) {
    const struct sensor_decision *decision = &reply->decision;
    if (decision->reason == REASON_PROFILE_NEEDED && !sensor->check_in.has_resent_profile) {
        sensor->check_in.has_resent_profile = true;
        schedule_check_in(sensor, 0);
    } else if (decision->mode == JF_MODE_SIT_OUT &&
               decision->wait_s.optional_real_choice == optional_real_real_m_c) {
        schedule_check_in(sensor, jf_decode_delay(&decision->wait_s.real_m));
    } else if (decision->mode != JF_MODE_SIT_OUT && reply->round_id != sensor->persistent.started_round_id) {
        jf_start_job(sensor, reply);
    } else {
        jf_sleep_until_round(sensor);
    }
}

void jf_finish_check_in(jf_sensor *sensor, jf_reply *reply) {
    struct check_in_reply decoded = {0};
    if (reply->error == JF_OK) {
        jf_record_decoding(
            reply, cbor_decode_check_in_reply(reply->payload.data, reply->payload.length, &decoded, NULL));
    }
    if (reply->error == JF_OK) {
        record_reply(sensor, &decoded);
        follow_decision(sensor, &decoded);
    } else {
        jf_report_failure(sensor, reply);
        retry_check_in(sensor, reply->error);
    }
}
