/* The arithmetic of docs/reference/disease-model.md, arranged to need no second copy of the slice.
 *
 * Every gradient is a weighted sum of the examples' features. So after t passes
 *     v[0] = served v[0] - sum(shared_weight * x),   v[i] = 0.95^t * served v[i] - c * sum(private_weight *
 * x), and two weights per example describe the whole change. Since (k - 1) * c * c = 1, a logit is that of
 * the served blocks, the later ones decayed, minus x times the sum of both changes.
 */
#include "joulefed/disease_model.h"

#include "bytes.h"
#include <math.h>
#include <string.h>

#define TRAINER_ID 392787396
#define DEFAULT_BLOCK_COUNT 2048
#define DEFAULT_BLOCK_SIZE 256
#define MODEL_FEATURE_LIMIT 4096
#define WINDOW_S 86400
#define WET_HUMIDITY_PERCENT 90.0f
#define MAX_TEMPERATURE_C 40.0f
#define PASS_COUNT 8
#define DECAY 0.95f
#define MIN_NORM_LIMIT 16.0f
#define PI 3.14159265f

typedef struct {
    float wet_fraction;
    float scaled_temperature;
    float label;
    float shared_logit;  /* Of the served block 0. */
    float private_logit; /* Of the other served blocks. */
    float shared_weight;
    float private_weight;
} example;

typedef struct {
    uint32_t feature_count;
    uint32_t frequency_count;
    uint32_t example_count;
    example examples[JF_MAX_OBSERVATION_COUNT];
    float vector[JF_DISEASE_MAX_FEATURE_COUNT];
} workspace;

typedef enum {
    WINDOW_COVERED,
    WINDOW_SKIPPED,
    WINDOW_UNREADABLE
} window_status;

static window_status summarize_window(const jf_training_job *job, uint32_t end_unix_s, example *result) {
    uint32_t counts[2] = {0, 0}; /* Dry and wet rows. */
    float sums_c[2] = {0, 0};
    uint32_t first_unix_s = UINT32_MAX;
    uint32_t last_unix_s = 0;
    uint32_t index;
    if (!jf_find_row_after(job, (int64_t)end_unix_s - WINDOW_S, &index)) {
        return WINDOW_UNREADABLE;
    }
    for (; index < job->rows.end; index++) {
        jf_row row;
        if (!job->platform->read_row(job->platform->context, index, &row)) {
            return WINDOW_UNREADABLE;
        }
        if (row.unix_s > end_unix_s) {
            break;
        }
        if (isfinite(row.values[0]) && isfinite(row.values[1])) {
            bool is_wet = row.values[1] >= WET_HUMIDITY_PERCENT;
            counts[is_wet]++;
            sums_c[is_wet] += JF_MIN(JF_MAX(row.values[0], 0), MAX_TEMPERATURE_C);
            first_unix_s = JF_MIN(first_unix_s, row.unix_s);
            last_unix_s = row.unix_s;
        }
    }
    if ((int64_t)last_unix_s - first_unix_s < WINDOW_S / 2) {
        return WINDOW_SKIPPED;
    }
    bool has_wet_rows = counts[1] > 0;
    result->wet_fraction = (float)counts[1] / (float)(counts[0] + counts[1]);
    result->scaled_temperature = sums_c[has_wet_rows] / (float)counts[has_wet_rows] / MAX_TEMPERATURE_C;
    return WINDOW_COVERED;
}

static bool collect_examples(const jf_training_job *job, workspace *work) {
    work->example_count = 0;
    for (uint32_t index = 0; index < job->observation_count; index++) {
        jf_observation observation = jf_get_observation(job, index);
        example *next = &work->examples[work->example_count];
        *next = (example){.label = observation.value};
        window_status status = summarize_window(job, observation.unix_s, next);
        if (status == WINDOW_UNREADABLE) {
            return false;
        }
        work->example_count += status == WINDOW_COVERED;
    }
    return true;
}

/* Return the product of the example's features and `vector`, and add `weight` times the features to `vector`.
 */
static float apply_features(const workspace *work, const example *item, float *vector, float weight) {
    float wet_cosines[64];
    float product = 0;
    for (uint32_t a = 0; a < work->frequency_count; a++) {
        wet_cosines[a] = cosf(PI * (float)a * item->wet_fraction);
    }
    for (uint32_t b = 0, index = 0; index < work->feature_count; b++) {
        float temperature_cosine = cosf(PI * (float)b * item->scaled_temperature);
        for (uint32_t a = 0; a < work->frequency_count && index < work->feature_count; a++, index++) {
            float feature = wet_cosines[a] * temperature_cosine / (float)JF_MAX(a * a + b * b, 1);
            product += feature * vector[index];
            vector[index] += weight * feature;
        }
    }
    return product;
}

static float multiply_features(const workspace *work, const example *item, float *vector) {
    return apply_features(work, item, vector, 0);
}

/* Set work->vector to the sum of the features, by the examples' weights times the two factors. */
static void sum_features(workspace *work, float shared_factor, float private_factor) {
    memset(work->vector, 0, sizeof work->vector);
    for (const example *item = work->examples; item < work->examples + work->example_count; item++) {
        apply_features(work, item, work->vector,
                       shared_factor * item->shared_weight + private_factor * item->private_weight);
    }
}

static void compute_served_logits(const jf_training_job *job, float block_scale, workspace *work) {
    memset(work->vector, 0, sizeof work->vector);
    for (size_t position = 1; position < job->block_count; position++) {
        for (uint32_t index = 0; index < work->feature_count; index++) {
            work->vector[index] += block_scale * job->values[position * job->block_size + index];
        }
    }
    for (example *item = work->examples; item < work->examples + work->example_count; item++) {
        item->shared_logit = multiply_features(work, item, job->values);
        item->private_logit = multiply_features(work, item, work->vector);
    }
}

static void run_pass(workspace *work, bool has_private_blocks, float total_decay) {
    sum_features(work, 1, has_private_blocks ? 1 : 0);
    for (example *item = work->examples; item < work->examples + work->example_count; item++) {
        float logit = item->shared_logit + total_decay * item->private_logit -
                      multiply_features(work, item, work->vector);
        float weight = (1 / (1 + expf(-logit)) - item->label) / (float)work->example_count;
        item->shared_weight += weight;
        item->private_weight = DECAY * item->private_weight + weight;
    }
}

static bool has_randomized_labels(const workspace *work) {
    for (const example *item = work->examples; item < work->examples + work->example_count; item++) {
        if (item->label < 0 || item->label > 1) {
            return true;
        }
    }
    return false;
}

static void write_shared_delta(const jf_training_job *job, workspace *work) {
    float served_square = 0;
    float trained_square = 0;
    sum_features(work, 1, 0);
    for (uint32_t index = 0; index < work->feature_count; index++) {
        float trained = job->values[index] - work->vector[index];
        served_square += job->values[index] * job->values[index];
        trained_square += trained * trained;
    }
    float max_square = JF_MAX(served_square, MIN_NORM_LIMIT * MIN_NORM_LIMIT);
    float scale =
        trained_square > max_square && has_randomized_labels(work) ? sqrtf(max_square / trained_square) : 1;
    for (uint32_t index = 0; index < job->block_size; index++) {
        job->values[index] =
            index < work->feature_count ? (scale - 1) * job->values[index] - scale * work->vector[index] : 0;
    }
}

static void write_private_deltas(const jf_training_job *job, float block_scale, float total_decay,
                                 workspace *work) {
    sum_features(work, 0, block_scale);
    for (size_t position = 1; position < job->block_count; position++) {
        float *block = job->values + position * job->block_size;
        for (uint32_t index = 0; index < job->block_size; index++) {
            block[index] =
                index < work->feature_count ? (total_decay - 1) * block[index] - work->vector[index] : 0;
        }
    }
}

static int32_t train_slice(void *context, const jf_training_job *job) {
    workspace work;
    (void)context;
    work.feature_count = JF_MIN(job->block_size, MODEL_FEATURE_LIMIT);
    work.frequency_count = 1;
    while (work.frequency_count * work.frequency_count < work.feature_count) {
        work.frequency_count++;
    }
    if (work.feature_count > JF_DISEASE_MAX_FEATURE_COUNT || !collect_examples(job, &work) ||
        work.example_count == 0) {
        return 0;
    }
    bool has_private_blocks = job->block_count > 1;
    float block_scale = has_private_blocks ? 1 / sqrtf((float)(job->block_count - 1)) : 0;
    float total_decay = 1;
    compute_served_logits(job, block_scale, &work);
    for (int pass = 0; pass < PASS_COUNT; pass++) {
        run_pass(&work, has_private_blocks, total_decay);
        total_decay *= DECAY;
    }
    write_shared_delta(job, &work);
    write_private_deltas(job, block_scale, total_decay, &work);
    return (int32_t)work.example_count;
}

jf_model jf_create_disease_model(float *slice_buffer, size_t slice_buffer_length) {
    return (jf_model){
        .trainer_id = TRAINER_ID,
        .block_count = DEFAULT_BLOCK_COUNT,
        .block_size = DEFAULT_BLOCK_SIZE,
        .channel_count = 2,
        .train_slice = train_slice,
        .slice_buffer = slice_buffer,
        .slice_buffer_length = slice_buffer_length,
    };
}
