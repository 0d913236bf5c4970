#include "oscore.h"

#include <string.h>
#include <zcbor_encode.h>

#define COSE_ALGORITHM 10 /* AES-CCM-16-64-128 */
#define OSCORE_VERSION 1
#define FLAG_PARTIAL_IV_LENGTH 0x07
#define FLAG_KEY_ID 0x08
#define FLAG_KID_CONTEXT 0x10
#define FLAGS_RESERVED 0xe0
#define MAX_AAD_BYTES 40

static bool put_bytes(zcbor_state_t *state, jf_bytes bytes) {
    return zcbor_bstr_encode_ptr(state, bytes.length > 0 ? (const char *)bytes.data : "", bytes.length);
}

static bool put_text(zcbor_state_t *state, const char *text) {
    return zcbor_tstr_encode_ptr(state, text, strlen(text));
}

static jf_bytes get_encoded(const zcbor_state_t *state, const uint8_t *buffer) {
    return (jf_bytes){buffer, (size_t)(state->payload - buffer)};
}

bool jf_derive_master_secret(const uint8_t *secret, const char *gateway_id, uint32_t key_generation,
                             uint8_t *master_secret) {
    uint8_t info[JF_MAX_GATEWAY_ID_BYTES + 24];
    ZCBOR_STATE_E(state, 1, info, sizeof info, 1);
    return zcbor_list_start_encode(state, 3) && put_text(state, "joulefed v1") &&
           put_text(state, gateway_id) && zcbor_uint32_put(state, key_generation) &&
           zcbor_list_end_encode(state, 3) &&
           jf_compute_hkdf((jf_bytes){0}, (jf_bytes){secret, JF_SECRET_BYTES}, get_encoded(state, info),
                           master_secret, JF_SECRET_BYTES);
}

bool jf_compute_key_id(const char *sensor_id, uint8_t *key_id) {
    uint8_t digest[JF_SHA256_BYTES];
    if (!jf_compute_sha256((jf_bytes){(const uint8_t *)sensor_id, strlen(sensor_id)}, digest)) {
        return false;
    }
    memcpy(key_id, digest, JF_KEY_ID_BYTES);
    return true;
}

/* RFC 8613, section 3.2.1. */
static bool derive_parameter(const jf_oscore_parameters *parameters, jf_bytes id, const char *type,
                             uint8_t *output, uint32_t length) {
    uint8_t info[56];
    jf_bytes id_context = parameters->id_context;
    ZCBOR_STATE_E(state, 1, info, sizeof info, 1);
    return zcbor_list_start_encode(state, 5) && put_bytes(state, id) &&
           (id_context.length > 0 ? put_bytes(state, id_context) : zcbor_nil_put(state, NULL)) &&
           zcbor_uint32_put(state, COSE_ALGORITHM) && put_text(state, type) &&
           zcbor_uint32_put(state, length) && zcbor_list_end_encode(state, 5) &&
           jf_compute_hkdf(parameters->master_salt, parameters->master_secret, get_encoded(state, info),
                           output, length);
}

bool jf_derive_keys(const jf_oscore_parameters *parameters, jf_oscore_keys *keys) {
    return derive_parameter(parameters, parameters->sender_id, "Key", keys->sender_key, JF_AEAD_KEY_BYTES) &&
           derive_parameter(parameters, parameters->recipient_id, "Key", keys->recipient_key,
                            JF_AEAD_KEY_BYTES) &&
           derive_parameter(parameters, (jf_bytes){0}, "IV", keys->common_iv, JF_AEAD_NONCE_BYTES);
}

jf_bytes jf_encode_partial_iv(uint8_t *output, uint32_t sequence_number) {
    output[0] = 0;
    size_t length = (size_t)(jf_write_minimal_uint(output, sequence_number) - output);
    return (jf_bytes){output, JF_MAX(length, 1)};
}

/* RFC 8613, section 6.1. */
jf_bytes jf_encode_oscore_option(uint8_t *output, const jf_oscore_option *option) {
    uint8_t *next = jf_write_bytes(output + 1, option->partial_iv);
    output[0] = (uint8_t)option->partial_iv.length;
    if (option->kid_context.length > 0) {
        output[0] |= FLAG_KID_CONTEXT;
        *next++ = (uint8_t)option->kid_context.length;
        next = jf_write_bytes(next, option->kid_context);
    }
    if (option->has_key_id) {
        output[0] |= FLAG_KEY_ID;
        next = jf_write_bytes(next, option->key_id);
    }
    return (jf_bytes){output, output[0] == 0 ? 0 : (size_t)(next - output)};
}

bool jf_parse_oscore_option(jf_bytes value, jf_oscore_option *option) {
    *option = (jf_oscore_option){0};
    if (value.length == 0) {
        return true;
    }
    uint8_t flags = value.data[0];
    option->partial_iv = (jf_bytes){value.data + 1, flags & FLAG_PARTIAL_IV_LENGTH};
    size_t offset = 1 + option->partial_iv.length;
    if (flags & FLAGS_RESERVED || option->partial_iv.length > JF_MAX_PARTIAL_IV_BYTES ||
        offset > value.length) {
        return false;
    }
    if (flags & FLAG_KID_CONTEXT) {
        if (offset == value.length || value.data[offset] >= value.length - offset) {
            return false;
        }
        option->kid_context = (jf_bytes){value.data + offset + 1, value.data[offset]};
        offset += 1 + option->kid_context.length;
    }
    option->has_key_id = (flags & FLAG_KEY_ID) != 0;
    option->key_id = (jf_bytes){value.data + offset, value.length - offset};
    return option->has_key_id || offset == value.length;
}

/* RFC 8613, section 5.2. */
static void compute_nonce(const jf_oscore_keys *keys, const jf_nonce_input *input, uint8_t *nonce) {
    uint8_t *end = nonce + JF_AEAD_NONCE_BYTES;
    memset(nonce, 0, JF_AEAD_NONCE_BYTES);
    nonce[0] = (uint8_t)input->key_id.length;
    jf_write_bytes(end - JF_MAX_PARTIAL_IV_BYTES - input->key_id.length, input->key_id);
    jf_write_bytes(end - input->partial_iv.length, input->partial_iv);
    for (size_t index = 0; index < JF_AEAD_NONCE_BYTES; index++) {
        nonce[index] ^= keys->common_iv[index];
    }
}

/* RFC 8613, section 5.4. */
static bool encode_aad(const jf_nonce_input *request, uint8_t *buffer, jf_bytes *aad) {
    ZCBOR_STATE_E(state, 4, buffer, MAX_AAD_BYTES, 1);
    bool is_encoded = zcbor_list_start_encode(state, 3) && put_text(state, "Encrypt0") &&
                      put_bytes(state, (jf_bytes){0}) && zcbor_bstr_start_encode(state) &&
                      zcbor_list_start_encode(state, 5) && zcbor_uint32_put(state, OSCORE_VERSION) &&
                      zcbor_list_start_encode(state, 1) && zcbor_uint32_put(state, COSE_ALGORITHM) &&
                      zcbor_list_end_encode(state, 1) && put_bytes(state, request->key_id) &&
                      put_bytes(state, request->partial_iv) && put_bytes(state, (jf_bytes){0}) &&
                      zcbor_list_end_encode(state, 5) && zcbor_bstr_end_encode(state, NULL) &&
                      zcbor_list_end_encode(state, 3);
    *aad = get_encoded(state, buffer);
    return is_encoded;
}

typedef struct {
    uint8_t nonce[JF_AEAD_NONCE_BYTES];
    uint8_t aad_buffer[MAX_AAD_BYTES];
    jf_bytes aad; /* Points into aad_buffer. */
} aead_input;

static bool prepare_aead_input(const jf_oscore_keys *keys, const jf_nonce_input *request,
                               const jf_nonce_input *nonce, aead_input *input) {
    compute_nonce(keys, nonce, input->nonce);
    return encode_aad(request, input->aad_buffer, &input->aad);
}

bool jf_encrypt_message(const jf_oscore_keys *keys, const jf_nonce_input *request,
                        const jf_nonce_input *nonce, uint8_t *data, size_t length) {
    aead_input input;
    return prepare_aead_input(keys, request, nonce, &input) &&
           jf_encrypt_ccm(keys->sender_key, input.nonce, input.aad, data, length);
}

bool jf_decrypt_message(const jf_oscore_keys *keys, const jf_nonce_input *request,
                        const jf_nonce_input *nonce, uint8_t *data, size_t length) {
    aead_input input;
    return prepare_aead_input(keys, request, nonce, &input) &&
           jf_decrypt_ccm(keys->recipient_key, input.nonce, input.aad, data, length);
}
