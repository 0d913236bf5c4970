#include "mock_farm.h"

#include "joulefed/disease_model.h"
#include <math.h>
#include <stdlib.h>
#include <string.h>

#define LATENCY_MS 10

mock_farm farm;

static void send_datagram(void *context, unsigned gateway_index, const uint8_t *data, size_t length) {
    buffer request;
    (void)context;
    CHECK(length <= JF_MAX_DATAGRAM_BYTES && gateway_index < farm.config.gateway_count);
    if (length == JF_COAP_HEADER_BYTES) {
        farm.acknowledgement_count += data[0] >> 4 == (4 | JF_COAP_ACK);
        return;
    }
    request.length = length;
    memcpy(request.data, data, length);
    farm.transmissions[farm.transmission_count++ % COUNT_OF(farm.transmissions)] =
        (transmission){farm.now_ms, gateway_index};
    farm.gateways[gateway_index].datagram_count++;
    if (!farm.gateways[gateway_index].is_silent && (!farm.filter_request || farm.filter_request(&request))) {
        answer_datagram(gateway_index, &request, &farm.response);
        farm.response_gateway_index = gateway_index;
    }
}

static uint32_t get_goodput_bps(void *context, unsigned gateway_index) {
    (void)context;
    return farm.gateways[gateway_index].goodput_bps;
}

static bool get_random_bytes(void *context, uint8_t *output, size_t length) {
    (void)context;
    for (size_t index = 0; index < length; index++) {
        output[index] = (uint8_t)draw_random(&farm.random_state);
    }
    return !farm.is_random_broken;
}

static bool read_record(void *context, unsigned slot, uint8_t *record) {
    (void)context;
    memcpy(record, farm.slots[slot], JF_RECORD_BYTES);
    return !farm.is_storage_unreadable;
}

static bool write_record(void *context, unsigned slot, const uint8_t *record) {
    (void)context;
    farm.write_count++;
    if (farm.before_write) {
        farm.before_write(slot, record);
    }
    memcpy(farm.slots[slot], record, farm.is_storage_unwritable ? JF_RECORD_BYTES / 2 : JF_RECORD_BYTES);
    return !farm.is_storage_unwritable;
}

static float measure_energy(void *context) {
    (void)context;
    return farm.energy;
}

static jf_row_range get_row_range(void *context) {
    (void)context;
    return farm.rows;
}

jf_row get_row(uint32_t index) {
    return (jf_row){START_UNIX_S + 3600 * index,
                    {(float)(5 + index * 7 % 23), (float)(80 + index * index % 19)}};
}

static bool read_row(void *context, uint32_t index, jf_row *row) {
    (void)context;
    CHECK(index < farm.rows.end);
    *row = get_row(index);
    if (index == farm.infinite_row) {
        row->values[0] = INFINITY;
    }
    return index >= farm.rows.first;
}

static void handle_event(void *context, const jf_event *event) {
    (void)context;
    CHECK(event->gateway_index < farm.config.gateway_count);
    farm.events[event->type] = *event;
    farm.event_counts[event->type]++;
}

void reset_farm(unsigned gateway_count, uint32_t row_count, jf_mode mode) {
    memset(&farm, 0, sizeof farm);
    memset(farm.slots, 0xff, sizeof farm.slots);
    farm.config = (jf_config){
        .sensor_id = "sensor-1",
        .secret = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15},
        .gateway_ids = {"gateway", "barn", "shed"},
        .gateway_count = gateway_count,
        .profile = {2, 150, 0.625f, 0.125f, 0.0003f, 0.005f, 20, 96000, 2048},
        .model = jf_create_disease_model(farm.slice_buffer, COUNT_OF(farm.slice_buffer)),
    };
    farm.platform =
        (jf_platform){NULL,         send_datagram,  get_goodput_bps, get_random_bytes, read_record,
                      write_record, measure_energy, get_row_range,   read_row,         handle_event};
    farm.rows.end = row_count;
    farm.infinite_row = UINT32_MAX;
    farm.energy = 20;
    farm.mode = mode;
    farm.job_gateway_id = "gateway";
    farm.slice_size_exponent = 6;
    for (unsigned index = 0; index < GATEWAY_COUNT; index++) {
        farm.gateways[index].goodput_bps = 1000000 - index;
    }
}

jf_error boot_sensor(void) {
    memset(&farm.sensor, 0xa5, sizeof farm.sensor);
    farm.response.length = 0;
    farm.random_state = 1;
    farm.boot_count++;
    return jf_start_sensor(&farm.sensor, &farm.config, &farm.platform);
}

/* The copy is freed by the next call, since a power cut may end this one. */
void deliver_datagram(unsigned gateway_index, jf_bytes datagram) {
    static uint8_t *copy;
    free(copy);
    copy = copy_bytes(datagram);
    jf_receive_datagram(&farm.sensor, gateway_index, copy, datagram.length, farm.now_ms);
}

void run_until(uint64_t until_ms) {
    for (unsigned idle_count = 0; farm.now_ms < until_ms; idle_count++) {
        CHECK(idle_count < 100); /* The sensor neither sleeps nor sends. */
        farm.wait = jf_run_sensor(&farm.sensor, farm.now_ms);
        if (farm.response.length > 0) {
            buffer response = farm.response;
            CHECK(farm.wait.is_listening);
            farm.response.length = 0;
            farm.now_ms += LATENCY_MS;
            idle_count = 0;
            if (!farm.filter_response || farm.filter_response(&response)) {
                deliver_datagram(farm.response_gateway_index, (jf_bytes){response.data, response.length});
            }
        } else if (farm.wait.until_ms > farm.now_ms) {
            farm.now_ms = JF_MIN(farm.wait.until_ms, until_ms);
            idle_count = 0;
        }
    }
}

void run_until_round(unsigned round_index) {
    run_until((uint64_t)round_index * PERIOD_MS - 1);
}
