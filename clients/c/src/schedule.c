#include "schedule.h"

#include "bytes.h"

#define WAKE_WINDOW_MS 30000
#define MIN_RETRY_DELAY_MS 5000
#define MAX_RETRY_DELAY_MS 120000
#define MIN_RETRY_CHARGE 0.25f

void jf_schedule_step(jf_sensor *sensor, jf_step step, uint64_t delay_ms) {
    sensor->step = step;
    sensor->step_at_ms = sensor->now_ms + delay_ms;
}

uint32_t jf_draw_delay(const jf_sensor *sensor, uint32_t max_ms) {
    uint8_t bytes[4];
    if (!sensor->platform->get_random_bytes(sensor->platform->context, bytes, sizeof bytes)) {
        return max_ms;
    }
    return jf_read_le32(bytes) % (max_ms + 1);
}

void jf_reset_backoff(jf_sensor *sensor) {
    sensor->schedule.retry_limit_ms = 0;
}

uint32_t jf_draw_backoff(jf_sensor *sensor, float charge) {
    charge = charge > MIN_RETRY_CHARGE ? JF_MIN(charge, 1.0f) : MIN_RETRY_CHARGE;
    uint32_t max_ms = (uint32_t)(MAX_RETRY_DELAY_MS / (charge * charge));
    uint32_t limit_ms = JF_MAX(2 * sensor->schedule.retry_limit_ms, MIN_RETRY_DELAY_MS);
    limit_ms = JF_MIN(limit_ms, max_ms);
    sensor->schedule.retry_limit_ms = limit_ms;
    return limit_ms - jf_draw_delay(sensor, limit_ms / 2);
}

void jf_record_opening(jf_sensor *sensor, uint64_t round_id, uint32_t next_round_after_ms) {
    jf_schedule *schedule = &sensor->schedule;
    uint64_t opening_ms = sensor->now_ms + next_round_after_ms;
    /* A rollback takes a round id before its opening, and an overdue round names a short delay. */
    bool is_on_schedule = sensor->now_ms >= schedule->opening_ms && next_round_after_ms > MIN_RETRY_DELAY_MS;
    if (schedule->next_round_id != 0 && round_id == schedule->next_round_id && is_on_schedule) {
        schedule->period_ms = opening_ms - schedule->opening_ms;
    }
    schedule->next_round_id = round_id + 1;
    schedule->opening_ms = opening_ms;
}

void jf_sleep_until_round(jf_sensor *sensor) {
    uint64_t delay_ms = JF_MAX(sensor->schedule.opening_ms, sensor->now_ms) - sensor->now_ms;
    jf_schedule_step(sensor, JF_STEP_WAKE, delay_ms + jf_draw_delay(sensor, WAKE_WINDOW_MS));
}

uint64_t jf_limit_retry_delay(const jf_sensor *sensor, uint32_t delay_ms) {
    const jf_schedule *schedule = &sensor->schedule;
    uint64_t opening_after_ms = JF_NEVER;
    if (sensor->now_ms < schedule->opening_ms) {
        opening_after_ms = schedule->opening_ms - sensor->now_ms;
    } else if (schedule->period_ms > 0) {
        opening_after_ms =
            schedule->period_ms - (sensor->now_ms - schedule->opening_ms) % schedule->period_ms;
    }
    return delay_ms < opening_after_ms ? delay_ms : opening_after_ms + jf_draw_delay(sensor, WAKE_WINDOW_MS);
}
