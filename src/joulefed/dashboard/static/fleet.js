// The panels for the farms and the fleet's energy.

import { drawBarChart, formatTick } from "./charts.js";
import { createElement, createLabel, createMeter, createNote, createPagedTable } from "./dom.js";
import { formatCount, formatDuration, formatNoun, setContent } from "./dom.js";

const naturalOrder = new Intl.Collator("en", { numeric: true });

const MAX_SILENCE_S = 43200; // A gateway without sensors declares its health up to 9 hours apart.

const getLoad = (gateway) => (gateway.is_revoked ? 0 : gateway.job_count / (gateway.capacity || 1));
const getPeakLoad = (farm) => Math.max(0, ...farm.gateways.map(getLoad));
const isFarmRevoked = (farm) => farm.gateways.length > 0 && farm.gateways.every((gateway) => gateway.is_revoked);

/** Return why an unrevoked gateway does not work, or null. */
function findGatewayFault({ is_revoked, certificate_expiry_unix_s, last_contact_s, broker_fault, models }) {
  if (is_revoked) return null;
  if (1000 * (certificate_expiry_unix_s ?? Infinity) < Date.now()) return "its certificate has expired";
  if (last_contact_s > MAX_SILENCE_S) return `no contact for ${formatDuration(last_contact_s)}`;
  if (broker_fault) return `MQTT fault (${broker_fault.replaceAll("_", " ")})`;
  const model = models.find(({ fault }) => fault);
  return model ? `cannot run ${model.name} (${model.fault.replaceAll("_", " ")})` : null;
}

function createGatewayLoad(gateway) {
  const { gateway_id, job_count, capacity, is_revoked } = gateway;
  const fault = is_revoked ? "revoked" : findGatewayFault(gateway);
  const label = fault ? createLabel(`${gateway_id}: ${fault}`, "sentence bad") : "";
  if (is_revoked) return label;
  const meter = createMeter(job_count, capacity, gateway_id);
  return createElement("div", {}, createElement("div", { class: "load" }, meter, `${job_count} / ${capacity}`), label);
}

/** List the farms whose id contains `filterText`: those with a warning first, then by their busiest gateway. */
export function renderFarms(farms, listWarnings, filterText, offset) {
  const hasFault = (farm) => farm.is_silent || farm.gateways.some(findGatewayFault);
  const getPriority = (farm) => 2 * listWarnings(farm).length + hasFault(farm);
  const revokedCount = farms.filter(isFarmRevoked).length;
  const silentCount = farms.filter((farm) => farm.is_silent).length;
  const fullCount = farms.filter((farm) => getPeakLoad(farm) >= 1).length;
  setContent(
    "farm-summary",
    `${formatCount(farms.length)} in all, ${formatCount(fullCount)} at capacity, `,
    createLabel(`${formatCount(silentCount)} silent`, silentCount ? "bad" : ""),
    revokedCount ? `, ${formatCount(revokedCount)} revoked` : "",
  );
  const matches = farms
    .filter((farm) => farm.farm_id.toLowerCase().includes(filterText.toLowerCase()))
    .sort((left, right) => naturalOrder.compare(left.farm_id, right.farm_id))
    .sort((left, right) => getPriority(right) - getPriority(left) || getPeakLoad(right) - getPeakLoad(left));
  const createRow = (farm) => {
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
      createElement("div", {}, ...farm.gateways.map(createGatewayLoad)),
      farm.is_silent ? createLabel(`silent: ${age}`, "bad") : age,
    ];
  };
  const header = ["Farm", "Sensors", "Updates", "Offloads / capacity", "Last check-in"];
  const emptyText = farms.length ? `No farm matches "${filterText}".` : "No gateway has connected.";
  setContent(
    "farms",
    ...(matches.length ? createPagedTable("farms", header, matches, createRow, offset) : [createNote(emptyText)]),
  );
}

export function renderEnergy({ energy_counts, energy_bin_edges_j }) {
  const points = energy_counts.map((count, index) => {
    const [low, high = Infinity] = energy_bin_edges_j.slice(index);
    return { label: formatTick(low), value: count, tooltip: `${formatNoun(count, "sensor")} from ${low} to ${high} J` };
  });
  setContent("energy", drawBarChart("energy", points, "Sensors by energy budget", { isHistogram: true }));
}
