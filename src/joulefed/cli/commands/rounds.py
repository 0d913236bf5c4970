"""`joulefed rounds`."""

from datetime import UTC, datetime
from operator import attrgetter
from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_json, print_notes, print_table
from joulefed.errors import InputError
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.operator import RoundExplanation, RoundHistory, RoundSummary
from joulefed.protocol.quality import Quality
from joulefed.protocol.training import VersionScore

HISTORY_HEADER = "round,opened (UTC),outcome,version,jobs,updates,quorum,delay_s,loss,note"
EXPLANATION_HEADER = "farm,gateway,limit,check-ins/usual,jobs,offloads/capacity,updates,lost,late,sat out"


def run_command(
    config: ConfigOption,
    limit: Annotated[int, typer.Option(min=1, help="Number of rounds.")] = 20,
    before: Annotated[int | None, typer.Option(min=0, help="List only rounds with a lower id.")] = None,
    round_id: Annotated[
        int | None,
        typer.Option("--round", min=0, metavar="ID", help="Explain this round by farm and gateway."),
    ] = None,
    name: Annotated[str | None, typer.Option(metavar="MODEL", help="List only this model's rounds.")] = None,
    as_json: JsonOption = False,
) -> None:
    """List ended rounds, newest first, or explain one."""
    if round_id is not None:
        if before is not None or name is not None:
            raise InputError(f"--round and --{'name' if before is None else 'before'} exclude each other")
        from joulefed.archive.reader import explain_round  # It imports NumPy and the planner.

        explanation = call_cluster(config, lambda client: explain_round(client, round_id))
        (print_json if as_json else _print_explanation)(explanation)
        if not explanation.is_final:
            print_notes([f"round {round_id} has just ended, so late reports can still change this"])
        return
    rounds = call_cluster(config, lambda client: client.list_rounds(limit, before, name))
    if as_json:
        print_json(RoundHistory(rounds))
    else:
        _print_history(rounds)
        if quality := next((summary.quality for summary in rounds if summary.quality), None):
            _print_quality(quality, any(summary.select_model(DEFAULT_MODEL_ID) for summary in rounds))


def _print_history(whole_rounds: list[RoundSummary]) -> None:
    """Print one row for each model of each round."""
    parts = [
        (outcome.name, part)
        for summary in whole_rounds
        for model_id, outcome in summary.get_outcomes().items()
        if (part := summary.select_model(model_id))
    ]
    rounds = [part for _, part in parts]
    header = HISTORY_HEADER.split(",")
    rows = list(map(_format_row, rounds))
    scores = [summary.validation for summary in rounds if summary.validation]
    metric_names = sorted({name for score in scores for name in score.metrics})
    if scores:  # Before the notes.
        header[-1:-1] = ["validation", *metric_names]
        for row, summary in zip(rows, rounds, strict=True):
            row[-1:-1] = _format_score(summary.validation, metric_names)
    if any(summary.models for summary in whole_rounds):
        header.insert(2, "model")
        for row, (name, _) in zip(rows, parts, strict=True):
            row.insert(2, name)
    print_table(header, rows)
    if scores:
        print(
            f"The validation loss is on {scores[0].label_count} held-out labels of {scores[0].farm_count} "
            "farm(s), with its change from the best earlier version. * marks a new best."
        )
    if any(score.noise_std for score in scores):
        print("The farms add noise. +- is that of the loss; a metric has several times as much per range.")


def _format_score(score: VersionScore | None, metric_names: list[str]) -> list[object]:
    if score is None:
        return [None] * (1 + len(metric_names))
    change = "" if score.loss_change is None else f" ({score.loss_change:+.2g})"
    metrics = [f"{score.metrics[name]:.3g}" if name in score.metrics else None for name in metric_names]
    error = f" +- {score.noise_std:.1g}" if score.noise_std else ""
    return [f"{score.loss:.4g}{error}{change}{' *' * score.is_best}", *metrics]


def _print_explanation(explanation: RoundExplanation) -> None:
    print(explanation.summary)
    for outcome in explanation.round.models:
        if outcome.quorum:
            cause = f" ({outcome.abandon_reason})" if outcome.abandon_reason else ""
            print(
                f"Model {outcome.name!r}: {outcome.phase}{cause}, with {outcome.update_count} of "
                f"{outcome.quorum} updates from {outcome.assigned_count} jobs."
            )
    rows = [
        [
            farm.farm_id,
            item.gateway_id,
            item.limit,
            f"{item.check_in_count}/{item.usual_check_in_count}",
            item.job_count,
            f"{item.offload_count}/{item.capacity}",
            item.update_count,
            item.lost_count,
            item.late_count,
            ", ".join(f"{count} {reason}" for reason, count in item.sit_out_counts.items()),
        ]
        for farm in explanation.farms
        for item in farm.gateways
    ]
    if rows:
        print()
        print_table(EXPLANATION_HEADER.split(","), rows)


def _print_quality(quality: Quality, has_default_model: bool) -> None:
    if quality.loss is not None and has_default_model:
        print(
            f"The loss, with its standard error, is on {quality.observation_count} observations that were "
            f"scored before any job trained on them. Untrained: {quality.untrained_loss:.3f}."
        )
    for outlier in quality.outliers:
        print(outlier.describe_cause())
    if unlisted_count := quality.outlier_count - len(quality.outliers):
        print(f"{unlisted_count} more are not listed.")


def _format_row(summary: RoundSummary) -> list[object]:
    quality = summary.quality or Quality()
    farm_ids = list(dict.fromkeys(outlier.farm_id for outlier in quality.outliers))
    notes = [
        summary.abandon_reason,
        summary.is_quorum_lowered and "quorum lowered",
        summary.is_deadline_missed and not summary.abandon_reason and "deadline missed",
        summary.stalls and f"{max(summary.stalls, key=attrgetter('duration_s')).replica} stalled",
        *(f"{replica.name} slow" for replica in summary.slow_replicas),
        summary.source_version is not None and f"{summary.kind} of version {summary.source_version}",
        farm_ids and f"{farm_ids[0]!r} {'stands' if len(farm_ids) == 1 else 'and others stand'} out",
    ]
    return [
        summary.round_id,
        f"{datetime.fromtimestamp(summary.opened_unix_s, UTC):%Y-%m-%d %H:%M:%S}",
        summary.phase,
        summary.version,
        summary.assigned_count,
        summary.update_count,
        summary.quorum,
        None if summary.publish_delay_s is None else f"{summary.publish_delay_s:.1f}",
        None if quality.loss is None else f"{quality.loss:.3f}+-{quality.loss_standard_error:.3f}",
        ", ".join(str(note) for note in notes if note),
    ]
