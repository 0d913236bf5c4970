#include "mock_farm.h"
#include "oscore.h"
#include "training_job.h"
#include "vectors.h"

#include <math.h>

static void test_malformed_datagrams_are_refused(void) {
    const char *datagrams[] = {
        "",
        "604500",
        "a0450001",                   /* Another version. */
        "69450001000000000000000000", /* A token of 9 bytes. */
        "6445000100",
        "6000000190", /* An empty message with an option. */
        "60450001ff",
        "60450001f0",
        "604500010f",
        "60450001d0",
        "60450001e000",
        "604500019200",
        "6045000110",     /* If-Match is critical. */
        "604500019000",   /* Two OSCORE options. */
        "60450001d10a07", /* BERT */
        "60450001d40a00000000",
        "60450001e0ffffe0ffff",
    };
    jf_coap_message message;
    for (size_t index = 0; index < COUNT_OF(datagrams); index++) {
        CHECK(!jf_parse_datagram(parse_hex(datagrams[index]), &message));
    }
}

static void test_unknown_elective_options_are_skipped(void) {
    jf_coap_message message;
    CHECK(jf_parse_plaintext(parse_hex("44c13cb2012ee100f201ff07"), &message));
    CHECK(message.block2.number == 18 && message.block2.has_more && message.block2.size_exponent == 6);
    CHECK(are_equal(message.payload, parse_hex("07")));
}

static void test_malformed_oscore_options_are_refused(void) {
    const char *values[] = {"01", "06000000000000", "20", "10", "1002aa", "0100ff", "1100"};
    jf_oscore_option option;
    for (size_t index = 0; index < COUNT_OF(values); index++) {
        CHECK(!jf_parse_oscore_option(parse_hex(values[index]), &option));
    }
}

static jf_error parse_slice(const char *hex, uint32_t block_size, jf_training_job *job) {
    static float slice_buffer[64];
    jf_model model = {.block_count = 4, .block_size = block_size, .slice_buffer = slice_buffer};
    jf_bytes reply = parse_hex(hex);
    uint64_t version;
    jf_write_bytes((uint8_t *)slice_buffer, reply);
    return jf_parse_slice(&model, reply.length, &version, job);
}

static void test_published_slice_is_parsed(void) {
    jf_training_job job;
    CHECK_EQUAL(parse_slice(VECTOR_MESSAGES_SLICE_REPLY_HEX, 4, &job), JF_OK);
    CHECK(job.block_count == 2 && jf_get_block_index(&job, 1) == 2 && job.observation_count == 1);
    CHECK(jf_get_observation(&job, 0).unix_s == 1750086400 && jf_get_observation(&job, 0).value == 1);
}

static void test_hyperparameters_of_each_type_are_found(void) {
    jf_training_job job;
    jf_hyperparameter value = {.number = 7};
    CHECK_EQUAL(parse_slice(VECTOR_MESSAGES_SLICE_REPLY_HEX, 4, &job), JF_OK);
    CHECK(!jf_find_hyperparameter(&job, "rate", &value));
    CHECK_EQUAL(parse_slice("850044000000004400000000480000000000000000a46462696173f5646c6f737365687562657264"
                            "72617465fb3f947ae147ae147b6573746570733b0000000100000000",
                            1, &job),
                JF_OK);
    CHECK(!jf_find_hyperparameter(&job, "rat", &value) && value.number == 7);
    CHECK(jf_find_hyperparameter(&job, "rate", &value) && value.number == 0.02 && value.text == NULL);
    CHECK(jf_find_hyperparameter(&job, "steps", &value) && value.number == -4294967297);
    CHECK(jf_find_hyperparameter(&job, "bias", &value) && value.number == 1);
    CHECK(jf_find_hyperparameter(&job, "loss", &value));
    CHECK(are_equal((jf_bytes){(const uint8_t *)value.text, value.text_length}, parse_hex("6875626572")));
}

static void test_inconsistent_slices_are_refused(void) {
    const char *replies[] = {
        "8400404040",                                 /* No blocks. */
        "840044000000004040",                         /* No values. */
        "84004404000000440000000040",                 /* A block beyond the model. */
        "840048010000000100000048000000000000000040", /* A repeated block. */
        "8400440000000044000000004100",               /* A partial observation. */
        "84004400000000440000000048000000000000c07f", /* A label of NaN. */
    };
    jf_training_job job;
    CHECK_EQUAL(parse_slice("84004403000000440000000040", 1, &job), JF_OK);
    for (size_t index = 0; index < COUNT_OF(replies); index++) {
        CHECK_EQUAL(parse_slice(replies[index], 1, &job), JF_ERROR_MALFORMED);
    }
}

static void test_extreme_numbers_are_clamped(void) {
    const struct {
        double seconds;
        uint32_t expected_ms;
    } delays[] = {{NAN, 0}, {-1, 0}, {0.0001, 1}, {1.5, 1500}, {1e300, 2073600000}};
    for (size_t index = 0; index < COUNT_OF(delays); index++) {
        struct real_r real = {.Float = delays[index].seconds, .real_choice = real_float_c};
        CHECK_EQUAL(jf_decode_delay(&real), delays[index].expected_ms);
    }
    CHECK(jf_encode_quantity(NAN).Int == 0 && jf_encode_quantity(-3).Int == 0);
    CHECK(jf_encode_quantity(INFINITY).Float <= 1e12);
}

int main(void) {
    RUN_TEST(test_malformed_datagrams_are_refused);
    RUN_TEST(test_unknown_elective_options_are_skipped);
    RUN_TEST(test_malformed_oscore_options_are_refused);
    RUN_TEST(test_published_slice_is_parsed);
    RUN_TEST(test_hyperparameters_of_each_type_are_found);
    RUN_TEST(test_inconsistent_slices_are_refused);
    RUN_TEST(test_extreme_numbers_are_clamped);
}
