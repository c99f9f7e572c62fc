// Final jobs that counted a worker who has been banned or convicted since.

import { MAX_REPORTS_LOADED_UNASKED, REPORTS_TIMEOUT_MS, crews, get, isGone, rationed } from "./api.js";
import { html, jobLink, notice, quiet, warning } from "./dom.js";
import { getWorkers } from "./workers.js";

const isBarred = ({ standing, closed_jobs }) => standing === "banned" || closed_jobs.length;
const quoted = (word) => (/^[\w@%+=:,./-]+$/.test(word) ? word : `'${word.replaceAll("'", `'"'"'`)}'`);

const crewOf = (reports) => new Set(reports.flatMap(({ worker, others }) => [worker, ...(others ?? [])]));

// The cluster lists only the recent jobs that have a task. A job's `reports` show a banned worker in any other.
export function barredIn({ workers }, id, reports) {
  if (reports && !crews.has(id)) crews.set(id, crewOf(reports));
  const ran = (name) => crews.get(id)?.has(name);
  const counted = workers.filter((one) => one.closed_jobs.includes(id) || (one.standing === "banned" && ran(one.name)));
  return [...new Set(counted.map(({ name }) => name))];
}

// Gives a function that reads these final jobs' reports, each once, if any worker is banned.
export const crewLoader = () =>
  rationed(async (view, { workers }, jobs) => {
    if (!workers.some(({ standing }) => standing === "banned")) return false;
    for (const { id, shards } of jobs) {
      if (view.hasLeft() || crews.has(id) || shards > MAX_REPORTS_LOADED_UNASKED) continue;
      const asked = get(`jobs/${encodeURIComponent(id)}/reports`, REPORTS_TIMEOUT_MS);
      const answer = await asked.catch((problem) => isGone(problem) && { reports: [] });
      if (!answer) return false;
      if (barredIn({ workers }, id, answer.reports).length) view.redraw();
    }
    return false;
  });

// `refresh` redraws only on a change, since a large job's page is slow to draw.
export function barredWorkers() {
  const fleet = { workers: [], partial: false, isKnown: false, refresh };
  async function refresh(view) {
    const before = JSON.stringify(fleet);
    const { workers, partial } = await getWorkers(fleet.workers).catch(() => ({ ...fleet, partial: true }));
    const barred = workers.filter(isBarred).map(({ name, standing, closed_jobs }) => ({ name, standing, closed_jobs }));
    Object.assign(fleet, { workers: barred, names: barred.map(({ name }) => name), partial, isKnown: !partial });
    if (JSON.stringify(fleet) !== before) view.redraw();
  }
  return fleet;
}

function advice([id, names]) {
  const without = names.flatMap((name) => ["--without-worker", name]);
  const command = ["clippool", "submit", `${id.slice(0, 123)}.redo`, "--from", id, ...without].map(quoted).join(" ");
  return [
    html("p", {}, jobLink(id), ` counted reports from ${names.join(", ")}, so its result may be wrong.`),
    html("p", {}, html("code", { class: "command" }, command)),
  ];
}

export function barredCard(fleet, ids, reports) {
  const found = ids.map((id) => [id, barredIn(fleet, id, reports)]).filter(([, names]) => names.length);
  if (!found.length) return fleet.partial && warning("Part of the cluster does not answer, so a later ban may not show.");
  return notice(
    "Counted a worker who is now banned or convicted",
    found.map(advice),
    quiet("A result never changes. The command makes a new job that keeps the other workers' reports, and wants the rest again."),
  );
}
