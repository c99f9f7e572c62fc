// The workers that `clippool worker` runs, with their standing across jobs, and any other that is doubted.

import { get } from "./api.js";
import { badge, card, count, duration, html, inParts, jobLink, quiet, short, table, warning, whole } from "./dom.js";
import { getQueue, loadCard, meter, queueCard } from "./queue.js";

const FIRST_ROWS = 100;
const FIRST_JOBS = 3;
// Worst first.
const STANDINGS = {
  convicted: "bad",
  banned: "bad",
  probation: "warn",
  suspect: "warn",
  doubted: "warn",
  failing: "warn",
  hasty: "warn",
  slow: "warn",
  new: "",
  good: "good",
};

const FIRST_SOUND = Object.keys(STANDINGS).indexOf("new");
const BY_NAME = new Intl.Collator("en", { numeric: true });
const ACTIVITIES = { draining: "warn", drained: "warn", working: "running", idle: "", left: "", lost: "bad" };
const FIRST_GONE = 10;

const isLeaving = ({ activity }) => ACTIVITIES[activity] === "warn";
const rankOf = (worker) => (isLeaving(worker) && !isTroubled(worker) ? FIRST_SOUND - 0.5 : Object.keys(STANDINGS).indexOf(worker.standing));
export const isTroubled = ({ standing }) => ["bad", "warn"].includes(STANDINGS[standing]);
export const standingBadge = ({ standing }) => badge(standing, STANDINGS[standing]);

// The fleet has an entry for each task of a worker. This keeps the first, which has its worst standing.
export const distinctWorkers = (workers) =>
  [...Map.groupBy(workers, ({ name, team }) => JSON.stringify([name, team])).values()].map(([first]) => first);

export const FLEET_IS_PARTIAL =
  "Part of the cluster does not answer, so workers may be left out, and some are shown as last seen.";

// A worker in trouble stays listed until a whole answer says otherwise.
export async function getWorkers(known) {
  const fleet = await get("workers");
  const names = new Set(fleet.workers.map(({ name }) => name));
  if (fleet.partial) fleet.workers.push(...known.filter((one) => isTroubled(one) && !names.has(one.name)));
  fleet.workers.sort((a, b) => rankOf(a) - rankOf(b) || BY_NAME.compare(a.name, b.name));
  return fleet;
}

function row(view, worker, isPartial) {
  const { name, task, task_version, live, slots, busy_slots, activity, has, shards, failures, speed, reason, closed_jobs } = worker;
  const key = `${name} ${task ?? ""} ${worker.team ?? ""}`;
  const jobs = inParts(view, key, closed_jobs, FIRST_JOBS, (ids) => html("span", { class: "names" }, ids.map(jobLink)));
  const cells = [
    name,
    standingBadge(worker),
    activity && badge(activity, ACTIVITIES[activity]),
    [task, task_version && ` (${task_version})`, has.length && quiet(`has ${has.join(", ")}`)],
    live ? meter(busy_slots, slots) : task || worker.standing !== "doubted" ? (isPartial ? "unknown" : "gone") : "",
    whole(shards),
    whole(failures),
    speed === null ? "" : `${short(speed, 2)}×`,
    (reason || closed_jobs.length) && [reason, closed_jobs.length && [quiet("Closed jobs that counted it:"), jobs]],
  ];
  return { key, cells };
}

function goneCard(view, { workers, gone, drained }) {
  const listed = new Set([...workers.filter(({ live }) => live), ...gone].map(({ name }) => name));
  const rows = [
    ...gone.map(({ name, task, team, activity, silent_s }) => ({
      key: JSON.stringify([name, task, team]),
      cells: [name, [badge(activity, ACTIVITIES[activity]), drained.includes(name) && badge("drained", "warn")], task, `${duration(silent_s)} ago`],
    })),
    ...drained.filter((name) => !listed.has(name)).map((name) => ({ key: name, cells: [name, badge("drained", "warn"), "", ""] })),
  ];
  return (
    rows.length &&
    card(
      "Gone",
      quiet("A worker that left said so first. One that is lost fell silent. Each is listed for 10 minutes."),
      inParts(view, "gone", rows, FIRST_GONE, (some) => table(["Worker", "How", "Task", "Last heard"], some)),
    )
  );
}

export function workersPage() {
  let fleet, queue;
  const headings = ["Worker", "Standing", "Now", "Task", "Slots in use", "Shards", "Failures", "Speed", "Why"];
  const draw = (view) => [
    queue && [loadCard(view, queue, fleet), queueCard(view, queue)],
    fleet && goneCard(view, fleet),
    fleet &&
      card(
        "Workers",
        fleet.workers.length
          ? quiet(
              `${count(distinctWorkers(fleet.workers.filter(({ live }) => live)).length, "worker")} live. The worst standing comes first, and then those that drain.`,
            )
          : !fleet.partial && quiet("None. Start one with ", html("code", {}, "clippool worker"), "."),
        fleet.partial && warning(FLEET_IS_PARTIAL),
        fleet.workers.length &&
          inParts(view, "workers", fleet.workers, FIRST_ROWS, (some) =>
            table(
              headings,
              some.map((one) => row(view, one, fleet.partial)),
            ),
          ),
      ),
  ];
  const load = async () => ([fleet, queue] = await Promise.all([getWorkers(fleet?.workers ?? []), getQueue(queue)]));
  return { load, draw, isList: true };
}
