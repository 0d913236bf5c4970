"""Rounds in which every client sends a dense update and receives the new version, on joulefed and Flower."""

import argparse
import statistics
import subprocess
from pathlib import Path

import msgspec

from joulefed.errors import InputError
from joulefed.protocol.settings import ModelSettings
from load.command_line import parse_count, run_benchmark
from load.dense_flower import measure_flower_rounds
from load.dense_joulefed import measure_joulefed_rounds
from load.testbed import add_testbed_options

WARM_UP_ROUND_COUNT = 2
FLOWER_ENVIRONMENT = Path(__file__).parents[1] / ".tools" / "flower"
FLOWER_REQUIREMENTS = Path(__file__).with_name("requirements-flower.txt")


def get_flower_version(python: str) -> str:
    script = "import importlib.metadata as metadata; print(metadata.version('flwr'))"
    try:
        return subprocess.check_output([python, "-c", script], text=True, stderr=subprocess.DEVNULL).strip()
    except (OSError, subprocess.CalledProcessError) as error:
        raise InputError(
            f"--flower-python={python} has no Flower: run python -m venv {FLOWER_ENVIRONMENT} && "
            f"{FLOWER_ENVIRONMENT}/bin/pip install -r {FLOWER_REQUIREMENTS}"
        ) from error


def summarize_rounds(rounds: list[dict[str, float]]) -> dict:
    """Return the medians of the rounds after the warm-up, and the peak memory of the whole run."""
    measured = rounds[WARM_UP_ROUND_COUNT:]
    return {
        **{key: statistics.median(figures[key] for figures in measured) for key in measured[0]},
        "peak_rss_bytes": max(figures["peak_rss_bytes"] for figures in rounds),
        "round_times_s": [round(figures["round_s"], 3) for figures in measured],
    }


async def measure_dense_rounds(options: argparse.Namespace) -> dict:
    if options.link_mbps and not options.skip_flower:
        raise InputError("--link-mbps limits only joulefed, so it requires --skip-flower")
    flower_version = None if options.skip_flower else get_flower_version(options.flower_python)
    try:
        model = msgspec.convert({"parameter_count": options.parameters}, ModelSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"--parameters={options.parameters}: {error}") from error
    round_count = WARM_UP_ROUND_COUNT + options.rounds
    joulefed_rounds, audit = await measure_joulefed_rounds(options, model, round_count)
    joulefed, flower = {**summarize_rounds(joulefed_rounds), "audit": audit}, None
    if flower_version is not None:
        flower = {**summarize_rounds(measure_flower_rounds(options, round_count)), "version": flower_version}
    return {
        "gateway_count": options.gateways,
        "update_bytes": 4 * options.parameters,
        "joulefed": joulefed,
        "flower": flower,
        "ratios": flower
        and {key: joulefed[key] / flower[key] for key in ("round_s", "total_cpu_s") if flower[key]},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=parse_count, default=100, help="number of clients")
    parser.add_argument("--parameters", type=parse_count, default=ModelSettings().parameter_count)
    parser.add_argument("--rounds", type=parse_count, default=3, help="measured rounds, after the warm-up")
    parser.add_argument(
        "--flower-python",
        default=FLOWER_ENVIRONMENT / "bin" / "python",
        help="an interpreter that has Flower",
    )
    parser.add_argument("--skip-flower", action="store_true", help="measure only joulefed")
    add_testbed_options(parser)
    run_benchmark(parser, measure_dense_rounds)
