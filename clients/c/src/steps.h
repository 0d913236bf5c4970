/* The steps of a round. sensor.c has the table that calls them.
 *
 * A start function either starts a transfer, schedules another step, or returns an error. The finish function
 * gets the transfer's reply or that error, and schedules the next step.
 */
#ifndef JF_STEPS_H
#define JF_STEPS_H

#include "payloads.h"
#include "transfer.h"

#define JF_NO_GATEWAY JF_MAX_GATEWAY_COUNT

/* sensor.c */
void jf_emit_event(const jf_sensor *sensor, jf_event event);
void jf_report_failure(const jf_sensor *sensor, const jf_reply *reply);
/* `result` is that of zcbor's decoder on the payload of `reply`. */
void jf_record_decoding(jf_reply *reply, int result);

/* check_in.c */
jf_error jf_start_wake(jf_sensor *sensor);
jf_error jf_start_status(jf_sensor *sensor);
void jf_finish_status(jf_sensor *sensor, jf_reply *reply);
jf_error jf_start_check_in(jf_sensor *sensor);
void jf_finish_check_in(jf_sensor *sensor, jf_reply *reply);

/* job.c */
void jf_start_job(jf_sensor *sensor, const struct check_in_reply *reply);
jf_error jf_start_airtime(jf_sensor *sensor);
void jf_finish_airtime(jf_sensor *sensor, jf_reply *reply);
jf_error jf_start_readings(jf_sensor *sensor);
jf_error jf_start_slice(jf_sensor *sensor);
void jf_finish_slice(jf_sensor *sensor, jf_reply *reply);
jf_error jf_start_training(jf_sensor *sensor);
jf_error jf_start_update(jf_sensor *sensor);
void jf_finish_job(jf_sensor *sensor, jf_reply *reply);

#endif
