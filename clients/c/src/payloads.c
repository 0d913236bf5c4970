#include "payloads.h"

#include "bytes.h"
#include <zcbor_encode.h>

#define MAX_DELAY_S (24 * 86400.0f)
#define MAX_HEADER_BYTES 5

/* zcbor gives every float 9 bytes, so a whole number is sent as an integer. */
struct real_r jf_encode_quantity(float value) {
    struct real_r real;
    value = value > 0 ? JF_MIN(value, JF_MAX_QUANTITY) : 0;
    if (value < 2e9f && (float)(int32_t)value == value) {
        real.real_choice = real_int_c;
        real.Int = (int32_t)value;
    } else {
        real.real_choice = real_float_c;
        real.Float = (double)value;
    }
    return real;
}

uint32_t jf_decode_delay(const struct real_r *seconds) {
    float value = seconds->real_choice == real_int_c ? (float)seconds->Int : (float)seconds->Float;
    return value > 0 ? (uint32_t)(1000 * JF_MIN(value, MAX_DELAY_S) + 0.999f) : 0;
}

/* zcbor cannot encode a string without its content. The header differs from an integer in its type alone. */
uint8_t *jf_write_byte_string_header(uint8_t *output, uint32_t length) {
    ZCBOR_STATE_E(state, 0, output, MAX_HEADER_BYTES, 1);
    zcbor_uint32_put(state, length);
    output[0] |= ZCBOR_MAJOR_TYPE_BSTR << 5;
    return state->payload_mut;
}
