/* The input goes to each parser directly, or directs how a gateway's responses are corrupted during two
 * rounds.
 *
 * Inner messages are corrupted before their encryption, since no fuzzer finds a valid tag.
 */
#include "fuzz_target.h"

#include "mock_farm.h"
#include "oscore.h"
#include "training_job.h"

#include <stdlib.h>
#include <string.h>

enum {
    KEEP,
    DROP,
    FLIP_BYTE,
    TRUNCATE,
    REPLACE_TAIL,
    EDIT_COUNT
};

static jf_bytes input;

static uint8_t take_byte(void) {
    if (input.length == 0) {
        return 0;
    }
    input.length--;
    return *input.data++;
}

static bool edit_message(buffer *message) {
    uint8_t edit = take_byte() % 16;
    if (edit == KEEP || edit >= EDIT_COUNT) {
        return true;
    }
    size_t offset = take_byte() % message->length;
    if (edit == FLIP_BYTE) {
        message->data[offset] ^= take_byte();
    } else if (edit != DROP) {
        size_t length = edit == REPLACE_TAIL ? take_byte() : 0;
        for (message->length = offset; message->length < offset + length; message->length++) {
            message->data[message->length] = take_byte();
        }
    }
    return edit != DROP;
}

static void edit_plaintext(buffer *plaintext) {
    edit_message(plaintext);
}

static void fuzz_rounds(uint8_t options) {
    reset_farm(1 + (options & 1), 100, options & 2 ? JF_MODE_LOCAL : JF_MODE_OFFLOAD);
    farm.config.model.block_size = 4;
    farm.slice_size_exponent = options & 4 ? 6 : 3;
    farm.gateways[0].key_generation = options >> 3 & 1;
    farm.job_gateway_id = farm.config.gateway_ids[options >> 4 & options & 1];
    farm.filter_response = edit_message;
    farm.edit_plaintext = edit_plaintext;
    CHECK_EQUAL(boot_sensor(), JF_OK);
    run_until_round(2);
}

static void check_within_input(jf_bytes part) {
    CHECK(part.length == 0 ||
          (part.data >= input.data && part.data + part.length <= input.data + input.length));
}

static void fuzz_messages(void) {
    jf_coap_message message;
    jf_oscore_option option;
    if (jf_parse_datagram(input, &message) || jf_parse_plaintext(input, &message)) {
        check_within_input(message.token);
        check_within_input(message.oscore);
        check_within_input(message.payload);
    }
    if (jf_parse_oscore_option(input, &option)) {
        check_within_input(option.partial_iv);
        check_within_input(option.kid_context);
        check_within_input(option.key_id);
    }
}

static void fuzz_slice(uint8_t block_size) {
    uint64_t version;
    jf_training_job job;
    reset_farm(1, 100, JF_MODE_LOCAL);
    farm.config.model.block_size = block_size;
    farm.config.model.slice_buffer = (float *)copy_bytes(input);
    if (jf_parse_slice(&farm.config.model, input.length, &version, &job) == JF_OK) {
        jf_find_hyperparameter(&job, "a", &(jf_hyperparameter){0});
        job.platform = &farm.platform;
        job.rows = farm.rows;
        CHECK(farm.config.model.train_slice(NULL, &job) <= (int32_t)job.observation_count);
    }
    free(farm.config.model.slice_buffer);
}

static void fuzz_records(void) {
    reset_farm(3, 0, JF_MODE_SIT_OUT);
    for (unsigned slot = 0; slot < 2; slot++) {
        memcpy(farm.slots[slot], "JFS1", 4);
        for (size_t index = 4; index < JF_RECORD_BYTES; index++) {
            farm.slots[slot][index] = take_byte();
        }
        jf_write_le32(farm.slots[slot] + JF_RECORD_BYTES - 4,
                      jf_update_crc32(0, farm.slots[slot], JF_RECORD_BYTES - 4));
    }
    CHECK_EQUAL(boot_sensor(), JF_OK);
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t length) {
    input = (jf_bytes){data, length};
    uint8_t selector = take_byte();
    if (selector % 4 == 0) {
        fuzz_messages();
    } else if (selector % 4 == 1) {
        fuzz_slice(1 + selector / 4 % 8);
    } else if (selector % 4 == 2) {
        fuzz_records();
    } else {
        fuzz_rounds(selector / 4);
    }
    return 0;
}
