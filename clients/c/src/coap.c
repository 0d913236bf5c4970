#include "coap.h"

#define VERSION 1
#define MAX_TOKEN_BYTES 8
#define ONE_BYTE_EXTENSION 13
#define TWO_BYTE_EXTENSION 14
#define TWO_BYTE_OFFSET 269
#define BERT_SIZE_EXPONENT 7 /* Only for TCP. */

static bool take_bytes(jf_bytes *input, size_t length, jf_bytes *taken) {
    if (length > input->length) {
        return false;
    }
    *taken = (jf_bytes){input->data, length};
    input->data += length;
    input->length -= length;
    return true;
}

static uint32_t parse_uint(jf_bytes bytes) {
    uint32_t value = 0;
    for (size_t index = 0; index < bytes.length; index++) {
        value = value << 8 | bytes.data[index];
    }
    return value;
}

/* `value` is a nibble of an option's first byte. Replace it with the delta or length that it stands for. */
static bool extend_nibble(jf_bytes *input, uint32_t *value) {
    jf_bytes extension;
    if (*value < ONE_BYTE_EXTENSION) {
        return true;
    }
    if (*value > TWO_BYTE_EXTENSION || !take_bytes(input, *value - ONE_BYTE_EXTENSION + 1, &extension)) {
        return false;
    }
    *value = parse_uint(extension) + (extension.length == 1 ? ONE_BYTE_EXTENSION : TWO_BYTE_OFFSET);
    return true;
}

static bool parse_block(jf_bytes value, jf_block_option *block) {
    if (block->is_present || value.length > 3) {
        return false;
    }
    uint32_t bits = parse_uint(value);
    *block = (jf_block_option){true, (bits & 8) != 0, bits & 7, bits >> 4};
    return block->size_exponent != BERT_SIZE_EXPONENT;
}

static bool record_option(jf_coap_message *message, uint32_t number, jf_bytes value) {
    switch (number) {
    case JF_OPTION_OSCORE:
        if (message->has_oscore) {
            return false;
        }
        message->has_oscore = true;
        message->oscore = value;
        return true;
    case JF_OPTION_URI_PATH:
        message->last_path_segment = value;
        return true;
    case JF_OPTION_BLOCK1:
        return parse_block(value, &message->block1);
    case JF_OPTION_BLOCK2:
        return parse_block(value, &message->block2);
    default:
        return number % 2 == 0; /* Odd numbers are critical. */
    }
}

static bool parse_options(jf_bytes input, jf_coap_message *message) {
    uint32_t number = 0;
    jf_bytes head;
    while (take_bytes(&input, 1, &head)) {
        if (head.data[0] == JF_COAP_PAYLOAD_MARKER) {
            message->payload = input;
            return input.length > 0;
        }
        uint32_t delta = head.data[0] >> 4;
        uint32_t length = head.data[0] & 15;
        jf_bytes value;
        if (!extend_nibble(&input, &delta) || !extend_nibble(&input, &length) ||
            !take_bytes(&input, length, &value)) {
            return false;
        }
        number += delta;
        if (number > UINT16_MAX || !record_option(message, number, value)) {
            return false;
        }
    }
    message->payload = input;
    return true;
}

bool jf_parse_datagram(jf_bytes datagram, jf_coap_message *message) {
    jf_bytes header;
    *message = (jf_coap_message){0};
    if (!take_bytes(&datagram, JF_COAP_HEADER_BYTES, &header) || header.data[0] >> 6 != VERSION) {
        return false;
    }
    size_t token_length = header.data[0] & 15;
    message->type = header.data[0] >> 4 & 3;
    message->code = header.data[1];
    message->id = (uint16_t)parse_uint((jf_bytes){header.data + 2, 2});
    if (token_length > MAX_TOKEN_BYTES || (message->code == JF_COAP_EMPTY && datagram.length > 0)) {
        return false;
    }
    return take_bytes(&datagram, token_length, &message->token) && parse_options(datagram, message);
}

bool jf_parse_plaintext(jf_bytes plaintext, jf_coap_message *message) {
    jf_bytes code;
    *message = (jf_coap_message){0};
    if (!take_bytes(&plaintext, 1, &code)) {
        return false;
    }
    message->code = code.data[0];
    return parse_options(plaintext, message);
}

uint8_t *jf_write_header(uint8_t *output, uint8_t type, uint8_t code, uint16_t id, jf_bytes token) {
    output[0] = (uint8_t)(VERSION << 6 | type << 4 | (uint8_t)token.length);
    output[1] = code;
    output[2] = (uint8_t)(id >> 8);
    output[3] = (uint8_t)id;
    return jf_write_bytes(output + JF_COAP_HEADER_BYTES, token);
}

void jf_write_option(jf_option_writer *writer, unsigned number, jf_bytes value) {
    size_t delta = number - writer->option_number;
    uint8_t *output = writer->next;
    *output++ = (uint8_t)(JF_MIN(delta, ONE_BYTE_EXTENSION) << 4 | JF_MIN(value.length, ONE_BYTE_EXTENSION));
    if (delta >= ONE_BYTE_EXTENSION) {
        *output++ = (uint8_t)(delta - ONE_BYTE_EXTENSION);
    }
    if (value.length >= ONE_BYTE_EXTENSION) {
        *output++ = (uint8_t)(value.length - ONE_BYTE_EXTENSION);
    }
    writer->next = jf_write_bytes(output, value);
    writer->option_number = number;
}

void jf_write_uint_option(jf_option_writer *writer, unsigned number, uint32_t value) {
    uint8_t bytes[4];
    uint8_t *end = jf_write_minimal_uint(bytes, value);
    jf_write_option(writer, number, (jf_bytes){bytes, (size_t)(end - bytes)});
}

void jf_write_block_option(jf_option_writer *writer, unsigned number, jf_block_option block) {
    jf_write_uint_option(writer, number,
                         block.number << 4 | (uint32_t)block.has_more << 3 | block.size_exponent);
}
