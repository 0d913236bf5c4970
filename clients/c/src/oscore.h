/* OSCORE (RFC 8613) with AES-CCM-16-64-128 and HKDF-SHA-256: keys, the option, and message protection. */
#ifndef JF_OSCORE_H
#define JF_OSCORE_H

#include "bytes.h"
#include "joulefed/sensor.h"

#define JF_MAX_PARTIAL_IV_BYTES 5

/* An id has at most 7 bytes, and the ID Context at most 32. An empty ID Context stands for none. */
typedef struct {
    jf_bytes master_secret;
    jf_bytes master_salt;
    jf_bytes sender_id;
    jf_bytes recipient_id;
    jf_bytes id_context;
} jf_oscore_parameters;

/* What makes an AEAD nonce unique: the id of the endpoint that chose the Partial IV, and the Partial IV. */
typedef struct {
    jf_bytes key_id;
    jf_bytes partial_iv;
} jf_nonce_input;

/* An empty `partial_iv` or `kid_context` is absent. */
typedef struct {
    jf_bytes partial_iv;
    jf_bytes kid_context;
    bool has_key_id;
    jf_bytes key_id;
} jf_oscore_option;

/* These two follow docs/reference/sensor-protocol.md, "Keys". */
bool jf_derive_master_secret(const uint8_t *secret, const char *gateway_id, uint32_t key_generation,
                             uint8_t *master_secret);
bool jf_compute_key_id(const char *sensor_id, uint8_t *key_id);

bool jf_derive_keys(const jf_oscore_parameters *parameters, jf_oscore_keys *keys);

jf_bytes jf_encode_partial_iv(uint8_t *output, uint32_t sequence_number);
jf_bytes jf_encode_oscore_option(uint8_t *output, const jf_oscore_option *option);
bool jf_parse_oscore_option(jf_bytes value, jf_oscore_option *option);

/* Both work in place. `request` is also `nonce`, except for a response with its own Partial IV. The tag
 * follows the `length` bytes of `data`. */
bool jf_encrypt_message(const jf_oscore_keys *keys, const jf_nonce_input *request,
                        const jf_nonce_input *nonce, uint8_t *data, size_t length);
bool jf_decrypt_message(const jf_oscore_keys *keys, const jf_nonce_input *request,
                        const jf_nonce_input *nonce, uint8_t *data, size_t length);

#endif
