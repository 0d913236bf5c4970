/* One sensor's hardware and its gateways, in virtual time.
 *
 * In every test, the gateways fail the test if the sensor reuses a nonce, lowers its boot count or an
 * authenticated key generation, starts a job in two boots, or uploads other rows than its own.
 */
#ifndef MOCK_FARM_H
#define MOCK_FARM_H

#include "check.h"
#include "coap.h"
#include "joulefed/sensor.h"
#include "payloads.h"
#include <setjmp.h>

#define GATEWAY_COUNT 3
#define PERIOD_MS 900000
#define DEADLINE_MS 600000
#define FIRST_ROUND_ID 0x100000001ULL
#define MAX_ROUND_COUNT 256
#define MAX_ROW_COUNT 1024
#define ROW_BYTES 12
#define START_UNIX_S 1750000000
#define SERVED_VERSION 0x200000007ULL
#define SLICE_BLOCK_COUNT 2
#define MAX_BLOCK_SIZE 256
#define MAX_BODY_BYTES 16384

typedef enum {
    CHECK_IN,
    AIRTIME,
    READINGS,
    SLICE,
    UPDATE,
    STATUS,
    RESOURCE_COUNT
} resource;

typedef struct {
    size_t length;
    uint8_t data[2 * JF_MAX_DATAGRAM_BYTES];
} buffer;

typedef struct {
    /* Set by tests. */
    uint32_t key_generation;
    bool is_silent;
    bool refuses_optional_fields;
    uint8_t error_codes[RESOURCE_COUNT]; /* The response code instead of the reply, unless 0. */
    uint32_t goodput_bps;
    /* Read by tests. */
    unsigned datagram_count;
    unsigned negotiation_count;
    unsigned request_counts[RESOURCE_COUNT];
    uint64_t request_times_ms[RESOURCE_COUNT];
    bool has_row[MAX_ROW_COUNT];
    uint32_t authenticated_generation;
    /* Lost in a restart. */
    struct {
        bool has_pending_nonce;
        uint8_t pending_nonce[JF_NONCE_BYTES];
        uint8_t id_context[2 * JF_NONCE_BYTES];
        uint32_t next_sequence_number;
        buffer last_request;
        buffer last_response;
        size_t body_length;
        uint8_t body[MAX_BODY_BYTES];
    } memory;
} mock_gateway;

typedef struct {
    uint64_t time_ms;
    unsigned gateway_index;
} transmission;

typedef struct mock_farm {
    jf_sensor sensor;
    jf_config config;
    jf_platform platform;
    uint64_t now_ms;
    jf_wait wait;
    float slice_buffer[JF_SLICE_BUFFER_LENGTH(SLICE_BLOCK_COUNT, MAX_BLOCK_SIZE)];

    /* The hardware. The random source repeats itself after each boot. */
    uint8_t slots[2][JF_RECORD_BYTES];
    jf_row_range rows;
    uint32_t infinite_row;
    float energy;
    uint32_t random_state;
    bool is_random_broken;
    bool is_storage_unreadable;
    bool is_storage_unwritable;
    unsigned boot_count;
    unsigned write_count;
    jmp_buf power_cut;

    /* The decisions. */
    jf_mode mode;
    uint32_t reason;
    const char *job_gateway_id;
    unsigned poll_count; /* Of the next check-ins that get a time to poll. */
    float poll_wait_s;
    uint32_t upload_limit_bytes;
    uint8_t slice_size_exponent;

    /* Hooks. The two filters return false to drop a datagram. */
    bool (*filter_request)(buffer *datagram);
    bool (*filter_response)(buffer *datagram);
    void (*edit_plaintext)(buffer *plaintext);
    void (*before_write)(unsigned slot, const uint8_t *record);

    /* The record of the run. */
    mock_gateway gateways[GATEWAY_COUNT];
    struct check_in_request check_in; /* The last one. Its strings are invalid. */
    uint64_t min_version;
    uint32_t uploaded_row_count; /* Of the last upload. */
    float delta[SLICE_BLOCK_COUNT * MAX_BLOCK_SIZE];
    int32_t update_weight;
    unsigned job_boots[MAX_ROUND_COUNT];
    unsigned upload_counts[MAX_ROUND_COUNT];
    unsigned upload_count;
    unsigned check_in_boot;
    unsigned acknowledgement_count;
    jf_event events[JF_EVENT_REQUEST_FAILED + 1]; /* The last of each type. */
    unsigned event_counts[JF_EVENT_REQUEST_FAILED + 1];
    transmission transmissions[256];
    unsigned transmission_count;
    struct {
        uint8_t key[16];
        uint32_t sequence_number;
        uint32_t checksum;
    } nonces[4096];
    unsigned nonce_count;
    uint32_t gateway_nonce_count;

    buffer response;
    unsigned response_gateway_index;
} mock_farm;

extern mock_farm farm;

/* Create a farm with `gateway_count` gateways whose sensor has `row_count` rows and is not yet booted. */
void reset_farm(unsigned gateway_count, uint32_t row_count, jf_mode mode);
jf_error boot_sensor(void);
void run_until(uint64_t until_ms);
/* Run until just before the opening of that round. The first one, with index 0, opens at time 0. */
void run_until_round(unsigned round_index);
void deliver_datagram(unsigned gateway_index, jf_bytes datagram);
jf_row get_row(uint32_t index);

/* mock_gateway.c */
void restart_gateway(unsigned gateway_index);
void answer_datagram(unsigned gateway_index, const buffer *request, buffer *response);

#endif
