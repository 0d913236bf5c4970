/* The published vectors: RFC 8613's appendix C, the sensor protocol's, and the disease model's. */
#include "joulefed/disease_model.h"
#include "mock_farm.h"
#include "oscore.h"
#include "training_job.h"
#include "transfer.h"
#include "vectors.h"

#include <math.h>
#include <stdlib.h>
#include <string.h>

#define CHECK_HEX(data, length, hex) CHECK(are_equal((jf_bytes){data, length}, parse_hex(hex)))

static const struct rfc_vector {
    const char *master_salt, *sender_id, *id_context;
    const char *sender_key, *recipient_key, *common_iv;
    const char *option, *ciphertext;
} rfc_vectors[] = {
    /* C.1 and C.4 */
    {"9e7ca92223786340", "", "", "f0910ed7295e6ad4b54fc793154302ff", "ffb14e093c94c9cac9471648b4f98710",
     "4622d4dd6d944168eefb54987c", "0914", "612f1092f1776f1c1668b3825e"},
    /* C.2 and C.5 */
    {"", "00", "", "321b26943253c7ffb6003b0b64d74041", "e57b5635815177cd679ab4bcec9d7dda",
     "be35ae297d2dace910c52e99f9", "091400", "4ed339a5a379b0b8bc731fffb0"},
    /* C.3 and C.6 */
    {"9e7ca92223786340", "", "37cbf3210017a2d3", "af2a1300a5e95788b356336eeecd2b92",
     "e39a0c7c77b43f03b4b39ab9a268699f", "2ca58fb85ff1b81c0b7181b85e", "19140837cbf3210017a2d3",
     "72cd7273fd331ac45cffbe55c3"},
};

static jf_oscore_keys derive_rfc_keys(const struct rfc_vector *vector) {
    jf_oscore_parameters parameters = {parse_hex("0102030405060708090a0b0c0d0e0f10"),
                                       parse_hex(vector->master_salt), parse_hex(vector->sender_id),
                                       parse_hex("01"), parse_hex(vector->id_context)};
    jf_oscore_keys keys;
    CHECK(jf_derive_keys(&parameters, &keys));
    return keys;
}

static void test_keys_and_requests_match_rfc_8613(void) {
    for (const struct rfc_vector *vector = rfc_vectors; vector < rfc_vectors + COUNT_OF(rfc_vectors);
         vector++) {
        jf_oscore_keys keys = derive_rfc_keys(vector);
        CHECK_HEX(keys.sender_key, 16, vector->sender_key);
        CHECK_HEX(keys.recipient_key, 16, vector->recipient_key);
        CHECK_HEX(keys.common_iv, 13, vector->common_iv);

        uint8_t partial_iv[5], value[32], message[13] = {0x01, 0xb3, 't', 'v', '1'};
        jf_nonce_input request = {parse_hex(vector->sender_id), jf_encode_partial_iv(partial_iv, 20)};
        jf_oscore_option option = {request.partial_iv, parse_hex(vector->id_context), true, request.key_id};
        CHECK(are_equal(jf_encode_oscore_option(value, &option), parse_hex(vector->option)));
        CHECK(jf_encrypt_message(&keys, &request, &request, message, 5));
        CHECK_HEX(message, sizeof message, vector->ciphertext);
    }
}

static void test_responses_match_rfc_8613(void) {
    const char *datagrams[] = {
        "64445d1f0000397490ffdbaad1e9a7e7b2a813d3c31524378303cdafae119106",     /* C.7 */
        "64445d1f00003974920100ff4d4c13669384b67354b2b6175ff4b8658c666a6cf88e", /* C.8 */
    };
    jf_oscore_keys keys = derive_rfc_keys(&rfc_vectors[0]);
    jf_nonce_input request = {parse_hex(""), parse_hex("14")};
    for (size_t index = 0; index < COUNT_OF(datagrams); index++) {
        jf_coap_message outer, inner;
        jf_oscore_option option;
        uint8_t data[22];
        CHECK(jf_parse_datagram(parse_hex(datagrams[index]), &outer) &&
              jf_parse_oscore_option(outer.oscore, &option));
        jf_nonce_input nonce = index == 0 ? request : (jf_nonce_input){parse_hex("01"), option.partial_iv};
        jf_write_bytes(data, outer.payload);
        CHECK(jf_decrypt_message(&keys, &request, &nonce, data, 14));
        CHECK(jf_parse_plaintext((jf_bytes){data, 14}, &inner) && inner.code == 2 * 32 + 5);
        CHECK(are_equal(inner.payload, (jf_bytes){(const uint8_t *)"Hello World!", 12}));
        for (size_t bit = 0; bit < 8 * sizeof data; bit++) {
            jf_write_bytes(data, outer.payload);
            data[bit / 8] ^= (uint8_t)(1 << bit % 8);
            CHECK(!jf_decrypt_message(&keys, &request, &nonce, data, 14));
        }
    }
}

static buffer sent;

static bool capture_request(buffer *datagram) {
    sent = *datagram;
    return false;
}

/* The library combines the random bytes with the boot count, 1, and the number of earlier nonces. */
static bool draw_vector_nonce(void *context, uint8_t *output, size_t length) {
    static uint8_t nonce_count;
    (void)context;
    memset(output, 0, length);
    if (length == JF_NONCE_BYTES) {
        jf_write_bytes(output, parse_hex(nonce_count == 0 ? VECTOR_NONCES_R1 : VECTOR_NONCES_R3));
        output[0] ^= 1;
        output[4] ^= nonce_count++;
    }
    return true;
}

static bool exchange_vectors(const char *const *request, const char *const *response, jf_reply *reply) {
    static uint8_t datagram[128];
    jf_coap_message outer;
    CHECK(jf_parse_datagram((jf_bytes){sent.data, sent.length}, &outer));
    CHECK(are_equal(outer.oscore, parse_hex(request[0])) && are_equal(outer.payload, parse_hex(request[1])));
    jf_option_writer writer = {jf_write_header(datagram, JF_COAP_ACK, JF_COAP_CHANGED, outer.id, outer.token),
                               0};
    jf_write_option(&writer, JF_OPTION_OSCORE, parse_hex(response[0]));
    *writer.next++ = JF_COAP_PAYLOAD_MARKER;
    size_t length = (size_t)(jf_write_bytes(writer.next, parse_hex(response[1])) - datagram);
    return jf_handle_transfer_datagram(&farm.sensor, 0, datagram, length, reply);
}

#define REKEYING(name)                                                                                       \
    (const char *[]) {                                                                                       \
        VECTOR_REKEYING_##name##_OSCORE_OPTION, VECTOR_REKEYING_##name##_CIPHERTEXT                          \
    }

static void test_negotiation_matches_the_protocol_vectors(void) {
    jf_reply reply;
    reset_farm(1, 0, JF_MODE_SIT_OUT);
    farm.platform.get_random_bytes = draw_vector_nonce;
    farm.filter_request = capture_request;
    CHECK_EQUAL(boot_sensor(), JF_OK);
    jf_write_bytes(farm.sensor.transfer.encoded, parse_hex(VECTOR_MESSAGES_STATUS_REQUEST_HEX));
    jf_prepare_transfer(&farm.sensor, 0, "status", 2);
    CHECK_EQUAL(jf_start_transfer(&farm.sensor), JF_OK);
    CHECK(!exchange_vectors(REKEYING(REQUEST_1), REKEYING(RESPONSE_1), &reply));
    CHECK(exchange_vectors(REKEYING(REQUEST_2), REKEYING(RESPONSE_2), &reply));
    CHECK(reply.error == JF_OK && are_equal(reply.payload, parse_hex("83010060")));
}

static void replace_check_in_reply(buffer *plaintext) {
    if (farm.event_counts[JF_EVENT_CHECKED_IN] == 0) {
        uint8_t *end =
            jf_write_bytes(plaintext->data + 2, parse_hex(VECTOR_MESSAGES_CHECK_IN_REPLY_INCREMENTAL_HEX));
        plaintext->length = (size_t)(end - plaintext->data);
    }
}

static void test_published_check_in_reply_starts_its_job(void) {
    reset_farm(1, 25, JF_MODE_SIT_OUT);
    farm.edit_plaintext = replace_check_in_reply;
    boot_sensor();
    run_until(1000);
    CHECK_EQUAL(farm.events[JF_EVENT_CHECKED_IN].unix_time_s, 1750090000);
    CHECK(farm.events[JF_EVENT_JOB_STARTED].round_id == 1 &&
          farm.events[JF_EVENT_JOB_STARTED].mode == JF_MODE_OFFLOAD);
    CHECK(farm.wait.until_ms >= 890500 && farm.wait.until_ms <= 921000);
}

static bool read_encoded_row(void *context, uint32_t index, jf_row *row) {
    const uint8_t *encoded = ((const jf_bytes *)context)->data + 8 + ROW_BYTES * index;
    *row = (jf_row){jf_read_le32(encoded), {jf_read_float(encoded + 4), jf_read_float(encoded + 8)}};
    return true;
}

static void test_training_matches_the_model_vectors(void) {
    static const struct training_vector {
        const char *name, *values, *readings, *observations, *trained_values;
        uint32_t block_size;
        int32_t example_count;
    } vectors[] = {TRAINING_VECTORS};
    for (const struct training_vector *vector = vectors; vector < vectors + COUNT_OF(vectors); vector++) {
        jf_bytes served = parse_hex(vector->values), trained = parse_hex(vector->trained_values);
        jf_bytes readings = parse_hex(vector->readings), observations = parse_hex(vector->observations);
        size_t value_count = served.length / 4;
        jf_platform platform = {.context = &readings, .read_row = read_encoded_row};
        jf_training_job job = {
            .platform = &platform,
            .rows = {0, jf_read_le32(readings.data + 4)},
            .block_count = (uint32_t)value_count / vector->block_size,
            .block_size = vector->block_size,
            .values = malloc(served.length),
            .observation_count = (uint32_t)observations.length / 8,
            .encoded_observations = observations.data,
        };
        for (size_t index = 0; index < value_count; index++) {
            job.values[index] = jf_read_float(served.data + 4 * index);
        }
        CHECK_EQUAL(jf_create_disease_model(NULL, 0).train_slice(NULL, &job), vector->example_count);
        float max_error = 0;
        for (size_t index = 0; vector->example_count > 0 && index < value_count; index++) {
            float error = fabsf(jf_read_float(served.data + 4 * index) + job.values[index] -
                                jf_read_float(trained.data + 4 * index));
            CHECK(error <= 1e-5f);
            max_error = fmaxf(max_error, error);
        }
        printf("  %s: largest error %.1e\n", vector->name, max_error);
        free(job.values);
    }
}

static void test_checksum_matches_the_protocol_vectors(void) {
    const char *trainer = "joulefed.learning.disease:create_trainer";
    CHECK_EQUAL(jf_update_crc32(0, (const uint8_t *)trainer, strlen(trainer)),
                jf_create_disease_model(NULL, 0).trainer_id);
}

int main(void) {
    RUN_TEST(test_keys_and_requests_match_rfc_8613);
    RUN_TEST(test_responses_match_rfc_8613);
    RUN_TEST(test_negotiation_matches_the_protocol_vectors);
    RUN_TEST(test_published_check_in_reply_starts_its_job);
    RUN_TEST(test_training_matches_the_model_vectors);
    RUN_TEST(test_checksum_matches_the_protocol_vectors);
}
