// Where and why a job with a goal or a budget ended, and whether it carries on from earlier results.

import { count, figure, html, notice, sizeOf, span, whole } from "./dom.js";

const finding = (outcome, { half_width, baseline, margin }) =>
  ({
    narrow: `the interval is within ±${half_width}`,
    better: `it is higher than ${baseline}`,
    worse: `it is lower than ${baseline}`,
    within: `it is within ${margin} of ${baseline}`,
    unmet: baseline ? `there is no verdict against ${baseline}` : `the interval is wider than ±${half_width}`,
  })[outcome];

export function stopCard({ id, spec, result }) {
  const { stop, earlier_results: earlier, closed_by } = result ?? {};
  const sentences = [
    closed_by === "budget" && ["To run the rest: ", html("code", {}, `clippool submit NEW --from ${id} --budget UNIT=MORE`)],
    stop &&
      `It ended at ${whole(closed_by === "stopped" ? stop.shards : sizeOf(result.counted))} of ${count(spec.shards, "shard")}, look ${stop.look} of ${stop.looks}: ` +
        `${finding(stop.outcome, spec.stop)}.`,
    stop?.interval &&
      `The difference is ${figure(stop.difference, stop.stderr)}, 95% interval ${span(stop.interval, stop.stderr)}.`,
    stop && "The guarantee covers the first metric only: other metrics and groups do not allow for the looks.",
    earlier &&
      `It carries on after ${count(earlier, "earlier result")}. The chance that one of the ${earlier + 1} ` +
        `intervals misses is up to ${Math.min(5 * (earlier + 1), 100)}%.`,
  ].filter(Boolean);
  const title = closed_by === "stopped" ? "Stopped early" : closed_by === "budget" ? "Budget spent" : stop ? "Goal" : "Carried on";
  return sentences.length && notice(title, sentences.map((text) => html("p", {}, text)));
}
