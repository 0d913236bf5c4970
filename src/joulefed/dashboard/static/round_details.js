// The panel that explains the selected round by farm and gateway.

import { createDefinitionList, createElement, createLabel, createNote, createPagedTable } from "./dom.js";
import { formatCount, getElement, setContent } from "./dom.js";

const HEADER = ["Farm", "Gateway", "Limit", "Check-ins / usual", "Jobs", "Offloads / capacity", "Updates", "Lost", "Late", "Sat out"];
const LIMIT_MEANINGS = {
  coordinator: "waited for the coordinator",
  silent: "were not heard",
  backhaul: "were held up between the gateway and the coordinator",
  energy: "could afford no job",
  airtime: "waited for the radio channel, or had slow links",
  losses: "lost their jobs",
  labels: "had no observations or readings to train on",
  excluded: "were in quarantine, behind a revoked gateway, sent stale reports, or have another model",
  capacity: "found no free slot at the gateway",
  cores: "waited for the gateway's cores",
  training: "were too slow at training locally",
};

function createLegend(gateways) {
  const limits = [...new Set(gateways.map((gateway) => gateway.limit))].filter(Boolean).sort();
  const definitions = limits.map((limit) => [limit, LIMIT_MEANINGS[limit] ?? ""]);
  return [
    createNote("Limit: what most of a gateway's missing or slow sensors had in common. Red marks the farms that the title names."),
    createDefinitionList([...definitions, ["–", "few sensors were missing or slow"]]),
  ];
}

const describeSitOuts = (counts) =>
  Object.entries(counts)
    .map(([reason, count]) => `${formatCount(count)} ${reason.replaceAll("_", " ")}`)
    .join(", ");

/** `page` is null if no round is selected, and has only `explanation.summary` if the round cannot be read. */
export function renderRoundDetails(page) {
  getElement("round-details-panel").hidden = !page;
  const { explanation = {}, rows = [], offset, row_count } = page ?? {};
  const { summary = "", limiting_farm_ids = [] } = explanation;
  const gateways = rows.map(([farm_id, gateway]) => ({ farm_id, ...gateway }));
  const createRow = (item) => [
    createElement("button", { "data-farm": item.farm_id }, item.farm_id),
    createLabel(item.gateway_id, "name"),
    createLabel(item.limit ?? "–", limiting_farm_ids.includes(item.farm_id) ? "bad" : ""),
    `${formatCount(item.check_in_count)} / ${formatCount(item.usual_check_in_count)}`,
    formatCount(item.job_count),
    `${formatCount(item.offload_count)} / ${formatCount(item.capacity)}`,
    ...[item.update_count, item.lost_count, item.late_count].map(formatCount),
    createLabel(describeSitOuts(item.sit_out_counts), "sentence"),
  ];
  setContent("round-summary", summary);
  setContent("round-legend", ...(gateways.length ? createLegend(gateways) : []));
  setContent("round-details", ...(gateways.length ? createPagedTable("round-details", HEADER, gateways.map(createRow), offset, row_count) : []));
}
