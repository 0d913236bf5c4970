// The panel that explains the selected round by farm and gateway.

import { createElement, createLabel, createPagedTable, formatCount, getElement, setContent } from "./dom.js";

const HEADER = ["Farm", "Gateway", "Limit", "Check-ins / usual", "Jobs", "Offloads / capacity", "Updates", "Lost", "Late", "Sat out"];

const describeSitOuts = (counts) =>
  Object.entries(counts)
    .map(([reason, count]) => `${formatCount(count)} ${reason.replaceAll("_", " ")}`)
    .join(", ");

/** `explanation` is null if no round is selected, and has only a `summary` if the round cannot be read. */
export function renderRoundDetails(explanation, offset) {
  getElement("round-details-panel").hidden = !explanation;
  const { summary = "", farms = [], limiting_farm_ids = [] } = explanation ?? {};
  const gateways = farms.flatMap(({ farm_id, gateways }) => gateways.map((gateway) => ({ farm_id, ...gateway })));
  const createRow = (item) => [
    createElement("button", { "data-farm": item.farm_id }, item.farm_id),
    item.gateway_id,
    createLabel(item.limit ?? "–", limiting_farm_ids.includes(item.farm_id) ? "bad" : ""),
    `${formatCount(item.check_in_count)} / ${formatCount(item.usual_check_in_count)}`,
    formatCount(item.job_count),
    `${formatCount(item.offload_count)} / ${formatCount(item.capacity)}`,
    ...[item.update_count, item.lost_count, item.late_count].map(formatCount),
    createLabel(describeSitOuts(item.sit_out_counts), "sentence"),
  ];
  setContent("round-summary", summary);
  setContent("round-details", ...(gateways.length ? createPagedTable("round-details", HEADER, gateways, createRow, offset) : []));
}
