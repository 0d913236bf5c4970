#include "weather.h"

#define ROWS_PER_DAY (86400 / WEATHER_INTERVAL_S)

/* Rises from 0 to 1 and falls again within `period`. */
static float compute_triangle(uint32_t index, uint32_t period) {
    uint32_t phase = index % period;
    return 2 * (float)(phase < period - phase ? phase : period - phase) / (float)period;
}

jf_row compute_weather_row(uint32_t index) {
    float daylight = compute_triangle(index, ROWS_PER_DAY);
    jf_row row;
    row.unix_s = index * WEATHER_INTERVAL_S;
    row.values[0] = 8 + 10 * daylight + 9 * compute_triangle(index, 11 * ROWS_PER_DAY);
    row.values[1] = 99 - daylight * (8 + 40 * compute_triangle(index, 7 * ROWS_PER_DAY));
    return row;
}
