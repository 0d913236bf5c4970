/* The slice in the application's buffer, from the gateway's reply to the update. */
#ifndef JF_TRAINING_JOB_H
#define JF_TRAINING_JOB_H

#include "joulefed/sensor.h"

/* Decode the `slice-reply` in the first `length` bytes of model->slice_buffer, and rearrange it in place so
 * that its values are aligned floats. It sets every field of `job` except `platform`, `rows` and `round_id`.
 */
jf_error jf_parse_slice(const jf_model *model, size_t length, uint64_t *version, jf_training_job *job);
/* Convert job->values to little-endian in place. */
void jf_encode_values(const jf_training_job *job);

#endif
