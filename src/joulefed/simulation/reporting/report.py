"""A figure and a self-contained HTML page for one or more simulated runs."""

from collections.abc import Sequence
from html import escape

from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.experiment import Run
from joulefed.simulation.reporting import charts
from joulefed.simulation.reporting.bounds import Bounds
from joulefed.simulation.reporting.summary import (
    MEASURE_FORMATS,
    POLICY_DEFINITIONS,
    TERM_DEFINITIONS,
    format_measure,
    format_measure_rows,
)
from joulefed.simulation.world.model import World

# One hue each from the Okabe-Ito palette for colour-vision deficiency. Dashes keep coinciding lines visible.
POLICY_COLORS = dict(zip(PolicyName, ("#0072b2", "#e69f00", "#cc79a7", "#009e73", "#333333"), strict=True))
POLICY_DASH_ARRAYS = dict(zip(PolicyName, ("none", "8 3", "2 3", "8 3 2 3", "4 4"), strict=True))
BAR_MEASURES = (
    ("round_delay_p99_s", "energy_per_update_j", "daily_coverage"),
    ("published_count", "job_brownout_count", "max_gateway_job_count"),
)
WIDTH, NARROW_WIDTH, BAR_CHART_WIDTH, MARGIN, LINE_CHART_HEIGHT = 900, 350, 300, 16, 290
STYLE = """
body { font: 15px/1.4 system-ui, sans-serif; max-width: 960px; margin: 2rem auto; padding: 0 1rem }
h1 { overflow-wrap: anywhere }
svg { display: block; margin-bottom: 1rem }
.bars { display: grid; grid-template-columns: repeat(auto-fit, minmax(270px, 1fr)) }
.scroll { overflow-x: auto }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums }
td, th { text-align: right; padding: .3rem .6rem; border-bottom: 1px solid #e1e5ea }
tr > :first-child { text-align: left; min-width: 8rem; position: sticky; left: 0; background: white }
dt { font-weight: 600 }
dd { margin: 0 0 .5rem }
@media (width > 640px) { .narrow { display: none } }
@media (width <= 640px) { .wide { display: none } }
"""


def describe_world(world: World) -> str:
    scenario = world.scenario
    return (
        f"{len(world.sensors.ids):,} sensors, {len(world.gateways.ids):,} gateways, "
        f"quorum {scenario.build_round_settings().quorum:,}, {scenario.round_count:,} simulated rounds, "
        f"seed {scenario.seed}"
    )


def describe_bounds(bounds: Bounds) -> str:
    text = f"The fleet's energy allows at most {bounds.published_count_bound:,} of these rounds to publish."
    if (delay_s := bounds.publish_delay_bound_p99_s) is None:
        return f"{text} Fewer jobs than the full quorum survive the drop-outs."
    return f"{text} At the full quorum, the p99 publish delay is at least {delay_s:.1f} s."


def format_table(runs: Sequence[Run]) -> tuple[list[str], list[list[str]]]:
    """Return the header and the rows of a table with one column per run."""
    rows = format_measure_rows(*(run.measures for run in runs))
    if runs[0].losses:
        rows.append(["initial held-out loss", *(f"{run.losses[0]:.4f}" for run in runs)])
        rows.append(["final held-out loss", *(f"{run.losses[-1]:.4f}" for run in runs)])
    return ["measure", *(run.policy.value for run in runs)], rows


def render_figure(runs: Sequence[Run]) -> str:
    """Return an SVG document with each round's delay, the loss if trained, and the main measures."""
    panels, y = [], MARGIN
    for chart in _draw_line_charts(runs, WIDTH).values():
        panels.append((MARGIN, y, chart))
        y += LINE_CHART_HEIGHT + MARGIN
    for keys in BAR_MEASURES:
        for column, key in enumerate(keys):
            panels.append((MARGIN + column * BAR_CHART_WIDTH, y, _draw_measure(runs, key)))
        y += _compute_bar_chart_height(runs) + MARGIN
    return charts.draw_figure("Simulated delay, energy and coverage by policy", panels, WIDTH + 2 * MARGIN, y)


def render_page(name: str, world: World, runs: Sequence[Run], bounds: Bounds) -> str:
    """Return an HTML document, with no external resources, about the `runs` of the scenario `name`."""
    header, rows = format_table(runs)
    table = _render_row("th", header) + "".join(_render_row("td", row) for row in rows)
    definitions = TERM_DEFINITIONS | {run.policy.value: POLICY_DEFINITIONS[run.policy] for run in runs}
    terms = "".join(f"<dt>{escape(term)}</dt><dd>{escape(text)}</dd>\n" for term, text in definitions.items())
    return (
        '<!doctype html>\n<html lang="en"><head><meta charset="utf-8">'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f"<title>joulefed: {escape(name)}</title><style>{STYLE}</style></head><body>\n"
        f"<h1>{escape(name)}</h1><p>{escape(describe_world(world))}. "
        f'The <a href="#terms">terms</a> are explained below.</p>\n{_render_charts(runs)}'
        f'<div class="scroll"><table>{table}</table></div><p>{escape(describe_bounds(bounds))}</p>\n'
        f'<h2 id="terms">Terms</h2><dl>{terms}</dl></body></html>\n'
    )


def _render_charts(runs: Sequence[Run]) -> str:
    """Return each chart as its own image, so that a narrow screen can rearrange them."""
    images = {
        style: [
            charts.draw_figure(title, [(0, 0, chart)], width, LINE_CHART_HEIGHT)
            for title, chart in _draw_line_charts(runs, width).items()
        ]
        for style, width in (("wide", WIDTH), ("narrow", NARROW_WIDTH))
    }
    size = (BAR_CHART_WIDTH, _compute_bar_chart_height(runs))
    images["bars"] = [
        charts.draw_figure(MEASURE_FORMATS[key][0], [(0, 0, _draw_measure(runs, key))], *size)
        for keys in BAR_MEASURES
        for key in keys
    ]
    return "".join(f'<div class="{style}">{"".join(items)}</div>' for style, items in images.items())


def _draw_line_charts(runs: Sequence[Run], width: int) -> dict[str, str]:
    """Return the charts by title."""
    drawn = {}

    def draw_lines(title: str, x_label: str, first_x: int, series: Sequence[Sequence[float | None]]) -> None:
        lines = [
            charts.Line(run.policy, POLICY_COLORS[run.policy], POLICY_DASH_ARRAYS[run.policy], values)
            for run, values in zip(runs, series, strict=True)
        ]
        drawn[title] = charts.draw_line_chart(title, x_label, first_x, lines, width, LINE_CHART_HEIGHT)

    delays_s = [[entry.round_delay_s for entry in run.rounds] for run in runs]
    draw_lines("round delay (s); a gap is an abandoned round", "round", 1, delays_s)
    if runs[0].losses:
        draw_lines("held-out loss", "version", 0, [run.losses for run in runs])
    return drawn


def _draw_measure(runs: Sequence[Run], key: str) -> str:
    bars = [
        charts.Bar(
            run.policy,
            POLICY_COLORS[run.policy],
            getattr(run.measures, key),
            format_measure(run.measures, key),
        )
        for run in runs
    ]
    return charts.draw_bar_chart(MEASURE_FORMATS[key][0], bars, BAR_CHART_WIDTH)


def _compute_bar_chart_height(runs: Sequence[Run]) -> int:
    return charts.TITLE_HEIGHT + charts.BAR_ROW_HEIGHT * len(runs)


def _render_row(tag: str, cells: Sequence[str]) -> str:
    return "<tr>" + "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in cells) + "</tr>\n"
