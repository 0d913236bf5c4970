/* The CoAP message format (RFC 7252, section 3), with the options that the sensor protocol uses. */
#ifndef JF_COAP_H
#define JF_COAP_H

#include "bytes.h"

#define JF_COAP_HEADER_BYTES 4
#define JF_COAP_PAYLOAD_MARKER 0xff

enum {
    JF_COAP_CON,
    JF_COAP_NON,
    JF_COAP_ACK,
    JF_COAP_RST
};

enum {
    JF_COAP_EMPTY = 0,
    JF_COAP_POST = 2,
    JF_COAP_CHANGED = 2 * 32 + 4,
    JF_COAP_CONTINUE = 2 * 32 + 31,
    JF_COAP_BAD_REQUEST = 4 * 32,
    JF_COAP_UNAUTHORIZED = 4 * 32 + 1,
    JF_COAP_INCOMPLETE = 4 * 32 + 8,
    JF_COAP_CONFLICT = 4 * 32 + 9,
    JF_COAP_UNAVAILABLE = 5 * 32 + 3
};

enum {
    JF_OPTION_OSCORE = 9,
    JF_OPTION_URI_PATH = 11,
    JF_OPTION_BLOCK2 = 23,
    JF_OPTION_BLOCK1 = 27,
    JF_OPTION_SIZE1 = 60
};

typedef struct {
    bool is_present;
    bool has_more;
    uint8_t size_exponent; /* A block has 16 << size_exponent bytes. */
    uint32_t number;
} jf_block_option;

/* Its pointers point into the parsed bytes. */
typedef struct {
    uint8_t type;
    uint8_t code;
    uint16_t id;
    jf_bytes token;
    bool has_oscore;
    jf_bytes oscore;
    jf_bytes last_path_segment;
    jf_block_option block1;
    jf_block_option block2;
    jf_bytes payload;
} jf_coap_message;

/* The caller ensures the capacity, and writes options in increasing order. */
typedef struct {
    uint8_t *next;
    unsigned option_number;
} jf_option_writer;

/* Both return false for a format error, or an unknown critical option. */
bool jf_parse_datagram(jf_bytes datagram, jf_coap_message *message);
/* An OSCORE plaintext has a code, options and a payload (RFC 8613, section 5.3). */
bool jf_parse_plaintext(jf_bytes plaintext, jf_coap_message *message);

uint8_t *jf_write_header(uint8_t *output, uint8_t type, uint8_t code, uint16_t id, jf_bytes token);
/* The length of `value` and the increase of `number` must be below 269. */
void jf_write_option(jf_option_writer *writer, unsigned number, jf_bytes value);
void jf_write_uint_option(jf_option_writer *writer, unsigned number, uint32_t value);
void jf_write_block_option(jf_option_writer *writer, unsigned number, jf_block_option block);

#endif
