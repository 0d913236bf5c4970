#include "transfer.h"

#include "exchange.h"
#include "readings.h"
#include "schedule.h"
#include <string.h>

#define SIZE_EXPONENT 6
#define BLOCK_BYTES (16u << SIZE_EXPONENT)

void jf_prepare_transfer(jf_sensor *sensor, unsigned gateway_index, const char *resource, size_t length) {
    jf_transfer *transfer = &sensor->transfer;
    memset(transfer, 0, offsetof(jf_transfer, encoded));
    transfer->gateway_index = gateway_index;
    transfer->resource = resource;
    transfer->expires_at_ms = JF_NEVER;
    transfer->segments[0] = (jf_segment){transfer->encoded, (uint32_t)length};
}

static bool copy_payload(const jf_sensor *sensor, uint32_t offset, uint32_t length, uint8_t *output) {
    for (const jf_segment *segment = sensor->transfer.segments; length > 0; segment++) {
        if (offset >= segment->length) {
            offset -= segment->length;
            continue;
        }
        uint32_t count = JF_MIN(length, segment->length - offset);
        if (segment->data != NULL) {
            memcpy(output, segment->data + offset, count);
        } else if (!jf_copy_rows(sensor, sensor->transfer.first_row, offset, count, output)) {
            return false;
        }
        output += count;
        length -= count;
        offset = 0;
    }
    return true;
}

static bool has_unsent_blocks(const jf_transfer *transfer) {
    return transfer->total_bytes - transfer->sent_bytes > BLOCK_BYTES;
}

static bool write_request_block(const jf_sensor *sensor, jf_option_writer *writer) {
    const jf_transfer *transfer = &sensor->transfer;
    uint32_t length = JF_MIN(transfer->total_bytes - transfer->sent_bytes, BLOCK_BYTES);
    if (transfer->total_bytes > BLOCK_BYTES) {
        jf_block_option block = {true, has_unsent_blocks(transfer), SIZE_EXPONENT,
                                 transfer->sent_bytes / BLOCK_BYTES};
        jf_write_block_option(writer, JF_OPTION_BLOCK1, block);
        if (block.number == 0) {
            jf_write_uint_option(writer, JF_OPTION_SIZE1, transfer->total_bytes);
        }
    }
    *writer->next++ = JF_COAP_PAYLOAD_MARKER;
    uint8_t *payload = writer->next;
    writer->next += length;
    return copy_payload(sensor, transfer->sent_bytes, length, payload);
}

/* Send the current block of the request, or ask for the next block of the reply. */
static jf_error send_message(jf_sensor *sensor) {
    const jf_transfer *transfer = &sensor->transfer;
    uint8_t *plaintext;
    jf_error error = jf_begin_message(sensor, &plaintext);
    if (error != JF_OK) {
        return error;
    }
    plaintext[0] = JF_COAP_POST;
    jf_option_writer writer = {plaintext + 1, 0};
    jf_write_option(&writer, JF_OPTION_URI_PATH, (jf_bytes){(const uint8_t *)"v1", 2});
    jf_write_option(&writer, JF_OPTION_URI_PATH,
                    (jf_bytes){(const uint8_t *)transfer->resource, strlen(transfer->resource)});
    if (transfer->received_bytes > 0) {
        uint32_t number = (uint32_t)(transfer->received_bytes >> (4 + transfer->reply_size_exponent));
        jf_write_block_option(&writer, JF_OPTION_BLOCK2,
                              (jf_block_option){true, false, transfer->reply_size_exponent, number});
    } else if (!write_request_block(sensor, &writer)) {
        return JF_ERROR_READINGS;
    }
    return jf_send_message(sensor, plaintext, (size_t)(writer.next - plaintext));
}

/* The transfer is active exactly while a message awaits its response. */
static jf_error continue_transfer(jf_sensor *sensor) {
    jf_error error = send_message(sensor);
    sensor->transfer.is_active = error == JF_OK;
    return error;
}

jf_error jf_start_transfer(jf_sensor *sensor) {
    for (size_t index = 0; index < JF_MAX_SEGMENT_COUNT; index++) {
        sensor->transfer.total_bytes += sensor->transfer.segments[index].length;
    }
    jf_reset_exchange(sensor);
    return continue_transfer(sensor);
}

bool jf_handle_transfer_timer(jf_sensor *sensor, jf_reply *reply) {
    *reply = (jf_reply){.error = jf_handle_exchange_timer(sensor)};
    sensor->transfer.is_active = reply->error == JF_OK;
    return !sensor->transfer.is_active;
}

static jf_error classify_code(uint8_t code) {
    if (code == JF_COAP_CONFLICT) {
        return JF_ERROR_JOB_REFUSED;
    }
    if (code == JF_COAP_INCOMPLETE || code == JF_COAP_UNAUTHORIZED || code / 32 == 5) {
        return JF_ERROR_UNAVAILABLE;
    }
    return code / 32 == 4 ? JF_ERROR_INVALID_REQUEST : JF_ERROR_MALFORMED;
}

static jf_error store_reply_block(jf_sensor *sensor, const jf_coap_message *response, jf_reply *reply) {
    jf_transfer *transfer = &sensor->transfer;
    jf_block_option block = response->block2;
    size_t block_bytes = (size_t)16 << block.size_exponent;
    if (block.number * block_bytes != transfer->received_bytes ||
        (block.has_more && response->payload.length != block_bytes)) {
        return JF_ERROR_MALFORMED;
    }
    if (transfer->reply_buffer == NULL) {
        return block.has_more ? JF_ERROR_MALFORMED : JF_OK;
    }
    if (response->payload.length > transfer->reply_capacity - transfer->received_bytes) {
        return JF_ERROR_SLICE_TOO_LARGE;
    }
    jf_write_bytes(transfer->reply_buffer + transfer->received_bytes, response->payload);
    transfer->received_bytes += response->payload.length;
    transfer->reply_size_exponent = block.size_exponent;
    reply->payload = (jf_bytes){transfer->reply_buffer, transfer->received_bytes};
    return block.has_more ? continue_transfer(sensor) : JF_OK;
}

static jf_error handle_response(jf_sensor *sensor, const jf_coap_message *response, jf_reply *reply) {
    jf_transfer *transfer = &sensor->transfer;
    jf_reset_exchange(sensor);
    if (response->code == JF_COAP_CONTINUE && has_unsent_blocks(transfer)) {
        transfer->sent_bytes += BLOCK_BYTES;
        return continue_transfer(sensor);
    }
    if (response->code == JF_COAP_CHANGED && !has_unsent_blocks(transfer)) {
        return store_reply_block(sensor, response, reply);
    }
    return classify_code(response->code);
}

bool jf_handle_transfer_datagram(jf_sensor *sensor, unsigned gateway_index, uint8_t *data, size_t length,
                                 jf_reply *reply) {
    jf_exchange_result result;
    jf_handle_exchange_datagram(sensor, gateway_index, data, length, &result);
    if (result.status == JF_EXCHANGE_WAITING) {
        return false;
    }
    sensor->transfer.is_active = false;
    *reply = (jf_reply){result.error, result.response.code, result.response.payload};
    if (result.status == JF_EXCHANGE_RESEND) {
        reply->error = continue_transfer(sensor);
    } else if (result.status == JF_EXCHANGE_ANSWERED) {
        reply->error = handle_response(sensor, &result.response, reply);
    }
    return !sensor->transfer.is_active;
}
