// One job's page.

import { OLD_LOOK_MS, get, getJob, look, rationed, MAX_REPORTS_LOADED_UNASKED, REPORTS_TIMEOUT_MS } from "./api.js";
import { barredCard, barredIn, barredWorkers } from "./barred.js";
import { MAX_ROWS, ago, badge, button, card, count, html, idsIn, inParts, labelBadges, notice, quiet } from "./dom.js";
import { shardLabel, short, sizeOf, table, time, warning, withCode } from "./dom.js";
import { doubtCard, groupsCard, metricsCard, provisionalCards, tiles } from "./figures.js";
import { funnelPlots } from "./funnel.js";
import { intervalPlot } from "./plots.js";
import { shardsPart } from "./shards.js";
import { stopCard } from "./stop.js";
import { declaredNotice } from "./traces.js";

const FIRST_REPORTS = 20;
const FIRST_WORKERS = 30;

const OUTLOOKS = { waiting: "Waiting", stalled: "Stalled", late: "Likely to miss its deadline" };
const CLOSED_BY = {
  all_shards: "every shard reported",
  map_ended: "the map phase ended",
  inferred: "reports stopped arriving",
  deadline: "the deadline passed",
  budget: "its budget was spent",
  cancelled: "it was cancelled",
  interrupted: "it was open in a restored backup",
  stopped: "it met its goal",
};

function heading({ id, status, spec, labels, accepted_at, owner, result, progress }) {
  const story = result
    ? `Closed ${time(result.closed_at)}: ${CLOSED_BY[result.interrupted ? "interrupted" : result.closed_by]}.`
    : `Deadline ${time(Date.parse(accepted_at) + 1000 * (progress?.deadline_s ?? spec.deadline_s))}.`;
  return html(
    "div",
    { class: "heading", "data-key": "heading" },
    html("h1", {}, id, badge(status), labelBadges(labels)),
    quiet(
      `Accepted ${time(accepted_at)}${owner ? ` from ${owner}` : ""}. ${story}`,
      progress?.map_ended && " The map phase has ended.",
      spec.own_scores && " Its scores are the team's own, so far ones are flagged and not cut.",
      spec.equal_groups && " Its groups weigh alike, whatever their sizes.",
      status === "final" && [" ", html("a", { href: `#/compare?b=${id}` }, "Compare with another job")],
    ),
  );
}

function waitingCard({ progress }, peek) {
  const outlook = peek?.outlook && notice(OUTLOOKS[peek.outlook], html("p", {}, peek.outlook_text));
  if (!progress?.waiting_for) return outlook;
  return [notice("Waiting", html("p", {}, withCode(progress.waiting_for))), peek?.outlook === "late" && outlook];
}

function lookNote({ peek, at, problem }) {
  const age = peek ? `Provisional figures and suspects are from ${ago(at)}.` : "Suspects are not known yet.";
  if (problem) return warning(`The last look at its reports failed: ${problem}. ${age} Trying again.`);
  return peek && Date.now() - at > OLD_LOOK_MS && warning(age);
}

function workersCard(view, { result, progress }, { peek, barred, isKnown }) {
  const lists = result
    ? [
        ["barred", "bad", barred, "Counted, and banned or convicted since:"],
        ["suspect", "bad", result.suspect_workers, "Its reports are unlike the others':"],
        ["convicted", "bad", result.convicted_workers, "Convicted on the evidence of many jobs:"],
        ["doubted", "warn", result.doubted_workers, "Counted, though unlike the rest in other jobs:"],
        ["unvouched", "warn", result.unvouched_workers, "Took more than its share of the job:"],
        ["unchecked", "warn", result.unchecked_workers ?? [], "No other worker ran enough to check:"],
        ...Object.entries(result.task_code ?? {}).map(([code, names]) => [
          code,
          "warn",
          names,
          `Ran the task's code ${code}:`,
        ]),
      ]
    : [
        ["slow", "warn", progress.slow_workers, "Slow:"],
        ["suspect", "bad", peek?.suspect_workers, "Suspect so far:"],
      ];
  const parts = lists
    .filter(([, , names]) => names?.length)
    .map(([key, kind, names, why]) => {
      const draw = (some) =>
        html(
          "p",
          { class: "names" },
          some.map((name) => badge(name, `name ${kind}`)),
        );
      return [quiet(why), inParts(view, `workers ${key}`, names, FIRST_WORKERS, draw)];
    });
  const live =
    typeof progress?.workers === "number" && quiet(`Live for this task: ${count(progress.workers, "worker")}.`);
  const none = quiet(isKnown || peek ? "None." : "Not known yet.");
  return card(result ? "Suspect workers" : "Slow and suspect workers", parts.length ? parts : none, live);
}

function flagsByShard(flags) {
  const found = new Map();
  for (const [flag, ranges] of Object.entries(flags)) {
    for (const shard of idsIn(ranges)) found.set(shard, [...(found.get(shard) ?? []), flag]);
  }
  return found;
}

function flaggedCard(view, spec, reports, flags, center) {
  const distance = (report) => Math.abs(report.estimate - center);
  const flagged = reports.filter(({ shard }) => flags.has(shard)).sort((a, b) => distance(b) - distance(a));
  const row = ({ shard, worker, estimate, precision, n }) => [
    shardLabel(spec, shard),
    worker,
    short(estimate),
    precision === null ? "no spread" : short(precision),
    short(n, 9),
    flags.get(shard).map((flag) => badge(flag.replace("_", " "), flag === "outlying" ? "bad" : "warn")),
  ];
  const draw = (some) => table(["Shard", "Worker", "Estimate", "Precision", "n", "Flags"], some.map(row));
  return card(
    "Flagged reports",
    flagged.length
      ? [quiet("The farthest from the estimate come first."), inParts(view, "flagged", flagged, FIRST_REPORTS, draw, { most: MAX_ROWS })]
      : quiet("None."),
  );
}

const ofMetric = (reports, metric) =>
  reports.flatMap((report) => (Object.hasOwn(report.metrics, metric) ? [{ ...report, ...report.metrics[metric] }] : []));

export function jobPage(id) {
  const { shardCards, refreshAnswer } = shardsPart(id);
  let job, metric, reports, reportsNote;
  let seen = {};
  const fleet = barredWorkers();
  const loadFleet = rationed((view) => fleet.refresh(view).then(() => fleet.isKnown));

  // The rest of the page does not wait for a large job's reports.
  async function loadReports(view) {
    reportsNote = () => quiet("Loading the reports…");
    view.redraw();
    try {
      ({ reports } = await get(`jobs/${id}/reports`, REPORTS_TIMEOUT_MS));
    } catch (error) {
      offerReports(view, `The reports cannot be shown: ${error.message}.`, "Try again");
    }
    view.redraw();
  }
  function offerReports(view, text, label) {
    reportsNote = () => [quiet(text), button(label, () => loadReports(view))];
  }

  const loadPeek = rationed(async (view) => {
    seen = await look(id, seen);
    if (job.progress) view.redraw();
    return !seen.problem;
  });

  async function load(view) {
    if (job?.status === "final") loadFleet(view);
    const [wasClosed, labels] = [job?.result, JSON.stringify(job?.labels)];
    job = await getJob(id);
    if (wasClosed) return JSON.stringify(job.labels) !== labels;
    if (job.progress) loadPeek(view);
    await refreshAnswer();
    if (job.status === "final") {
      [metric] = job.metricNames;
      loadFleet(view);
      const size = sizeOf(job.result.counted);
      if (size <= MAX_REPORTS_LOADED_UNASKED) loadReports(view);
      else offerReports(view, `${count(size, "report")} are a large download.`, "Load them");
    }
    return true;
  }

  function metricChoice(view) {
    const choice = (name) => button(name, () => ((metric = name), view.redraw()), { "aria-pressed": name === metric });
    const attributes = {
      class: "choices",
      role: "group",
      "aria-label": "The metric shown below",
      "data-key": "metric",
    };
    return metric !== undefined && html("div", attributes, job.metricNames.map(choice));
  }

  function finalParts(view) {
    const figures = metric === undefined ? job.result : job.result.metrics[metric];
    const own = reports && (metric === undefined ? reports : ofMetric(reports, metric));
    const flags = flagsByShard({ ...figures.flags, conflicting: job.result.flags.conflicting ?? [] });
    const hasFigures = figures.estimate !== null;
    const funnel = !hasFigures
      ? quiet("No report scored this metric.")
      : own
        ? funnelPlots(view, own, flags, figures, job.spec)
        : reportsNote();
    const [shards, ...failures] = shardCards(view, job);
    const workers = workersCard(view, job, { barred: barredIn(fleet, id, reports), isKnown: fleet.isKnown });
    const side = [hasFigures && card("Estimate and plain mean", intervalPlot(figures)), workers, shards];
    return [
      metricsCard(job.result, job.metricNames),
      metricChoice(view),
      doubtCard(figures, job.result.closed_by),
      groupsCard(view, figures),
      html(
        "div",
        { class: "split", "data-key": "split" },
        card("Funnel plot", funnel),
        html("div", { class: "stack" }, side),
      ),
      failures,
      own && hasFigures && flaggedCard(view, job.spec, own, flags, figures.estimate),
    ];
  }

  function draw(view) {
    if (!job) return [];
    const peek = job.progress && seen.peek;
    const top = [
      heading(job),
      job.status === "final" && barredCard(fleet, [id], reports),
      declaredNotice(job),
      waitingCard(job, peek),
      job.progress && lookNote(seen),
      stopCard(job),
      html("div", { class: "tiles", "data-key": "tiles" }, tiles(job, peek, seen.at)),
    ];
    if (job.status === "final") return [top, finalParts(view)];
    const figures = job.result ? metricsCard(job.result, job.metricNames) : provisionalCards(view, peek, job.metricNames);
    return [top, figures, shardCards(view, job), job.progress && workersCard(view, job, { peek })];
  }
  return { load, draw };
}
