// The panel for the models of a cluster that has several.

import { createElement, createLabel, createTable, formatCount, formatNoun, getElement, setContent } from "./dom.js";

export const listActiveModels = (status) => status.models.filter((model) => model.role !== "retired");

function describeFarms({ role, trial }) {
  if (role === "retired") return "–";
  if (!trial) return "all";
  const fraction = trial.fraction ? [`${Number((100 * trial.fraction).toPrecision(3))}%`] : [];
  return [...trial.farm_ids.slice().sort(), ...fraction].join(", ");
}

function describeVersion({ version, training }) {
  if (training.pinned_version !== null) return `${version} (pinned: ${training.pinned_version})`;
  return training.best_version === null ? `${version}` : `${version} (best: ${training.best_version})`;
}

function describeProgress({ training, quorum, update_count }) {
  if (quorum) return `${formatCount(update_count)} of ${formatCount(quorum)}`;
  return training.is_resting ? "resting" : "–";
}

function describeComparison({ serving_name, loss_change, standard_error, label_count, farm_count }) {
  const error = standard_error === null ? "" : ` ± ${standard_error.toPrecision(2)}`;
  const source = `${formatNoun(label_count, "label")} of ${formatNoun(farm_count, "farm")}`;
  return `${loss_change > 0 ? "+" : ""}${loss_change.toPrecision(2)}${error} against ${serving_name}, on ${source}`;
}

export function renderModels(models, comparisons) {
  getElement("models-panel").hidden = models.length < 2;
  const createRow = (model) => {
    const comparison = comparisons.find(({ name }) => name === model.name && model.role === "candidate");
    return [
      createElement("button", { "data-model": model.name, title: "Show its validation loss" }, model.name),
      createLabel(model.role, model.role === "serving" ? "good" : "muted"),
      model.label_kind,
      createLabel(describeFarms(model), "sentence"),
      describeVersion(model),
      describeProgress(model),
      model.training.scores.at(-1)?.loss.toPrecision(4) ?? "–",
      createLabel(comparison ? describeComparison(comparison) : "–", "sentence"),
    ];
  };
  const header = ["Model", "Role", "Label kind", "Farms", "Version", "Updates", "Validation loss", "Comparison"];
  setContent("models", createTable(header, models.map(createRow)));
}
