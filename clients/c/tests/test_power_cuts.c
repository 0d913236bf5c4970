/* A power cut in each write and at each message of three rounds, in which the gateway is replaced.
 *
 * The gateway offers the same job again after the reboot, and checks the invariants that mock_farm.h lists.
 */
#include "mock_farm.h"

#include <string.h>

#define WRITE_COUNT 5 /* A boot, three jobs and a key generation. */

typedef enum {
    REST_OLD,
    REST_ERASED,
    TEAR_COUNT
} tear;

static struct {
    unsigned write_number; /* From 1. */
    unsigned repeat_count; /* Of the following writes that are also cut. */
    size_t written_bytes;
    tear rest;
    unsigned datagram_number;
    unsigned count;
} cut;

static void cut_power(void) {
    cut.count++;
    longjmp(farm.power_cut, 1);
}

static void tear_write(unsigned slot, const uint8_t *record) {
    if (farm.write_count >= cut.write_number && farm.write_count <= cut.write_number + cut.repeat_count) {
        if (cut.rest == REST_ERASED) {
            memset(farm.slots[slot], 0xff, JF_RECORD_BYTES);
        }
        memcpy(farm.slots[slot], record, cut.written_bytes);
        cut_power();
    }
}

static bool cut_before_response(buffer *datagram) {
    (void)datagram;
    if (farm.transmission_count == cut.datagram_number) {
        cut_power();
    }
    return true;
}

static void run_rounds(void) {
    reset_farm(1, 48, JF_MODE_OFFLOAD);
    farm.config.model.block_size = 4;
    farm.before_write = tear_write;
    farm.filter_response = cut_before_response;
    cut.count = 0;
    setjmp(farm.power_cut);
    CHECK_EQUAL(boot_sensor(), JF_OK);
    run_until_round(1);
    farm.mode = JF_MODE_LOCAL;
    farm.gateways[0].key_generation = 1;
    run_until_round(3);
}

static void check_recovery(unsigned expected_cut_count) {
    CHECK_EQUAL(cut.count, expected_cut_count);
    CHECK(farm.upload_count >= 2);
    farm.before_write = NULL;
    farm.filter_response = NULL;
    CHECK_EQUAL(boot_sensor(), JF_OK);
    run_until_round(4);
    CHECK(farm.upload_counts[0] <= 1 && farm.upload_counts[1] <= 1 && farm.upload_counts[2] <= 1);
    CHECK_EQUAL(farm.upload_counts[3], 1);
}

static void test_cut_after_each_byte_of_each_write(void) {
    unsigned run_count = 0;
    run_rounds();
    CHECK(farm.write_count == WRITE_COUNT && farm.upload_count == 3);
    for (cut.write_number = 1; cut.write_number <= WRITE_COUNT; cut.write_number++) {
        for (cut.written_bytes = 0; cut.written_bytes <= JF_RECORD_BYTES; cut.written_bytes++) {
            for (cut.rest = REST_OLD; cut.rest < TEAR_COUNT; cut.rest++) {
                for (cut.repeat_count = 0; cut.repeat_count <= 2; cut.repeat_count += 2, run_count++) {
                    run_rounds();
                    check_recovery(1 + cut.repeat_count);
                }
            }
        }
    }
    printf("  %u runs\n", run_count);
}

static void test_cut_at_each_message(void) {
    memset(&cut, 0, sizeof cut);
    run_rounds();
    unsigned datagram_count = farm.transmission_count;
    for (cut.datagram_number = 1; cut.datagram_number <= datagram_count; cut.datagram_number++) {
        run_rounds();
        check_recovery(1);
    }
    printf("  %u runs\n", datagram_count);
}

int main(void) {
    RUN_TEST(test_cut_after_each_byte_of_each_write);
    RUN_TEST(test_cut_at_each_message);
}
