/* A record is little-endian: uint32 format, uint32 write_count, uint32 boot_count, uint64 started_round_id,
 * 16 pairs of uint32 (CRC-32 of a gateway's id, its key generation), and the CRC-32 of all that.
 * Generations are keyed by id, so that a changed list of gateways never gives one another's generation.
 */
#include "storage.h"

#include "bytes.h"
#include <string.h>

#define FORMAT 0x3153464aUL /* "JFS1" */
#define GENERATIONS_OFFSET 20
#define CHECKSUM_OFFSET (JF_RECORD_BYTES - 4)

#if JF_MAX_GATEWAY_COUNT > 16
#error "JF_MAX_GATEWAY_COUNT exceeds 16"
#endif

static uint32_t hash_gateway_id(const jf_sensor *sensor, unsigned gateway_index) {
    const char *id = sensor->config->gateway_ids[gateway_index];
    return jf_update_crc32(0, (const uint8_t *)id, strlen(id));
}

static bool is_complete(const uint8_t *record) {
    return jf_read_le32(record) == FORMAT &&
           jf_read_le32(record + CHECKSUM_OFFSET) == jf_update_crc32(0, record, CHECKSUM_OFFSET);
}

static jf_persistent_state parse_record(const jf_sensor *sensor, const uint8_t *record) {
    jf_persistent_state state = {
        .write_count = jf_read_le32(record + 4),
        .boot_count = jf_read_le32(record + 8),
        .started_round_id = jf_read_le32(record + 12) | (uint64_t)jf_read_le32(record + 16) << 32,
    };
    for (unsigned index = 0; index < sensor->config->gateway_count; index++) {
        uint32_t id_hash = hash_gateway_id(sensor, index);
        for (size_t offset = GENERATIONS_OFFSET; offset < CHECKSUM_OFFSET; offset += 8) {
            if (jf_read_le32(record + offset) == id_hash) {
                state.key_generations[index] = jf_read_le32(record + offset + 4);
                break;
            }
        }
    }
    return state;
}

jf_error jf_load_state(jf_sensor *sensor) {
    uint8_t record[JF_RECORD_BYTES];
    sensor->persistent = (jf_persistent_state){0};
    for (unsigned slot = 0; slot < 2; slot++) {
        if (!sensor->platform->read_record(sensor->platform->context, slot, record)) {
            return JF_ERROR_STORAGE;
        }
        if (is_complete(record) && jf_read_le32(record + 4) > sensor->persistent.write_count) {
            sensor->persistent = parse_record(sensor, record);
        }
    }
    return JF_OK;
}

jf_error jf_save_state(jf_sensor *sensor, jf_persistent_state state) {
    uint8_t record[JF_RECORD_BYTES] = {0};
    state.write_count = sensor->persistent.write_count + 1;
    uint8_t *next = jf_write_le32(record, FORMAT);
    next = jf_write_le32(next, state.write_count);
    next = jf_write_le32(next, state.boot_count);
    next = jf_write_le32(next, (uint32_t)state.started_round_id);
    next = jf_write_le32(next, (uint32_t)(state.started_round_id >> 32));
    for (unsigned index = 0; index < sensor->config->gateway_count; index++) {
        next = jf_write_le32(next, hash_gateway_id(sensor, index));
        next = jf_write_le32(next, state.key_generations[index]);
    }
    jf_write_le32(record + CHECKSUM_OFFSET, jf_update_crc32(0, record, CHECKSUM_OFFSET));
    if (!sensor->platform->write_record(sensor->platform->context, state.write_count % 2, record)) {
        return JF_ERROR_STORAGE;
    }
    sensor->persistent = state;
    return JF_OK;
}
