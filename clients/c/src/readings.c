#include "readings.h"

#include "bytes.h"
#include <math.h>
#include <string.h>

#define FORMAT_VERSION 1
#define MAX_ROW_BYTES (4 * (1 + JF_MAX_CHANNEL_COUNT))

static uint32_t count_row_bytes(const jf_sensor *sensor) {
    return 4 * (1u + sensor->config->model.channel_count);
}

uint32_t jf_count_rows(jf_row_range rows) {
    return rows.end > rows.first ? rows.end - rows.first : 0;
}

uint32_t jf_count_fitting_rows(const jf_sensor *sensor, uint32_t max_bytes) {
    return (JF_MAX(max_bytes, JF_READINGS_HEADER_BYTES) - JF_READINGS_HEADER_BYTES) / count_row_bytes(sensor);
}

uint32_t jf_count_readings_bytes(const jf_sensor *sensor, jf_row_range rows) {
    return JF_READINGS_HEADER_BYTES + jf_count_rows(rows) * count_row_bytes(sensor);
}

jf_row_range jf_get_job_rows(const jf_sensor *sensor) {
    jf_row_range rows = sensor->platform->get_row_range(sensor->platform->context);
    uint32_t fitting_count = jf_count_fitting_rows(sensor, sensor->config->profile.raw_bytes);
    rows.first = rows.end - JF_MIN(jf_count_rows(rows), fitting_count);
    return rows;
}

uint32_t jf_get_cursor(const jf_sensor *sensor, unsigned gateway_index, jf_row_range rows) {
    uint32_t cursor = JF_MAX(sensor->gateways[gateway_index].cursor, rows.first);
    return JF_MIN(cursor, rows.end);
}

uint8_t *jf_write_readings_header(const jf_sensor *sensor, jf_row_range rows, uint8_t *output) {
    output = jf_write_le32(output, FORMAT_VERSION | (uint32_t)sensor->config->model.channel_count << 16);
    return jf_write_le32(output, jf_count_rows(rows));
}

/* A gateway refuses the whole request for one infinite value, so that counts as missing. */
static bool encode_row(const jf_sensor *sensor, uint32_t index, uint8_t *output) {
    jf_row row;
    if (!sensor->platform->read_row(sensor->platform->context, index, &row)) {
        return false;
    }
    output = jf_write_le32(output, row.unix_s);
    for (unsigned channel = 0; channel < sensor->config->model.channel_count; channel++) {
        output = jf_write_float(output, isfinite(row.values[channel]) ? row.values[channel] : NAN);
    }
    return true;
}

bool jf_copy_rows(const jf_sensor *sensor, uint32_t first_row, uint32_t offset, uint32_t length,
                  uint8_t *output) {
    uint8_t encoded[MAX_ROW_BYTES];
    uint32_t row_bytes = count_row_bytes(sensor);
    while (length > 0) {
        uint32_t start = offset % row_bytes;
        uint32_t count = JF_MIN(length, row_bytes - start);
        if (!encode_row(sensor, first_row + offset / row_bytes, encoded)) {
            return false;
        }
        memcpy(output, encoded + start, count);
        output += count;
        offset += count;
        length -= count;
    }
    return true;
}

bool jf_read_row_time(const jf_platform *platform, uint32_t index, uint32_t *unix_s) {
    jf_row row;
    if (!platform->read_row(platform->context, index, &row)) {
        return false;
    }
    *unix_s = row.unix_s;
    return true;
}

/* Rows never change, so polls and the upload extend the last checksum while its first row is the same. */
static bool update_checksum(jf_sensor *sensor, jf_row_range rows) {
    uint8_t encoded[MAX_ROW_BYTES];
    jf_row_range *covered = &sensor->checksum_rows;
    if (covered->first != rows.first || covered->end > rows.end) {
        *covered = (jf_row_range){rows.first, rows.first};
        sensor->checksum = 0;
    }
    for (; covered->end < rows.end; covered->end++) {
        if (!encode_row(sensor, covered->end, encoded)) {
            return false;
        }
        sensor->checksum = jf_update_crc32(sensor->checksum, encoded, count_row_bytes(sensor));
    }
    return true;
}

bool jf_describe_rows(jf_sensor *sensor, jf_row_range rows, struct optional_stored_r *stored) {
    struct stored_readings *description = &stored->stored_readings_m;
    stored->optional_stored_choice = optional_stored_nil_c;
    if (jf_count_rows(rows) == 0) {
        return true;
    }
    if (!update_checksum(sensor, rows) ||
        !jf_read_row_time(sensor->platform, rows.first, &description->oldest_unix_s) ||
        !jf_read_row_time(sensor->platform, rows.end - 1, &description->newest_unix_s)) {
        return false;
    }
    description->checksum = sensor->checksum;
    stored->optional_stored_choice = optional_stored_stored_readings_m_c;
    return true;
}
