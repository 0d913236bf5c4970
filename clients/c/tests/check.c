#include "check.h"

#include <stdlib.h>
#include <string.h>

void fail_check(const char *file, int line, const char *condition) {
    fprintf(stderr, "%s:%d: expected %s\n", file, line, condition);
    abort();
}

void check_equal(const char *file, int line, const char *name, long long actual, long long expected) {
    if (actual != expected) {
        fprintf(stderr, "%s:%d: %s is %lld, expected %lld\n", file, line, name, actual, expected);
        abort();
    }
}

uint8_t *copy_bytes(jf_bytes bytes) {
    uint8_t *copy = malloc(bytes.length);
    jf_write_bytes(copy, bytes);
    return copy;
}

jf_bytes parse_hex(const char *hex) {
    static uint8_t *volatile allocations[512]; /* They stay reachable for the leak checker. */
    static size_t allocation_count;
    size_t length = strlen(hex) / 2;
    uint8_t *bytes = malloc(length);
    allocations[allocation_count++ % COUNT_OF(allocations)] = bytes;
    for (size_t index = 0; index < length; index++) {
        char digits[] = {hex[2 * index], hex[2 * index + 1], '\0'};
        bytes[index] = (uint8_t)strtoul(digits, NULL, 16);
    }
    return (jf_bytes){bytes, length};
}

bool are_equal(jf_bytes first, jf_bytes second) {
    return first.length == second.length &&
           (first.length == 0 || memcmp(first.data, second.data, first.length) == 0);
}

uint32_t draw_random(uint32_t *state) {
    *state = *state * 1664525u + 1013904223u;
    return (*state ^ *state >> 16) * 0x45d9f3bu >> 8;
}
