/* When the sensor's next step runs: delays, backoff, and the openings of rounds. */
#ifndef JF_SCHEDULE_H
#define JF_SCHEDULE_H

#include "joulefed/sensor.h"

#define JF_NEVER UINT64_MAX

void jf_schedule_step(jf_sensor *sensor, jf_step step, uint64_t delay_ms);
/* Return a uniform delay from 0 to `max_ms`. */
uint32_t jf_draw_delay(const jf_sensor *sensor, uint32_t max_ms);

void jf_reset_backoff(jf_sensor *sensor);
/* `charge` is the stored fraction of storage_j after a silent gateway, and otherwise 1. */
uint32_t jf_draw_backoff(jf_sensor *sensor, float charge);

void jf_record_opening(jf_sensor *sensor, uint64_t round_id, uint32_t next_round_after_ms);
void jf_sleep_until_round(jf_sensor *sensor);
/* Return `delay_ms`, or the delay until the sensor's wake for the next round if that opens first. */
uint64_t jf_limit_retry_delay(const jf_sensor *sensor, uint32_t delay_ms);

#endif
