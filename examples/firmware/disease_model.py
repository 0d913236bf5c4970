"""The disease model in scalar arithmetic, as docs/reference/disease-model.md specifies it, for porting.

It imports nothing from joulefed. Running it prints training_vectors.json.
"""

import json
import math
import struct

WINDOW_S = 86400


def compute_features(rows, time_s, feature_count):
    """Return the features of the window that ends at `time_s`, or None if `rows` do not cover it."""
    window = [row for row in rows if time_s - WINDOW_S < row[0] <= time_s and not math.isnan(row[1] + row[2])]
    if not window or window[-1][0] - window[0][0] < WINDOW_S / 2:
        return None
    wet_rows = [row for row in window if row[2] >= 90]
    temperatures_c = [min(max(row[1], 0), 40) for row in wet_rows or window]
    wet_fraction = len(wet_rows) / len(window)
    scaled_temperature = sum(temperatures_c) / len(temperatures_c) / 40
    frequency_count = math.ceil(math.sqrt(feature_count))
    return [
        math.cos(math.pi * a * wet_fraction)
        * math.cos(math.pi * b * scaled_temperature)
        / max(a * a + b * b, 1)
        for b, a in (divmod(index, frequency_count) for index in range(feature_count))
    ]


def compute_block_scale(position, block_count):
    return 1 if position == 0 else 1 / math.sqrt(block_count - 1)


def predict_risk(values, features):
    logit = sum(
        compute_block_scale(position, len(values)) * block[index] * feature
        for position, block in enumerate(values)
        for index, feature in enumerate(features)
    )
    return 0.5 + 0.5 * math.tanh(logit / 2)


def train_slice(values, examples):
    """Train `values`, a list of blocks, in place on one or more (features, label) pairs."""
    max_norm = max(16, math.hypot(*values[0][:4096]))
    for _ in range(8):
        gradient = [0.0] * len(examples[0][0])
        for features, label in examples:
            error = predict_risk(values, features) - label
            for index, feature in enumerate(features):
                gradient[index] += error * feature / len(examples)
        for position, block in enumerate(values):
            decay = 1 if position == 0 else 0.95
            for index, component in enumerate(gradient):
                block[index] = decay * block[index] - compute_block_scale(position, len(values)) * component
    norm = math.hypot(*values[0][:4096])
    if norm > max_norm and any(not 0 <= label <= 1 for _, label in examples):
        values[0][:4096] = [value * max_norm / norm for value in values[0][:4096]]


def build_vector(name, block_count, block_size, rows, observations, scale=1 / 16):
    """Return one test vector. Every input must be exact in float32."""
    initial = [
        [((7 * row + 3 * column) % 11 - 5) * scale for column in range(block_size)]
        for row in range(block_count)
    ]
    windows = [compute_features(rows, time_s, min(block_size, 4096)) for time_s, _ in observations]
    examples = [
        (features, label) for features, (_, label) in zip(windows, observations, strict=True) if features
    ]
    trained = [block.copy() for block in initial]
    if examples:
        train_slice(trained, examples)

    def encode_rows(row_format, table):
        return b"".join(struct.pack(row_format, *row) for row in table).hex()

    return {
        "name": name,
        "block_size": block_size,
        "values": encode_rows(f"<{block_size}f", initial),
        "readings": struct.pack("<HHI", 1, 2, len(rows)).hex() + encode_rows("<Iff", rows),
        "observations": encode_rows("<If", observations),
        "initial_risks": [predict_risk(initial, features) if features else None for features in windows],
        "example_count": len(examples),
        "trained_values": encode_rows(f"<{block_size}f", trained),
    }


def build_vectors():
    start_s = 1_750_000_000
    rows = [(start_s + 10800 * step, 12 + (5 * step) % 13, 84 + (step * step) % 14) for step in range(1, 25)]
    labels = [(start_s + WINDOW_S * day, label) for day, label in ((1, 1), (2, 0), (3, 0.5), (9, 1))]
    # A gateway sends labels below 0 and above 1. Clamping them would bias the model.
    randomized_labels = [(time_s, 1.15625 if label else -0.15625) for time_s, label in labels]
    edge_rows = [
        (start_s, 20, 99),  # Just outside the first window.
        (start_s + 3600, math.nan, 95),
        (start_s + 43200, -5, 90),
        (start_s + 50000, 55, 100),
        (start_s + 86400, 25, 89.75),  # The first window spans exactly 12 hours.
        (start_s + 90000, 18, 50),
        (start_s + 172800, 22, 60),  # The second is dry.
        (start_s + 180000, 20, 95),
        (start_s + 223199, 20, 95),  # The third is one second too short.
    ]
    return [
        build_vector("one_block", 1, 4, rows, labels),
        build_vector("default_layout", 4, 256, rows, labels),
        build_vector("edge_cases", 3, 7, edge_rows, labels),
        build_vector("no_readings", 2, 4, [], labels),
        build_vector("randomized_labels", 2, 9, rows, randomized_labels),
        build_vector("large_shared_block", 2, 9, rows, randomized_labels[1:2], scale=2),
    ]


if __name__ == "__main__":
    print(json.dumps(build_vectors(), indent=2))
