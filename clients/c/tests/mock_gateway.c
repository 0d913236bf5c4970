/* A gateway's side of the protocol. tests/conformance runs the library against the real gateway's code. */
#include "mock_farm.h"
#include "oscore.h"

#include <math.h>
#include <string.h>

#define JOB_WAIT_S 3
#define AIRTIME_WAIT_S 2
#define STATE_SAVED 2
#define STATE_LATE 4

static const char *const resource_names[] = {"check-in", "airtime", "readings", "slice", "update", "status"};
static const struct zcbor_string no_text = {(const uint8_t *)"", 0};
static const uint8_t slice_blocks[4 * SLICE_BLOCK_COUNT] = {0, 0, 0, 0, 9, 0, 0, 0};

#define ENCODE_REPLY(type, value)                                                                            \
    CHECK(cbor_encode_##type(gateway->memory.body, MAX_BODY_BYTES, value, &gateway->memory.body_length) == 0)
#define DECODE_REQUEST(type, value)                                                                          \
    do {                                                                                                     \
        size_t decoded_length;                                                                               \
        CHECK(cbor_decode_##type(gateway->memory.body, gateway->memory.body_length, value,                   \
                                 &decoded_length) == 0);                                                     \
        CHECK_EQUAL(decoded_length, gateway->memory.body_length);                                            \
    } while (0)

static unsigned get_round_index(void) {
    return (unsigned)(farm.now_ms / PERIOD_MS);
}

static void encode_row(uint32_t index, uint8_t *output) {
    jf_row row = get_row(index);
    output =
        jf_write_float(jf_write_le32(output, row.unix_s), index == farm.infinite_row ? NAN : row.values[0]);
    jf_write_float(output, row.values[1]);
}

static uint32_t store_rows(mock_gateway *gateway, struct zcbor_string readings) {
    uint8_t expected[ROW_BYTES];
    uint32_t row_count = jf_read_le32(readings.value + 4);
    CHECK_EQUAL(jf_read_le32(readings.value), 1 | 2 << 16);
    CHECK_EQUAL(readings.len, 8 + ROW_BYTES * row_count);
    for (const uint8_t *row = readings.value + 8; row < readings.value + readings.len; row += ROW_BYTES) {
        uint32_t index = (jf_read_le32(row) - START_UNIX_S) / 3600;
        encode_row(index, expected);
        CHECK(memcmp(row, expected, ROW_BYTES) == 0);
        gateway->has_row[index] = true;
    }
    return row_count;
}

static bool has_stored_rows(const mock_gateway *gateway, const struct stored_readings *stored) {
    uint8_t row[ROW_BYTES];
    uint32_t checksum = 0;
    bool has_all = true;
    for (uint32_t time_s = stored->oldest_unix_s; time_s <= stored->newest_unix_s; time_s += 3600) {
        encode_row((time_s - START_UNIX_S) / 3600, row);
        checksum = jf_update_crc32(checksum, row, ROW_BYTES);
        has_all &= gateway->has_row[(time_s - START_UNIX_S) / 3600];
    }
    CHECK_EQUAL(stored->checksum, checksum);
    return has_all;
}

static struct sensor_decision build_decision(const struct check_in_request *request) {
    struct sensor_decision decision = {.mode = farm.mode, .reason = farm.reason};
    decision.gateway_id.tstr =
        (struct zcbor_string){(const uint8_t *)farm.job_gateway_id, strlen(farm.job_gateway_id)};
    decision.wait_s.real_m = jf_encode_quantity(JOB_WAIT_S);
    decision.upload_limit_bytes = farm.upload_limit_bytes;
    decision.upload_limit_bytes_present = request->missing_bytes_present && farm.upload_limit_bytes > 0;
    if (farm.poll_count > 0) {
        farm.poll_count--;
        decision.mode = JF_MODE_SIT_OUT;
        decision.wait_s.real_m = jf_encode_quantity(farm.poll_wait_s);
    } else if (farm.mode == JF_MODE_SIT_OUT) {
        decision.wait_s.optional_real_choice = optional_real_nil_c;
    }
    return decision;
}

static uint8_t answer_check_in(mock_gateway *gateway) {
    struct check_in_request request = {0};
    DECODE_REQUEST(check_in_request, &request);
    if (gateway->refuses_optional_fields && request.missing_bytes_present) {
        return JF_COAP_BAD_REQUEST;
    }
    if (farm.check_in_boot == farm.boot_count) {
        CHECK(request.boot_count == farm.check_in.boot_count && request.sequence >= farm.check_in.sequence);
    } else {
        CHECK(request.boot_count > farm.check_in.boot_count);
        CHECK(request.profile.optional_profile_choice == optional_profile_sensor_profile_m_c);
    }
    farm.check_in = request;
    farm.check_in_boot = farm.boot_count;
    CHECK(request.recent_readings.len <= JF_MAX_RECENT_READINGS_BYTES);
    if (request.recent_readings.len > 0) {
        store_rows(gateway, request.recent_readings);
    }
    float elapsed_s = (float)(farm.now_ms % PERIOD_MS) / 1000;
    struct check_in_reply reply = {
        .round_id = FIRST_ROUND_ID + get_round_index(),
        .decision = build_decision(&request),
        .deadline_after_s = jf_encode_quantity(DEADLINE_MS / 1000 - elapsed_s),
        .next_round_after_s = jf_encode_quantity(PERIOD_MS / 1000 - elapsed_s),
        .unix_time_s = START_UNIX_S,
        .last_job.detail = no_text,
        .is_stored_present =
            request.stored_present && request.stored.optional_stored_choice != optional_stored_nil_c,
    };
    reply.is_stored = reply.is_stored_present && has_stored_rows(gateway, &request.stored.stored_readings_m);
    ENCODE_REPLY(check_in_reply, &reply);
    return JF_COAP_CHANGED;
}

static uint8_t answer_with_status(mock_gateway *gateway, uint64_t round_id, uint32_t state) {
    struct job_status status = {round_id, state, no_text};
    ENCODE_REPLY(job_status, &status);
    return state <= STATE_SAVED ? JF_COAP_CHANGED : JF_COAP_CONFLICT;
}

static uint8_t accept_upload(mock_gateway *gateway, uint64_t round_id) {
    farm.upload_counts[(round_id - FIRST_ROUND_ID) % MAX_ROUND_COUNT]++;
    farm.upload_count++;
    return answer_with_status(gateway, round_id, JF_STATE_RECEIVED);
}

static uint8_t answer_airtime(mock_gateway *gateway) {
    struct airtime_request request;
    DECODE_REQUEST(airtime_request, &request);
    if (request.round_id != FIRST_ROUND_ID + get_round_index()) {
        return answer_with_status(gateway, request.round_id, STATE_LATE);
    }
    unsigned *job_boot = &farm.job_boots[get_round_index()];
    CHECK(*job_boot == 0 || *job_boot == farm.boot_count);
    *job_boot = farm.boot_count;
    struct real_r wait_s = jf_encode_quantity(AIRTIME_WAIT_S);
    ENCODE_REPLY(airtime_reply, &wait_s);
    return JF_COAP_CHANGED;
}

static uint8_t answer_readings(mock_gateway *gateway) {
    struct readings_upload request;
    DECODE_REQUEST(readings_upload, &request);
    if (gateway->refuses_optional_fields && request.stored_present) {
        return JF_COAP_BAD_REQUEST;
    }
    farm.uploaded_row_count = store_rows(gateway, request.readings);
    if (request.stored_present && !has_stored_rows(gateway, &request.stored.stored_readings_m)) {
        return answer_with_status(gateway, request.round_id, JF_STATE_MISSING_READINGS);
    }
    return accept_upload(gateway, request.round_id);
}

static uint8_t answer_slice(mock_gateway *gateway) {
    struct slice_request request;
    uint8_t values[4 * SLICE_BLOCK_COUNT * MAX_BLOCK_SIZE];
    uint8_t observations[8 * JF_MAX_OBSERVATION_COUNT];
    size_t value_count = SLICE_BLOCK_COUNT * farm.config.model.block_size;
    DECODE_REQUEST(slice_request, &request);
    farm.min_version = request.min_version;
    for (size_t index = 0; index < value_count; index++) {
        jf_write_float(values + 4 * index, (float)index / 1024);
    }
    for (uint32_t index = 0; index < JF_MAX_OBSERVATION_COUNT; index++) {
        jf_write_float(jf_write_le32(observations + 8 * index, START_UNIX_S + 86400 * (index + 1)),
                       (float)(index % 2));
    }
    struct slice_reply reply = {
        .version = SERVED_VERSION,
        .blocks = {slice_blocks, sizeof slice_blocks},
        .values = {values, 4 * value_count},
        .observations = {observations, sizeof observations},
    };
    ENCODE_REPLY(slice_reply, &reply);
    return JF_COAP_CHANGED;
}

static uint8_t answer_update(mock_gateway *gateway) {
    struct update_upload request;
    DECODE_REQUEST(update_upload, &request);
    if (!farm.edit_plaintext) {
        CHECK_EQUAL(request.base_version, SERVED_VERSION);
        CHECK(are_equal((jf_bytes){request.blocks.value, request.blocks.len},
                        (jf_bytes){slice_blocks, sizeof slice_blocks}));
    }
    CHECK_EQUAL(request.delta.len, request.blocks.len * farm.config.model.block_size);
    for (size_t index = 0; index < JF_MIN(request.delta.len / 4, COUNT_OF(farm.delta)); index++) {
        farm.delta[index] = jf_read_float(request.delta.value + 4 * index);
    }
    farm.update_weight = request.weight.Int;
    return accept_upload(gateway, request.round_id);
}

static uint8_t answer_status(mock_gateway *gateway) {
    uint64_t round_id;
    DECODE_REQUEST(status_request, &round_id);
    return answer_with_status(gateway, round_id, STATE_SAVED);
}

static uint8_t answer_request(mock_gateway *gateway, resource kind) {
    static uint8_t (*const handlers[])(mock_gateway *) = {answer_check_in, answer_airtime, answer_readings,
                                                          answer_slice,    answer_update,  answer_status};
    gateway->request_counts[kind]++;
    gateway->request_times_ms[kind] = farm.now_ms;
    if (gateway->error_codes[kind] == JF_COAP_CONFLICT) {
        return answer_with_status(gateway, FIRST_ROUND_ID + get_round_index(), STATE_LATE);
    }
    return gateway->error_codes[kind] != 0 ? gateway->error_codes[kind] : handlers[kind](gateway);
}

static uint8_t receive_block(mock_gateway *gateway, const jf_coap_message *request) {
    resource kind = CHECK_IN;
    while (!are_equal(request->last_path_segment,
                      (jf_bytes){(const uint8_t *)resource_names[kind], strlen(resource_names[kind])})) {
        CHECK(++kind < RESOURCE_COUNT);
    }
    size_t start = request->block1.number * (16u << request->block1.size_exponent);
    if (start > 0 && start != gateway->memory.body_length) {
        return JF_COAP_INCOMPLETE;
    }
    gateway->memory.body_length = start + request->payload.length;
    CHECK(gateway->memory.body_length <= MAX_BODY_BYTES);
    jf_write_bytes(gateway->memory.body + start, request->payload);
    return request->block1.has_more ? JF_COAP_CONTINUE : answer_request(gateway, kind);
}

static void answer_plaintext(mock_gateway *gateway, jf_bytes plaintext, buffer *response) {
    jf_coap_message request;
    CHECK(jf_parse_plaintext(plaintext, &request) && request.code == JF_COAP_POST);
    uint8_t exponent = request.block2.is_present ? request.block2.size_exponent : farm.slice_size_exponent;
    size_t start = request.block2.number * (16u << exponent);
    uint8_t code = start < gateway->memory.body_length ? JF_COAP_CHANGED : JF_COAP_INCOMPLETE;
    if (start == 0) {
        code = receive_block(gateway, &request);
    }
    jf_option_writer writer = {response->data + 1, 0};
    response->data[0] = code;
    if (code == JF_COAP_CHANGED || code == JF_COAP_CONFLICT) {
        size_t length = JF_MIN(gateway->memory.body_length - start, 16u << exponent);
        jf_block_option block = {true, start + length < gateway->memory.body_length, exponent,
                                 request.block2.number};
        if (block.has_more || start > 0) {
            jf_write_block_option(&writer, JF_OPTION_BLOCK2, block);
        }
        *writer.next++ = JF_COAP_PAYLOAD_MARKER;
        writer.next = jf_write_bytes(writer.next, (jf_bytes){gateway->memory.body + start, length});
    }
    response->length = (size_t)(writer.next - response->data);
}

static jf_oscore_keys derive_keys(unsigned gateway_index, uint32_t generation, jf_bytes key_id,
                                  jf_bytes id_context) {
    uint8_t master_secret[JF_SECRET_BYTES];
    jf_oscore_keys keys;
    jf_oscore_parameters parameters = {.master_secret = {master_secret, sizeof master_secret},
                                       .recipient_id = key_id,
                                       .id_context = id_context};
    CHECK(jf_derive_master_secret(farm.config.secret, farm.config.gateway_ids[gateway_index], generation,
                                  master_secret));
    CHECK(jf_derive_keys(&parameters, &keys));
    return keys;
}

static void record_nonce(const jf_oscore_keys *keys, uint32_t sequence_number, jf_bytes ciphertext) {
    uint32_t checksum = jf_update_crc32(0, ciphertext.data, ciphertext.length);
    for (unsigned index = 0; index < farm.nonce_count; index++) {
        if (farm.nonces[index].sequence_number == sequence_number &&
            memcmp(farm.nonces[index].key, keys->recipient_key, 16) == 0) {
            CHECK_EQUAL(farm.nonces[index].checksum, checksum);
            return;
        }
    }
    if (farm.nonce_count < COUNT_OF(farm.nonces)) {
        memcpy(farm.nonces[farm.nonce_count].key, keys->recipient_key, 16);
        farm.nonces[farm.nonce_count].sequence_number = sequence_number;
        farm.nonces[farm.nonce_count++].checksum = checksum;
    }
}

static bool admit_request(mock_gateway *gateway, jf_bytes id_context, uint32_t sequence_number) {
    if (id_context.length != sizeof gateway->memory.id_context) {
        return false;
    }
    if (gateway->memory.has_pending_nonce &&
        memcmp(id_context.data, gateway->memory.pending_nonce, JF_NONCE_BYTES) == 0) {
        gateway->memory.has_pending_nonce = false;
        gateway->memory.next_sequence_number = sequence_number;
        gateway->authenticated_generation = gateway->key_generation;
        gateway->negotiation_count++;
        jf_write_bytes(gateway->memory.id_context, id_context);
    }
    if (memcmp(id_context.data, gateway->memory.id_context, id_context.length) != 0 ||
        sequence_number != gateway->memory.next_sequence_number) {
        return false;
    }
    gateway->memory.next_sequence_number++;
    return true;
}

static void write_protected(const jf_coap_message *request, const jf_oscore_keys *keys,
                            const jf_nonce_input *request_id, const jf_oscore_option *option,
                            const buffer *plaintext, buffer *response) {
    uint8_t value[32];
    jf_option_writer writer = {
        jf_write_header(response->data, JF_COAP_ACK, JF_COAP_CHANGED, request->id, request->token), 0};
    jf_write_option(&writer, JF_OPTION_OSCORE, jf_encode_oscore_option(value, option));
    *writer.next++ = JF_COAP_PAYLOAD_MARKER;
    jf_write_bytes(writer.next, (jf_bytes){plaintext->data, plaintext->length});
    jf_nonce_input own_nonce = {.partial_iv = option->partial_iv};
    CHECK(jf_encrypt_message(keys, request_id, option->partial_iv.length > 0 ? &own_nonce : request_id,
                             writer.next, plaintext->length));
    response->length = (size_t)(writer.next - response->data) + plaintext->length + JF_AEAD_TAG_BYTES;
}

static void write_challenge(unsigned gateway_index, const jf_coap_message *request,
                            const jf_nonce_input *request_id, jf_bytes id_context, buffer *response) {
    static const buffer plaintext = {1, {JF_COAP_UNAUTHORIZED}};
    mock_gateway *gateway = &farm.gateways[gateway_index];
    uint8_t kid_context[1 + 3 * JF_NONCE_BYTES] = {0x48};
    jf_write_le32(kid_context + 1, ++farm.gateway_nonce_count);
    jf_write_bytes(kid_context + 1 + JF_NONCE_BYTES, id_context);
    memcpy(gateway->memory.pending_nonce, kid_context + 1, JF_NONCE_BYTES);
    gateway->memory.has_pending_nonce = true;
    jf_bytes challenge_context = {kid_context + 1, JF_NONCE_BYTES + id_context.length};
    jf_oscore_keys keys =
        derive_keys(gateway_index, gateway->key_generation, request_id->key_id, challenge_context);
    jf_oscore_option option = {.partial_iv = {(const uint8_t *)"", 1},
                               .kid_context = {kid_context, 1 + JF_NONCE_BYTES}};
    write_protected(request, &keys, request_id, &option, &plaintext, response);
}

static void write_hint(const jf_coap_message *request, uint32_t key_generation, buffer *response) {
    size_t length;
    uint8_t *next =
        jf_write_header(response->data, JF_COAP_ACK, JF_COAP_BAD_REQUEST, request->id, request->token);
    *next++ = JF_COAP_PAYLOAD_MARKER;
    CHECK(cbor_encode_key_generation_hint(next, 16, &key_generation, &length) == 0);
    response->length = (size_t)(next - response->data) + length;
}

static void answer_message(unsigned gateway_index, const jf_coap_message *request, buffer *response) {
    mock_gateway *gateway = &farm.gateways[gateway_index];
    jf_oscore_option option;
    CHECK(request->type == JF_COAP_CON && request->has_oscore &&
          jf_parse_oscore_option(request->oscore, &option));
    CHECK_EQUAL(option.kid_context.data[0], 0x40 + option.kid_context.length - 1);
    jf_bytes id_context = {option.kid_context.data + 1, option.kid_context.length - 1};
    jf_nonce_input request_id = {option.key_id, option.partial_iv};
    uint32_t sequence_number = 0;
    for (size_t index = 0; index < option.partial_iv.length; index++) {
        sequence_number = sequence_number << 8 | option.partial_iv.data[index];
    }
    buffer plaintext;
    jf_oscore_keys keys;
    uint32_t generation = gateway->key_generation + 1;
    plaintext.length = request->payload.length - JF_AEAD_TAG_BYTES;
    do {
        if (generation-- == 0) {
            write_hint(request, gateway->key_generation, response);
            return;
        }
        keys = derive_keys(gateway_index, generation, option.key_id, id_context);
        jf_write_bytes(plaintext.data, request->payload);
    } while (!jf_decrypt_message(&keys, &request_id, &request_id, plaintext.data, plaintext.length));
    CHECK(generation >= gateway->authenticated_generation);
    record_nonce(&keys, sequence_number, request->payload);
    if (generation < gateway->key_generation) {
        write_hint(request, gateway->key_generation, response);
    } else if (!admit_request(gateway, id_context, sequence_number)) {
        write_challenge(gateway_index, request, &request_id, id_context, response);
    } else {
        buffer reply;
        answer_plaintext(gateway, (jf_bytes){plaintext.data, plaintext.length}, &reply);
        if (farm.edit_plaintext) {
            farm.edit_plaintext(&reply);
        }
        write_protected(request, &keys, &request_id, &(jf_oscore_option){0}, &reply, response);
    }
}

void answer_datagram(unsigned gateway_index, const buffer *request, buffer *response) {
    mock_gateway *gateway = &farm.gateways[gateway_index];
    jf_bytes datagram = {request->data, request->length};
    jf_coap_message message;
    if (!are_equal(datagram,
                   (jf_bytes){gateway->memory.last_request.data, gateway->memory.last_request.length})) {
        CHECK(jf_parse_datagram(datagram, &message));
        answer_message(gateway_index, &message, &gateway->memory.last_response);
        gateway->memory.last_request = *request;
    }
    *response = gateway->memory.last_response;
}

void restart_gateway(unsigned gateway_index) {
    memset(&farm.gateways[gateway_index].memory, 0, sizeof farm.gateways[gateway_index].memory);
}
