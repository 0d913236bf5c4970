/* Assertions, and byte strings for tests. */
#ifndef CHECK_H
#define CHECK_H

#include "bytes.h"
#include <stdio.h>

#define CHECK(condition) ((condition) ? (void)0 : fail_check(__FILE__, __LINE__, #condition))
#define CHECK_EQUAL(actual, expected)                                                                        \
    check_equal(__FILE__, __LINE__, #actual, (long long)(actual), (long long)(expected))
#define RUN_TEST(test) (puts(#test), fflush(stdout), test())
#define COUNT_OF(array) (sizeof(array) / sizeof *(array))

void fail_check(const char *file, int line, const char *condition);
void check_equal(const char *file, int line, const char *name, long long actual, long long expected);

/* Both return memory of exactly that length, so that the sanitizer sees any overrun. */
uint8_t *copy_bytes(jf_bytes bytes);
jf_bytes parse_hex(const char *hex); /* Valid until the process exits. */

bool are_equal(jf_bytes first, jf_bytes second);
uint32_t draw_random(uint32_t *state);

#endif
