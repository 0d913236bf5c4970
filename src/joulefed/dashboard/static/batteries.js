// The panel for the batteries that will run out first.

import { createElement, createLabel, createNote, createTable, formatCount, setContent } from "./dom.js";

const STATES = {
  last_resort: ["last resort: trains only to save a round", "bad"],
  no_surplus: ["cell without surplus: gets no jobs", "bad"],
  budgeted: ["cell on its allowance", ""],
  falling: ["falling", ""],
  steady: ["steady", ""],
};

const formatDays = (days) => (days === null ? "–" : formatCount(days < 10 ? days : Math.round(days)));

function createStateLabel({ is_silent, state }) {
  const [text, style] = is_silent ? ["silent: this is its last report", "bad"] : STATES[state];
  return createLabel(text, `sentence ${style}`);
}

export function renderBatteries({ batteries, sensor_count }) {
  const rows = batteries.map((battery) => [
    createElement("button", { "data-farm": battery.farm_id, "data-sensor": battery.sensor_id }, battery.sensor_id),
    createLabel(battery.farm_id, "name"),
    `${Number(battery.charge_percent.toPrecision(3))}%`,
    formatDays(battery.days_left),
    formatDays(battery.service_days_left),
    createStateLabel(battery),
  ]);
  const header = ["Sensor", "Farm", "Charge", "Days left", "Service days left", "State"];
  setContent("battery-summary", `the first ${rows.length} of ${formatCount(sensor_count)} to run out`);
  setContent("batteries", rows.length ? createTable(header, rows) : createNote("No sensor has reported its battery."));
}
