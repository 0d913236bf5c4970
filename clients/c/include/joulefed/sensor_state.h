/* The definition of jf_sensor, so that an application can allocate it. Every field is private. */
#ifndef JOULEFED_SENSOR_STATE_H
#define JOULEFED_SENSOR_STATE_H

#define JF_KEY_ID_BYTES 6
#define JF_NONCE_BYTES 8
#define JF_TOKEN_BYTES 4
#define JF_MAX_SEGMENT_COUNT 4
#define JF_MAX_RECENT_READINGS_BYTES 512
/* The largest check-in: its recent readings, 172 bytes of other fields, and the goodput map. */
#define JF_MAX_ENCODED_REQUEST_BYTES                                                                         \
    (JF_MAX_RECENT_READINGS_BYTES + 172 + JF_MAX_GATEWAY_COUNT * (JF_MAX_GATEWAY_ID_BYTES + 11))

typedef struct {
    uint8_t sender_key[16];
    uint8_t recipient_key[16];
    uint8_t common_iv[13];
} jf_oscore_keys;

typedef struct {
    jf_oscore_keys keys;
    uint8_t id_context[2 * JF_NONCE_BYTES];
    uint8_t id_context_length; /* 0 if there are no keys yet. */
    uint32_t key_generation;
    uint32_t next_sequence_number;
} jf_security_context;

typedef struct {
    jf_security_context security;
    uint32_t cursor; /* The gateway is assumed to hold the rows below this index. */
    bool has_cursor;
    bool is_basic; /* It has refused the check-in's optional fields since it last rekeyed. */
} jf_gateway;

typedef struct {
    uint32_t write_count;
    uint32_t boot_count;
    uint64_t started_round_id;
    uint32_t key_generations[JF_MAX_GATEWAY_COUNT];
} jf_persistent_state;

/* One CoAP request and its response. */
typedef struct {
    jf_security_context hinted_security; /* Under a key generation that is not yet authenticated. */
    bool is_hinted;
    uint8_t resend_count; /* Under new keys. */
    uint8_t retransmission_count;
    uint32_t sequence_number;
    uint32_t nonce_count;
    uint16_t message_id;
    uint8_t token[JF_TOKEN_BYTES];
    uint32_t retransmission_timeout_ms;
    uint64_t retransmit_at_ms;
    uint64_t expires_at_ms;
    size_t length;
    uint8_t datagram[JF_MAX_DATAGRAM_BYTES];
} jf_exchange;

/* A part of a request's payload. Without `data`, it consists of the rows from jf_transfer.first_row. */
typedef struct {
    const uint8_t *data;
    uint32_t length;
} jf_segment;

/* One request and its reply, each of any number of blocks. */
typedef struct {
    bool is_active;
    unsigned gateway_index;
    const char *resource;
    uint64_t expires_at_ms;
    jf_segment segments[JF_MAX_SEGMENT_COUNT];
    uint32_t first_row;
    uint32_t total_bytes;
    uint32_t sent_bytes;
    uint8_t *reply_buffer; /* NULL if the reply must fit one message. */
    size_t reply_capacity;
    size_t received_bytes;
    uint8_t reply_size_exponent;
    uint8_t encoded[JF_MAX_ENCODED_REQUEST_BYTES];
} jf_transfer;

typedef struct {
    uint8_t gateway_order[JF_MAX_GATEWAY_COUNT];
    uint8_t first_position;
    uint8_t tried_count;
    bool is_retry;
    bool has_timed_out;
    bool has_resent_profile;
    uint32_t timeout_ms;
    float charge;
    uint32_t sequence;
    unsigned relay_index; /* The gateway that last answered, or JF_NO_GATEWAY. */
    bool is_profile_declared;
    jf_profile sent_profile;
    bool has_optional_fields; /* These three describe the request in flight. */
    uint32_t claimed_end;     /* 0 without `stored`. */
    uint32_t sent_end;
    uint32_t delivered_end; /* `sent_end` of this wake's last answered check-in. */
} jf_check_in;

typedef struct {
    uint64_t round_id;
    jf_mode mode;
    unsigned gateway_index;
    uint64_t deadline_ms;
    uint32_t upload_limit_bytes;
    uint32_t transfer_kind;
    jf_row_range stored_rows;
    jf_row_range uploaded_rows;
    uint64_t base_version;
    int32_t example_count;
    jf_training_job training;
} jf_job;

typedef struct {
    uint64_t round_id;
    uint32_t state;
    unsigned gateway_index;
    uint8_t request_count;
} jf_last_upload;

typedef struct {
    uint64_t next_round_id;
    uint64_t opening_ms;
    uint64_t period_ms; /* 0 if unknown. */
    uint32_t retry_limit_ms;
} jf_schedule;

typedef enum {
    JF_STEP_WAKE,
    JF_STEP_STATUS,
    JF_STEP_CHECK_IN,
    JF_STEP_AIRTIME,
    JF_STEP_READINGS,
    JF_STEP_SLICE,
    JF_STEP_TRAIN,
    JF_STEP_UPDATE
} jf_step;

typedef struct {
    const jf_config *config;
    const jf_platform *platform;
    uint8_t key_id[JF_KEY_ID_BYTES];
    uint64_t now_ms;
    jf_step step;
    uint64_t step_at_ms;
    uint64_t min_version;
    jf_row_range checksum_rows; /* The rows that `checksum` covers. */
    uint32_t checksum;
    jf_persistent_state persistent;
    jf_gateway gateways[JF_MAX_GATEWAY_COUNT];
    jf_schedule schedule;
    jf_check_in check_in;
    jf_job job;
    jf_last_upload last_upload;
    jf_transfer transfer;
    jf_exchange exchange;
} jf_sensor;

#endif
