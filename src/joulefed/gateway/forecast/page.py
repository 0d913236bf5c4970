"""The forecast as one HTML page."""

import base64
import hashlib
import time
from html import escape

from joulefed.gateway.forecast.risk import STALE_AGE_S, Forecast, PlotForecast
from joulefed.gateway.wall_clock import describe_offset, format_duration

_STYLE = """
:root { color-scheme: light dark; font: 17px/1.5 system-ui, sans-serif }
body { max-width: 44rem; margin: 1.5rem auto; padding: 0 1rem }
h1 { font-size: 1.5rem }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: .5rem .5rem .5rem 0; text-align: left; border-bottom: 1px solid #8885 }
h1, p, td:first-child { overflow-wrap: anywhere }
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
  const version = document.querySelector("h1").dataset.version;
  if (version && location.host) history.replaceState(null, "", `?min_version=${version}`);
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


def render_forecast_page(farm_id: str, forecast: Forecast, is_probability: bool) -> str:
    """Return the page. With `is_probability` a prediction is shown as a percentage, else as a number."""
    title = f"Forecast for {escape(farm_id)}"
    version, held_version = forecast.model_version, escape(forecast.describe_held_version(), quote=False)
    refresh_url = f"; url=?min_version={version}" if version else ""
    summary = {
        None: held_version or "The gateway has not fetched a model yet.",
        0: held_version or "No round has trained the model yet.",
    }.get(version, "")
    rows = "\n".join(_render_row(plot, is_probability) + _render_faults(plot) for plot in forecast.plots)
    value_name = "Risk" if is_probability else "Prediction"
    definitions = {value_name: _RISK_DEFINITION if is_probability else _PREDICTION_DEFINITION, **_DEFINITIONS}
    if version:
        definitions[f"Model version {version}"] = (
            "The version rises each time that the farms have trained the model together. " + held_version
        )
    terms = "\n".join(f"<dt>{term}<dd>{text}" for term, text in definitions.items())
    computed_at = time.strftime("%Y-%m-%d %H:%M %Z", time.localtime(forecast.unix_time_s))
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<noscript><meta http-equiv="refresh" content="60{refresh_url}"></noscript>
<title>{title}</title>
<style>{_STYLE}</style>
<script>{_SCRIPT}</script>
<p id="outdated" role="alert">This page is out of date: the gateway does not answer.</p>
<h1 data-version="{version or ""}">{title}</h1>
<p>As of {computed_at}. {summary}</p>
{_render_clock_warning(forecast)}
<table>
<tr><th>Plot<th>{value_name}<th>Age<th>Sensors</tr>
{rows or '<tr><td colspan="4">No sensor is enrolled.</tr>'}
</table>
<dl>
{terms}
</dl>
<p><a href="forecast.json">JSON</a></p>
</html>
"""


def _render_clock_warning(forecast: Forecast) -> str:
    if forecast.clock_offset_s is None:
        return '<p class="stale">The gateway cannot confirm this time. If it is wrong, so is each age.</p>'
    if offset := describe_offset(forecast.clock_offset_s):
        return f'<p class="stale">The gateway\'s clock is {offset}. This page corrects for that.</p>'
    return ""


def _render_row(plot: PlotForecast, is_probability: bool) -> str:
    start = f"<tr><td>{escape(plot.plot_id)}"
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
