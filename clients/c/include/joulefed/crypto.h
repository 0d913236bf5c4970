/* The cryptography that the library needs. src/crypto_mbedtls.c implements it; to use other code or hardware,
 * link these four functions instead. Each returns false on failure. */
#ifndef JOULEFED_CRYPTO_H
#define JOULEFED_CRYPTO_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define JF_SHA256_BYTES 32
#define JF_AEAD_KEY_BYTES 16
#define JF_AEAD_NONCE_BYTES 13
#define JF_AEAD_TAG_BYTES 8

/* `data` may be NULL if `length` is 0. */
typedef struct {
    const uint8_t *data;
    size_t length;
} jf_bytes;

bool jf_compute_sha256(jf_bytes input, uint8_t digest[JF_SHA256_BYTES]);

/* HKDF-SHA-256 (RFC 5869). `length` is at most 16. */
bool jf_compute_hkdf(jf_bytes salt, jf_bytes secret, jf_bytes info, uint8_t *output, size_t length);

/* AES-CCM-16-64-128, in place. The tag follows the `length` bytes of `data`. */
bool jf_encrypt_ccm(const uint8_t *key, const uint8_t *nonce, jf_bytes aad, uint8_t *data, size_t length);
bool jf_decrypt_ccm(const uint8_t *key, const uint8_t *nonce, jf_bytes aad, uint8_t *data, size_t length);

#ifdef __cplusplus
}
#endif
#endif
