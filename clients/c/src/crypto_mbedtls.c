#include "joulefed/crypto.h"

#include <mbedtls/ccm.h>
#include <mbedtls/hkdf.h>
#include <mbedtls/md.h>

bool jf_compute_sha256(jf_bytes input, uint8_t digest[JF_SHA256_BYTES]) {
    return mbedtls_md(mbedtls_md_info_from_type(MBEDTLS_MD_SHA256), input.data, input.length, digest) == 0;
}

bool jf_compute_hkdf(jf_bytes salt, jf_bytes secret, jf_bytes info, uint8_t *output, size_t length) {
    return mbedtls_hkdf(mbedtls_md_info_from_type(MBEDTLS_MD_SHA256), salt.data, salt.length, secret.data,
                        secret.length, info.data, info.length, output, length) == 0;
}

static bool set_key(mbedtls_ccm_context *ccm, const uint8_t *key) {
    mbedtls_ccm_init(ccm);
    return mbedtls_ccm_setkey(ccm, MBEDTLS_CIPHER_ID_AES, key, 8 * JF_AEAD_KEY_BYTES) == 0;
}

bool jf_encrypt_ccm(const uint8_t *key, const uint8_t *nonce, jf_bytes aad, uint8_t *data, size_t length) {
    mbedtls_ccm_context ccm;
    bool is_encrypted =
        set_key(&ccm, key) &&
        mbedtls_ccm_encrypt_and_tag(&ccm, length, nonce, JF_AEAD_NONCE_BYTES, aad.data, aad.length, data,
                                    data, data + length, JF_AEAD_TAG_BYTES) == 0;
    mbedtls_ccm_free(&ccm);
    return is_encrypted;
}

bool jf_decrypt_ccm(const uint8_t *key, const uint8_t *nonce, jf_bytes aad, uint8_t *data, size_t length) {
    mbedtls_ccm_context ccm;
    bool is_authentic =
        set_key(&ccm, key) &&
        mbedtls_ccm_auth_decrypt(&ccm, length, nonce, JF_AEAD_NONCE_BYTES, aad.data, aad.length, data, data,
                                 data + length, JF_AEAD_TAG_BYTES) == 0;
    mbedtls_ccm_free(&ccm);
    return is_authentic;
}
