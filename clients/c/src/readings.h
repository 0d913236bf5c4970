/* The application's rows in the protocol's `readings` format. */
#ifndef JF_READINGS_H
#define JF_READINGS_H

#include "joulefed/sensor.h"
#include <messages_types.h>

#define JF_READINGS_HEADER_BYTES 8

uint32_t jf_count_rows(jf_row_range rows);
uint32_t jf_count_fitting_rows(const jf_sensor *sensor, uint32_t max_bytes);
/* The size of a `readings` string, with its header. */
uint32_t jf_count_readings_bytes(const jf_sensor *sensor, jf_row_range rows);
/* The newest rows that fit the profile's raw_bytes. */
jf_row_range jf_get_job_rows(const jf_sensor *sensor);
/* The index in [rows.first, rows.end] below which the gateway is assumed to hold the rows. */
uint32_t jf_get_cursor(const jf_sensor *sensor, unsigned gateway_index, jf_row_range rows);

uint8_t *jf_write_readings_header(const jf_sensor *sensor, jf_row_range rows, uint8_t *output);
/* These return false if read_row fails. `offset` counts encoded bytes from the start of `first_row`. */
bool jf_copy_rows(const jf_sensor *sensor, uint32_t first_row, uint32_t offset, uint32_t length,
                  uint8_t *output);
bool jf_read_row_time(const jf_platform *platform, uint32_t index, uint32_t *unix_s);
/* Set `stored` to the span and checksum of `rows`, or to nil if there are none. */
bool jf_describe_rows(jf_sensor *sensor, jf_row_range rows, struct optional_stored_r *stored);

#endif
