// The first page: jobs and the search among them, nodes, and the workers that need a look.

import { get, getJob } from "./api.js";
import { badge, card, count, figure, html, inParts, jobLink, labelBadges, percent, quiet } from "./dom.js";
import { scaleOf, span, table, time, whole, withCode } from "./dom.js";
import { nodesCard } from "./nodes.js";
import { historyPlot } from "./plots.js";
import { getWorkers, isTroubled, standingBadge } from "./workers.js";

const JOBS_PER_PAGE = 50;
const JOBS_IN_HISTORY = 500;
const JOBS_ASKED_FOR_WORKERS = 20;
const FIRST_WORKERS = 6;
const FILTERS = ["search", "label", "status", "days"];

function getJobs(query, changes) {
  const asked = { search: query.get("search"), label: query.get("label"), status: query.get("status"), ...changes };
  if (query.get("days") > 0)
    asked.since = new Date(Math.max(Date.now() - query.get("days") * 86_400_000, 0)).toISOString();
  return get(`jobs?${new URLSearchParams(Object.entries(asked).filter(([, value]) => value))}`);
}

function workersCard(view, jobs, fleet) {
  const found = new Map();
  for (const job of jobs) {
    const kind = job.result ? "suspect" : "slow";
    for (const name of job.result?.suspect_workers ?? job.progress?.slow_workers ?? []) {
      const key = `${kind} ${name}`;
      if (!found.has(key)) found.set(key, { key, name, kind, ids: [] });
      found.get(key).ids.push(job.id);
    }
  }
  const ofJobs = [...found.values()].sort((a, b) => b.ids.length - a.ids.length);
  const rows = [
    ...fleet.filter(isTroubled).map((worker) => ({
      key: `${worker.name} ${worker.task}`,
      cells: [worker.name, standingBadge(worker), html("a", { href: "#/workers" }, "across jobs")],
    })),
    ...ofJobs.map(({ key, name, kind, ids }) => ({
      key,
      cells: [name, badge(kind), [jobLink(ids[0]), ids.length > 1 && ` and ${ids.length - 1} more`]],
    })),
  ];
  return card(
    "Slow and suspect workers",
    rows.length && inParts(view, "workers", rows, FIRST_WORKERS, (some) => table(["Worker", "Finding", "Jobs"], some)),
    quiet(`${rows.length || "None"} in the fleet and the first ${count(jobs.length, "job")} below.`),
  );
}

function jobRow(job, waitingFor) {
  const meter = html("progress", { value: job.coverage, class: job.status, "aria-hidden": true });
  const cells = [
    [jobLink(job.id), labelBadges(job.labels), waitingFor && quiet(withCode(waitingFor))],
    badge(job.status),
    job.coverage === null ? "unknown" : [meter, percent(job.coverage)],
    whole(job.shards),
    job.estimate === null ? "" : figure(job.estimate, scaleOf(job.interval)),
    span(job.interval),
    time(job.accepted_at),
  ];
  return { key: job.id, cells };
}

function jobsCard(page, jobs, query, isFiltered) {
  const link = (cursor, label) => {
    const kept = [...query].filter(([name]) => name !== "cursor");
    return html("a", { href: `#/?${new URLSearchParams(cursor ? [...kept, ["cursor", cursor]] : kept)}` }, label);
  };
  const waiting = new Map(jobs.map(({ id, progress }) => [id, progress?.waiting_for]));
  const rows = page.jobs.map((job) => jobRow(job, job.status === "running" && waiting.get(job.id)));
  const none = isFiltered
    ? quiet("None matches.")
    : quiet("None yet. Start one with ", html("code", {}, "clippool submit"), ".");
  return card(
    "Jobs",
    page.partial && quiet("Part of the cluster did not answer, so some jobs may be left out."),
    rows.length ? table(["Job", "Status", "Coverage", "Shards", "Estimate", "95% interval", "Accepted"], rows) : none,
    html("nav", {}, query.has("cursor") && link(null, "Newest"), page.next && link(page.next, "Older")),
  );
}

function historyCard(label, { jobs, next }) {
  const which = `${next ? "The latest " : ""}${count(jobs.length, "final job")} with ${label}`;
  return card(
    "Results over time",
    quiet(`${which}. Bars are 95% intervals.`),
    historyPlot(jobs.filter(({ estimate }) => estimate !== null).reverse()),
  );
}

export function overviewPage(query) {
  const isFiltered = FILTERS.some((name) => query.get(name));
  let [page, history, jobs, fleet] = [null, null, [], []];
  async function load(view) {
    [page, history] = await Promise.all([
      getJobs(query, { limit: JOBS_PER_PAGE, cursor: query.get("cursor") }),
      query.get("label") && getJobs(query, { limit: JOBS_IN_HISTORY, status: "final" }),
    ]);
    view.redraw();
    const asked = page.jobs.slice(0, JOBS_ASKED_FOR_WORKERS).map((job) => getJob(job.id));
    const [workers, ...answers] = await Promise.allSettled([isFiltered ? null : getWorkers(), ...asked]);
    [fleet, jobs] = [workers.value?.workers ?? [], answers.flatMap((answer) => answer.value ?? [])];
    return true;
  }
  const draw = (view) => [
    !isFiltered &&
      view.cluster &&
      html("div", { class: "columns" }, nodesCard(view), page && workersCard(view, jobs, fleet)),
    history?.jobs.length && historyCard(query.get("label"), history),
    page && jobsCard(page, jobs, query, isFiltered),
  ];
  return { load, draw, showsNodes: true };
}
