/* A sensor on Linux: one UDP socket per gateway, and its two records in a file. */
#define _DEFAULT_SOURCE
#include "application.h"

#include <fcntl.h>
#include <libgen.h>
#include <limits.h>
#include <netdb.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#define SLOT_BYTES 4096 /* A torn write then affects only one slot. */

static struct pollfd sockets[JF_MAX_GATEWAY_COUNT];
static int state_file;

static void exit_with_error(const char *subject) {
    perror(subject);
    exit(1);
}

static int connect_socket(char *address) {
    struct addrinfo hints = {.ai_socktype = SOCK_DGRAM};
    struct addrinfo *found;
    char *separator = strrchr(address, ':');
    if (separator != NULL) {
        *separator = '\0';
    }
    int result = getaddrinfo(address, separator != NULL ? separator + 1 : "5683", &hints, &found);
    if (result != 0) {
        fprintf(stderr, "%s: %s\n", address, gai_strerror(result));
        exit(1);
    }
    int descriptor = socket(found->ai_family, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    if (descriptor < 0 || connect(descriptor, found->ai_addr, found->ai_addrlen) != 0) {
        exit_with_error(address);
    }
    freeaddrinfo(found);
    return descriptor;
}

/* A new file is durable only with its directory. */
static int open_state_file(const char *path) {
    char copy[PATH_MAX];
    snprintf(copy, sizeof copy, "%s", path);
    int file = open(path, O_RDWR | O_CREAT, 0600);
    int directory = open(dirname(copy), O_RDONLY);
    if (file < 0 || directory < 0 || fsync(directory) != 0) {
        exit_with_error(path);
    }
    close(directory);
    return file;
}

static void send_datagram(void *context, unsigned gateway_index, const uint8_t *data, size_t length) {
    (void)context;
    send(sockets[gateway_index].fd, data, length, 0);
}

static bool get_random_bytes(void *context, uint8_t *output, size_t length) {
    (void)context;
    return getrandom(output, length, 0) == (ssize_t)length;
}

static bool read_record(void *context, unsigned slot, uint8_t *record) {
    (void)context;
    memset(record, 0, JF_RECORD_BYTES);
    return pread(state_file, record, JF_RECORD_BYTES, (off_t)slot * SLOT_BYTES) >= 0;
}

static bool write_record(void *context, unsigned slot, const uint8_t *record) {
    (void)context;
    return pwrite(state_file, record, JF_RECORD_BYTES, (off_t)slot * SLOT_BYTES) == JF_RECORD_BYTES &&
           fsync(state_file) == 0;
}

static uint64_t get_time_ms(const application *app) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return (uint64_t)now.tv_sec * 1000 * app->time_scale + (uint64_t)now.tv_nsec * app->time_scale / 1000000;
}

static void wait_for_datagrams(const application *app, uint64_t until_ms) {
    uint64_t now_ms = get_time_ms(app);
    uint64_t timeout_ms = until_ms > now_ms ? (until_ms - now_ms - 1) / app->time_scale + 1 : 0;
    poll(sockets, app->config.gateway_count, timeout_ms < INT_MAX ? (int)timeout_ms : INT_MAX);
}

int main(int argument_count, char **arguments) {
    static application app;
    static jf_sensor sensor;
    configure_application(&app, arguments + 1, argument_count - 1);
    state_file = open_state_file(app.state_path);
    for (unsigned index = 0; index < app.config.gateway_count; index++) {
        sockets[index] =
            (struct pollfd){.fd = connect_socket(app.gateway_addresses[index]), .events = POLLIN};
    }
    jf_platform platform = create_common_platform(&app);
    platform.send_datagram = send_datagram;
    platform.get_random_bytes = get_random_bytes;
    platform.read_record = read_record;
    platform.write_record = write_record;

    jf_error error = jf_start_sensor(&sensor, &app.config, &platform);
    if (error != JF_OK) {
        fprintf(stderr, "error: jf_start_sensor returned jf_error %d\n", (int)error);
        return 1;
    }
    for (;;) {
        wait_for_datagrams(&app, jf_run_sensor(&sensor, get_time_ms(&app)).until_ms);
        for (unsigned index = 0; index < app.config.gateway_count; index++) {
            uint8_t datagram[JF_MAX_DATAGRAM_BYTES];
            ssize_t length = recv(sockets[index].fd, datagram, sizeof datagram, 0);
            if (length > 0) {
                jf_receive_datagram(&sensor, index, datagram, (size_t)length, get_time_ms(&app));
            }
        }
    }
}
