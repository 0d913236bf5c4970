// The panels for the farms, the fleet's energy and single sensors.

import { drawBarChart } from "./charts.js";
import { createElement, createLabel, createMeter, createNote, createTable } from "./dom.js";
import { formatCount, formatDuration, formatEnergy, setContent } from "./dom.js";

const MAX_FARM_ROW_COUNT = 500;
export const MAX_SENSOR_ROW_COUNT = 1000;

const getPeakLoad = (farm) => Math.max(0, ...farm.gateways.map((item) => item.job_count / (item.capacity || 1)));

function createGatewayLoad({ gateway_id, job_count, capacity }) {
  const meter = createMeter(job_count, capacity, gateway_id);
  return createElement("div", { class: "load" }, meter, `${job_count} / ${capacity}`);
}

/** List the farms whose id contains `filterText`: silent ones first, then by their busiest gateway. */
export function renderFarms(farms, filterText) {
  const silentCount = farms.filter((farm) => farm.is_silent).length;
  const fullCount = farms.filter((farm) => getPeakLoad(farm) >= 1).length;
  setContent(
    "farm-summary",
    `${formatCount(farms.length)} in all, ${formatCount(fullCount)} at capacity, `,
    createLabel(`${formatCount(silentCount)} silent`, silentCount ? "bad" : ""),
  );
  const matches = farms
    .filter((farm) => farm.farm_id.toLowerCase().includes(filterText.toLowerCase()))
    .sort((left, right) => right.is_silent - left.is_silent || getPeakLoad(right) - getPeakLoad(left));
  const rows = matches.slice(0, MAX_FARM_ROW_COUNT).map((farm) => {
    const age = farm.silent_s === null ? "never" : `${formatDuration(Math.round(farm.silent_s))} ago`;
    return [
      createElement("button", { "data-farm": farm.farm_id }, farm.farm_id),
      formatCount(farm.sensor_count),
      formatCount(farm.update_count),
      createElement("div", {}, ...farm.gateways.map(createGatewayLoad)),
      farm.is_silent ? createLabel(`silent: ${age}`, "bad") : age,
    ];
  });
  setContent(
    "farms",
    createTable(["Farm", "Sensors", "Updates", "Gateway jobs / capacity", "Last check-in"], rows),
    matches.length > rows.length ? createNote(`Filter to see the other ${matches.length - rows.length} farms.`) : "",
  );
}

export function renderEnergy({ energy_counts, energy_bin_edges_j }) {
  const points = energy_counts.map((count, index) => {
    const [low, high = Infinity] = energy_bin_edges_j.slice(index);
    return { label: low, value: count, tooltip: `${formatCount(count)} sensors from ${low} to ${high} J` };
  });
  setContent("energy", drawBarChart(points, "Sensors by energy budget", { isHistogram: true }));
}

export function renderSensors(title, sensors) {
  const rows = sensors.map((sensor) => [
    createElement("button", { "data-farm": sensor.farm_id, "data-sensor": sensor.sensor_id }, sensor.sensor_id),
    sensor.farm_id,
    formatEnergy(sensor.budget_j),
    sensor.mode,
    sensor.reason,
    sensor.has_saved_update ? "saved" : "–",
  ]);
  const header = ["Sensor", "Farm", "Budget", "Mode", "Reason", "Update"];
  setContent("sensors-title", title);
  setContent(
    "sensors",
    rows.length ? createTable(header, rows) : createNote("No such sensor has checked in."),
    rows.length >= MAX_SENSOR_ROW_COUNT ? createNote("The list is truncated. Enter a sensor id to see another.") : "",
  );
}

export function renderExplanation(sensor) {
  if (!sensor) {
    setContent("explanation");
    return;
  }
  const facts = {
    [`Round ${sensor.round_id}`]: `${sensor.mode} (${sensor.reason})`,
    Gateway: sensor.gateway_id ?? "–",
    Reported: formatEnergy(sensor.reported_j),
    "Report age": formatDuration(sensor.report_age_s),
    Budget: formatEnergy(sensor.budget_j),
    Reserve: formatEnergy(sensor.reserve_j),
    "Local cost": formatEnergy(sensor.local_j),
    "Offload cost": formatEnergy(sensor.offload_j),
    Update: sensor.has_saved_update ? "saved" : "none",
  };
  const items = Object.entries(facts).flatMap(([name, value]) => [
    createElement("dt", {}, name),
    createElement("dd", {}, value),
  ]);
  setContent("explanation", createElement("h3", {}, sensor.sensor_id), createElement("dl", {}, ...items));
}
