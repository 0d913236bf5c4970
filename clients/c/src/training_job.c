#include "training_job.h"

#include "bytes.h"
#include "readings.h"
#include <math.h>
#include <messages_decode.h>
#include <string.h>

#define OBSERVATION_BYTES 8

static bool has_valid_sizes(const struct slice_reply *reply, uint32_t block_size) {
    return reply->blocks.len > 0 && reply->blocks.len % 4 == 0 &&
           reply->values.len == (uint64_t)reply->blocks.len * block_size &&
           reply->observations.len % OBSERVATION_BYTES == 0 &&
           reply->observations.len <= JF_MAX_OBSERVATION_COUNT * OBSERVATION_BYTES;
}

static bool has_valid_contents(const jf_training_job *job, uint32_t model_block_count) {
    for (uint32_t position = 0; position < job->block_count; position++) {
        uint32_t index = jf_get_block_index(job, position);
        if (index >= model_block_count || (position > 0 && index <= jf_get_block_index(job, position - 1))) {
            return false;
        }
    }
    for (uint32_t index = 0; index < job->observation_count; index++) {
        if (!isfinite(jf_get_observation(job, index).value)) {
            return false;
        }
    }
    return true;
}

jf_error jf_parse_slice(const jf_model *model, size_t length, uint64_t *version, jf_training_job *job) {
    uint8_t *buffer = (uint8_t *)model->slice_buffer;
    struct slice_reply reply;
    if (cbor_decode_slice_reply(buffer, length, &reply, NULL) != ZCBOR_SUCCESS ||
        !has_valid_sizes(&reply, model->block_size)) {
        return JF_ERROR_MALFORMED;
    }
    *version = reply.version;
    *job = (jf_training_job){
        .block_count = (uint32_t)(reply.blocks.len / 4),
        .block_size = model->block_size,
        .values = model->slice_buffer + reply.blocks.len / 4,
        .observation_count = (uint32_t)(reply.observations.len / OBSERVATION_BYTES),
        .encoded_blocks = buffer,
        .encoded_observations = reply.observations.value,
        .hyperparameters_length =
            (size_t)(buffer + length - reply.observations.value) - reply.observations.len,
    };
    /* Blocks and values move to lower addresses, so neither overwrites bytes that are still to be read. */
    jf_write_bytes(buffer, (jf_bytes){reply.blocks.value, reply.blocks.len});
    for (size_t index = 0; index < reply.values.len / 4; index++) {
        job->values[index] = jf_read_float(reply.values.value + 4 * index);
    }
    return has_valid_contents(job, model->block_count) ? JF_OK : JF_ERROR_MALFORMED;
}

void jf_encode_values(const jf_training_job *job) {
    for (size_t index = 0; index < (size_t)job->block_count * job->block_size; index++) {
        jf_write_float((uint8_t *)&job->values[index], job->values[index]);
    }
}

uint32_t jf_get_block_index(const jf_training_job *job, uint32_t position) {
    return jf_read_le32(job->encoded_blocks + 4 * position);
}

jf_observation jf_get_observation(const jf_training_job *job, uint32_t index) {
    const uint8_t *encoded = job->encoded_observations + OBSERVATION_BYTES * index;
    return (jf_observation){jf_read_le32(encoded), jf_read_float(encoded + 4)};
}

static jf_hyperparameter convert_hyperparameter(const struct hyperparameter_map_tstrunion_r *entry) {
    switch (entry->tstrunion_choice) {
    case hyperparameter_map_tstrunion_bool_c:
        return (jf_hyperparameter){.number = entry->Bool};
    case hyperparameter_map_tstrunion_signed_counter_m_c:
        return (jf_hyperparameter){.number = (double)entry->signed_counter_m};
    case hyperparameter_map_tstrunion_float_c:
        return (jf_hyperparameter){.number = entry->Float};
    default:
        return (jf_hyperparameter){.text = (const char *)entry->tstr.value, .text_length = entry->tstr.len};
    }
}

bool jf_find_hyperparameter(const jf_training_job *job, const char *name, jf_hyperparameter *value) {
    const uint8_t *encoded = job->encoded_observations + OBSERVATION_BYTES * job->observation_count;
    struct zcbor_string key = {(const uint8_t *)name, strlen(name)};
    struct hyperparameter_map map;
    if (cbor_decode_hyperparameter_map(encoded, job->hyperparameters_length, &map, NULL) != ZCBOR_SUCCESS) {
        return false;
    }
    for (size_t index = 0; index < map.tstrunion_count; index++) {
        if (zcbor_compare_strings(&map.tstrunion[index].tstrunion_key, &key)) {
            *value = convert_hyperparameter(&map.tstrunion[index]);
            return true;
        }
    }
    return false;
}

bool jf_find_row_after(const jf_training_job *job, int64_t unix_s, uint32_t *index) {
    jf_row_range candidates = job->rows;
    while (candidates.first < candidates.end) {
        uint32_t middle = candidates.first + jf_count_rows(candidates) / 2;
        uint32_t middle_unix_s;
        if (!jf_read_row_time(job->platform, middle, &middle_unix_s)) {
            return false;
        }
        if (middle_unix_s > unix_s) {
            candidates.end = middle;
        } else {
            candidates.first = middle + 1;
        }
    }
    *index = candidates.first;
    return true;
}
