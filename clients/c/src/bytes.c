#include "bytes.h"

#include <string.h>

uint8_t *jf_write_bytes(uint8_t *output, jf_bytes input) {
    if (input.length > 0) {
        memmove(output, input.data, input.length);
    }
    return output + input.length;
}

uint8_t *jf_write_le32(uint8_t *output, uint32_t value) {
    output[0] = (uint8_t)value;
    output[1] = (uint8_t)(value >> 8);
    output[2] = (uint8_t)(value >> 16);
    output[3] = (uint8_t)(value >> 24);
    return output + 4;
}

uint8_t *jf_write_float(uint8_t *output, float value) {
    union {
        float value;
        uint32_t bits;
    } word = {.value = value};
    return jf_write_le32(output, word.bits);
}

uint32_t jf_read_le32(const uint8_t *input) {
    return input[0] | (uint32_t)input[1] << 8 | (uint32_t)input[2] << 16 | (uint32_t)input[3] << 24;
}

float jf_read_float(const uint8_t *input) {
    union {
        float value;
        uint32_t bits;
    } word = {.bits = jf_read_le32(input)};
    return word.value;
}

uint8_t *jf_write_minimal_uint(uint8_t *output, uint32_t value) {
    for (int shift = 24; shift >= 0; shift -= 8) {
        if (value >> shift != 0) {
            *output++ = (uint8_t)(value >> shift);
        }
    }
    return output;
}

uint32_t jf_update_crc32(uint32_t checksum, const uint8_t *data, size_t length) {
    static const uint32_t nibble_remainders[16] = {
        0x00000000, 0x1db71064, 0x3b6e20c8, 0x26d930ac, 0x76dc4190, 0x6b6b51f4, 0x4db26158, 0x5005713c,
        0xedb88320, 0xf00f9344, 0xd6d6a3e8, 0xcb61b38c, 0x9b64c2b0, 0x86d3d2d4, 0xa00ae278, 0xbdbdf21c,
    };
    checksum = ~checksum;
    for (size_t index = 0; index < length; index++) {
        checksum ^= data[index];
        checksum = checksum >> 4 ^ nibble_remainders[checksum & 15];
        checksum = checksum >> 4 ^ nibble_remainders[checksum & 15];
    }
    return ~checksum;
}
