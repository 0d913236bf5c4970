/* Synthetic weather, in place of a device's log of readings in flash. Row `index` is at index * interval. */
#ifndef WEATHER_H
#define WEATHER_H

#include "joulefed/sensor.h"

#define WEATHER_INTERVAL_S 900

jf_row compute_weather_row(uint32_t index);

#endif
