// Navigation. The URL fragment holds the selected farm and sensor, so a view can be linked.

import { getElement } from "./dom.js";
import { fetchJson, startFeed } from "./feeds.js";
import { renderEnergy, renderFarms } from "./fleet.js";
import { describeOutlier, findNewestQuality, renderFleetLoss, renderHeldOutLoss } from "./quality.js";
import { renderHistory, renderReplicas, renderStatus } from "./rounds.js";
import { MAX_SENSOR_ROW_COUNT, clearSensors, renderExplanation, renderSensors } from "./sensors.js";

const FAST_INTERVAL_MS = 1000;
const SLOW_INTERVAL_MS = 3000;

let farms = [];
let quarantinedFarmIds = [];
let outliers = [];

const listWarnings = ({ farm_id }) => [
  ...(quarantinedFarmIds.includes(farm_id) ? ["in quarantine"] : []),
  ...outliers.filter((outlier) => outlier.farm_id === farm_id).map(describeOutlier),
];
const showFarms = () => renderFarms(farms, listWarnings, getElement("farm-filter").value);

async function refreshStatus() {
  const status = await fetchJson("status");
  quarantinedFarmIds = status.quarantined_farm_ids;
  renderStatus(status);
}

async function refreshRounds() {
  const rounds = await fetchJson("rounds");
  outliers = findNewestQuality(rounds)?.outliers ?? [];
  renderHistory(rounds);
  renderFleetLoss(rounds);
}

async function refreshFleet() {
  const fleet = await fetchJson("fleet");
  farms = fleet.farms;
  showFarms();
  renderEnergy(fleet);
}

async function refreshSensors() {
  const fragment = location.hash;
  const { farm, sensor } = Object.fromEntries(new URLSearchParams(fragment.slice(1)));
  if (!farm && !sensor) return clearSensors();
  const findSensors = async (query) => (await fetchJson("sensors", { ...query, limit: MAX_SENSOR_ROW_COUNT })).sensors;
  const farmQuery = farm ? { farm_id: farm } : {};
  const matches = sensor ? await findSensors({ ...farmQuery, sensor_id: sensor }) : [];
  const listed = farm ? await findSensors(farmQuery) : matches;
  if (fragment !== location.hash) return;
  renderSensors(farm ? `Sensors of ${farm}` : `Sensors with the id ${sensor}`, listed, !farm);
  renderExplanation(matches.length === 1 ? matches[0] : null);
}

startFeed(["cluster", "round-panel"], FAST_INTERVAL_MS, refreshStatus);
startFeed(["replicas"], SLOW_INTERVAL_MS, async () => renderReplicas(await fetchJson("replicas")));
startFeed(["history", "history-chart", "fleet-loss"], SLOW_INTERVAL_MS, refreshRounds);
startFeed(["loss"], SLOW_INTERVAL_MS, async () => renderHeldOutLoss(await fetchJson("losses")));
startFeed(["farms", "farm-summary", "energy"], SLOW_INTERVAL_MS, refreshFleet);
const refreshSensorFeed = startFeed(["sensors", "explanation"], SLOW_INTERVAL_MS, refreshSensors);

async function showSelection() {
  await refreshSensorFeed();
  const explanation = getElement("explanation");
  (explanation.hasChildNodes() ? explanation : getElement("sensors")).scrollIntoView({ block: "nearest" });
}

function selectView(selection) {
  const fragment = `#${new URLSearchParams(selection)}`;
  if (fragment !== location.hash) history.pushState(null, "", fragment);
  showSelection();
}

getElement("farm-filter").addEventListener("input", showFarms);
getElement("sensor-search").addEventListener("submit", (event) => {
  event.preventDefault();
  selectView({ sensor: event.target.elements.sensor_id.value.trim() });
});
document.addEventListener("click", ({ target }) => {
  if (target.dataset.farm) selectView({ ...target.dataset });
});
window.addEventListener("hashchange", refreshSensorFeed);
