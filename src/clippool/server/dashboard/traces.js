// A job's commonest errors, and what a shard's failed draws left behind. All of it is a user's text.

import { button, card, count, duration, html, notice, quiet, shardLabel, table, uriLink, whole } from "./dom.js";

const MANY_DECLARED = 0.05; // as in `model.traces`

const byCause = ({ declared, estimated }) =>
  Object.entries(declared)
    .map(([cause, scores]) => `${estimated ? "about " : ""}${whole(scores)} by score_on_${cause}`)
    .join(", ");

export function declaredNotice({ result, progress }) {
  const { errors } = result ?? progress;
  const declared = Object.values(errors?.declared ?? {}).reduce((sum, scores) => sum + scores, 0);
  if (!declared || declared < MANY_DECLARED * errors.scores) return null;
  const share = Math.round((100 * declared) / Math.max(errors.scores, declared));
  return notice(
    "Declared scores",
    html("p", {}, `${share}% of the scores were declared, not earned (${byCause(errors)}).`),
    quiet("The commonest error: ", html("span", { class: "verbatim" }, errors.commonest[0].error)),
  );
}

export function errorsCard(spec, errors, explain) {
  if (!errors) return null;
  const row = ({ error, draws, shard, varies }) => [
    whole(draws),
    [html("span", { class: "verbatim" }, error), varies && html("i", {}, " (numbers and ids vary)")],
    button(`Shard ${shardLabel(spec, shard)}`, () => explain(shard)),
  ];
  const declared = byCause(errors);
  const others = errors.commonest.reduce((left, { draws }) => left - draws, errors.draws);
  const rounding = errors.estimated ? errors.commonest.length : 0;
  return card(
    "Errors",
    quiet(`${errors.estimated ? "About " : ""}${count(errors.draws, "draw")} failed.`, declared && ` Declared scores: ${declared}.`),
    table(["Draws", "Error", "First in"], errors.commonest.map(row)),
    others > rounding && quiet(`${errors.estimated ? "About " : ""}${whole(others)} more failed with errors that are not listed.`),
  );
}

function drawPart({ rollout, attempt, worker, cause, declared, seconds, uri, error, traceback, output }) {
  const what = `Rollout ${rollout}, attempt ${attempt} on ${worker}: ${cause} after ${duration(seconds)}`;
  return html(
    "div",
    { class: "trace", "data-key": `${rollout} ${attempt}` },
    html("p", {}, html("b", {}, what), declared && ", with the declared score"),
    html("p", { class: "verbatim" }, error),
    uri && quiet("Transcript: ", html("span", { class: "verbatim" }, uriLink(uri))),
    traceback && html("pre", { "aria-label": "Traceback", tabindex: 0 }, traceback),
    output && [quiet("End of its output:"), html("pre", { "aria-label": "Output", tabindex: 0 }, output)],
  );
}

export const logsTitle = (spec, shard) => `Failed draws of shard ${shardLabel(spec, shard)}`;

// `turnTo` shows the page that has this `start`.
export function logsCard(spec, { shard, logs, start }, turnTo) {
  if (!(logs?.draws.length || logs?.next || start)) return null;
  return card(
    logsTitle(spec, shard),
    logs.draws.length ? logs.draws.map(drawPart) : quiet("None among these rollouts."),
    html(
      "div",
      { class: "choices" },
      start && button("Show the first", () => turnTo(0)),
      logs.next && button("Show later ones", () => turnTo(logs.next)),
    ),
  );
}
