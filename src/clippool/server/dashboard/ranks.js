// A table of one label by another, with each job's range of ranks in its column.

import { getJobs } from "./api.js";
import { barredCard, barredWorkers } from "./barred.js";
import { badge, card, count, figure, html, inParts, labelOf, quiet, table, varyingLabels, warning } from "./dom.js";
import { checkbox, commonOptions, optionsForm, question } from "./question.js";

const JOBS_LISTED = 500;
const MAX_JOBS = 200;
const MAX_NAMED = 3;
const FIRST_ROWS = 50;
const UNEVEN =
  "Jobs in one column have different numbers of tasks, so their estimates do not compare. " +
  "Paired jobs are ranked only on the tasks that both have.";

const distinct = (values) => [...new Set(values)];
const cellOf = (job, { rows, columns }) => [rows ? labelOf(job, rows) : job.id, columns && labelOf(job, columns)];

// The newest job of each cell. A job that lacks one of the labels has no cell.
function newest(jobs, axes) {
  const placed = jobs.filter((job) => !cellOf(job, axes).includes(undefined));
  return [...Map.groupBy(placed, (job) => JSON.stringify(cellOf(job, axes))).values()].map(([first]) => first);
}

// Until the reader chooses, the columns are those in which the most jobs have a rival.
function axesOf(query, jobs) {
  const names = varyingLabels(jobs);
  const rows = query.get("rows") ?? (names.includes("model") ? "model" : "");
  function rivals(columns) {
    const byColumn = Map.groupBy(newest(jobs, { rows, columns }), (job) => cellOf(job, { columns })[1]);
    return [...byColumn.values()].filter((own) => own.length > 1).flat().length;
  }
  const choices = ["", ...names.filter((name) => name !== rows)];
  return { rows, columns: query.get("columns") ?? choices.reduce((a, b) => (rivals(b) > rivals(a) ? b : a)) };
}

function axisField(name, label, none, names, chosen) {
  const option = (value) => html("option", { value, ...(value === chosen && { selected: "" }) }, value || none);
  return html("label", {}, label, html("select", { name }, distinct(["", ...names, chosen]).map(option)));
}

function columnsOf({ by_label, overall, by_group, metric }) {
  if (!overall.length) return Object.entries(by_label).map(([title, one]) => ({ ...columnsOf(one)[0], title }));
  return [["Overall", overall], ...Object.entries(by_group)].map(([title, standings]) => ({ title, standings, metric }));
}

function compareLink(query, metric, a, b, text) {
  const options = { a: a.job, b: b.job, ...(metric && { metric }), ...(query.has("unpaired") && { unpaired: "on" }) };
  return html("a", { href: `#/compare?${new URLSearchParams(options)}` }, text);
}

function leadsCard(view, query, columns, nameOf) {
  const rows = columns.map(({ title, standings: [first, ...rest], metric }) => {
    const rivals = rest.filter(({ best }) => best === 1);
    const others = rivals.length > MAX_NAMED ? `any of ${rivals.length + 1}` : rivals.map(nameOf).join(" or ");
    const verdict = !rest.length
      ? badge("no rival", "")
      : first.best === 1 && !rivals.length
        ? badge("real", "good")
        : [badge("unproven", "warn"), others && ` ${others} may be best`];
    const next = rest.length && compareLink(query, metric, rest[0], first, `Compare with ${nameOf(rest[0])}`);
    return { key: title, cells: [title, nameOf(first), figure(first.estimate, first.stderr), verdict, next] };
  });
  const draw = (some) => table(["On", "Leader", "Estimate", "Its lead", "Runner-up"], some);
  return card("The best on each", inParts(view, "leads", rows, FIRST_ROWS, draw));
}

function standingCell({ job, estimate, stderr, best, worst }) {
  const ranks = badge(best === worst ? `#${best}` : `#${best}–${worst}`, best > 1 ? "" : worst > 1 ? "warn" : "good");
  return [html("a", { href: `#/jobs/${job}`, title: job }, figure(estimate, stderr)), ranks];
}

function ranksCard(view, heading, columns, nameOf) {
  const entries = columns.flatMap(({ standings }, column) => standings.map((one, place) => ({ ...one, column, place })));
  const meanPlace = (own) => own.reduce((sum, { place }) => sum + place, 0) / own.length;
  const rows = [...Map.groupBy(entries, nameOf)].sort(([, a], [, b]) => meanPlace(a) - meanPlace(b));
  const row = ([name, own]) => {
    const cells = new Map(own.map((one) => [one.column, standingCell(one)]));
    return { key: name, cells: [name, ...columns.map((_, at) => cells.get(at))] };
  };
  const draw = (some) => table([heading, ...columns.map(({ title }) => title)], some.map(row));
  return card(
    "Ranks",
    inParts(view, "ranks", rows, FIRST_ROWS, draw),
    quiet("Beside each estimate are the ranks that it may truly have in its column. With 95% confidence, all of them hold at once."),
  );
}

export function ranksPage(query) {
  const [ranked, fleet] = [question("rank"), barredWorkers()];
  const isAsked = ["label", "search", "rows"].some((name) => query.has(name));
  let page, running, axes, jobs;

  function whyNot() {
    if (!isAsked) return "Search above for the jobs to rank, as by a sweep's label, or choose the rows and columns.";
    if (jobs.length < 2) return "Fewer than two final jobs match.";
    return jobs.length > MAX_JOBS && `This page ranks up to ${MAX_JOBS} jobs. Narrow the search, or use clippool rank.`;
  }

  async function load(view) {
    [page, running] = await Promise.all(["final", "running"].map((status) => getJobs(query, { limit: JOBS_LISTED, status })));
    jobs = newest(page.jobs, (axes = axesOf(query, page.jobs)));
    const options = { within: axes.columns || null, lower_is_better: query.has("lower"), ...commonOptions(query) };
    return whyNot() || Promise.all([ranked.ask(view, { jobs: jobs.map(({ id }) => id), ...options }), fleet.refresh(view)]);
  }

  function answerCards(view) {
    const nameOf = ({ job, labels }) => (axes.rows ? labels[axes.rows] : job);
    const columns = columnsOf(ranked.answer)
      .filter(({ standings }) => standings?.length)
      .map((one) => ({ ...one, title: one.metric ? `${one.title} (${one.metric})` : one.title }));
    const sizes = new Map(jobs.map(({ id, shards }) => [id, shards]));
    const isUneven = ({ standings }) => distinct(standings.map(({ job }) => sizes.get(job))).length > 1;
    return [
      columns.some(isUneven) && warning(UNEVEN),
      barredCard(fleet, jobs.map(({ id }) => id)),
      leadsCard(view, query, columns, nameOf),
      ranksCard(view, axes.rows || "Job", columns, nameOf),
    ];
  }

  function draw(view) {
    if (!page) return [];
    const [names, others, why] = [varyingLabels(page.jobs), page.jobs.length - jobs.length, whyNot()];
    const fields = [
      axisField("rows", "Rows", "Each job", names, axes.rows),
      axisField("columns", "Columns", "The jobs' groups", names, axes.columns),
      checkbox(query, "lower", "Lower is better"),
    ];
    const top = card(
      "Rank jobs",
      page.partial && warning("Part of the cluster did not answer, so some jobs may be left out."),
      page.next && warning(`Only the latest ${JOBS_LISTED} final jobs are looked at.`),
      isAsked && running.jobs.length && warning(`Still running, and so not ranked: ${count(running.jobs.length, "job")}.`),
      optionsForm("rank", query, "Rank", fields),
      quiet(why || `${count(jobs.length, "final job")}.`),
      !why && others && quiet(`Left out: ${count(others, "job")} without these labels, or with a newer job in the same cell.`),
    );
    return [top, !why && (ranked.answer ? answerCards(view) : ranked.note())];
  }
  return { load, draw, isList: true };
}
