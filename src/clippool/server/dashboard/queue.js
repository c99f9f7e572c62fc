// The fleet's load, and the jobs that wait for it.

import { get, getJob } from "./api.js";
import { badge, card, count, html, inParts, jobLink, quiet, table, warning, whole, withCode } from "./dom.js";

const FIRST_POOLS = 20;
const FIRST_JOBS = 10;
const MOST_JOBS = 200;
const MAX_IDS_CHARS = 4000;

// A task that a partial answer leaves out stays as it was last seen.
export async function getQueue(known = { pools: [], jobs: [] }) {
  const queue = await get(`queue?limit=${MOST_JOBS}`).catch(() => ({ pools: [], jobs: [], partial: true }));
  const tasks = new Set(queue.pools.map(({ task }) => task));
  for (const part of queue.partial ? ["pools", "jobs"] : []) queue[part].push(...known[part].filter(({ task }) => !tasks.has(task)));
  queue.total_jobs = Math.max(queue.total_jobs ?? 0, queue.jobs.length);
  const idle = queue.jobs.filter(({ task, running }) => tasks.has(task) && !running).slice(0, FIRST_JOBS);
  await Promise.allSettled(idle.map(async (job) => (job.reason = (await getJob(job.id)).progress?.waiting_for)));
  return queue;
}

// By id, of those of these jobs that run on workers.
export async function getPlaces(jobs) {
  const ids = jobs.filter(({ status }) => status === "running").map(({ id }) => id);
  const size = Math.floor(MAX_IDS_CHARS / (1 + Math.max(0, ...ids.map(({ length }) => length))));
  const parts = Array.from({ length: Math.ceil(ids.length / size) }, (_, at) => ids.slice(at * size, (at + 1) * size));
  const found = await Promise.all(parts.map((some) => get(`queue?limit=${some.length}&jobs=${some}`)));
  return new Map(found.flatMap(({ jobs }) => jobs).map((job) => [job.id, job]));
}

export const queuedBadge = (place) => place?.queued && !place.running && badge("queued", "warn");
export const placeNote = (place) =>
  place?.running && quiet(`${whole(place.running)} running`, place.queued && `, ${whole(place.queued)} queued`);

export const meter = (used, total) => [
  html("progress", { value: used / total, class: "running", "aria-hidden": true }),
  `${whole(used)} of ${whole(total)}`,
];

const covers = (offer, pool) =>
  offer.total_slots &&
  offer.task === pool.task &&
  ["", offer.version].includes(pool.version) &&
  pool.need.split(",").every((need) => !need || offer.need.split(",").includes(need));

const sumOf = (pools, name) => pools.reduce((total, pool) => total + pool[name], 0);

function unservedBadge({ version, need }) {
  const wanted = [version && `of version ${version}`, need && `that has ${need.replaceAll(",", ", ")}`];
  return badge(["no worker", ...wanted].filter(Boolean).join(" "), "warn");
}

export function loadCard(view, { pools, partial }, { slots, task_slots }) {
  const tasks = [...Map.groupBy(pools, ({ task }) => task)]
    .map(([task, own]) => ({ task, own, running: sumOf(own, "running"), queued: sumOf(own, "queued") }))
    .sort((a, b) => b.queued - a.queued || b.running - a.running);
  function row({ task, own, running, queued }) {
    const unserved = own.filter((pool) => pool.queued && !own.some((offer) => covers(offer, pool)));
    const { in_use, total } = task_slots[task] ?? {};
    return { key: task, cells: [[task, unserved.map(unservedBadge)], total && meter(in_use, total), whole(running), whole(queued)] };
  }
  return card(
    "Load",
    partial && warning("A task's scheduler does not answer, or has only just taken over. Its work is as last seen, or left out."),
    (pools.length || !partial) && html(
      "p",
      {},
      `${whole(slots.in_use)} of ${count(slots.total, "slot")} in use. `,
      `${count(sumOf(pools, "running"), "rollout")} running, and ${whole(sumOf(pools, "queued"))} queued.`,
    ),
    sumOf(Object.values(task_slots), "total") > slots.total && quiet("A worker's slots are shared among its tasks."),
    tasks.length && inParts(view, "pools", tasks, FIRST_POOLS, (some) => table(["Task", "Slots in use", "Running", "Queued"], some.map(row))),
  );
}

export function queueCard(view, { jobs, total_jobs }) {
  const row = (job) => ({
    key: job.id,
    cells: [[jobLink(job.id), queuedBadge(job), job.reason && quiet(withCode(job.reason))], job.task, job.owner, `${job.priority}`, whole(job.running), whole(job.queued)],
  });
  const headings = ["Job", "Task", "Owner", "Priority", "Running", "Queued"];
  return (
    jobs.length &&
    card(
      "Queue",
      quiet(`${count(total_jobs, "open job")}, by priority and then by age.`, total_jobs > jobs.length && ` The first ${jobs.length} are listed.`),
      inParts(view, "queue", jobs, FIRST_JOBS, (some) => table(headings, some.map(row))),
    )
  );
}
