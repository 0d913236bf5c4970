// The panels for the replicas, the live round and the history.

import { drawBarChart } from "./charts.js";
import { createElement, createLabel, createMeter, createNote, createTable } from "./dom.js";
import { formatCount, formatDuration, formatNoun, setContent } from "./dom.js";
import { listActiveModels } from "./models.js";

const ABANDON_CAUSES = {
  no_check_ins: "no sensor checked in",
  too_few_eligible: "too few sensors could train",
  too_many_lost: "too many jobs were lost",
  updates_unavailable: "a group with its updates was lost",
};

function createProgress(label, value, maximum, formatValue) {
  const amount = createElement("strong", {}, formatValue(value));
  const text = createElement("p", {}, amount, ` of ${formatValue(maximum)}`);
  return createElement("div", {}, createNote(label), text, createMeter(value, maximum, label));
}

function describeForecast({ training, needs_validation }) {
  if (training.pinned_version !== null) return ` · forecasts pinned to version ${training.pinned_version}`;
  if (training.best_version !== null) return ` · best version ${training.best_version}`;
  return needs_validation ? " · unvalidated" : "";
}

export function renderStatus(status) {
  const isRunning = status.phase === "open" || status.phase === "closed";
  const isAnnounced = isRunning && status.elapsed_s < 0;
  const fleet = `${formatNoun(status.sensor_count, "sensor")} · ${formatNoun(status.gateway_count, "gateway")}`;
  const models = listActiveModels(status);
  const hasSeveral = status.models.length > 1;
  const isResting = hasSeveral ? models.every((model) => model.training.is_resting) : status.training.is_resting;
  const subject = hasSeveral ? formatNoun(models.length, "model") : `model version ${status.model_version}${describeForecast(status)}`;
  setContent("cluster", `${subject} · ${fleet} · leader ${status.leader ?? "none"}`);
  setContent(
    "round-title",
    `Round ${status.round_id}: `,
    createLabel(isAnnounced ? "announced" : status.phase, status.phase === "abandoned" || status.warning ? "bad" : "good"),
    status.warning ? createLabel(", likely to be abandoned", "bad") : "",
    status.is_paused ? createLabel(" · the cluster is paused", "bad") : "",
    isResting ? createLabel(` · ${hasSeveral ? "every" : "the"} model rests until new labels arrive`, "good") : "",
  );
  const restoreWarning = "After the restore, the version is provisional and no gateway is served until the revocations have been resent.";
  setContent("round-warning", status.awaits_revocations ? restoreWarning : (status.warning ?? ""));
  const indicators = [
    createProgress("Updates against the quorum", status.update_count, status.quorum, formatCount),
    createProgress("Sensors checked in", status.check_in_count, status.sensor_count, formatCount),
    createProgress("Jobs offloaded", status.offload_count, status.assigned_count, formatCount),
  ];
  // The initial version, a rollback and a restore take a round id, but collect no updates.
  const version = hasSeveral ? "A version" : `Version ${status.model_version}`;
  if (!status.quorum) indicators.splice(0, Infinity, createNote(`${version} was published without training.`));
  if (isAnnounced) {
    indicators.push(createProgress("Opens in", -status.elapsed_s, status.settings.period_s, formatDuration));
  } else if (isRunning) {
    indicators.push(createProgress("Time against the deadline", status.elapsed_s, status.deadline_s, formatDuration));
  } else if (!status.is_paused && !isResting) {
    indicators.push(createProgress("Next round in", status.next_round_after_s, status.settings.period_s, formatDuration));
  }
  setContent("round", ...indicators);
}

export function renderReplicas(replicas) {
  const createItem = ({ name, group, zone, is_ready, state, detail, partitions }) => {
    const placement = [group, zone].filter(Boolean).join(", ");
    const label = placement ? `${name} (${placement})` : name;
    return is_ready
      ? createElement("li", { class: "good", title: `owns partitions [${partitions}]` }, `${label}: ready`)
      : createElement("li", { class: "bad", title: detail }, `${label}: not ready (${state.replaceAll("_", " ")})`);
  };
  setContent("replicas", ...replicas.map(createItem));
  const survivor = replicas.find((replica) => replica.state === "no_majority");
  const isStopped = survivor && !replicas.some((replica) => replica.is_ready);
  setContent("majority", isStopped ? `No round can run, because ${survivor.detail}.` : describeLostGroups(replicas));
}

function describeLostGroups(replicas) {
  const isLost = (name) => {
    const members = replicas.filter((replica) => replica.group === name);
    return 2 * members.filter((replica) => replica.is_ready).length <= members.length;
  };
  const names = [...new Set(replicas.map((replica) => replica.group))].filter((name) => name && isLost(name));
  return names.map((name) => `${name} has lost its majority: rounds and this page leave out its farms.`).join(" ");
}

function describeOutcome(round) {
  if (round.models.length) {
    const describeModel = (outcome) => `${outcome.name}: ${describeOutcome({ ...round, ...outcome, models: [] })}`;
    return round.models.filter((outcome) => outcome.phase).map(describeModel).join("; ");
  }
  if (round.abandon_reason) return `abandoned: ${ABANDON_CAUSES[round.abandon_reason]}`;
  if (round.source_version !== null) return `version ${round.version}: ${round.kind} of version ${round.source_version}`;
  if (round.kind !== "training") return `version ${round.version}: ${round.kind}`;
  return `version ${round.version}${round.is_deadline_missed ? ", after the deadline" : ""}`;
}

export function renderHistory(rounds) {
  const getStyle = (round) => ([round, ...round.models].some(({ phase }) => phase === "abandoned") ? "bad" : "");
  const getDelay = (round) => round.publish_delay_s ?? round.close_delay_s;
  const rows = rounds.map((round) => [
    createElement("button", { "data-round": round.round_id, title: "Explain this round" }, round.round_id),
    new Date(1000 * round.opened_unix_s).toLocaleTimeString(),
    createLabel(describeOutcome(round), `sentence ${getStyle(round)}`),
    formatCount(round.assigned_count),
    formatCount(round.update_count),
    formatCount(round.quorum) + (round.is_quorum_lowered ? " (lowered)" : ""),
    formatDuration(getDelay(round)),
  ]);
  setContent("history", createTable(["Round", "Opened", "Outcome", "Jobs", "Updates", "Quorum", "Delay"], rows));
  const points = rounds
    .filter((round) => round.kind === "training")
    .reverse()
    .map((round) => ({
      label: round.round_id,
      value: getDelay(round),
      style: getStyle(round),
      tooltip: `round ${round.round_id}, ${formatDuration(getDelay(round))}, ${describeOutcome(round)}`,
    }));
  const chart = drawBarChart("history-chart", points, "Delay by round");
  setContent("history-chart", points.length ? chart : createNote("No round has ended."));
}
