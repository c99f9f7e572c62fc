// The fleet's load, and the jobs that wait for it.

import { get } from "./api.js";
import { badge, card, count, html, inParts, jobLink, quiet, table, warning, whole } from "./dom.js";

const FIRST_POOLS = 20;
const FIRST_JOBS = 10;
const MOST_JOBS = 200;
const MAX_IDS_CHARS = 4000;

// A task that a partial answer leaves out stays as it was last seen.
export async function getQueue(known = { pools: [], jobs: [] }) {
  const queue = await get(`queue?limit=${MOST_JOBS}`).catch(() => ({ pools: [], jobs: [], partial: true }));
  const tasks = new Set(queue.pools.map(({ task }) => task));
  if (queue.partial) queue.pools.push(...known.pools.filter(({ task }) => !tasks.has(task)));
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

function poolRow(pool, pools) {
  const { task, version, need, queued, running, free_slots, total_slots } = pool;
  const isUnserved = queued && !pools.some((offer) => covers(offer, pool));
  const cells = [
    [task, version && ` (${version})`],
    need.replaceAll(",", ", "),
    total_slots ? meter(total_slots - free_slots, total_slots) : isUnserved && badge("no worker", "warn"),
    whole(running),
    whole(queued),
  ];
  return { key: JSON.stringify([task, version, need]), cells };
}

export function loadCard(view, { pools, partial }) {
  const sum = (name) => pools.reduce((total, pool) => total + pool[name], 0);
  const inOrder = pools.toSorted((a, b) => b.queued - a.queued || b.running - a.running);
  return card(
    "Load",
    partial && warning("A task's scheduler does not answer, or has only just taken over. Its work is as last seen, or left out."),
    (pools.length || !partial) && html(
      "p",
      {},
      `${whole(sum("total_slots") - sum("free_slots"))} of ${count(sum("total_slots"), "slot")} in use. `,
      `${count(sum("running"), "rollout")} running, and ${whole(sum("queued"))} queued.`,
    ),
    pools.length &&
      inParts(view, "pools", inOrder, FIRST_POOLS, (some) =>
        table(
          ["Task", "Needs or has", "Slots in use", "Running", "Queued"],
          some.map((pool) => poolRow(pool, pools)),
        ),
      ),
  );
}

export function queueCard(view, { jobs, total_jobs }) {
  const row = (job) => ({
    key: job.id,
    cells: [[jobLink(job.id), queuedBadge(job)], job.task, job.owner, `${job.priority}`, whole(job.running), whole(job.queued)],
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
