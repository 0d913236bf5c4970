// The panels for the farms and the fleet's energy.

import { drawBarChart, formatTick } from "./charts.js";
import { createElement, createLabel, createMeter, createNote, createPagedTable } from "./dom.js";
import { formatCount, formatDuration, formatNoun, setContent } from "./dom.js";

function createGatewayLoad({ gateway_id, job_count, capacity, is_revoked }, fault) {
  if (is_revoked) return createLabel(`${gateway_id}: revoked`, "sentence bad");
  const label = fault ? createLabel(`${gateway_id}: ${fault}`, "sentence bad") : "";
  const meter = createMeter(job_count, capacity, gateway_id);
  return createElement("div", {}, createElement("div", { class: "load" }, meter, `${job_count} / ${capacity}`), label);
}

/** `page` has the farms whose id contains `filterText`, in the server's order. */
export function renderFarms(page, listWarnings, filterText) {
  setContent(
    "farm-summary",
    `${formatCount(page.farm_count)} in all, ${formatCount(page.full_count)} at capacity, `,
    createLabel(`${formatCount(page.silent_count)} silent`, page.silent_count ? "bad" : ""),
    page.revoked_count ? `, ${formatCount(page.revoked_count)} revoked` : "",
  );
  const createRow = ({ farm, faults }) => {
    const age = farm.silent_s === null ? "never" : `${formatDuration(Math.round(farm.silent_s))} ago`;
    return [
      createElement(
        "div",
        {},
        createElement("button", { "data-farm": farm.farm_id }, farm.farm_id),
        ...listWarnings(farm).map((text) => createLabel(text, "sentence bad")),
      ),
      formatCount(farm.sensor_count),
      formatCount(farm.update_count),
      createElement("div", {}, ...farm.gateways.map((gateway, index) => createGatewayLoad(gateway, faults[index]))),
      farm.is_silent ? createLabel(`silent: ${age}`, "bad") : age,
    ];
  };
  const header = ["Farm", "Sensors", "Updates", "Offloads / capacity", "Last check-in"];
  const emptyText = page.farm_count ? `No farm matches "${filterText}".` : "No gateway has connected.";
  const table = createPagedTable("farms", header, page.rows.map(createRow), page.offset, page.match_count);
  setContent("farms", ...(page.rows.length ? table : [createNote(emptyText)]));
}

export function renderEnergy({ energy_counts, energy_bin_edges_j }) {
  const points = energy_counts.map((count, index) => {
    const [low, high = Infinity] = energy_bin_edges_j.slice(index);
    return { label: formatTick(low), value: count, tooltip: `${formatNoun(count, "sensor")} from ${low} to ${high} J` };
  });
  setContent("energy", drawBarChart("energy", points, "Sensors by energy budget", { isHistogram: true }));
}
