/* Conversions to and from the types that zcbor generates from docs/reference/sensor-protocol.cddl. */
#ifndef JF_PAYLOADS_H
#define JF_PAYLOADS_H

#include <messages_decode.h>
#include <messages_encode.h>

#define JF_MAX_QUANTITY 1e12f

enum {
    JF_STATE_UNKNOWN = 0,
    JF_STATE_RECEIVED = 1,
    JF_STATE_MISSING_READINGS = 11
};

/* Clamp `value` to the protocol's range. NaN becomes 0. */
struct real_r jf_encode_quantity(float value);
/* Convert seconds to milliseconds, from 0 to 24 days. NaN becomes 0. */
uint32_t jf_decode_delay(const struct real_r *seconds);
uint8_t *jf_write_byte_string_header(uint8_t *output, uint32_t length);

#endif
