/* A sensor on QEMU's Cortex-M4 board mps2-an386, without an operating system. run_qemu.py starts it.
 *
 * The board has neither writable flash nor a random source, so both are the host's files, through
 * semihosting. Before each event it prints the instructions that the library has executed since the last one.
 */
#include "application.h"
#include "board.h"

#include <fcntl.h>
#include <mbedtls/memory_buffer_alloc.h>
#include <semihost.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define INSTRUCTIONS_PER_TICK (1000000 / BOARD_TICKS_PER_MS) /* With `-icount shift=0`, each takes 1 ns. */
#define CALIBRATION_LOOP_COUNT 500000                        /* Of two instructions. */
#define MAX_ARGUMENT_COUNT 16

static application app;
static jf_sensor sensor;
static jf_platform common_platform;
static int32_t (*train_slice)(void *context, const jf_training_job *job);
static uint8_t frame[1 + JF_MAX_DATAGRAM_BYTES];
static uint64_t crypto_arena[64];
static int state_file;
static int random_file;
static uint64_t library_ticks; /* While the counter runs, this is relative to the clock. */

static void resume_counter(void) {
    library_ticks -= get_ticks();
}

static void pause_counter(void) {
    library_ticks += get_ticks();
}

static void print_measurement(const char *name, uint64_t ticks) {
    printf("%s instructions=%lu stack_bytes=%u\n", name, (unsigned long)(ticks * INSTRUCTIONS_PER_TICK),
           (unsigned)measure_stack_bytes());
}

static void calibrate_counter(void) {
    uint32_t count = CALIBRATION_LOOP_COUNT;
    uint64_t start_ticks = get_ticks();
    __asm__ volatile("1: subs %0, #1\n bne 1b" : "+r"(count) : : "cc");
    print_measurement("calibration", get_ticks() - start_ticks);
}

static void send_datagram(void *context, unsigned gateway_index, const uint8_t *data, size_t length) {
    (void)context;
    pause_counter();
    send_frame(gateway_index, data, length);
    resume_counter();
}

static bool get_random_bytes(void *context, uint8_t *output, size_t length) {
    (void)context;
    return read(random_file, output, length) == (ssize_t)length;
}

static bool read_record(void *context, unsigned slot, uint8_t *record) {
    (void)context;
    memset(record, 0, JF_RECORD_BYTES);
    return sys_semihost_seek(state_file, slot * JF_RECORD_BYTES) == 0 &&
           sys_semihost_read(state_file, record, JF_RECORD_BYTES) <= JF_RECORD_BYTES;
}

static bool write_record(void *context, unsigned slot, const uint8_t *record) {
    (void)context;
    return sys_semihost_seek(state_file, slot * JF_RECORD_BYTES) == 0 &&
           sys_semihost_write(state_file, record, JF_RECORD_BYTES) == 0;
}

static void handle_event(void *context, const jf_event *event) {
    pause_counter();
    if (event->type != JF_EVENT_JOB_STATUS) { /* That one is part of a check-in. */
        print_measurement("library", library_ticks);
        library_ticks = 0;
    }
    common_platform.handle_event(context, event);
    resume_counter();
}

static int32_t measure_training(void *context, const jf_training_job *job) {
    uint64_t start_ticks = get_ticks();
    int32_t example_count = train_slice(context, job);
    uint64_t training_ticks = get_ticks() - start_ticks;
    pause_counter();
    printf("trained blocks=%u examples=%d\n", (unsigned)job->block_count, (int)example_count);
    print_measurement("training", training_ticks);
    resume_counter();
    return example_count;
}

static void read_arguments(void) {
    static char command_line[256];
    char *arguments[MAX_ARGUMENT_COUNT];
    int count = 0;
    sys_semihost_get_cmdline(command_line, sizeof command_line);
    for (char *word = strtok(command_line, " "); word && count < MAX_ARGUMENT_COUNT;
         word = strtok(NULL, " ")) {
        arguments[count++] = word;
    }
    configure_application(&app, arguments, count);
}

static uint64_t get_time_ms(void) {
    return get_ticks() * app.time_scale / BOARD_TICKS_PER_MS;
}

static void run_sensor(void) {
    for (;;) {
        resume_counter();
        jf_wait wait = jf_run_sensor(&sensor, get_time_ms());
        pause_counter();
        size_t length =
            receive_frame(frame, sizeof frame, wait.until_ms * BOARD_TICKS_PER_MS / app.time_scale + 1);
        if (length > 0 && wait.is_listening) {
            resume_counter();
            jf_receive_datagram(&sensor, frame[0], frame + 1, length - 1, get_time_ms());
            pause_counter();
        }
    }
}

int main(void) {
    fill_unused_stack();
    initialize_board();
    mbedtls_memory_buffer_alloc_init((unsigned char *)crypto_arena, sizeof crypto_arena);
    read_arguments();
    calibrate_counter();
    sys_semihost_close(sys_semihost_open(app.state_path, SH_OPEN_A_B)); /* Creates it. */
    state_file = sys_semihost_open(app.state_path, SH_OPEN_R_PLUS_B);
    random_file = open("/dev/urandom", O_RDONLY);
    train_slice = app.config.model.train_slice;
    app.config.model.train_slice = measure_training;
    common_platform = create_common_platform(&app);
    jf_platform platform = common_platform;
    platform.send_datagram = send_datagram;
    platform.get_random_bytes = get_random_bytes;
    platform.read_record = read_record;
    platform.write_record = write_record;
    platform.handle_event = handle_event;

    jf_error error = jf_start_sensor(&sensor, &app.config, &platform);
    if (error != JF_OK) {
        fprintf(stderr, "error: jf_start_sensor returned jf_error %d\n", (int)error);
        return 1;
    }
    run_sensor();
}
