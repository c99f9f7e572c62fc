// A table of one label by another, with each job's range of ranks in its column.
//
// The node chooses the jobs, splits them into columns and judges each lead, by the code behind `clippool rank`.
// This page only draws that answer, so it must have no rule of its own on who meets whom, or who wins.

import { getJobs, searchOf } from "./api.js";
import { barredCard, barredWorkers, crewLoader } from "./barred.js";
import { badge, card, count, figure, html, inParts, jobLink, labelOf, quiet, table, varies, varyingLabels, warning, whole } from "./dom.js";
import { checkbox, commonOptions, optionsForm, question } from "./question.js";

const JOBS_WATCHED = 500;
const MAX_NAMED = 3;
const FIRST_ROWS = 50;
const LOWER_IN = "lower-in:"; // and a column's name, in the page's address
const UNCHOSEN = "?"; // as the columns
const CHOOSE_COLUMNS = "As the columns, choose the label of the benchmarks, or the jobs' groups if there is only one.";
const KINDS = { real: "good", unproven: "warn", unknown: "warn", "no rival": "" };
const REASONS = {
  replaced: "A later job carries it on.",
  running: "It is still running.",
  unlabelled: "It lacks the label of the columns.",
};

const distinct = (values) => [...new Set(values)];

function leftOutCard(view, leftOut) {
  const rows = leftOut.map(({ job, why }) => ({ key: job, cells: [jobLink(job), REASONS[why] ?? `It is ${why}.`] }));
  return rows.length && card("Left out", inParts(view, "left out", rows, FIRST_ROWS, (some) => table(["Job", "Why"], some)));
}

function axisField(name, label, none, names, chosen) {
  const option = (value) => html("option", { value, ...(value === chosen && { selected: "" }) }, value === UNCHOSEN ? "Not chosen" : value || none);
  return html("label", {}, label, html("select", { name }, distinct(["", ...names, chosen]).map(option)));
}

function columnsOf({ by_label, overall, by_group, lead, group_leads, absent, metric, lower_is_better }) {
  if (!lead) return Object.entries(by_label).map(([name, one]) => ({ ...columnsOf(one)[0], name }));
  const how = [metric, lower_is_better ? "lowest first" : "highest first"].filter(Boolean).join(", ");
  const groups = Object.entries(by_group).map(([name, standings]) => ({ name, standings, lead: group_leads[name] }));
  return [{ name: "Overall", standings: overall, lead }, ...groups].map((one) => ({ ...one, absent, metric, how }));
}

const titleOf = ({ name, how }) => `${name} (${how})`;
const entriesOf = ({ standings, absent }) => [...standings, ...absent];

// Gives a job's row. Each team has rows of its own, and so has a job that lacks the label.
function rowNamer(label, columns) {
  const hasTeams = varies(columns.flatMap(entriesOf), ({ owner }) => owner);
  return (one) => ((label && labelOf(one, label)) || one.job) + (hasTeams && one.owner ? ` of ${one.owner}` : "");
}

function compareLink(query, metric, a, b, text) {
  const options = { a: a.job, b: b.job, ...(metric && { metric }), ...(query.has("unpaired") && { unpaired: "on" }) };
  return html("a", { href: `#/compare?${new URLSearchParams(options)}` }, text);
}

function leadsCard(view, query, columns, rowOf) {
  const rows = columns.map((column) => {
    const { standings, lead, metric } = column;
    const [title, verdict, entries] = [titleOf(column), badge(lead.verdict, KINDS[lead.verdict]), entriesOf(column)];
    if (!lead.leader) return { key: title, cells: [title, "", "", verdict, ""] };
    const entryOf = (id) => entries.find(({ job }) => job === id);
    const sharesRow = (one) => entries.some((other) => other !== one && rowOf(other) === rowOf(one));
    const nameOf = (one) => (sharesRow(one) ? `${rowOf(one)} (${one.job})` : rowOf(one));
    const [leader, next] = [entryOf(lead.leader), standings.find(({ job }) => job !== lead.leader)];
    const others = lead.rivals.length > MAX_NAMED ? `any of ${lead.rivals.length + 1}` : lead.rivals.map(entryOf).map(nameOf).join(" or ");
    const cells = [
      title,
      nameOf(leader),
      figure(leader.estimate, leader.stderr),
      [verdict, others && ` ${others} may be best`],
      next && compareLink(query, metric, next, leader, `Compare with ${nameOf(next)}`),
    ];
    return { key: title, cells };
  });
  const draw = (some) => table(["On", "Leader", "Estimate", "Its lead", "Runner-up"], some);
  return card("The best on each", inParts(view, "leads", rows, FIRST_ROWS, draw));
}

function entryLine({ job, why, estimate, stderr, best, worst, tasks, counted }, { lead }, isNamed) {
  const link = (text) => html("a", { href: `#/jobs/${job}`, title: job }, text);
  const ranks = () => badge(best === worst ? `#${best}` : `#${best}–${worst}`, best > 1 ? "" : lead.verdict === "unproven" ? "warn" : "good");
  const shown = why ? link(badge(why)) : [link(figure(estimate, stderr)), lead.leader && ranks(), counted < tasks && badge(`${whole(counted)} of ${count(tasks, "task")}`, "warn")];
  return html("div", { "data-key": job }, shown, isNamed && html("span", { class: "quiet" }, ` ${job}`));
}

function ranksCard(view, heading, columns, rowOf) {
  const entries = columns.flatMap((column) => entriesOf(column).map((one, place) => ({ ...one, column, place })));
  const meanPlace = (own) => own.reduce((sum, { place }) => sum + place, 0) / own.length;
  const rows = [...Map.groupBy(entries, rowOf)].sort(([, a], [, b]) => meanPlace(a) - meanPlace(b));
  const row = ([name, own]) => {
    const cells = Map.groupBy(own, ({ column }) => column);
    const cell = (column) => cells.get(column)?.map((one, _, all) => entryLine(one, column, all.length > 1));
    return { key: name, cells: [name, ...columns.map((column) => cell(column) ?? html("span", { class: "quiet" }, "no job"))] };
  };
  const draw = (some) => table([heading, ...columns.map(titleOf)], some.map(row));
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
  const [chosen, split] = [query.get("columns") ?? UNCHOSEN, query.get("split") ?? ""];
  const within = chosen === UNCHOSEN && !split ? null : distinct([chosen, split].filter((name) => name && name !== UNCHOSEN));
  let page; // the search's latest jobs, which give the form its labels and show when to ask again

  const columns = () => (ranked.answer ? columnsOf(ranked.answer).filter(({ standings }) => standings.length) : []);
  const rankedJobs = () => [...new Map(columns().flatMap(({ standings }) => standings.map(({ job, tasks }) => [job, tasks])).reverse())];

  async function load(view) {
    [page] = await Promise.all([getJobs(query, { limit: JOBS_WATCHED, status: "" }), fleet.refresh(view)]);
    if (!isAsked) return true;
    const options = { within, lower_is_better: query.has("lower") || lowerIn(query), ...commonOptions(query) };
    const facts = [page.jobs.map(({ id, status, labels }) => [id, status, labels]), fleet.names];
    await ranked.ask(view, options, facts, searchOf(query, { status: "" }));
    loadCrews(view, fleet, rankedJobs().map(([id, shards]) => ({ id, shards })));
    return true;
  }

  function answerCards(view, rows) {
    const [all, { lacking_metric, pending }] = [columns(), ranked.answer];
    const unknown = all.map(({ lead }) => lead).filter(({ verdict }) => verdict === "unknown");
    const whys = unknown.map(({ sentence, is_unsplit }) => `There is ${sentence}.${is_unsplit ? ` ${CHOOSE_COLUMNS}` : ""}`);
    const doubts = distinct([...all.map(({ lead }) => lead.warning), ...whys]);
    const rowOf = rowNamer(rows, all);
    return [
      doubts.some(Boolean) && warning(doubts.filter(Boolean).join(" ")),
      lacking_metric.length && warning(`Not ranked, for lack of that metric: ${lacking_metric.join("; ")}.`),
      pending.length && warning(`Not ranked, since no job of theirs is final yet: ${pending.join("; ")}.`),
      barredCard(fleet, rankedJobs().map(([id]) => id)),
      leadsCard(view, query, all, rowOf),
      ranksCard(view, rows || "Job", all, rowOf),
    ];
  }

  function draw(view) {
    if (!page) return [];
    const { answer } = ranked;
    const [names, leftOut, jobs] = [varyingLabels(page.jobs), answer?.left_out ?? [], rankedJobs().length];
    const rows = query.get("rows") ?? (names.includes("model") ? "model" : "");
    const [running, incomplete] = ["running", "incomplete"].map((status) => leftOut.filter(({ why }) => why === status).length);
    const parts = distinct([...Object.keys(answer?.by_label ?? {}), ...lowerIn(query)]);
    const fields = [
      axisField("rows", "Rows", "Each job", names, rows),
      axisField("columns", "Columns", "The jobs' groups", names, chosen === UNCHOSEN ? (answer?.within[0] ?? chosen) : chosen),
      axisField("split", "Split by", "Nothing more", names, split),
      checkbox(query, "lower", "Lower is better"),
      parts.length && html("div", { class: "options" }, parts.map((name) => checkbox(query, LOWER_IN + name, `Lowest first in ${name}`))),
    ];
    const top = card(
      "Rank jobs",
      running && warning(`Still running, and so not ranked: ${count(running, "job")}.`),
      incomplete && warning(`Incomplete, and so not ranked: ${count(incomplete, "job")}.`),
      optionsForm("rank", query, "Rank", fields),
      !isAsked && quiet("Search above for the jobs to rank, as by a sweep's label, or choose the rows and columns."),
      answer && quiet(jobs ? `${count(jobs, "final job")}.` : "Fewer than two final jobs match."),
      leftOut.length && quiet(`Left out: ${count(leftOut.length, "job")}, as listed below.`),
    );
    return [top, isAsked && (answer ? jobs && answerCards(view, rows) : ranked.note()), leftOutCard(view, leftOut)];
  }
  return { load, draw, isList: true };
}
