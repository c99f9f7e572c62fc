// The first page: jobs and the search among them, nodes, and the workers that need a look.

import { OLD_LOOK_MS, get, getJob, getJobs, look, rationed } from "./api.js";
import { barredIn, crewLoader } from "./barred.js";
import { ago, badge, card, count, figure, html, inParts, jobLink, labelBadges, percent, quiet } from "./dom.js";
import { PHONE, PHONE_ROWS, scaleOf, span, table, time, warning, whole, withCode } from "./dom.js";
import { leastCoverage } from "./figures.js";
import { historyCard } from "./history.js";
import { nodesCard } from "./nodes.js";
import { getPlaces, placeNote, queuedBadge } from "./queue.js";
import { FLEET_IS_PARTIAL, distinctWorkers, getWorkers, isTroubled, standingBadge } from "./workers.js";

const JOBS_PER_PAGE = 50;
const JOBS_IN_HISTORY = 500;
const RUNNING_JOBS_PEEKED = 200;
const FIRST_WORKERS = 6;
const FILTERS = ["search", "label", "status", "days"];

const finalsIn = ({ jobs }) => jobs.filter(({ status }) => status === "final");

// `looks` has the latest look at each running job.
function workersCard(view, jobs, looks, fleet) {
  const found = new Map();
  function add(kind, id, names) {
    for (const name of names ?? []) {
      const key = `${kind} ${name}`;
      if (!found.has(key)) found.set(key, { key, name, kind, ids: [] });
      found.get(key).ids.push(id);
    }
  }
  const closed = new Set(jobs.filter(({ result }) => result).map(({ id }) => id));
  const seen = [...looks].filter(([id, { peek }]) => peek && !closed.has(id));
  const failed = [...looks].filter(([id, { problem }]) => problem && !closed.has(id)).length;
  const oldest = Math.min(...seen.map(([, { at }]) => at));
  for (const [id, { peek }] of seen) add("suspect so far", id, peek.suspect_workers);
  for (const { id, result, progress } of jobs) {
    add("suspect", id, result?.suspect_workers);
    add("slow", id, progress?.slow_workers);
  }
  const ofJobs = [...found.values()].sort((a, b) => b.ids.length - a.ids.length);
  // What can still be stopped comes first, and mere doubts about the fleet last.
  const rows = [
    ...distinctWorkers(fleet.workers.filter(isTroubled)).map((worker) => ({
      key: `${worker.name} ${worker.task ?? ""} ${worker.team ?? ""}`,
      place: ["banned", "convicted"].includes(worker.standing) ? 1 : 4,
      cells: [worker.name, standingBadge(worker), html("a", { href: "#/workers" }, "across jobs")],
    })),
    ...ofJobs.map(({ key, name, kind, ids }) => ({
      key,
      place: { "suspect so far": 0, slow: 2, suspect: 3 }[kind],
      cells: [name, badge(kind, kind === "slow" ? "warn" : "bad"), [jobLink(ids[0]), ids.length > 1 && ` and ${ids.length - 1} more`]],
    })),
  ].sort((a, b) => a.place - b.place);
  return card(
    "Slow and suspect workers",
    fleet.partial && warning(FLEET_IS_PARTIAL),
    failed && warning(`The last look at ${count(failed, "running job")} failed. Trying again.`),
    rows.length && inParts(view, "workers", rows, FIRST_WORKERS, (some) => table(["Worker", "Finding", "Jobs"], some)),
    quiet(
      `${rows.length || "None"} found in the fleet, ${count(jobs.length, "job")} below, ` +
        `and a look at ${count(seen.length, "running job")}.`,
      Date.now() - oldest > OLD_LOOK_MS && ` The oldest look was ${ago(oldest)}.`,
    ),
  );
}

function jobRow(job, progress, { fleet, looks, places, unranked }, query) {
  const place = job.status === "running" && places.get(job.id);
  const peek = progress && looks.get(job.id)?.peek;
  const waitingFor = progress?.waiting_for ?? (peek?.outlook && peek.outlook_text);
  const isExplained = peek?.outlook !== "late" && (progress?.waiting_for || (peek?.outlook === "waiting" && queuedBadge(place)));
  const coverage = progress ? leastCoverage(progress) : Math.min(job.coverage, job.rollout_coverage ?? 1);
  const isBound = job.status === "running" && !progress && coverage; // the list counts shards, and not scores
  const scale = scaleOf(job.interval, job.estimate);
  const meter = html("progress", { value: coverage, class: job.status, "aria-hidden": true });
  const metric = job.metric && html("span", { class: "quiet" }, ` ${job.metric}`);
  const cells = [
    [jobLink(job.id), labelBadges(job.labels, query.getAll("label")), waitingFor && quiet(withCode(waitingFor))],
    [
      badge(job.status),
      queuedBadge(place),
      peek?.outlook && !isExplained && badge(peek.outlook, "warn"),
      placeNote(place),
      job.stopped_at && quiet(`stopped at ${count(job.stopped_at, "shard")}`),
      barredIn(fleet, job.id).length && (unranked?.[job.id] === "replaced" ? badge("replaced", "") : badge("needs a redo", "bad")),
    ],
    job.coverage === null ? "unknown" : [meter, isBound && "up to ", percent(coverage)],
    whole(job.shards),
    job.estimate === null ? "" : [figure(job.estimate, scale), metric],
    span(job.interval, scale),
    time(job.accepted_at),
  ];
  return { key: job.id, cells };
}

function jobsCard(page, jobs, known, query, isFiltered) {
  const link = (cursor, label) => {
    const kept = [...query].filter(([name]) => name !== "cursor");
    return html("a", { href: `#/?${new URLSearchParams(cursor ? [...kept, ["cursor", cursor]] : kept)}` }, label);
  };
  const progressOf = new Map(jobs.map(({ id, progress }) => [id, progress]));
  const rows = page.jobs.map((job) => jobRow(job, job.status === "running" ? progressOf.get(job.id) : null, known, query));
  const mayRank = finalsIn(page).length > 1 || page.next || query.has("cursor");
  const search = new URLSearchParams([...query].filter(([name]) => !["cursor", "status"].includes(name)));
  const none = isFiltered
    ? quiet("None matches.", query.getAll("label").some((one) => / =|= /.test(one)) && " Spaces beside = count as part of a label's name or value.")
    : quiet("None yet. Start one with ", html("code", {}, "clippool submit"), ".");
  return card(
    "Jobs",
    page.partial && warning("Part of the cluster did not answer, so some jobs may be left out."),
    isFiltered && mayRank && html("a", { href: `#/rank?${search}` }, "Rank these jobs"),
    rows.length ? table(["Job", "Status", "Coverage", "Shards", "Estimate", "95% interval", "Accepted"], rows) : none,
    html("nav", {}, query.has("cursor") && link(null, "Newest"), page.next && link(page.next, "Older")),
  );
}

export function overviewPage(query) {
  const isFiltered = FILTERS.some((name) => query.get(name));
  const hasHistory = query.get("label") && (query.get("status") || "final") === "final";
  let [page, history, jobs, places] = [null, null, [], new Map()];
  let fleet = { workers: [], partial: false };
  const [looks, loadCrews] = [new Map(), crewLoader()];

  const loadRunning = rationed(async (view) => {
    const running = isFiltered ? { jobs: [] } : await get(`jobs?status=running&limit=${RUNNING_JOBS_PEEKED}`).catch(() => null);
    if (!running) return false;
    // Any job with a score may have suspects, and any that is listed may be late.
    const listed = page.jobs.filter(({ status }) => status === "running");
    const ids = [...running.jobs.filter(({ coverage }) => coverage), ...listed].map(({ id }) => id);
    for (const id of looks.keys()) if (!running.partial && !ids.includes(id)) looks.delete(id);
    for (const id of ids) if (!looks.has(id)) looks.set(id, {});
    view.redraw();
    loadLooks(view);
    return true;
  });

  // Only a peek knows the suspects of a running job. They are made one at a time, and nothing waits for them.
  const loadLooks = rationed(async (view) => {
    const oldestFirst = [...looks].sort(([, a], [, b]) => (a.at ?? 0) - (b.at ?? 0));
    for (const [id, last] of oldestFirst) {
      if (view.hasLeft()) return false;
      const latest = looks.has(id) && (await look(id, last));
      if (looks.has(id) && latest) looks.set(id, latest);
    }
    view.redraw();
    return [...looks.values()].some(({ problem }) => !problem);
  });

  async function loadFleet(view) {
    fleet = await getWorkers(fleet.workers).catch(() => ({ ...fleet, partial: true }));
    view.redraw();
  }

  async function loadJobs(view) {
    [page, history] = await Promise.all([
      getJobs(query, { limit: PHONE.matches ? PHONE_ROWS : JOBS_PER_PAGE, cursor: query.get("cursor"), unranked: 1 }),
      hasHistory && getJobs(query, { limit: JOBS_IN_HISTORY, status: "final" }),
    ]);
    view.redraw();
    loadRunning(view);
    const asked = page.jobs.map((job) => getJob(job.id));
    const placed = getPlaces(page.jobs).catch(() => new Map());
    jobs = (await Promise.allSettled(asked)).flatMap((answer) => answer.value ?? []);
    places = await placed;
  }

  async function load(view) {
    const loadingFleet = loadFleet(view);
    await loadJobs(view).finally(() => loadingFleet);
    loadCrews(view, fleet, finalsIn(page));
    return true;
  }
  const draw = (view) => [
    !isFiltered &&
      view.cluster &&
      html("div", { class: "columns" }, nodesCard(view), (page || fleet.partial) && workersCard(view, jobs, looks, fleet)),
    history?.jobs?.length && historyCard(view, query.getAll("label"), history),
    page && jobsCard(page, jobs, { fleet, looks, places, unranked: page.unranked }, query, isFiltered),
  ];
  return { load, draw, showsNodes: true, isList: true };
}
