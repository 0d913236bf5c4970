// Navigation. The URL fragment holds the selected round, model, farm and sensor, so a view can be linked.

import { renderBatteries } from "./batteries.js";
import { PAGE_ROW_COUNT, getElement } from "./dom.js";
import { fetchJson, startFeed } from "./feeds.js";
import { renderEnergy, renderFarms } from "./fleet.js";
import { renderModels } from "./models.js";
import { describeOutlier, findNewestQuality, renderFleetLoss, renderHeldOutLoss, renderValidation } from "./quality.js";
import { renderRoundDetails } from "./round_details.js";
import { renderHistory, renderReplicas, renderStatus } from "./rounds.js";
import { clearSensors, renderExplanation, renderSensors } from "./sensors.js";

const FAST_INTERVAL_MS = 1000;
const SLOW_INTERVAL_MS = 3000;
const FLEET_SCAN_INTERVAL_MS = 15000;

const offsets = { farms: 0, sensors: 0, "round-details": 0 }; // Of the page that each list shows.
let quarantinedFarmIds = [];
let outliers = [];
let models = [];
let comparisons = [];
let roundDetails = { roundId: undefined, page: null };

const getSelection = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
const listWarnings = ({ farm_id }) => [
  ...(quarantinedFarmIds.includes(farm_id) ? ["in quarantine"] : []),
  ...outliers.filter((outlier) => outlier.farm_id === farm_id).map(describeOutlier),
];

async function refreshStatus() {
  const status = await fetchJson("status");
  quarantinedFarmIds = status.quarantined_farm_ids;
  const hadCandidate = hasCandidate();
  models = status.models;
  renderStatus(status);
  renderModels(models, comparisons);
  if (hasCandidate() && !hadCandidate) refreshComparisonFeed();
}

const hasCandidate = () => models.some((model) => model.role === "candidate");

async function refreshComparisons() {
  comparisons = hasCandidate() ? await fetchJson("comparisons") : [];
}

async function refreshRounds() {
  const rounds = await fetchJson("rounds");
  outliers = findNewestQuality(rounds)?.outliers ?? [];
  renderHistory(rounds);
  renderFleetLoss(rounds, models);
  renderValidation(rounds, models, getSelection().model);
}

async function refreshFleet() {
  const getQuery = () => ({ filter: getElement("farm-filter").value, offset: offsets.farms });
  const query = getQuery();
  const warnedIds = [...quarantinedFarmIds, ...outliers.map((outlier) => outlier.farm_id)];
  const page = await fetchJson("fleet", [...Object.entries(query), ...warnedIds.map((id) => ["warned", id])]);
  if (JSON.stringify(query) !== JSON.stringify(getQuery())) return;
  renderFarms(page, listWarnings, query.filter);
  renderEnergy(page);
}

async function refreshSensors() {
  const [fragment, offset] = [location.hash, offsets.sensors];
  const { farm, sensor } = getSelection();
  if (!farm && !sensor) return clearSensors();
  const findSensors = async (query) => (await fetchJson("sensors", { ...query, limit: PAGE_ROW_COUNT + 1 })).sensors;
  const farmQuery = farm ? { farm_id: farm } : {};
  const matches = sensor ? await findSensors({ ...farmQuery, sensor_id: sensor }) : [];
  const listed = farm ? await findSensors({ ...farmQuery, offset }) : matches;
  if (fragment !== location.hash || offset !== offsets.sensors) return;
  renderSensors(farm ? `Sensors of ${farm}` : `Sensors with the id ${sensor}`, listed, !farm, offset);
  renderExplanation(matches.length === 1 ? matches[0] : null);
}

/** Late reports change a round's explanation until it is final, and the cause of an error can end. */
async function refreshRoundDetails() {
  const details = roundDetails;
  const offset = offsets["round-details"];
  if (details.roundId && !(details.page.explanation.is_final && details.page.offset === offset)) {
    try {
      const page = await fetchJson("round", { id: details.roundId, offset });
      if (offset === offsets["round-details"]) details.page = page;
    } catch (error) {
      if (details.page.rows) throw error; // The earlier explanation stays, and is marked as out of date.
      details.page = { explanation: { summary: `Round ${details.roundId} cannot be explained: ${error.message}.` } };
    }
  }
  renderRoundDetails(roundDetails.page);
}

/** Fetch the selected round, unless it is already shown. */
async function loadRoundDetails() {
  const { round } = getSelection();
  if (round === roundDetails.roundId) return;
  roundDetails = { roundId: round, page: round ? { explanation: { summary: `Reading round ${round}…` } } : null };
  renderRoundDetails(roundDetails.page);
  await turnPage("round-details", 0);
  getElement("round-details-panel").scrollIntoView({ block: "nearest" });
}

startFeed(["cluster", "round-panel", "models"], FAST_INTERVAL_MS, refreshStatus);
const refreshComparisonFeed = startFeed(["models"], FLEET_SCAN_INTERVAL_MS, refreshComparisons);
const refreshRoundFeed = startFeed(["round-details-panel"], SLOW_INTERVAL_MS, refreshRoundDetails);
startFeed(["replicas", "majority"], SLOW_INTERVAL_MS, async () => renderReplicas(await fetchJson("replicas")));
const refreshHistoryFeed = startFeed(["history", "history-chart", "fleet-loss", "validation"], SLOW_INTERVAL_MS, refreshRounds);
startFeed(["loss"], SLOW_INTERVAL_MS, async () => renderHeldOutLoss(await fetchJson("losses")));
const refreshFleetFeed = startFeed(["farms", "farm-summary", "energy"], SLOW_INTERVAL_MS, refreshFleet);
startFeed(["batteries"], FLEET_SCAN_INTERVAL_MS, async () => renderBatteries(await fetchJson("batteries")));
const refreshSensorFeed = startFeed(["sensors", "explanation"], SLOW_INTERVAL_MS, refreshSensors);

async function showSelection() {
  await refreshSensorFeed();
  const explanation = getElement("explanation");
  (explanation.hasChildNodes() ? explanation : getElement("sensors")).scrollIntoView({ block: "nearest" });
}

function changeSelection(changes) {
  const entries = Object.entries({ ...getSelection(), ...changes }).filter(([, value]) => value);
  const fragment = `#${new URLSearchParams(entries)}`;
  if (fragment !== location.hash) history.pushState(null, "", fragment);
}

function selectView({ farm, sensor }) {
  if (farm !== getSelection().farm) offsets.sensors = 0;
  changeSelection({ farm, sensor });
  showSelection();
}

function selectRound(round) {
  changeSelection({ round });
  loadRoundDetails();
}

function selectModel(model) {
  changeSelection({ model });
  refreshHistoryFeed();
}

async function turnPage(name, offset) {
  offsets[name] = offset;
  await { farms: refreshFleetFeed, sensors: refreshSensorFeed, "round-details": refreshRoundFeed }[name]();
  getElement(name).scrollTop = 0;
}

getElement("farm-filter").addEventListener("input", refreshFleetFeed);
getElement("sensor-search").addEventListener("submit", (event) => {
  event.preventDefault();
  selectView({ sensor: event.target.elements.sensor_id.value.trim() });
});
getElement("round-search").addEventListener("submit", (event) => {
  event.preventDefault();
  selectRound(event.target.elements.round_id.value);
});
document.addEventListener("click", ({ target }) => {
  if (target.dataset.round) selectRound(target.dataset.round);
  if (target.dataset.model) selectModel(target.dataset.model);
  if (target.dataset.farm) selectView({ ...target.dataset });
  if (target.dataset.list) turnPage(target.dataset.list, Number(target.dataset.offset));
});
window.addEventListener("hashchange", () => turnPage("sensors", 0));
window.addEventListener("hashchange", loadRoundDetails);
loadRoundDetails();
