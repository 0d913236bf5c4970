// Polling and navigation. The URL fragment holds the selected farm and sensor, so a view can be linked.

import { getElement, setContent } from "./dom.js";
import { MAX_SENSOR_ROW_COUNT, renderEnergy, renderExplanation, renderFarms, renderSensors } from "./fleet.js";
import { renderHistory, renderLosses, renderReplicas, renderStatus } from "./rounds.js";

const FAST_INTERVAL_MS = 1000;
const SLOW_INTERVAL_MS = 3000;
// A query that succeeds slowly, as on a large fleet, then waits this many times its own duration.
const BACKOFF_FACTOR = 5;

const errors = new Map(); // By refresh function.
let farms = [];

async function fetchJson(name, parameters = {}) {
  const response = await fetch(`/api/${name}?${new URLSearchParams(parameters)}`);
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function runRefresh(refreshPanel) {
  try {
    await refreshPanel();
    errors.delete(refreshPanel);
  } catch (error) {
    errors.set(refreshPanel, error.message);
  }
  const [message] = errors.values();
  getElement("error").hidden = !message;
  setContent("error", message ? `The data below is out of date: ${message}` : "");
}

async function pollForever(refreshPanel, intervalMs) {
  const startMs = performance.now();
  if (!document.hidden) await runRefresh(refreshPanel);
  const backoffMs = errors.has(refreshPanel) ? 0 : BACKOFF_FACTOR * Math.min(performance.now() - startMs, intervalMs);
  setTimeout(pollForever, Math.max(intervalMs, backoffMs), refreshPanel, intervalMs);
}

async function refreshFleet() {
  const fleet = await fetchJson("fleet");
  farms = fleet.farms;
  renderFarms(farms, getElement("farm-filter").value);
  renderEnergy(fleet);
}

async function refreshSensors() {
  const fragment = location.hash;
  const { farm, sensor } = Object.fromEntries(new URLSearchParams(fragment.slice(1)));
  if (!farm && !sensor) return;
  const findSensors = async (query) => (await fetchJson("sensors", { ...query, limit: MAX_SENSOR_ROW_COUNT })).sensors;
  const farmQuery = farm ? { farm_id: farm } : {};
  const matches = sensor ? await findSensors({ ...farmQuery, sensor_id: sensor }) : [];
  const listed = farm ? await findSensors(farmQuery) : matches;
  if (fragment !== location.hash) return;
  renderSensors(farm ? `Sensors of ${farm}` : `Sensors with the id ${sensor}`, listed);
  renderExplanation(matches.length === 1 ? matches[0] : null);
}

function selectView(selection) {
  location.hash = new URLSearchParams(selection);
  getElement("sensors").scrollIntoView({ block: "nearest" });
}

getElement("farm-filter").addEventListener("input", (event) => renderFarms(farms, event.target.value));
getElement("sensor-search").addEventListener("submit", (event) => {
  event.preventDefault();
  selectView({ sensor: event.target.elements.sensor_id.value.trim() });
});
document.addEventListener("click", ({ target }) => {
  if (target.dataset.farm) selectView({ ...target.dataset });
});
window.addEventListener("hashchange", () => runRefresh(refreshSensors));

pollForever(async () => renderStatus(await fetchJson("status")), FAST_INTERVAL_MS);
pollForever(async () => renderReplicas(await fetchJson("replicas")), SLOW_INTERVAL_MS);
pollForever(async () => renderHistory(await fetchJson("rounds")), SLOW_INTERVAL_MS);
pollForever(async () => renderLosses(await fetchJson("losses")), SLOW_INTERVAL_MS);
pollForever(refreshFleet, SLOW_INTERVAL_MS);
pollForever(refreshSensors, SLOW_INTERVAL_MS);
