"""Write the published test vectors as a C header. Usage: generate_vectors.py PROTOCOL TRAINING OUTPUT"""

import json
import re
import sys
from pathlib import Path


def define_macros(prefix, value):
    if not isinstance(value, dict):
        return [f"#define {re.sub(r'[^A-Z0-9]+', '_', prefix.upper())} {json.dumps(value)}"]
    return [line for key, item in value.items() for line in define_macros(f"{prefix}_{key}", item)]


def format_training_case(case):
    keys = ("name", "block_size", "values", "readings", "observations", "example_count", "trained_values")
    return "{" + ", ".join(f".{key} = {json.dumps(case[key])}" for key in keys) + "}"


protocol_path, training_path, output_path = map(Path, sys.argv[1:])
lines = define_macros("vector", json.loads(protocol_path.read_text()))
cases = map(format_training_case, json.loads(training_path.read_text()))
output_path.write_text("\n".join([*lines, f"#define TRAINING_VECTORS {', '.join(cases)}", ""]))
