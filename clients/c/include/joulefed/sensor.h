/* A sensor of the joulefed sensor protocol, over UDP. docs/how-to/port-the-c-library.md explains its use.
 *
 * The library has no heap, thread or global state, and never waits. Call it from one thread, and never from
 * one of its callbacks. `now_ms` is any monotonic clock that also runs during sleep.
 */
#ifndef JOULEFED_SENSOR_H
#define JOULEFED_SENSOR_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* These two limits size structs, so the library and the application must be compiled with the same values. */
#ifndef JF_MAX_GATEWAY_COUNT
#define JF_MAX_GATEWAY_COUNT 4 /* Up to 16. */
#endif
#ifndef JF_MAX_CHANNEL_COUNT
#define JF_MAX_CHANNEL_COUNT 8
#endif

#define JF_SECRET_BYTES 16
#define JF_MAX_GATEWAY_ID_BYTES 64
#define JF_MAX_DATAGRAM_BYTES 1152 /* Of a UDP payload, in either direction. */
#define JF_RECORD_BYTES 152
#define JF_MAX_OBSERVATION_COUNT 32
#define JF_TRAINING_PENDING (-1)

/* The length of `jf_model.slice_buffer` that holds a slice of `block_count` blocks. */
#define JF_SLICE_BUFFER_LENGTH(block_count, block_size)                                                      \
    ((block_count) * (1 + (block_size)) + 2 * JF_MAX_OBSERVATION_COUNT + 8)
/* Add this for a model with hyperparameters: 16, each with a name and a text of 32 characters. */
#define JF_HYPERPARAMETERS_LENGTH 657

typedef enum {
    JF_OK,
    JF_ERROR_CONFIG,          /* A field of jf_config or jf_platform is missing or out of range. */
    JF_ERROR_STORAGE,         /* read_record or write_record failed. */
    JF_ERROR_RANDOM,          /* get_random_bytes failed. */
    JF_ERROR_CRYPTO,          /* A function of joulefed/crypto.h failed. */
    JF_ERROR_READINGS,        /* read_row failed, or the rows exceed the job's limit. */
    JF_ERROR_TIMEOUT,         /* The gateway did not answer. */
    JF_ERROR_UNAUTHENTICATED, /* The gateway does not know the sensor's id, or has another key. */
    JF_ERROR_UNAVAILABLE,     /* 5.03, 4.08, or a CoAP Reset. */
    JF_ERROR_MALFORMED,       /* The reply does not follow the protocol. */
    JF_ERROR_INVALID_REQUEST, /* Another 4.xx than 4.08 and 4.09. */
    JF_ERROR_JOB_REFUSED,     /* 4.09. */
    JF_ERROR_NO_LINK,         /* The job's gateway is not configured, or its goodput is 0. */
    JF_ERROR_SLICE_TOO_LARGE, /* The slice exceeds slice_buffer_length. */
    JF_ERROR_TRAINING         /* train_slice is NULL, found no example, or passed the deadline. */
} jf_error;

typedef enum {
    JF_MODE_SIT_OUT,
    JF_MODE_LOCAL,
    JF_MODE_OFFLOAD
} jf_mode;
typedef enum {
    JF_UNIT_JOULES,
    JF_UNIT_BATTERY_PERCENT,
    JF_UNIT_CAPACITOR_MILLIVOLTS
} jf_energy_unit;

typedef struct {
    uint32_t unix_s;
    float values[JF_MAX_CHANNEL_COUNT]; /* NaN if missing or implausible. */
} jf_row;

/* The rows with first <= index < end. */
typedef struct {
    uint32_t first;
    uint32_t end;
} jf_row_range;

typedef struct {
    uint32_t unix_s;
    float value;
} jf_observation;

typedef enum {
    JF_EVENT_CHECKED_IN,    /* Sets round_id, mode, reason and unix_time_s. */
    JF_EVENT_JOB_STARTED,   /* Sets round_id and mode. */
    JF_EVENT_JOB_ENDED,     /* Sets round_id, mode, job_state and error. */
    JF_EVENT_JOB_STATUS,    /* The state of an upload has changed. Sets round_id and job_state. */
    JF_EVENT_REQUEST_FAILED /* Sets error and response_code. The library retries where the protocol allows. */
} jf_event_type;

/* `reason` and `job_state` have the numbers of docs/reference/sensor-protocol.md. */
typedef struct {
    jf_event_type type;
    unsigned gateway_index;
    uint64_t round_id;
    jf_mode mode;
    uint32_t reason;
    uint32_t unix_time_s; /* Set the clock that stamps readings to it. */
    uint32_t job_state;
    jf_error error;
    uint8_t response_code; /* CoAP's: 32 * class + detail. 0 without a response. */
} jf_event;

/* Every callback gets `context` as its first argument. Only handle_event may be NULL. */
typedef struct {
    void *context;
    /* Send one UDP payload, which is valid only during the call. A failure counts as packet loss. */
    void (*send_datagram)(void *context, unsigned gateway_index, const uint8_t *data, size_t length);
    /* Return bits per second net of retries, or 0 if the gateway is out of reach. */
    uint32_t (*get_goodput_bps)(void *context, unsigned gateway_index);
    /* Fill `output` from a true random source, or from a DRBG that one has seeded. */
    bool (*get_random_bytes)(void *context, uint8_t *output, size_t length);
    /* Slots 0 and 1 hold JF_RECORD_BYTES each. An unwritten or torn slot may have any content: return false
     * only if the device cannot be read. */
    bool (*read_record)(void *context, unsigned slot, uint8_t *record);
    /* Return true once `record` is durable. A power cut may tear this slot, but must not affect the other. */
    bool (*write_record)(void *context, unsigned slot, const uint8_t *record);
    /* Measure the stored energy now, in jf_config.energy_unit. */
    float (*measure_energy)(void *context);
    /* Until the next boot, an index always names the same row. Times strictly increase with the index. */
    jf_row_range (*get_row_range)(void *context);
    /* Return false if the row has been overwritten or cannot be read. */
    bool (*read_row)(void *context, uint32_t index, jf_row *row);
    void (*handle_event)(void *context, const jf_event *event);
} jf_platform;

typedef struct {
    const jf_platform *platform; /* For read_row. */
    jf_row_range rows;
    uint64_t round_id;
    uint32_t block_count; /* Of the slice. */
    uint32_t block_size;
    float *values; /* block_count * block_size values. */
    uint32_t observation_count;
    uint32_t call_count; /* Of earlier calls of train_slice for this job. */
    const uint8_t *encoded_blocks;
    const uint8_t *encoded_observations;
    size_t hyperparameters_length; /* Of their encoding, which follows the observations. */
} jf_training_job;

typedef struct {
    double number;    /* 0 or 1 for a Boolean. */
    const char *text; /* UTF-8 without a terminator, or NULL if the value is not a text. */
    size_t text_length;
} jf_hyperparameter;

typedef struct {
    uint32_t trainer_id; /* The CRC-32 of the cluster's `model.trainer`. */
    uint32_t block_count;
    uint32_t block_size;
    uint16_t channel_count;
    /* Replace job->values with the trained values minus the served ones, and return the number of examples.
     * Return 0 for no update, or JF_TRAINING_PENDING to be called again by the next jf_run_sensor.
     * With NULL, the sensor declares a cost of training that it can never afford, and only offloads. */
    int32_t (*train_slice)(void *context, const jf_training_job *job);
    void *context;
    float *slice_buffer;
    size_t slice_buffer_length; /* See JF_SLICE_BUFFER_LENGTH. */
} jf_model;

/* Nominal costs, from which the coordinator plans. */
typedef struct {
    float train_j;
    float train_s;
    float tx_power_w;
    float rx_power_w;
    float idle_power_w;
    float message_j;
    float storage_j;
    uint32_t raw_bytes; /* A job uses the newest rows that fit. */
    uint32_t slice_bytes;
} jf_profile;

typedef struct {
    const char *sensor_id;
    uint8_t secret[JF_SECRET_BYTES];
    const char *gateway_ids[JF_MAX_GATEWAY_COUNT];
    unsigned gateway_count;
    jf_energy_unit energy_unit;
    jf_profile profile; /* The only field that may change after jf_start_sensor. */
    jf_model model;
    uint32_t min_boot_count; /* 0, unless this id has been in use with records that are now lost. */
} jf_config;

typedef struct {
    uint64_t until_ms; /* Call jf_run_sensor then. An earlier call is harmless. */
    bool is_listening; /* If false, the radio may be off. */
} jf_wait;

#include "joulefed/sensor_state.h"

/* Count this boot in storage. `config` and `platform` must outlive `sensor`. After an error, call no other
 * function until this one has succeeded. */
jf_error jf_start_sensor(jf_sensor *sensor, const jf_config *config, const jf_platform *platform);

/* Do the work that is due. Also call it after jf_start_sensor and after each jf_receive_datagram. */
jf_wait jf_run_sensor(jf_sensor *sensor, uint64_t now_ms);

/* Process a UDP payload from the address of that gateway. It is decrypted in place, and not retained. */
void jf_receive_datagram(jf_sensor *sensor, unsigned gateway_index, uint8_t *data, size_t length,
                         uint64_t now_ms);

/* For train_slice: the index in the model of the slice's block at `position`. */
uint32_t jf_get_block_index(const jf_training_job *job, uint32_t position);
jf_observation jf_get_observation(const jf_training_job *job, uint32_t index);
/* Return false, and leave `value` unchanged, unless the operator has changed the trainer's default. */
bool jf_find_hyperparameter(const jf_training_job *job, const char *name, jf_hyperparameter *value);
/* Set `index` to the job's first row with a time after `unix_s`, or to rows.end. False if read_row fails. */
bool jf_find_row_after(const jf_training_job *job, int64_t unix_s, uint32_t *index);

#ifdef __cplusplus
}
#endif
#endif
