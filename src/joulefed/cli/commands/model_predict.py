"""`joulefed model predict`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.model_options import NameOption
from joulefed.cli.model_source import load_model_source
from joulefed.cli.output import JsonOption, print_json, print_notes, print_table
from joulefed.cli.sensor_options import ColumnOption, TimeZoneOption
from joulefed.protocol.models import DEFAULT_MODEL_NAME


def run_command(
    file: Annotated[Path, typer.Argument(help="A CSV file with sensor_id, time and the trainer's channels.")],
    config: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="A gateway's TOML file, for its plots; or an operator's."),
    ] = None,
    model: Annotated[
        Path | None, typer.Option(metavar="FILE", help="An exported model. Default: the newest.")
    ] = None,
    trainer: Annotated[
        str | None, typer.Option(help="module:factory. Default: the configured or built-in one.")
    ] = None,
    observations: Annotated[
        Path | None, typer.Option(metavar="CSV", help="Also report the loss on these.")
    ] = None,
    mappings: ColumnOption = None,
    time_zone: TimeZoneOption = None,
    name: NameOption = DEFAULT_MODEL_NAME,
    as_json: JsonOption = False,
) -> None:
    """Predict each plot's risk at its newest readings in a file."""
    source = load_model_source(config, model, trainer, name)
    predictor = source.create_predictor(file, mappings or (), time_zone)
    if source.gateway and source.gateway_model:
        predictor.adapt_to_farm(source.gateway, source.gateway_model, may_keep_older=model is None)
    forecast = predictor.compute_forecast()
    score = (
        predictor.compute_score(predictor.load_labels(observations, source.farm_id)) if observations else None
    )
    print_notes(predictor.notes)
    if as_json:
        fields = forecast.describe_fields()
        del fields["label_kind"], fields["is_probability"], fields["successor_error"]  # Of a serving model.
        print_json(
            {**fields, "model_name": name, "unenrolled_sensors": predictor.unenrolled_ids, "score": score}
        )
        return
    print(f"Model version {forecast.model_version}")
    if sentence := forecast.describe_held_version():
        print(sentence)
    print_table(
        ("plot", "risk", "age_s", "sensors"),
        (
            (plot.plot_id, None if plot.risk is None else f"{plot.risk:.3f}", plot.age_s, plot.sensor_count)
            for plot in forecast.plots
        ),
    )
    for plot in forecast.plots:
        for sentence in plot.describe_faults():
            print(f"{plot.plot_id}: {sentence}")
    if any(plot.risk is None and not plot.describe_faults() for plot in forecast.plots):
        print("A dash means that the plot's newest readings span too little time for a prediction.")
    if predictor.unenrolled_ids:
        print(f"Unenrolled sensors ({len(predictor.unenrolled_ids)}) appear by id, without plot corrections.")
    if score:
        print(
            f"Loss on {score.example_count} examples: {score.loss:.3f}; untrained: {score.untrained_loss:.3f}"
        )
        if plot_ids := score.plots_without_readings:
            print(f"Plots without readings ({len(plot_ids)}), such as {plot_ids[0]!r}, are not scored.")
