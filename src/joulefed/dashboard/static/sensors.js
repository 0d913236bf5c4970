// The panel for a farm's sensors and for one sensor's details.

import { createDefinitionList, createElement, createLabel, createNote, createPager, createTable } from "./dom.js";
import { PAGE_ROW_COUNT, formatDuration, formatEnergy, setContent } from "./dom.js";

export function clearSensors() {
  setContent("sensors-title", "Sensors");
  setContent("sensors", createNote("Select a farm, or enter a sensor id."));
  setContent("explanation");
}

/** `sensors` starts at `offset`, and has one more than a page if another page follows. */
export function renderSensors(title, sensors, showsFarm, offset) {
  const rows = sensors.slice(0, PAGE_ROW_COUNT).map((sensor) => [
    createElement(
      "button",
      { "data-farm": sensor.farm_id, "data-sensor": sensor.sensor_id },
      showsFarm ? `${sensor.sensor_id} of ${sensor.farm_id}` : sensor.sensor_id,
    ),
    formatEnergy(sensor.is_silent ? null : sensor.budget_j),
    createLabel(sensor.summary, sensor.is_silent ? "sentence bad" : "sentence"),
  ]);
  setContent("sensors-title", title);
  setContent(
    "sensors",
    rows.length ? createTable(["Sensor", "Budget", "Last decision"], rows) : createNote("No such sensor has checked in."),
    showsFarm && sensors.length > rows.length
      ? createNote("More farms have a sensor with this id. Select the farm first.")
      : createPager("sensors", offset, rows.length, sensors.length > rows.length),
  );
}

export function renderExplanation(sensor) {
  if (!sensor) {
    setContent("explanation");
    return;
  }
  const source = Number.isFinite(sensor.battery?.service_days_left) ? "allowance" : "report";
  const facts = {
    "Last report": `${formatEnergy(sensor.reported_j)}, measured ${formatDuration(sensor.report_age_s)} ago`,
    Budget: `${formatEnergy(sensor.budget_j)}: the ${source}, less idle use and later jobs`,
    Reserve: `${formatEnergy(sensor.reserve_j)}, which no job may use`,
    "Local cost": formatEnergy(sensor.local_j),
    "Offload cost": formatEnergy(sensor.offload_j),
  };
  setContent(
    "explanation",
    createElement("h3", {}, sensor.sensor_id),
    createElement("p", { class: sensor.is_silent ? "bad" : "" }, sensor.summary),
    ...sensor.notes.map(createNote),
    sensor.reported_j === null ? "" : createDefinitionList(Object.entries(facts)),
  );
}
