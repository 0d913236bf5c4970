/* An offloaded or local job. Only its airtime requests are retried: the budget covers one transfer. */
#include "readings.h"
#include "schedule.h"
#include "steps.h"
#include "storage.h"
#include "training_job.h"
#include <string.h>

enum {
    TRANSFER_READINGS,
    TRANSFER_SLICE,
    TRANSFER_UPDATE
};

static const jf_step transfer_steps[] = {JF_STEP_READINGS, JF_STEP_SLICE, JF_STEP_UPDATE};
static const struct zcbor_string empty_string = {(const uint8_t *)"", 0};

static void emit_job_event(const jf_sensor *sensor, jf_event_type type, uint32_t state, jf_error error) {
    const jf_job *job = &sensor->job;
    jf_emit_event(sensor, (jf_event){.type = type,
                                     .gateway_index = job->gateway_index,
                                     .round_id = job->round_id,
                                     .mode = job->mode,
                                     .job_state = state,
                                     .error = error});
}

static void end_job(jf_sensor *sensor, uint32_t state, jf_error error) {
    emit_job_event(sensor, JF_EVENT_JOB_ENDED, state, error);
    jf_sleep_until_round(sensor);
}

static void schedule_airtime(jf_sensor *sensor, uint32_t transfer_kind, uint32_t delay_ms) {
    sensor->job.transfer_kind = transfer_kind;
    jf_reset_backoff(sensor);
    jf_schedule_step(sensor, JF_STEP_AIRTIME, delay_ms);
}

static unsigned find_gateway(const jf_config *config, const struct optional_text_r *id) {
    for (unsigned index = 0;
         id->optional_text_choice == optional_text_tstr_c && index < config->gateway_count; index++) {
        const char *known_id = config->gateway_ids[index];
        if (strlen(known_id) == id->tstr.len && memcmp(known_id, id->tstr.value, id->tstr.len) == 0) {
            return index;
        }
    }
    return JF_NO_GATEWAY;
}

void jf_start_job(jf_sensor *sensor, const struct check_in_reply *reply) {
    const struct sensor_decision *decision = &reply->decision;
    unsigned gateway_index = find_gateway(sensor->config, &decision->gateway_id);
    bool has_wait = decision->wait_s.optional_real_choice == optional_real_real_m_c;
    sensor->job = (jf_job){
        .round_id = reply->round_id,
        .mode = (jf_mode)decision->mode,
        .gateway_index = gateway_index == JF_NO_GATEWAY ? sensor->transfer.gateway_index : gateway_index,
        .deadline_ms = sensor->now_ms + jf_decode_delay(&reply->deadline_after_s),
        .upload_limit_bytes = decision->upload_limit_bytes_present ? decision->upload_limit_bytes : 0,
    };
    jf_persistent_state state = sensor->persistent;
    state.started_round_id = reply->round_id;
    jf_error error = jf_save_state(sensor, state);
    emit_job_event(sensor, JF_EVENT_JOB_STARTED, JF_STATE_UNKNOWN, JF_OK);
    if (error != JF_OK) {
        end_job(sensor, JF_STATE_UNKNOWN, error);
    } else if (gateway_index == JF_NO_GATEWAY) {
        end_job(sensor, JF_STATE_UNKNOWN, JF_ERROR_NO_LINK);
    } else if (decision->mode == JF_MODE_LOCAL && sensor->config->model.train_slice == NULL) {
        end_job(sensor, JF_STATE_UNKNOWN, JF_ERROR_TRAINING);
    } else {
        uint32_t transfer_kind = decision->mode == JF_MODE_LOCAL ? TRANSFER_SLICE : TRANSFER_READINGS;
        schedule_airtime(sensor, transfer_kind, has_wait ? jf_decode_delay(&decision->wait_s.real_m) : 0);
    }
}

/* Select the oldest missing rows that fit the limit, so that the gateway's rows have no gap. */
static jf_error select_rows(jf_sensor *sensor) {
    jf_job *job = &sensor->job;
    jf_row_range rows = jf_get_job_rows(sensor);
    bool is_basic = sensor->gateways[job->gateway_index].is_basic;
    uint32_t cursor = is_basic ? rows.first : jf_get_cursor(sensor, job->gateway_index, rows);
    uint32_t limit_bytes =
        job->upload_limit_bytes > 0 ? job->upload_limit_bytes : sensor->config->profile.raw_bytes;
    uint32_t fitting_count = jf_count_fitting_rows(sensor, limit_bytes);
    job->stored_rows = (jf_row_range){rows.first, cursor};
    job->uploaded_rows = (jf_row_range){cursor, cursor + JF_MIN(rows.end - cursor, fitting_count)};
    return is_basic && job->uploaded_rows.end < rows.end ? JF_ERROR_READINGS : JF_OK;
}

jf_error jf_start_airtime(jf_sensor *sensor) {
    const jf_job *job = &sensor->job;
    uint32_t goodput_bps = sensor->platform->get_goodput_bps(sensor->platform->context, job->gateway_index);
    uint32_t byte_count = sensor->config->profile.slice_bytes;
    size_t length;
    if (goodput_bps == 0) {
        return JF_ERROR_NO_LINK;
    }
    if (job->transfer_kind == TRANSFER_READINGS) {
        if (select_rows(sensor) != JF_OK) {
            return JF_ERROR_READINGS;
        }
        byte_count = jf_count_readings_bytes(sensor, job->uploaded_rows);
    }
    struct airtime_request request = {job->round_id, job->transfer_kind,
                                      jf_encode_quantity(8 * (float)byte_count / (float)goodput_bps)};
    if (cbor_encode_airtime_request(sensor->transfer.encoded, sizeof sensor->transfer.encoded, &request,
                                    &length) != ZCBOR_SUCCESS) {
        return JF_ERROR_CONFIG;
    }
    jf_prepare_transfer(sensor, job->gateway_index, "airtime", length);
    return jf_start_transfer(sensor);
}

static bool is_transient(jf_error error) {
    return error == JF_ERROR_TIMEOUT || error == JF_ERROR_UNAVAILABLE || error == JF_ERROR_UNAUTHENTICATED ||
           error == JF_ERROR_MALFORMED;
}

void jf_finish_airtime(jf_sensor *sensor, jf_reply *reply) {
    struct real_r wait_s;
    if (reply->error == JF_OK) {
        jf_record_decoding(
            reply, cbor_decode_airtime_reply(reply->payload.data, reply->payload.length, &wait_s, NULL));
    }
    if (reply->error == JF_OK) {
        jf_schedule_step(sensor, transfer_steps[sensor->job.transfer_kind], jf_decode_delay(&wait_s));
        return;
    }
    uint32_t delay_ms = jf_draw_backoff(sensor, 1);
    if (is_transient(reply->error) && sensor->now_ms + delay_ms < sensor->job.deadline_ms) {
        jf_report_failure(sensor, reply);
        jf_schedule_step(sensor, JF_STEP_AIRTIME, delay_ms);
    } else {
        jf_finish_job(sensor, reply);
    }
}

/* The request is encoded with an empty `readings`. Its segments put the real string in that byte's position.
 */
jf_error jf_start_readings(jf_sensor *sensor) {
    const jf_job *job = &sensor->job;
    jf_transfer *transfer = &sensor->transfer;
    struct readings_upload request = {job->round_id, empty_string,
                                      .stored_present = jf_count_rows(job->stored_rows) > 0};
    size_t length;
    if (!jf_describe_rows(sensor, job->stored_rows, &request.stored)) {
        return JF_ERROR_READINGS;
    }
    if (cbor_encode_readings_upload(transfer->encoded, sizeof transfer->encoded, &request, &length) !=
        ZCBOR_SUCCESS) {
        return JF_ERROR_CONFIG;
    }
    size_t string_offset = 1 + zcbor_header_len(job->round_id);
    uint32_t string_bytes = jf_count_readings_bytes(sensor, job->uploaded_rows);
    uint8_t *headers = transfer->encoded + length;
    uint8_t *headers_end = jf_write_readings_header(sensor, job->uploaded_rows,
                                                    jf_write_byte_string_header(headers, string_bytes));
    jf_prepare_transfer(sensor, job->gateway_index, "readings", string_offset);
    transfer->segments[1] = (jf_segment){headers, (uint32_t)(headers_end - headers)};
    transfer->segments[2] = (jf_segment){NULL, string_bytes - JF_READINGS_HEADER_BYTES};
    transfer->segments[3] =
        (jf_segment){transfer->encoded + string_offset + 1, (uint32_t)(length - string_offset - 1)};
    transfer->first_row = job->uploaded_rows.first;
    return jf_start_transfer(sensor);
}

jf_error jf_start_slice(jf_sensor *sensor) {
    const jf_model *model = &sensor->config->model;
    jf_transfer *transfer = &sensor->transfer;
    struct slice_request request = {sensor->job.round_id, sensor->min_version};
    size_t length;
    if (cbor_encode_slice_request(transfer->encoded, sizeof transfer->encoded, &request, &length) !=
        ZCBOR_SUCCESS) {
        return JF_ERROR_CONFIG;
    }
    jf_prepare_transfer(sensor, sensor->job.gateway_index, "slice", length);
    transfer->reply_buffer = (uint8_t *)model->slice_buffer;
    transfer->reply_capacity = model->slice_buffer_length * sizeof(float);
    return jf_start_transfer(sensor);
}

void jf_finish_slice(jf_sensor *sensor, jf_reply *reply) {
    jf_job *job = &sensor->job;
    if (reply->error == JF_OK) {
        reply->error =
            jf_parse_slice(&sensor->config->model, reply->payload.length, &job->base_version, &job->training);
    }
    if (reply->error != JF_OK) {
        jf_finish_job(sensor, reply);
        return;
    }
    sensor->min_version = JF_MAX(sensor->min_version, job->base_version);
    job->training.platform = sensor->platform;
    job->training.round_id = job->round_id;
    job->training.rows = jf_get_job_rows(sensor);
    jf_schedule_step(sensor, JF_STEP_TRAIN, 0);
}

jf_error jf_start_training(jf_sensor *sensor) {
    const jf_model *model = &sensor->config->model;
    jf_job *job = &sensor->job;
    if (sensor->now_ms >= job->deadline_ms) {
        return JF_ERROR_TRAINING;
    }
    job->example_count = model->train_slice(model->context, &job->training);
    job->training.call_count++;
    if (job->example_count > 0) {
        jf_encode_values(&job->training);
        schedule_airtime(sensor, TRANSFER_UPDATE, 0);
    } else if (job->example_count != JF_TRAINING_PENDING) {
        return JF_ERROR_TRAINING;
    }
    return JF_OK;
}

/* The request is encoded with its last two strings empty. Its segments put the real ones in their position.
 */
jf_error jf_start_update(jf_sensor *sensor) {
    const jf_job *job = &sensor->job;
    jf_transfer *transfer = &sensor->transfer;
    struct update_upload request = {job->round_id, job->base_version,
                                    jf_encode_quantity((float)job->example_count), empty_string,
                                    empty_string};
    size_t length;
    if (cbor_encode_update_upload(transfer->encoded, sizeof transfer->encoded, &request, &length) !=
        ZCBOR_SUCCESS) {
        return JF_ERROR_CONFIG;
    }
    uint32_t blocks_bytes = 4 * job->training.block_count;
    uint32_t delta_bytes = blocks_bytes * job->training.block_size;
    uint8_t *delta_header = jf_write_byte_string_header(transfer->encoded + length - 2, blocks_bytes);
    uint8_t *delta_header_end = jf_write_byte_string_header(delta_header, delta_bytes);
    jf_prepare_transfer(sensor, job->gateway_index, "update", (size_t)(delta_header - transfer->encoded));
    transfer->segments[1] = (jf_segment){job->training.encoded_blocks, blocks_bytes};
    transfer->segments[2] = (jf_segment){delta_header, (uint32_t)(delta_header_end - delta_header)};
    transfer->segments[3] = (jf_segment){(const uint8_t *)job->training.values, delta_bytes};
    return jf_start_transfer(sensor);
}

static void record_readings_outcome(jf_sensor *sensor, uint32_t state, jf_error error) {
    jf_gateway *gateway = &sensor->gateways[sensor->job.gateway_index];
    if (error == JF_OK || state == JF_STATE_MISSING_READINGS) {
        gateway->has_cursor = true;
        gateway->cursor = error == JF_OK ? sensor->job.uploaded_rows.end : 0;
    } else if (error == JF_ERROR_INVALID_REQUEST) {
        gateway->is_basic = true;
    }
}

/* `reply` answers the job's upload, or is the failure of any of its steps. */
void jf_finish_job(jf_sensor *sensor, jf_reply *reply) {
    struct job_status status = {0};
    if (reply->error == JF_OK || reply->error == JF_ERROR_JOB_REFUSED) {
        jf_record_decoding(reply,
                           cbor_decode_job_status(reply->payload.data, reply->payload.length, &status, NULL));
    }
    uint32_t state = reply->error == JF_ERROR_MALFORMED ? JF_STATE_UNKNOWN : status.state;
    if (sensor->step == JF_STEP_READINGS) {
        record_readings_outcome(sensor, state, reply->error);
    }
    if (reply->error == JF_OK) {
        sensor->last_upload = (jf_last_upload){sensor->job.round_id, state, sensor->job.gateway_index, 0};
    }
    end_job(sensor, state, reply->error);
}
