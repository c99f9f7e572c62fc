// The workers that `clippool worker` runs, with their standing across jobs, and any other that is doubted.

import { get } from "./api.js";
import { badge, card, count, html, inParts, jobLink, quiet, short, table, warning, whole } from "./dom.js";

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

const rankOf = ({ standing }) => Object.keys(STANDINGS).indexOf(standing);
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
  fleet.workers.sort((a, b) => rankOf(a) - rankOf(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
  return fleet;
}

function row(view, worker) {
  const { name, task, task_version, live, slots, shards, failures, speed, reason, closed_jobs } = worker;
  const key = `${name} ${task ?? ""} ${worker.team ?? ""}`;
  const jobs = inParts(view, key, closed_jobs, FIRST_JOBS, (ids) => html("span", { class: "names" }, ids.map(jobLink)));
  const cells = [
    name,
    standingBadge(worker),
    [task, task_version && ` (${task_version})`],
    live ? whole(slots) : task || worker.standing !== "doubted" ? "gone" : "",
    whole(shards),
    whole(failures),
    speed === null ? "" : `${short(speed, 2)}×`,
    (reason || closed_jobs.length) && [reason, closed_jobs.length && [quiet("Closed jobs that counted it:"), jobs]],
  ];
  return { key, cells };
}

export function workersPage() {
  let fleet;
  const headings = ["Worker", "Standing", "Task", "Slots", "Shards", "Failures", "Speed", "Why"];
  const draw = (view) => [
    fleet &&
      card(
        "Workers",
        fleet.workers.length
          ? quiet(
              `${count(distinctWorkers(fleet.workers.filter(({ live }) => live)).length, "worker")} live. The worst standing comes first.`,
            )
          : !fleet.partial && quiet("None. Start one with ", html("code", {}, "clippool worker"), "."),
        fleet.partial && warning(FLEET_IS_PARTIAL),
        fleet.workers.length &&
          inParts(view, "workers", fleet.workers, FIRST_ROWS, (some) =>
            table(
              headings,
              some.map((one) => row(view, one)),
            ),
          ),
      ),
  ];
  return { load: async () => (fleet = await getWorkers(fleet?.workers ?? [])), draw, isList: true };
}
