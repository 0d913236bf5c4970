"""Run seeded fault schedules on real processes, and check each recorded history against the promises."""

import argparse
import json
import logging
import shutil
import statistics
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import structlog
import uvloop
from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from tests.faults.injection.planted_bugs import PLANTED_BUGS
from tests.faults.kinds import CLUSTER_KINDS, ETCD_KINDS, GROUP_KINDS, MEMBER_KINDS
from tests.faults.runner import Result, run_schedule
from tests.faults.schedules import (
    add_cohorts,
    add_deliveries,
    add_dense_batches,
    add_dithering,
    add_model_changes,
    create_group_schedule,
    create_schedule,
)
from tests.faults.workload.core_bugs import CORE_BUGS


def run_seed(seed: int, options: argparse.Namespace) -> Result:
    """Run one schedule. Only a failed one keeps its directory, with the logs and the history."""
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    directory = options.output_directory / f"seed-{seed}"
    create = create_group_schedule if options.replicas >= 6 else create_schedule
    schedule = create(seed, options.kinds, options.replicas)
    if options.models:
        schedule = add_model_changes(schedule)
    if options.deliveries:
        schedule = add_deliveries(schedule)
    setup = replace(schedule.setup, uses_disk_images=options.disk_images, planted_bug=options.planted_bug)
    if options.deferred_checkpoints:
        setup = replace(setup, defers_checkpoints=True)
    if options.dense:
        setup = add_dense_batches(setup)
    if options.dithered:
        setup = add_dithering(setup)
    if options.cohorts:
        setup = add_cohorts(setup)
    try:
        result = uvloop.run(run_schedule(replace(schedule, setup=setup), directory))
    except Exception:
        result = Result(seed, errors=[traceback.format_exc()])
    if result.has_passed and not options.keep:
        shutil.rmtree(directory)
    return result


def summarize_results(results: list[Result]) -> dict:
    recovery_s = [result.recovery_s for result in results if result.recovery_s is not None]
    failed = sorted((result for result in results if not result.has_passed), key=lambda result: result.seed)
    return {
        "schedule_count": len(results),
        "violation_count": sum(len(result.violations) for result in results),
        "error_count": sum(len(result.errors) for result in results),
        "failed_seeds": [result.seed for result in failed],
        "duration_p50_s": statistics.median(result.duration_s for result in results),
        "recovery_p50_s": statistics.median(recovery_s) if recovery_s else None,
        "recovery_max_s": max(recovery_s, default=None),
        "counts": dict(sorted(sum((Counter(result.counts) for result in results), Counter()).items())),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", nargs="+", default=["0-3"], metavar="FIRST[-LAST]")
    parser.add_argument(
        "--kinds",
        nargs="+",
        choices=CLUSTER_KINDS + ETCD_KINDS + MEMBER_KINDS + GROUP_KINDS,
        metavar="KIND",
        help="default: all",
    )
    parser.add_argument("--replicas", type=int, choices=(3, 5, 6, 9), default=3, help="6 and 9 form groups")
    parser.add_argument("--parallel", type=int, default=1, help="schedules at once; each uses two cores")
    parser.add_argument("--disk-images", action="store_true", help="one ext4 image per disk; needs root")
    parser.add_argument("--dense", action="store_true", help="dense batches, whose payloads expire")
    parser.add_argument("--dithered", action="store_true", help="the same at one bit, sent at planned times")
    parser.add_argument("--cohorts", action="store_true", help="24 farms, most of them on standby")
    parser.add_argument("--models", action="store_true", help="add, promote and retire models meanwhile")
    parser.add_argument("--deliveries", action="store_true", help="deliver signed trainers meanwhile")
    parser.add_argument("--deferred-checkpoints", action="store_true", help="as in a large partition")
    parser.add_argument("--planted-bug", choices=[*PLANTED_BUGS, *CORE_BUGS], default="")
    parser.add_argument("--output-directory", type=Path, help="default: a new temporary directory")
    parser.add_argument("--keep", action="store_true", help="keep the files of passed schedules too")
    options = parser.parse_args()
    options.output_directory = options.output_directory or Path(tempfile.mkdtemp(prefix="joulefed-faults-"))
    bounds = [[int(bound) for bound in text.split("-")] for text in options.seeds]
    seeds = [seed for pair in bounds for seed in range(pair[0], pair[-1] + 1)]

    results = []
    with ProcessPoolExecutor(options.parallel, max_tasks_per_child=1) as executor:
        for future in as_completed([executor.submit(run_seed, seed, options) for seed in seeds]):
            results.append(future.result())
            print(results[-1].format_report(), file=sys.stderr, flush=True)
    print(json.dumps(summarize_results(results) | {"output_directory": str(options.output_directory)}))
    sys.exit(not all(result.has_passed for result in results))


if __name__ == "__main__":
    main()
