/* Byte order and checksums. A function that writes returns the address after its output. */
#ifndef JF_BYTES_H
#define JF_BYTES_H

#include "joulefed/crypto.h"

#define JF_MIN(a, b) ((a) < (b) ? (a) : (b))
#define JF_MAX(a, b) ((a) > (b) ? (a) : (b))

uint8_t *jf_write_bytes(uint8_t *output, jf_bytes input);
uint8_t *jf_write_le32(uint8_t *output, uint32_t value);
uint8_t *jf_write_float(uint8_t *output, float value);
uint32_t jf_read_le32(const uint8_t *input);
float jf_read_float(const uint8_t *input);

/* Write `value` big-endian without leading zero bytes, so 0 has no bytes. */
uint8_t *jf_write_minimal_uint(uint8_t *output, uint32_t value);

/* Extend `checksum`, which starts at 0, as zlib's crc32 does. */
uint32_t jf_update_crc32(uint32_t checksum, const uint8_t *data, size_t length);

#endif
