/* A short, seeded run of the fuzz target that needs no libFuzzer. `make fuzz` is the coverage-guided one. */
#include "check.h"
#include "fuzz_target.h"

#include <stdlib.h>

#define INPUT_COUNT 8000
#define MAX_INPUT_BYTES 128

int main(void) {
    uint32_t random_state = 1;
    for (unsigned count = 0; count < INPUT_COUNT; count++) {
        uint8_t bytes[MAX_INPUT_BYTES];
        size_t length = 1 + draw_random(&random_state) % MAX_INPUT_BYTES;
        for (size_t index = 0; index < length; index++) {
            bytes[index] = (uint8_t)draw_random(&random_state);
        }
        uint8_t *input = copy_bytes((jf_bytes){bytes, length});
        LLVMFuzzerTestOneInput(input, length);
        free(input);
    }
}
