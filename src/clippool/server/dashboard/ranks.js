// A table of one label by another, with each job's range of ranks in its column.

import { getJobs } from "./api.js";
import { barredCard, barredWorkers, crewLoader } from "./barred.js";
import { badge, card, count, figure, html, inParts, jobLink, labelOf, quiet, table, varies, varyingLabels, warning } from "./dom.js";
import { checkbox, commonOptions, optionsForm, question } from "./question.js";

const JOBS_LISTED = 500;
const MAX_JOBS = 200;
const MAX_NAMED = 3;
const FIRST_ROWS = 50;
const LOWER_IN = "lower-in:"; // and a column's name, in the page's address
const UNCHOSEN = "?"; // as the columns
const UNKNOWN_BENCHMARKS =
  "These jobs may be of different benchmarks, so a column names a leader only if every row ran the same in it. " +
  "Choose the rows, and as the columns the label of the benchmarks, or the jobs' groups if there is only one.";
const UNEVEN =
  "Jobs in one column have different numbers of tasks, so their estimates do not compare. " +
  "Paired jobs are ranked only on the tasks that both have.";

const distinct = (values) => [...new Set(values)];
const REASONS = { replaced: "A later job carries it on.", running: "It is still running." };

const groups = (jobs, keyOf) => [...Map.groupBy(jobs, (job) => JSON.stringify(keyOf(job))).values()];
const cellOf = (job, { rows, within }) => [rows ? labelOf(job, rows) : job.id, ...within.map((name) => labelOf(job, name))];

// A condition is a label, such as a benchmark or a seed, that varies within a row and that rows share.
function axesOf(query, jobs) {
  const names = varyingLabels(jobs);
  const rows = query.get("rows") ?? (names.includes("model") ? "model" : "");
  function variesWithin(name, other) {
    const having = jobs.filter((job) => labelOf(job, name) !== undefined && labelOf(job, other) !== undefined);
    return groups(having, (job) => labelOf(job, other)).some((own) => varies(own, (job) => labelOf(job, name)));
  }
  const conditions = names.filter((name) => variesWithin(name, rows) && variesWithin(rows, name));
  const hasBenchmarks = rows !== "benchmark" && jobs.some((job) => labelOf(job, "benchmark") !== undefined);
  const usual = !hasBenchmarks ? UNCHOSEN : names.includes("benchmark") ? "benchmark" : "";
  const columns = [query.get("columns"), usual].find((name) => name !== null && name !== UNCHOSEN) ?? UNCHOSEN;
  if (columns === UNCHOSEN) return { rows, columns, within: possibleBenchmarks(jobs, rows, names) };
  const chosen = columns ? [columns] : [];
  return { rows, columns, within: [...chosen, ...subdivisions(jobs, rows, chosen, conditions)] };
}

// Until the columns are known, any label but the rows' may name the benchmark. Those that most jobs have come first.
function possibleBenchmarks(jobs, rows, names) {
  const valuesOf = (name) => jobs.map((job) => labelOf(job, name)).filter((value) => value !== undefined);
  const found = names.filter((name) => name !== rows && distinct(valuesOf(name)).length > 1);
  const namesTheRows = !rows && found.length === 1 && distinct(valuesOf(found[0])).length === jobs.length;
  return namesTheRows ? [] : found.sort((a, b) => valuesOf(b).length - valuesOf(a).length);
}

// The conditions that split chosen columns further. One that tells no jobs of a cell apart, such as a day, would
// only part rivals.
function subdivisions(jobs, rows, columns, conditions) {
  const placed = jobs.filter((job) => !cellOf(job, { rows, within: columns }).includes(undefined));
  const all = conditions.filter((name) => !columns.includes(name) && placed.some((job) => labelOf(job, name) !== undefined));
  const cells = (names) => groups(placed, (job) => cellOf(job, { rows, within: [...columns, ...names] })).length;
  const needed = all.filter((name) => name === "benchmark" || cells(all.filter((other) => other !== name)) < cells(all));
  return cells(needed) === cells(all) ? needed : all;
}

// The newest job of each cell, and why each of the others is left out. The node has chosen as `clippool rank` does.
function choose(page, query) {
  const leftOut = new Map(Object.entries(page.unranked).map(([id, why]) => [id, REASONS[why] ?? `It is ${why}.`]));
  const remaining = () => page.jobs.filter(({ id }) => !leftOut.has(id));
  const [names, axes] = [varyingLabels(remaining()), axesOf(query, remaining())];
  const rowCount = groups(remaining(), (job) => cellOf(job, axes)[0]).length;
  for (const job of remaining())
    if (cellOf(job, axes).slice(0, 2).includes(undefined)) leftOut.set(job.id, "It lacks a label of the rows or the columns.");
  for (const [newest, ...older] of groups(remaining(), (job) => cellOf(job, axes)))
    for (const { id } of older) leftOut.set(id, `${newest.id} is newer, and has the same cell.`);
  return { names, axes, leftOut, rowCount, jobs: remaining() };
}

function leftOutCard(view, leftOut) {
  const rows = [...leftOut].map(([id, why]) => ({ key: id, cells: [jobLink(id), why] }));
  return rows.length && card("Left out", inParts(view, "left out", rows, FIRST_ROWS, (some) => table(["Job", "Why"], some)));
}

function axisField(name, label, none, names, chosen) {
  const option = (value) => html("option", { value, ...(value === chosen && { selected: "" }) }, value === UNCHOSEN ? "Not chosen" : value || none);
  return html("label", {}, label, html("select", { name }, distinct(["", ...names, chosen]).map(option)));
}

function columnsOf({ by_label, overall, by_group, metric, lower_is_better }) {
  const way = lower_is_better ? "lowest first" : "highest first";
  if (!overall.length) return Object.entries(by_label).map(([title, one]) => ({ ...columnsOf(one)[0], title }));
  return [["Overall", overall], ...Object.entries(by_group)].map(([title, standings]) => ({ title, standings, metric, way }));
}

function compareLink(query, metric, a, b, text) {
  const options = { a: a.job, b: b.job, ...(metric && { metric }), ...(query.has("unpaired") && { unpaired: "on" }) };
  return html("a", { href: `#/compare?${new URLSearchParams(options)}` }, text);
}

function leadsCard(view, query, columns, nameOf) {
  const rows = columns.map(({ title, standings: [first, ...rest], metric, isUnsure }) => {
    if (isUnsure) return { key: title, cells: [title, "", "", badge("unknown", "warn"), ""] };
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

const lowerIn = (query) => [...query.keys()].filter((key) => key.startsWith(LOWER_IN)).map((key) => key.slice(LOWER_IN.length));

export function ranksPage(query) {
  const [ranked, fleet, loadCrews] = [question("rank"), barredWorkers(), crewLoader()];
  const isAsked = ["label", "search", "rows"].some((name) => query.has(name));
  let page, names, axes, leftOut, rowCount, jobs;

  function whyNot() {
    if (!isAsked) return "Search above for the jobs to rank, as by a sweep's label, or choose the rows and columns.";
    if (jobs.length < 2) return "Fewer than two final jobs match.";
    return jobs.length > MAX_JOBS && `This page ranks up to ${MAX_JOBS} jobs. Narrow the search, or use clippool rank.`;
  }

  async function load(view) {
    const [listed] = await Promise.all([getJobs(query, { limit: JOBS_LISTED, status: "", unranked: 1 }), fleet.refresh(view)]);
    ({ names, axes, leftOut, rowCount, jobs } = choose((page = listed), query));
    if (whyNot()) return true;
    loadCrews(view, fleet, jobs);
    const options = { within: axes.within, lower_is_better: query.has("lower") || lowerIn(query), ...commonOptions(query) };
    await ranked.ask(view, { jobs: jobs.map(({ id }) => id), ...options }, [jobs.map(({ labels }) => labels), fleet.names]);
    return true;
  }

  function answerCards(view) {
    const nameOf = ({ job, labels }) => (axes.rows ? labels[axes.rows] : job);
    const columns = columnsOf(ranked.answer)
      .filter(({ standings }) => standings?.length)
      .map((one) => ({ ...one, title: `${one.title} (${[one.metric, one.way].filter(Boolean).join(", ")})` }));
    const sizes = new Map(jobs.map(({ id, shards }) => [id, shards]));
    const isUneven = ({ standings }) => distinct(standings.map(({ job }) => sizes.get(job))).length > 1;
    for (const one of columns)
      one.isUnsure = axes.columns === UNCHOSEN && (isUneven(one) || (axes.within.length > 0 && one.standings.length < rowCount));
    const doubts = [columns.some(isUneven) && UNEVEN, columns.some(({ isUnsure }) => isUnsure) && UNKNOWN_BENCHMARKS].filter(Boolean);
    return [
      doubts.length && warning(doubts.join(" ")),
      ranked.answer.lacking_metric.length && warning(`Not ranked, for lack of that metric: ${ranked.answer.lacking_metric.join("; ")}.`),
      barredCard(fleet, jobs.map(({ id }) => id)),
      leadsCard(view, query, columns, nameOf),
      ranksCard(view, axes.rows || "Job", columns, nameOf),
    ];
  }

  function draw(view) {
    if (!page) return [];
    const why = whyNot();
    const having = (status) => Object.values(page.unranked).filter((one) => one === status).length;
    const [running, incomplete] = ["running", "incomplete"].map(having);
    const parts = distinct([...Object.keys(ranked.answer?.by_label ?? {}), ...lowerIn(query)]);
    const fields = [
      axisField("rows", "Rows", "Each job", names, axes.rows),
      axisField("columns", "Columns", "The jobs' groups", names, axes.columns),
      checkbox(query, "lower", "Lower is better"),
      parts.length && html("div", { class: "options" }, parts.map((name) => checkbox(query, LOWER_IN + name, `Lowest first in ${name}`))),
    ];
    const top = card(
      "Rank jobs",
      page.partial && warning("Part of the cluster did not answer, so some jobs may be left out."),
      page.next && warning(`Only the latest ${JOBS_LISTED} jobs are looked at.`),
      isAsked && running && warning(`Still running, and so not ranked: ${count(running, "job")}.`),
      isAsked && incomplete && warning(`Incomplete, and so not ranked: ${count(incomplete, "job")}.`),
      optionsForm("rank", query, "Rank", fields),
      quiet(why || `${count(jobs.length, "final job")}.`),
      isAsked && leftOut.size && quiet(`Left out: ${count(leftOut.size, "job")}, as listed below.`),
    );
    return [top, !why && (ranked.answer ? answerCards(view) : ranked.note()), isAsked && leftOutCard(view, leftOut)];
  }
  return { load, draw, isList: true };
}
