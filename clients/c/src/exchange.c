#include "exchange.h"

#include "oscore.h"
#include "schedule.h"
#include "storage.h"
#include <messages_decode.h>
#include <string.h>

/* RFC 7252, section 4.8. */
#define ACK_TIMEOUT_MS 2000
#define ACK_RANDOM_MS 1000
#define MAX_RETRANSMIT 4

#define MAX_RESEND_COUNT 3 /* A hint, a negotiation, and a restart of the gateway during that. */
#define CBOR_BYTE_STRING 0x40

static jf_gateway *get_gateway(jf_sensor *sensor) {
    return &sensor->gateways[sensor->transfer.gateway_index];
}

static jf_security_context *get_security(jf_sensor *sensor) {
    return sensor->exchange.is_hinted ? &sensor->exchange.hinted_security : &get_gateway(sensor)->security;
}

static uint32_t get_stored_generation(const jf_sensor *sensor) {
    return sensor->persistent.key_generations[sensor->transfer.gateway_index];
}

static void send_datagram(const jf_sensor *sensor, unsigned gateway_index, const uint8_t *data,
                          size_t length) {
    sensor->platform->send_datagram(sensor->platform->context, gateway_index, data, length);
}

/* The counters keep nonces distinct even if the random source repeats itself after a power cut. */
static bool draw_nonce(jf_sensor *sensor, uint8_t *nonce) {
    uint8_t counters[JF_NONCE_BYTES];
    if (!sensor->platform->get_random_bytes(sensor->platform->context, nonce, JF_NONCE_BYTES)) {
        return false;
    }
    jf_write_le32(jf_write_le32(counters, sensor->persistent.boot_count), sensor->exchange.nonce_count++);
    for (size_t index = 0; index < JF_NONCE_BYTES; index++) {
        nonce[index] ^= counters[index];
    }
    return true;
}

static bool derive_keys(const jf_sensor *sensor, uint32_t key_generation, jf_bytes id_context,
                        jf_oscore_keys *keys) {
    uint8_t master_secret[JF_SECRET_BYTES];
    const char *gateway_id = sensor->config->gateway_ids[sensor->transfer.gateway_index];
    jf_oscore_parameters parameters = {
        .master_secret = {master_secret, sizeof master_secret},
        .sender_id = {sensor->key_id, JF_KEY_ID_BYTES},
        .id_context = id_context,
    };
    return jf_derive_master_secret(sensor->config->secret, gateway_id, key_generation, master_secret) &&
           jf_derive_keys(&parameters, keys);
}

/* The ID Context is `gateway_nonce`, which may be empty, and a new nonce. On failure there are no keys. */
static jf_error create_security(jf_sensor *sensor, uint32_t key_generation, jf_bytes gateway_nonce,
                                jf_security_context *security) {
    jf_bytes id_context = {security->id_context, gateway_nonce.length + JF_NONCE_BYTES};
    *security = (jf_security_context){.key_generation = key_generation};
    if (!draw_nonce(sensor, jf_write_bytes(security->id_context, gateway_nonce))) {
        return JF_ERROR_RANDOM;
    }
    if (!derive_keys(sensor, key_generation, id_context, &security->keys)) {
        return JF_ERROR_CRYPTO;
    }
    security->id_context_length = (uint8_t)id_context.length;
    return JF_OK;
}

static jf_nonce_input get_request_id(const jf_sensor *sensor, uint8_t *partial_iv) {
    return (jf_nonce_input){{sensor->key_id, JF_KEY_ID_BYTES},
                            jf_encode_partial_iv(partial_iv, sensor->exchange.sequence_number)};
}

void jf_reset_exchange(jf_sensor *sensor) {
    sensor->exchange.is_hinted = false;
    sensor->exchange.resend_count = 0;
}

static void write_oscore_option(jf_sensor *sensor, jf_option_writer *writer) {
    const jf_security_context *security = get_security(sensor);
    uint8_t partial_iv[JF_MAX_PARTIAL_IV_BYTES];
    uint8_t kid_context[1 + sizeof security->id_context];
    uint8_t value[2 + sizeof partial_iv + sizeof kid_context + JF_KEY_ID_BYTES];
    jf_nonce_input request = get_request_id(sensor, partial_iv);
    kid_context[0] = CBOR_BYTE_STRING | security->id_context_length;
    memcpy(kid_context + 1, security->id_context, security->id_context_length);
    jf_oscore_option option = {
        request.partial_iv, {kid_context, 1u + security->id_context_length}, true, request.key_id};
    jf_write_option(writer, JF_OPTION_OSCORE, jf_encode_oscore_option(value, &option));
}

jf_error jf_begin_message(jf_sensor *sensor, uint8_t **plaintext) {
    jf_exchange *exchange = &sensor->exchange;
    jf_security_context *security = get_security(sensor);
    if (security->id_context_length == 0 || security->next_sequence_number == UINT32_MAX) {
        jf_error error = create_security(sensor, get_stored_generation(sensor), (jf_bytes){0}, security);
        if (error != JF_OK) {
            return error;
        }
    }
    if (!sensor->platform->get_random_bytes(sensor->platform->context, exchange->token, JF_TOKEN_BYTES)) {
        return JF_ERROR_RANDOM;
    }
    exchange->sequence_number = security->next_sequence_number++;
    exchange->message_id++;
    jf_bytes token = {exchange->token, JF_TOKEN_BYTES};
    jf_option_writer writer = {
        jf_write_header(exchange->datagram, JF_COAP_CON, JF_COAP_POST, exchange->message_id, token), 0};
    write_oscore_option(sensor, &writer);
    *writer.next++ = JF_COAP_PAYLOAD_MARKER;
    *plaintext = writer.next;
    return JF_OK;
}

jf_error jf_send_message(jf_sensor *sensor, uint8_t *plaintext, size_t length) {
    jf_exchange *exchange = &sensor->exchange;
    uint8_t partial_iv[JF_MAX_PARTIAL_IV_BYTES];
    jf_nonce_input request = get_request_id(sensor, partial_iv);
    if (!jf_encrypt_message(&get_security(sensor)->keys, &request, &request, plaintext, length)) {
        return JF_ERROR_CRYPTO;
    }
    uint32_t timeout_ms = ACK_TIMEOUT_MS + jf_draw_delay(sensor, ACK_RANDOM_MS);
    uint64_t expires_at_ms = sensor->now_ms + timeout_ms * ((2u << MAX_RETRANSMIT) - 1);
    exchange->length = (size_t)(plaintext - exchange->datagram) + length + JF_AEAD_TAG_BYTES;
    exchange->retransmission_count = 0;
    exchange->retransmission_timeout_ms = timeout_ms;
    exchange->retransmit_at_ms = sensor->now_ms + timeout_ms;
    exchange->expires_at_ms = JF_MIN(expires_at_ms, sensor->transfer.expires_at_ms);
    send_datagram(sensor, sensor->transfer.gateway_index, exchange->datagram, exchange->length);
    return JF_OK;
}

uint64_t jf_get_exchange_timer(const jf_sensor *sensor) {
    return JF_MIN(sensor->exchange.retransmit_at_ms, sensor->exchange.expires_at_ms);
}

jf_error jf_handle_exchange_timer(jf_sensor *sensor) {
    jf_exchange *exchange = &sensor->exchange;
    if (sensor->now_ms >= exchange->expires_at_ms) {
        return JF_ERROR_TIMEOUT;
    }
    if (sensor->now_ms >= exchange->retransmit_at_ms) {
        exchange->retransmission_count++;
        exchange->retransmission_timeout_ms *= 2;
        exchange->retransmit_at_ms = exchange->retransmission_count < MAX_RETRANSMIT
                                         ? sensor->now_ms + exchange->retransmission_timeout_ms
                                         : JF_NEVER;
        send_datagram(sensor, sensor->transfer.gateway_index, exchange->datagram, exchange->length);
    }
    return JF_OK;
}

static void set_failure(jf_exchange_result *result, jf_error error) {
    result->status = JF_EXCHANGE_FAILED;
    result->error = error;
}

/* `error` is that of creating the keys under which the message is to be resent. */
static void request_resend(jf_sensor *sensor, jf_error error, jf_exchange_result *result) {
    if (error != JF_OK) {
        set_failure(result, error);
    } else if (sensor->exchange.resend_count++ == MAX_RESEND_COUNT) {
        set_failure(result, JF_ERROR_UNAUTHENTICATED);
    } else {
        result->status = JF_EXCHANGE_RESEND;
    }
}

/* Anyone can send a hint, so it changes no lasting state until a response under its key has been verified. */
static void handle_unprotected(jf_sensor *sensor, const jf_coap_message *outer, jf_exchange_result *result) {
    uint32_t generation;
    result->response.code = outer->code;
    if (outer->code != JF_COAP_BAD_REQUEST ||
        cbor_decode_key_generation_hint(outer->payload.data, outer->payload.length, &generation, NULL) !=
            ZCBOR_SUCCESS ||
        generation <= get_stored_generation(sensor) || generation == get_security(sensor)->key_generation) {
        set_failure(result, JF_ERROR_UNAUTHENTICATED);
        return;
    }
    sensor->exchange.is_hinted = true;
    request_resend(sensor, create_security(sensor, generation, (jf_bytes){0}, get_security(sensor)), result);
}

/* Step 3 of the negotiation, once the gateway's nonce is authentic. */
static jf_error adopt_gateway_nonce(jf_sensor *sensor, jf_bytes gateway_nonce) {
    uint32_t generation = get_security(sensor)->key_generation;
    if (generation > get_stored_generation(sensor)) {
        jf_persistent_state state = sensor->persistent;
        state.key_generations[sensor->transfer.gateway_index] = generation;
        if (jf_save_state(sensor, state) != JF_OK) {
            return JF_ERROR_STORAGE;
        }
    }
    sensor->exchange.is_hinted = false;
    get_gateway(sensor)->is_basic = false; /* It has restarted, so it may have been upgraded. */
    return create_security(sensor, generation, gateway_nonce, get_security(sensor));
}

/* A challenge is protected under the gateway's nonce followed by the request's ID Context. */
static bool derive_challenge_keys(jf_sensor *sensor, jf_bytes kid_context, jf_oscore_keys *keys) {
    const jf_security_context *security = get_security(sensor);
    uint8_t id_context[JF_NONCE_BYTES + sizeof security->id_context];
    if (kid_context.length != 1 + JF_NONCE_BYTES ||
        kid_context.data[0] != (CBOR_BYTE_STRING | JF_NONCE_BYTES)) {
        return false;
    }
    memcpy(id_context, kid_context.data + 1, JF_NONCE_BYTES);
    memcpy(id_context + JF_NONCE_BYTES, security->id_context, security->id_context_length);
    jf_bytes used = {id_context, (size_t)JF_NONCE_BYTES + security->id_context_length};
    return derive_keys(sensor, security->key_generation, used, keys);
}

static void handle_protected(jf_sensor *sensor, jf_bytes option_value, uint8_t *payload, size_t length,
                             jf_exchange_result *result) {
    jf_oscore_option option;
    jf_oscore_keys keys = get_security(sensor)->keys;
    if (length <= JF_AEAD_TAG_BYTES || !jf_parse_oscore_option(option_value, &option)) {
        return;
    }
    bool is_challenge = option.kid_context.length > 0;
    if (is_challenge && !derive_challenge_keys(sensor, option.kid_context, &keys)) {
        return;
    }
    uint8_t partial_iv[JF_MAX_PARTIAL_IV_BYTES];
    jf_nonce_input request = get_request_id(sensor, partial_iv);
    jf_nonce_input gateway_input = {.partial_iv = option.partial_iv};
    jf_bytes plaintext = {payload, length - JF_AEAD_TAG_BYTES};
    if (!jf_decrypt_message(&keys, &request, option.partial_iv.length > 0 ? &gateway_input : &request,
                            payload, plaintext.length)) {
        return;
    }
    if (is_challenge) {
        request_resend(sensor,
                       adopt_gateway_nonce(sensor, (jf_bytes){option.kid_context.data + 1, JF_NONCE_BYTES}),
                       result);
    } else if (jf_parse_plaintext(plaintext, &result->response)) {
        result->status = JF_EXCHANGE_ANSWERED;
    } else {
        set_failure(result, JF_ERROR_MALFORMED);
    }
}

/* Also a late or repeated response is acknowledged, since the gateway holds back later ones until then. */
static void answer_confirmable(const jf_sensor *sensor, unsigned gateway_index,
                               const jf_coap_message *message) {
    uint8_t header[JF_COAP_HEADER_BYTES];
    uint8_t type = message->code / 32 >= 2 ? JF_COAP_ACK : JF_COAP_RST;
    jf_write_header(header, type, JF_COAP_EMPTY, message->id, (jf_bytes){0});
    send_datagram(sensor, gateway_index, header, sizeof header);
}

void jf_handle_exchange_datagram(jf_sensor *sensor, unsigned gateway_index, uint8_t *data, size_t length,
                                 jf_exchange_result *result) {
    jf_exchange *exchange = &sensor->exchange;
    jf_coap_message outer;
    *result = (jf_exchange_result){.status = JF_EXCHANGE_WAITING};
    if (!jf_parse_datagram((jf_bytes){data, length}, &outer)) {
        return;
    }
    if (outer.type == JF_COAP_CON) {
        answer_confirmable(sensor, gateway_index, &outer);
    }
    bool has_request_id = outer.type == JF_COAP_ACK || outer.type == JF_COAP_RST;
    if (!sensor->transfer.is_active || gateway_index != sensor->transfer.gateway_index ||
        (has_request_id && outer.id != exchange->message_id)) {
        return;
    }
    if (outer.type == JF_COAP_RST) {
        set_failure(result, JF_ERROR_UNAVAILABLE);
    } else if (outer.type == JF_COAP_ACK && outer.code == JF_COAP_EMPTY) {
        exchange->retransmit_at_ms = JF_NEVER; /* The response follows separately. */
    } else if (outer.token.length != JF_TOKEN_BYTES ||
               memcmp(outer.token.data, exchange->token, JF_TOKEN_BYTES) != 0) {
        return;
    } else if (outer.has_oscore) {
        handle_protected(sensor, outer.oscore, data + length - outer.payload.length, outer.payload.length,
                         result);
    } else if (outer.code >= JF_COAP_BAD_REQUEST) {
        handle_unprotected(sensor, &outer, result);
    }
}
