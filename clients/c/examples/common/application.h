/* What the two examples share: their arguments, readings, gauge, and printed events. */
#ifndef APPLICATION_H
#define APPLICATION_H

#include "joulefed/sensor.h"

#define SLICE_BLOCK_COUNT 4
#define BLOCK_SIZE 256

typedef struct {
    jf_config config;
    char *gateway_addresses[JF_MAX_GATEWAY_COUNT]; /* HOST:PORT */
    const char *state_path;
    uint32_t energy_j;
    uint32_t time_scale;
    uint32_t unix_offset_s; /* From the system's clock to the gateway's. */
} application;

/* Parse NAME=VALUE arguments, which must outlive `app`. On an error, print it and exit. */
void configure_application(application *app, char **arguments, int argument_count);

/* Return a platform without send_datagram, get_random_bytes, read_record and write_record. */
jf_platform create_common_platform(application *app);

#endif
