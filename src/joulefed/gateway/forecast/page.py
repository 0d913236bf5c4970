"""The forecast as one HTML page."""

import base64
import hashlib
import time
from collections.abc import Sequence
from html import escape
from urllib.parse import urlencode

from joulefed.gateway.forecast.recorder import TREND_S, Trends
from joulefed.gateway.forecast.risk import STALE_AGE_S, Forecast, PlotForecast
from joulefed.gateway.store.risk_history import INTERVAL_S, RiskRow
from joulefed.gateway.wall_clock import describe_offset, format_duration
from joulefed.protocol.models import DEFAULT_LABEL_KIND, DEFAULT_MODEL_NAME

_STYLE = """
:root { color-scheme: light dark; font: 17px/1.5 system-ui, sans-serif }
body { max-width: 44rem; margin: 1.5rem auto; padding: 0 1rem }
h1 { font-size: 1.5rem }
h2 { font-size: 1.2rem; margin: 2rem 0 0 }
svg { float: right; width: 5rem; height: 1.5rem; fill: none; stroke: currentColor;
  stroke-width: 4 }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: .5rem .5rem .5rem 0; text-align: left; border-bottom: 1px solid #8885 }
h1, h2, p, td:first-child { overflow-wrap: anywhere }
td:not(:first-child, [colspan]) { white-space: nowrap }
meter { width: min(9rem, 16vw) }
.stale, .fault { color: #c2570c; font-weight: 600 }
tr:has(+ .fault) td { border-bottom: 0 }
.fault td { padding-top: 0; font-size: .9rem }
tr:has(.stale) meter { filter: grayscale(1) }
dl { font-size: .9rem }
dt { font-weight: 600 }
dd { margin: 0 0 .5rem }
/* Each refresh replaces this element. One that is still there after the delay has missed its refresh. */
#outdated { position: sticky; top: 0; margin: 0; padding: 0 1rem; max-height: 0; visibility: hidden;
  color: white; background: #c2410c; z-index: 1; animation: show 0s 90s forwards }
@keyframes show { to { padding-block: .7rem; max-height: 9rem; visibility: visible } }
@media (max-width: 30rem) {
  table, tbody { display: block }
  tr { display: grid; grid-template-columns: 3fr 3fr 2fr }
  tr > :first-child, td[colspan] { grid-column: 1 / -1 }
  tr > :first-child:not([colspan]) { padding-bottom: 0; border: 0; font-weight: 600 }
  th:first-child { display: none }
}
"""
# A reload would replace the last forecast with the browser's error page while the gateway is down.
# Timers and animations stop while a phone sleeps, and `Date.now` does not.
# Failures of the trainer can delay a response by minutes, so up to five requests overlap.
_SCRIPT = """
let loadedAtMs = Date.now(), requestedAtMs = loadedAtMs, requestCount = 0, shownRequestNumber = 0;
function recordVersion() {
  const query = new URLSearchParams(location.search);
  const shown = new URLSearchParams(document.querySelector("h1").dataset.query);
  shown.forEach((version, name) => query.set(name, version));
  if (String(shown) && location.host) history.replaceState(null, "", `?${query}`);
}
addEventListener("DOMContentLoaded", recordVersion);
setInterval(async () => {
  const nowMs = Date.now();
  if (nowMs - loadedAtMs > 90000) document.getAnimations().forEach((animation) => animation.finish());
  if (Math.abs(nowMs - requestedAtMs) < 60000) return;
  requestedAtMs = nowMs;
  const requestNumber = ++requestCount;
  try {
    const response = await fetch(location.href, {signal: AbortSignal.timeout(295000)});
    const text = await response.text();
    if (!response.ok || requestNumber < shownRequestNumber) return;
    document.body = new DOMParser().parseFromString(text, "text/html").body;
    shownRequestNumber = requestNumber;
    loadedAtMs = nowMs;
    recordVersion();
  } catch {}
}, 1000);
"""
_SCRIPT_DIGEST = base64.b64encode(hashlib.sha256(_SCRIPT.encode()).digest()).decode()
CONTENT_SECURITY_POLICY = (
    f"default-src 'none'; style-src 'unsafe-inline'; connect-src 'self'; script-src 'sha256-{_SCRIPT_DIGEST}'"
)
_RISK_DEFINITION = (
    "The model's probability that scouting would find the problem now, given the plot's recent readings. "
    "It uses no weather forecast. The bar is green below 20%, and red above 50%."
)
_PREDICTION_DEFINITION = "What the model expects an observation to show now, given the recent readings."
_DEFINITIONS = {
    "Age": (
        f"The time since the last readings. After {STALE_AGE_S // 3600} hours the value is stale: it "
        "describes that earlier time, so check the plot's sensors."
    ),
    "Sensors": "The number of sensors in the plot's mean. Faulty and silent ones are left out.",
}
_TREND_DEFINITION = "The line beside a plot's name shows its last 7 days."


def render_forecast_page(farm_id: str, forecasts: Sequence[Forecast], trends: Trends | None = None) -> str:
    """Return the page, with one table per model."""
    title = f"Forecast for {escape(farm_id)}"
    served = [forecast for forecast in forecasts if forecast.model_name] or forecasts
    numbers = {_get_query_name(item.label_kind): item.number for item in served if item.number}
    query = escape(urlencode(numbers))
    refresh_url = f"; url=?{query}" if query else ""
    has_headings = [forecast.model_name for forecast in served] != [DEFAULT_MODEL_NAME]
    tables = "\n".join(_render_table(forecast, has_headings, trends or {}) for forecast in served)
    terms = "\n".join(
        f"<dt>{term}<dd>{text}"
        for term, text in _list_definitions(served, has_headings, bool(trends)).items()
    )
    computed_at = time.strftime("%Y-%m-%d %H:%M %Z", time.localtime(forecasts[0].unix_time_s))
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<noscript><meta http-equiv="refresh" content="60{refresh_url}"></noscript>
<title>{title}</title>
<style>{_STYLE}</style>
<script>{_SCRIPT}</script>
<p id="outdated" role="alert">This page is out of date: the gateway does not answer.</p>
<h1 data-query="{query}">{title}</h1>
<p>As of {computed_at}.</p>
{_render_clock_warning(forecasts[0])}
{tables}
<dl>
{terms}
</dl>
<p><a href="forecast.json">JSON</a> · <a href="history.json">History</a></p>
</html>
"""


def _get_query_name(label_kind: str) -> str:
    return "min_version" if label_kind == DEFAULT_LABEL_KIND else f"min_version.{label_kind}"


def _get_value_name(forecast: Forecast) -> str:
    return "Risk" if forecast.is_probability else "Prediction"


def _list_definitions(forecasts: Sequence[Forecast], has_names: bool, has_trends: bool) -> dict[str, str]:
    definitions = {
        _get_value_name(item): _RISK_DEFINITION if item.is_probability else _PREDICTION_DEFINITION
        for item in forecasts
    }
    definitions |= _DEFINITIONS
    if has_trends:
        definitions["Trend"] = _TREND_DEFINITION
    for forecast in forecasts:
        if forecast.model_version:
            name = f" {forecast.model_name}," if has_names else ""
            text = "The version rises each time that the farms have trained the model together. "
            if forecast.number != forecast.model_version:
                text += f"The forecast number, {forecast.number}, also rises when another model takes over. "
            text += escape(forecast.describe_held_version(), quote=False)
            definitions[f"Model{name} version {forecast.model_version}"] = text
    return definitions


def _render_table(forecast: Forecast, has_heading: bool, trends: Trends) -> str:
    parts = []
    if has_heading and forecast.model_name:
        is_kind_shown = forecast.label_kind not in (DEFAULT_LABEL_KIND, forecast.model_name)
        heading = f"{forecast.label_kind} ({forecast.model_name})" if is_kind_shown else forecast.model_name
        parts.append(f"<h2>{escape(heading)}</h2>")
    if forecast.successor_error:
        text = escape(forecast.successor_error, quote=False)
        parts.append(f'<p class="stale">This is the previous model: {text}.</p>')
    if not forecast.model_version:
        cause = "No round has trained the model yet."
        if forecast.model_version is None:
            cause = "The gateway has not fetched a model yet."
        parts.append(f"<p>{escape(forecast.describe_held_version(), quote=False) or cause}</p>")
    rows = "\n".join(
        _render_row(
            plot,
            forecast.is_probability,
            _render_trend(forecast, trends.get((forecast.label_kind, plot.plot_id), ())),
        )
        + _render_faults(plot)
        for plot in forecast.plots
    )
    parts.append(f"""<table>
<tr><th>Plot<th>{_get_value_name(forecast)}<th>Age<th>Sensors</tr>
{rows or '<tr><td colspan="4">No sensor is enrolled.</tr>'}
</table>""")
    return "\n".join(parts)


def _render_trend(forecast: Forecast, rows: Sequence[RiskRow]) -> str:
    """Return a line that is interrupted where an hour has no value."""
    if len(rows) < 2:
        return ""
    risks = [row.risk for row in rows]
    low, high = (0.0, 1.0) if forecast.is_probability else (min(risks), max(risks))
    commands = []
    previous_s = 0
    for row in rows:
        command = "L" if row.unix_time_s - previous_s == INTERVAL_S else "M"
        x = (row.unix_time_s - forecast.unix_time_s + TREND_S) // INTERVAL_S
        y = round(48 - 46 * (row.risk - low) / (high - low or 1))
        commands.append(f"{command}{x} {y}")
        previous_s = row.unix_time_s
    view_box = f"0 0 {TREND_S // INTERVAL_S} 50"
    return f'<svg viewBox="{view_box}" role="img" aria-label="Trend"><path d="{"".join(commands)}"/></svg>'


def _render_clock_warning(forecast: Forecast) -> str:
    if forecast.clock_offset_s is None:
        return '<p class="stale">The gateway cannot confirm this time. If it is wrong, so is each age.</p>'
    if offset := describe_offset(forecast.clock_offset_s):
        return f'<p class="stale">The gateway\'s clock is {offset}. This page corrects for that.</p>'
    return ""


def _render_row(plot: PlotForecast, is_probability: bool, trend: str) -> str:
    start = f"<tr><td>{trend}{escape(plot.plot_id)}"
    if plot.risk is None or plot.age_s is None:
        cause = "No prediction" if plot.error or plot.faulty_sensors else "Waiting for readings or the model"
        return f'{start}<td colspan="3">{cause}</tr>'
    value = f"{plot.risk:.3g}"
    if is_probability:
        value = f'<meter value="{plot.risk:.3f}" low=".2" high=".5" optimum="0"></meter> {plot.risk:.0%}'
    age = format_duration(plot.age_s)
    if plot.is_stale:
        age = f'<span class="stale">{age} (stale)</span>'
    return f"{start}<td>{value}<td>{age}<td>{plot.sensor_count}</tr>"


def _render_faults(plot: PlotForecast) -> str:
    return "".join(
        f'<tr class="fault"><td colspan="4">{escape(text)}</tr>' for text in plot.describe_faults()
    )
