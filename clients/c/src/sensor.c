#include "bytes.h"
#include "exchange.h"
#include "oscore.h"
#include "schedule.h"
#include "steps.h"
#include "storage.h"
#include <string.h>

static const struct {
    jf_error (*start)(jf_sensor *sensor);
    void (*finish)(jf_sensor *sensor, jf_reply *reply);
} steps[] = {
    [JF_STEP_WAKE] = {jf_start_wake, NULL}, /* It cannot fail. */
    [JF_STEP_STATUS] = {jf_start_status, jf_finish_status},
    [JF_STEP_CHECK_IN] = {jf_start_check_in, jf_finish_check_in},
    [JF_STEP_AIRTIME] = {jf_start_airtime, jf_finish_airtime},
    [JF_STEP_READINGS] = {jf_start_readings, jf_finish_job},
    [JF_STEP_SLICE] = {jf_start_slice, jf_finish_slice},
    [JF_STEP_TRAIN] = {jf_start_training, jf_finish_job},
    [JF_STEP_UPDATE] = {jf_start_update, jf_finish_job},
};

static bool is_in_range(size_t value, size_t max_value) {
    return value >= 1 && value <= max_value;
}

static bool is_valid_model(const jf_model *model) {
    return is_in_range(model->block_count, INT32_MAX) && is_in_range(model->block_size, INT32_MAX) &&
           is_in_range(model->channel_count, JF_MAX_CHANNEL_COUNT) &&
           (model->train_slice == NULL || model->slice_buffer != NULL);
}

static bool is_valid_config(const jf_config *config) {
    if (config->sensor_id == NULL || !is_in_range(config->gateway_count, JF_MAX_GATEWAY_COUNT)) {
        return false;
    }
    for (unsigned index = 0; index < config->gateway_count; index++) {
        const char *id = config->gateway_ids[index];
        if (id == NULL || !is_in_range(strlen(id), JF_MAX_GATEWAY_ID_BYTES)) {
            return false;
        }
    }
    return is_valid_model(&config->model) && config->energy_unit <= JF_UNIT_CAPACITOR_MILLIVOLTS &&
           config->min_boot_count <= INT32_MAX && config->profile.raw_bytes <= INT32_MAX &&
           config->profile.slice_bytes <= INT32_MAX;
}

static bool has_callbacks(const jf_platform *platform) {
    return platform->send_datagram && platform->get_goodput_bps && platform->get_random_bytes &&
           platform->read_record && platform->write_record && platform->measure_energy &&
           platform->get_row_range && platform->read_row;
}

jf_error jf_start_sensor(jf_sensor *sensor, const jf_config *config, const jf_platform *platform) {
    if (!is_valid_config(config) || !has_callbacks(platform)) {
        return JF_ERROR_CONFIG;
    }
    memset(sensor, 0, sizeof *sensor);
    sensor->config = config;
    sensor->platform = platform;
    sensor->check_in.relay_index = JF_NO_GATEWAY;
    sensor->last_upload.gateway_index = JF_NO_GATEWAY;
    sensor->exchange.message_id = (uint16_t)jf_draw_delay(sensor, UINT16_MAX);
    if (!jf_compute_key_id(config->sensor_id, sensor->key_id)) {
        return JF_ERROR_CRYPTO;
    }
    if (jf_load_state(sensor) != JF_OK) {
        return JF_ERROR_STORAGE;
    }
    jf_persistent_state state = sensor->persistent;
    state.boot_count = JF_MAX(state.boot_count + 1, config->min_boot_count);
    return jf_save_state(sensor, state);
}

jf_wait jf_run_sensor(jf_sensor *sensor, uint64_t now_ms) {
    jf_reply reply = {0};
    sensor->now_ms = now_ms;
    if (sensor->transfer.is_active) {
        if (jf_handle_transfer_timer(sensor, &reply)) {
            steps[sensor->step].finish(sensor, &reply);
        }
    } else if (now_ms >= sensor->step_at_ms) {
        reply.error = steps[sensor->step].start(sensor);
        if (reply.error != JF_OK) {
            steps[sensor->step].finish(sensor, &reply);
        }
    }
    if (sensor->transfer.is_active) {
        return (jf_wait){jf_get_exchange_timer(sensor), true};
    }
    return (jf_wait){sensor->step_at_ms, false};
}

void jf_receive_datagram(jf_sensor *sensor, unsigned gateway_index, uint8_t *data, size_t length,
                         uint64_t now_ms) {
    jf_reply reply;
    sensor->now_ms = now_ms;
    if (gateway_index < sensor->config->gateway_count &&
        jf_handle_transfer_datagram(sensor, gateway_index, data, length, &reply)) {
        steps[sensor->step].finish(sensor, &reply);
    }
}

void jf_emit_event(const jf_sensor *sensor, jf_event event) {
    if (sensor->platform->handle_event != NULL) {
        sensor->platform->handle_event(sensor->platform->context, &event);
    }
}

void jf_report_failure(const jf_sensor *sensor, const jf_reply *reply) {
    jf_emit_event(sensor, (jf_event){.type = JF_EVENT_REQUEST_FAILED,
                                     .gateway_index = sensor->transfer.gateway_index,
                                     .error = reply->error,
                                     .response_code = reply->code});
}

void jf_record_decoding(jf_reply *reply, int result) {
    if (result != ZCBOR_SUCCESS) {
        reply->error = JF_ERROR_MALFORMED;
    }
}
