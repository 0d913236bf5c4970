// The panels for the model's loss.

import { drawLineChart } from "./charts.js";
import { createElement, createNote, formatCount, formatNoun, getElement, setContent } from "./dom.js";

const formatLoss = ({ loss, loss_standard_error }) => `${loss.toFixed(3)} ± ${loss_standard_error.toFixed(3)}`;

export const findNewestQuality = (rounds) => rounds.find((round) => round.quality)?.quality;

export function describeOutlier({ cause, value, typical_value, model_name }) {
  const measure = cause === "loss" ? "loss" : `update size${model_name ? ` for ${model_name}` : ""}`;
  return `its ${measure} stands out: ${value.toPrecision(3)} against ${typical_value.toPrecision(3)}`;
}

/** Gateways score new observations only with `default`. The other models have a validation loss. */
export function renderFleetLoss(rounds, models) {
  getElement("fleet-loss").parentElement.hidden = models[0]?.role === "retired";
  setContent("fleet-loss-model", `${models.length > 1 ? "of default, " : ""}by round, ± standard error`);
  const quality = findNewestQuality(rounds);
  const points = rounds
    .filter((round) => Number.isFinite(round.quality?.loss))
    .reverse()
    .map((round) => ({
      label: round.round_id,
      value: round.quality.loss,
      error: round.quality.loss_standard_error,
      tooltip: `round ${round.round_id}: ${formatLoss(round.quality)}`,
    }));
  const summary = Number.isFinite(quality?.loss)
    ? `${formatLoss(quality)} on ${formatNoun(quality.observation_count, "observation")}, each scored before ` +
      `any job trained on it. Untrained: ${quality.untrained_loss.toFixed(3)}.`
    : "No gateway has scored a new observation.";
  const count = quality?.outlier_count;
  setContent(
    "fleet-loss",
    points.length ? drawLineChart("fleet-loss", points, "Fleet loss by round") : "",
    createNote(summary),
    count ? createElement("p", { class: "bad" }, `Outliers: ${formatCount(count)}. See Farms.`) : "",
  );
}

function describeScore({ version, loss, loss_change, noise_std, metrics }) {
  const change = loss_change === null ? "" : ` (${loss_change > 0 ? "+" : ""}${loss_change.toPrecision(2)} from the best before it)`;
  const values = Object.entries(metrics).map(([name, value]) => `, ${name} ${value.toPrecision(3)}`);
  const error = noise_std ? ` ± ${noise_std.toPrecision(1)}` : "";
  return `version ${version}: ${loss.toPrecision(4)}${error}${change}${values.join("")}`;
}

/** Show the scores of the model `selectedName`, or else of each serving model, or else of the one scored last. */
export function renderValidation(rounds, models, selectedName) {
  const outcomes = rounds
    .flatMap((round) => (round.models.length ? round.models : [{ ...round, name: "default" }]))
    .filter((outcome) => outcome.validation);
  const scoredNames = [...new Set(outcomes.map((outcome) => outcome.name))];
  const servingNames = models.filter(({ name, role }) => role === "serving" && scoredNames.includes(name)).map(({ name }) => name);
  const defaultNames = servingNames.length ? servingNames : scoredNames.slice(0, 1);
  const names = scoredNames.includes(selectedName) ? [selectedName] : defaultNames;
  getElement("validation").parentElement.hidden = !names.length;
  setContent("validation-model", rounds[0]?.models.length ? `of ${names.join(" and ")}, by version` : "by model version");
  const drawScores = (name) => {
    const scores = outcomes.filter((outcome) => outcome.name === name).map((outcome) => outcome.validation);
    const points = scores.map((score) => ({ label: score.version, value: score.loss, tooltip: describeScore(score) })).reverse();
    const source = `${formatNoun(scores[0].label_count, "held-out label")} of ${formatNoun(scores[0].farm_count, "farm")}`;
    return [
      drawLineChart("validation", points, `Validation loss of ${name} by version`),
      createNote(`${names.length > 1 ? `${name}: on` : "On"} ${source}, ${describeScore(scores[0])}.`),
    ];
  };
  setContent("validation", ...names.flatMap(drawScores));
}

/** `losses` is null unless the server has held-out data. */
export function renderHeldOutLoss(losses) {
  getElement("loss").parentElement.hidden = losses === null;
  const points = (losses ?? [])
    .filter(([, loss]) => loss !== null)
    .map(([version, loss]) => ({ label: version, value: loss, tooltip: `version ${version}: ${loss.toFixed(4)}` }));
  setContent("loss", drawLineChart("loss", points, "Held-out loss by version"));
}
