/* Local training of the built-in model (docs/reference/disease-model.md). */
#ifndef JOULEFED_DISEASE_MODEL_H
#define JOULEFED_DISEASE_MODEL_H

#include "joulefed/sensor.h"

#ifdef __cplusplus
extern "C" {
#endif

/* Training takes 4 bytes of stack for each feature. A larger block_size, up to 4,096, needs a larger limit.
 */
#ifndef JF_DISEASE_MAX_FEATURE_COUNT
#define JF_DISEASE_MAX_FEATURE_COUNT 256
#endif

/* Return the model with the default layout. Its channels are temperature in Celsius and humidity in percent.
 */
jf_model jf_create_disease_model(float *slice_buffer, size_t slice_buffer_length);

#ifdef __cplusplus
}
#endif
#endif
