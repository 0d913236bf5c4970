#include "application.h"

#include "joulefed/disease_model.h"
#include "weather.h"
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define GOODPUT_BPS 1000000
#define USAGE                                                                                                \
    "usage: sensor id=ID secret_file=FILE state_file=FILE gateway=ID@HOST:PORT... [energy_j=N] "             \
    "[train_j=N] [tx_power_w=N] [raw_bytes=N] [block_count=N] [time_scale=N]"

static float slice_buffer[JF_SLICE_BUFFER_LENGTH(SLICE_BLOCK_COUNT, BLOCK_SIZE)];

static void exit_with_usage(const char *name, const char *problem) {
    fprintf(stderr, "error: %s %s\n%s\n", name, problem, USAGE);
    exit(2);
}

static uint32_t parse_number(const char *name, const char *value) {
    char *end;
    unsigned long number = strtoul(value, &end, 10);
    if (end == value || *end != '\0' || number < 1 || number > INT32_MAX) {
        exit_with_usage(name, "is not an integer from 1 to 2147483647");
    }
    return (uint32_t)number;
}

static void read_secret(const char *path, uint8_t *secret) {
    uint8_t content[JF_SECRET_BYTES + 1];
    int file = open(path, O_RDONLY);
    if (file < 0 || read(file, content, sizeof content) != JF_SECRET_BYTES) {
        exit_with_usage("secret_file", "is not a readable file of 16 bytes");
    }
    close(file);
    memcpy(secret, content, JF_SECRET_BYTES);
}

static void add_gateway(application *app, char *value) {
    char *separator = strrchr(value, '@');
    if (separator == NULL || app->config.gateway_count == JF_MAX_GATEWAY_COUNT) {
        exit_with_usage("gateway", "has no @, or is repeated more than JF_MAX_GATEWAY_COUNT times");
        return;
    }
    *separator = '\0';
    app->gateway_addresses[app->config.gateway_count] = separator + 1;
    app->config.gateway_ids[app->config.gateway_count++] = value;
}

static void set_argument(application *app, const char *name, char *value, const char **secret_path) {
    jf_config *config = &app->config;
    if (strcmp(name, "id") == 0) {
        config->sensor_id = value;
    } else if (strcmp(name, "secret_file") == 0) {
        *secret_path = value;
    } else if (strcmp(name, "state_file") == 0) {
        app->state_path = value;
    } else if (strcmp(name, "gateway") == 0) {
        add_gateway(app, value);
    } else if (strcmp(name, "energy_j") == 0) {
        app->energy_j = parse_number(name, value);
    } else if (strcmp(name, "train_j") == 0) {
        config->profile.train_j = (float)parse_number(name, value);
    } else if (strcmp(name, "tx_power_w") == 0) {
        config->profile.tx_power_w = (float)parse_number(name, value);
    } else if (strcmp(name, "raw_bytes") == 0) {
        config->profile.raw_bytes = parse_number(name, value);
    } else if (strcmp(name, "block_count") == 0) {
        config->model.block_count = parse_number(name, value);
    } else if (strcmp(name, "time_scale") == 0) {
        app->time_scale = parse_number(name, value);
    } else {
        exit_with_usage(name, "is unknown");
    }
}

void configure_application(application *app, char **arguments, int argument_count) {
    const char *secret_path = NULL;
    app->energy_j = 20;
    app->time_scale = 1;
    app->config.model = jf_create_disease_model(slice_buffer, sizeof slice_buffer / sizeof *slice_buffer);
    /* The defaults of `joulefed sensor run`. Measure those of a real device. */
    app->config.profile = (jf_profile){
        .train_j = 2,
        .train_s = 1,
        .tx_power_w = 0.66f,
        .rx_power_w = 0.115f,
        .idle_power_w = 0.3f / 900,
        .message_j = 0.005f,
        .storage_j = 20,
        .raw_bytes = 96000,
        .slice_bytes = SLICE_BLOCK_COUNT * BLOCK_SIZE * sizeof(float),
    };
    for (int index = 0; index < argument_count; index++) {
        char *separator = strchr(arguments[index], '=');
        if (separator == NULL) {
            exit_with_usage(arguments[index], "is not NAME=VALUE");
            return;
        }
        *separator = '\0';
        set_argument(app, arguments[index], separator + 1, &secret_path);
    }
    if (!app->config.sensor_id || !secret_path || !app->state_path || app->config.gateway_count == 0) {
        exit_with_usage("each of id, secret_file, state_file and gateway", "is required");
        return;
    }
    read_secret(secret_path, app->config.secret);
}

static uint32_t get_goodput_bps(void *context, unsigned gateway_index) {
    (void)context;
    (void)gateway_index;
    return GOODPUT_BPS;
}

static float measure_energy(void *context) {
    const application *app = context;
    return (float)app->energy_j;
}

static jf_row_range get_row_range(void *context) {
    const application *app = context;
    uint32_t unix_s = (uint32_t)time(NULL) + app->unix_offset_s;
    return (jf_row_range){0, unix_s / WEATHER_INTERVAL_S + 1};
}

static bool read_row(void *context, uint32_t index, jf_row *row) {
    (void)context;
    *row = compute_weather_row(index);
    return true;
}

static void handle_event(void *context, const jf_event *event) {
    static const char *const names[] = {"checked_in", "job_started", "job_ended", "job_status",
                                        "request_failed"};
    application *app = context;
    if (event->type == JF_EVENT_CHECKED_IN) {
        app->unix_offset_s = event->unix_time_s - (uint32_t)time(NULL);
    }
    /* A small printf has no 64-bit conversion. */
    printf("%s gateway=%u round=0x%lx%08lx mode=%d reason=%u state=%u error=%d code=%u\n", names[event->type],
           event->gateway_index, (unsigned long)(event->round_id >> 32),
           (unsigned long)(uint32_t)event->round_id, (int)event->mode, (unsigned)event->reason,
           (unsigned)event->job_state, (int)event->error, (unsigned)event->response_code);
    fflush(stdout);
}

jf_platform create_common_platform(application *app) {
    return (jf_platform){
        .context = app,
        .get_goodput_bps = get_goodput_bps,
        .measure_energy = measure_energy,
        .get_row_range = get_row_range,
        .read_row = read_row,
        .handle_event = handle_event,
    };
}
