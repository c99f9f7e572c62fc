// A job's figures: the headline, each metric and group, and both readings where there is doubt.

import { card, count, duration, figure, html, inParts, percent, quiet, scaleOf, short, sizeOf, span } from "./dom.js";
import { notice, table, whole } from "./dom.js";
import { intervalBars } from "./plots.js";

const FIRST_GROUPS = 30;
const DOUBTS = {
  workers_cut:
    "Workers unlike the rest were cut, but may have been dealt the hard shards. Run their shards again elsewhere, or declare groups or a random assignment where those hold.",
  workers_counted:
    "Workers unlike the rest were counted, as a suite perhaps, but may be broken. Declare groups, or run their shards again.",
  workers_doubted:
    "Workers were counted whose scores in other recent jobs were unlike the rest. Run their shards again elsewhere.",
  outvoted: "A worker or two sent much of the job, and disagree with the rest. Run their shards again.",
  workers_differ: "Workers disagree more than chance allows. Declare groups, or look for workers set up differently.",
  far_cut: "A few far reports were cut, but may be honest. Run those shards again, or declare a value range.",
  far_counted: "A set of far reports was counted, but may be lies. Declare groups, or run those shards again.",
  n_clipped: "A few reports claim far more rollouts than the rest, perhaps truly. Declare max_rollouts_per_shard.",
  sizes: "n varies with the score. If each shard should count alike, set weighting to shards.",
  precision: "The mean by precision differs from the mean by n.",
  redrawn:
    "Reruns stand in for lost draws, which may have scored otherwise. Remove the cause, or give errors and time-outs a score.",
  missing: "Some shards or rollouts gave no score. Run them again.",
  stopped: "The job stopped early, so the interval allows for the repeated tests and for the shards that never ran.",
};
// In place of the advice to declare them.
const DOUBTS_WITH_GROUPS = {
  workers_cut: "Workers unlike the rest were cut, but may have been dealt the hard shards. Run their shards again elsewhere.",
  workers_counted: "Workers unlike the rest were counted, but may be broken. Run their shards again.",
  workers_differ: "Workers disagree more than chance allows. Look for workers set up differently.",
  far_counted: "A set of far reports was counted, but may be lies. Run those shards again.",
};

export function tile(name, value, detail) {
  const parts = [html("h2", {}, name), html("strong", {}, value), quiet(detail)];
  return html("section", { class: "card tile", "aria-label": name, "data-key": name }, parts);
}

export const leastCoverage = ({ coverage, rollout_coverage, metric_coverage = {} }) =>
  Math.min(rollout_coverage ?? coverage, ...Object.values(metric_coverage));

// The figure is the one that `min_coverage` tests: the share of rollouts with a score, for the worst metric.
function coverageTile({ spec, result, progress, metricNames }) {
  const { coverage, counted, rollout_coverage, partial = [] } = result ?? progress;
  const shares = [
    [metricNames[0], rollout_coverage ?? coverage],
    ...Object.entries(result?.metrics ?? {}).map(([name, one]) => [name, one.rollout_coverage]),
    ...Object.entries(progress?.metric_coverage ?? {}),
  ];
  const [metric, least] = shares.reduce((worst, one) => (one[1] < worst[1] ? one : worst));
  const shards = `${whole(sizeOf(counted))} of ${count(spec.shards, "shard")}`;
  const why = ` reported, but some rollouts have no score${metricNames.length > 1 ? ` for ${metric}` : ""}`;
  const more = least > coverage + 1e-9 && partial.length && `, and some rollouts of ${whole(sizeOf(partial))} more`;
  return tile("Coverage", percent(least), [shards, least < coverage - 1e-9 && why, more]);
}

const amounts = (byUnit) => Object.entries(byUnit).map(([unit, amount]) => `${whole(Number(amount.toPrecision(6)))} ${unit}`).join(", ");

function spentTile({ spec, result, progress }) {
  const { spent, unmetered_draws } = result ?? progress;
  const untold = unmetered_draws && `${count(unmetered_draws, "draw")} may have spent more when cut off. `;
  return (spent || spec.budget) && tile("Spent", spent ? amounts(spent) : "Nothing", [untold, spec.budget && `The budget is ${amounts(spec.budget)}`]);
}

function redrawnTile({ redrawn = {}, age_correction }) {
  const causes = Object.entries(redrawn);
  if (!causes.length) return null;
  const why = causes.map(([cause, own]) => `${whole(own)} ${cause.replace("_", " ")}`).join(", ");
  const moved = age_correction ? `. The estimate includes ${short(age_correction, 2)} for their age` : "";
  return tile("Stand-ins", whole(causes.reduce((sum, [, own]) => sum + own, 0)), `For lost draws: ${why}${moved}`);
}

// Looks may be far apart, so the times count down from the last.
function timeLeftTile({ time_left_s, next_look_s, deadline_in_s, outlook, outlook_text }, at) {
  const age_s = (Date.now() - at) / 1000;
  const sooner = next_look_s > age_s && `Or ${duration(next_look_s - age_s)}, if it meets its goal at the next look. `;
  const left = time_left_s === null || time_left_s < age_s ? "Unknown" : duration(time_left_s - age_s);
  return time_left_s !== 0 && tile("Time left", left, [sooner, !outlook && outlook_text && `${outlook_text} `, `The deadline is in ${duration(deadline_in_s - age_s)}`]);
}

export function tiles(job, peek, peekedAt) {
  const { status, spec, result } = job;
  if (status !== "final") {
    const needs = `${percent(spec.min_coverage)} coverage`;
    const hasEnough = job.progress && leastCoverage(job.progress) >= spec.min_coverage;
    const why = status === "cancelled" ? "The job was cancelled" : hasEnough ? `It has the ${needs} it needs` : `Needs ${needs}`;
    return [tile("Estimate", result ? "None" : "Not yet", why), coverageTile(job), spentTile(job), peek && timeLeftTile(peek, peekedAt)];
  }
  const { estimate, stderr, interval, plain_mean, clip_bound, other_reading, interval_these_tasks: narrower } = result;
  const [first] = job.metricNames;
  const isHuge = Math.abs(plain_mean) > 1e8 * stderr; // in full, it would not fit a phone's tile
  const within = interval ? `95% interval ${span(interval, stderr)}` : "Too few shards for an interval";
  return [
    tile("Estimate", figure(estimate, stderr), first ? `${first}: ${within}` : within),
    narrower &&
      `${narrower}` !== `${interval}` &&
      tile("These tasks", span(narrower, stderr), "The 95% interval, were just these tasks run again"),
    typeof other_reading === "number" &&
      tile("Other reading", figure(other_reading, stderr), "If the undecided shards were judged the other way"),
    redrawnTile(result),
    tile("Plain mean", isHuge ? short(plain_mean) : figure(plain_mean, stderr), "With no report clipped"),
    tile("Clip bound", clip_bound === null ? "None" : short(clip_bound, 2), "The most that one report can move it"),
    coverageTile(job),
    spentTile(job),
  ];
}

const ASSUMPTIONS = {
  unbounded: "Missing and unknown scores are taken to lie among those seen. With no value range, they have no bound.",
  untracked_draws: "The job began before the upgrade to 0.10 had ended, so it may have lost draws that it does not list.",
};

// Only doubts that add more than a standard error to the interval are worth a reader's time.
export function doubtCard({ doubts = [], stderr, other_reading, estimate, flags, by_group = {}, ...result }, closedBy) {
  const sentences = { ...DOUBTS, ...(Object.keys(by_group).length && DOUBTS_WITH_GROUPS) };
  if (closedBy === "budget") sentences.missing = "Its budget was spent before every rollout had a score.";
  const large = doubts.filter(
    ({ below, above }, at) => Math.max(below, above) > stderr || (!at && other_reading !== null),
  );
  const assumed = Object.keys(ASSUMPTIONS)
    .filter((field) => result[field])
    .map((field) => html("p", {}, ASSUMPTIONS[field]));
  if (!large.length) return assumed.length ? notice("What the interval assumes", assumed) : null;
  const readings =
    other_reading !== null &&
    `The likelier reading is ${figure(estimate, stderr)}, and the other is ${figure(other_reading, stderr)}: ` +
      `they differ on ${count(sizeOf(flags.undecided ?? []), "undecided shard")}. The interval holds both.`;
  return notice(
    "Why the interval is wide",
    readings && html("p", {}, readings),
    large.map(({ cause }) => html("p", {}, sentences[cause] ?? cause)),
    assumed,
  );
}

const shown = ({ estimate, stderr, interval }) =>
  estimate === null ? "none" : figure(estimate, stderr ?? scaleOf(interval, estimate));

function figureCells(name, one) {
  return [name, shown(one), span(one.interval, one.stderr ?? scaleOf(one.interval, one.estimate)), percent(one.rollout_coverage)];
}

export function metricsCard({ metrics = {} }, names, title = "Metrics") {
  const hasDoubt = Object.values(metrics).some((one) => typeof one.other_reading === "number");
  const listed = names.filter((name) => Object.hasOwn(metrics, name)).map((name) => [name, metrics[name]]);
  const rows = listed.map(([name, one]) => [
    ...figureCells(name, one),
    ...(hasDoubt ? [one.other_reading === null ? "" : figure(one.other_reading, one.stderr)] : []),
  ]);
  const headings = ["Metric", "Estimate", "95% interval", "Coverage", ...(hasDoubt ? ["Other reading"] : [])];
  return rows.length && card(title, table(headings, rows));
}

export function groupsCard(view, { by_group = {} }, title = "Groups") {
  const groups = Object.entries(by_group);
  const bars = intervalBars(groups.map(([, one]) => one));
  const rows = groups.map(([name, one], at) => [...figureCells(name, one), bars[at]]);
  const draw = (some) => table(["Group", "Estimate", "95% interval", "Coverage", ""], some);
  return rows.length && card(title, inParts(view, "groups", rows, FIRST_GROUPS, draw));
}

const mapValues = (object, change) =>
  Object.fromEntries(Object.entries(object).map(([name, one]) => [name, change(one)]));
const asFigures = (one) => ({ ...one, estimate: one.provisional_estimate, interval: one.provisional_interval });

export function provisionalCards(view, peek, metricNames) {
  if (!peek || peek.provisional_estimate === null) return null;
  const soFar = asFigures(peek);
  const within = soFar.interval ? `, within ${span(soFar.interval, scaleOf(soFar.interval, soFar.estimate))}` : "";
  return [
    card(
      "Provisional",
      html("p", {}, `About ${shown(soFar)} so far${within}.`),
      quiet("This is no result: later reports will change it."),
    ),
    metricsCard({ metrics: mapValues(peek.metrics, asFigures) }, metricNames, "Metrics, provisional"),
    groupsCard(view, { by_group: mapValues(peek.by_group, asFigures) }, "Groups, provisional"),
  ];
}
