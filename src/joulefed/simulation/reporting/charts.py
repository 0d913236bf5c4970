"""Line and bar charts as SVG groups. All text is escaped."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from html import escape

TEXT_COLOR = "#1f2933"
GRID_COLOR = "#e1e5ea"
BAR_ROW_HEIGHT = 24
TITLE_HEIGHT = 28
LEGEND_ITEM_WIDTH, LEGEND_ROW_HEIGHT = 112, 18


@dataclass(frozen=True, slots=True)
class Line:
    name: str
    color: str
    dash_array: str
    values: Sequence[float | None]  # None leaves a gap.


@dataclass(frozen=True, slots=True)
class Bar:
    name: str
    color: str
    value: float | None
    label: str


def draw_text(x: float, y: float, text: str, anchor: str = "start", weight: str = "normal") -> str:
    return (
        f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" font-weight="{weight}">{escape(text)}</text>'
    )


def choose_ticks(maximum: float) -> list[float]:
    """Return up to 7 multiples of 1, 2 or 5 times a power of ten, from 0 to at least `maximum`."""
    maximum = maximum or 1.0
    magnitude = 10.0 ** math.floor(math.log10(maximum / 6))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if 6 * factor * magnitude >= maximum)
    return [index * step for index in range(math.ceil(maximum / step) + 1)]


def draw_line_chart(
    title: str, x_label: str, first_x: int, lines: Sequence[Line], width: int, height: int
) -> str:
    """Draw `lines` against consecutive integers from `first_x`, with a legend."""
    column_count = width // LEGEND_ITEM_WIDTH
    top = TITLE_HEIGHT + LEGEND_ROW_HEIGHT * math.ceil(len(lines) / column_count) + 6
    left, right, bottom = 40, width - 12, height - 40
    ticks = choose_ticks(max((value or 0.0 for line in lines for value in line.values), default=0.0))
    last_index = max(2, *(len(line.values) for line in lines)) - 1
    x_scale, y_scale = (right - left) / last_index, (bottom - top) / ticks[-1]
    parts = [
        draw_text(0, 14, title, weight="bold"),
        draw_text((left + right) / 2, bottom + 34, x_label, "middle"),
    ]
    for tick in ticks:
        y = bottom - tick * y_scale
        parts += (
            f'<path d="M{left} {y:.1f}H{right}" stroke="{GRID_COLOR}"/>',
            draw_text(left - 6, y + 4, f"{tick:g}", "end"),
        )
    for tick in choose_ticks(max(first_x + last_index, 6)):
        if 0 <= tick - first_x <= last_index:
            parts.append(draw_text(left + (tick - first_x) * x_scale, bottom + 16, f"{tick:g}", "middle"))
    for line_index, line in enumerate(lines):
        row, column = divmod(line_index, column_count)
        legend_x, legend_y = LEGEND_ITEM_WIDTH * column, TITLE_HEIGHT + LEGEND_ROW_HEIGHT * row + 2
        path, command = [], "M"
        for index, value in enumerate(line.values):
            if value is not None:
                x, y = left + index * x_scale, bottom - value * y_scale
                path.append(f"{command}{x:.1f} {y:.1f}")
                if command == "M":  # A point between two gaps has no line segment.
                    parts.append(f'<circle cx="{x:.1f}" cy="{y:.1f}" r="2.5" fill="{line.color}"/>')
            command = "M" if value is None else "L"
        parts += (
            f'<path d="{"".join(path)}M{legend_x} {legend_y}h24" fill="none" stroke="{line.color}" '
            f'stroke-width="2" stroke-dasharray="{line.dash_array}" stroke-linejoin="round"/>',
            draw_text(legend_x + 30, legend_y + 4, line.name),
        )
    return "".join(parts)


def draw_bar_chart(title: str, bars: Sequence[Bar], width: int) -> str:
    left = 84
    scale = (width - left - 64) / (max(bar.value or 0.0 for bar in bars) or 1.0)
    parts = [draw_text(0, 14, title, weight="bold")]
    for row, bar in enumerate(bars):
        y, length = TITLE_HEIGHT + row * BAR_ROW_HEIGHT, (bar.value or 0.0) * scale
        parts += (
            draw_text(left - 6, y + 13, bar.name, "end"),
            f'<rect x="{left}" y="{y}" width="{length:.1f}" height="17" rx="2" fill="{bar.color}"/>',
            draw_text(left + length + 5, y + 13, bar.label),
        )
    return "".join(parts)


def draw_figure(description: str, charts: Sequence[tuple[int, int, str]], width: int, height: int) -> str:
    """Return an SVG document with each of the (x, y, chart) `charts`."""
    groups = "\n".join(f'<g transform="translate({x} {y})">{chart}</g>' for x, y, chart in charts)
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" role="img" '
        f'aria-label="{escape(description)}" font-family="system-ui, sans-serif" font-size="12" '
        f'fill="{TEXT_COLOR}"><rect width="{width}" height="{height}" fill="white"/>\n{groups}\n</svg>\n'
    )
