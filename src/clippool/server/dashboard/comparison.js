// The page that compares two final jobs.

import { getJob, isGone } from "./api.js";
import { barredCard, barredWorkers, crewLoader } from "./barred.js";
import { card, count, figure, html, inParts, jobLink, notice, quiet, short, sizeOf, span, table } from "./dom.js";
import { tile } from "./figures.js";
import { intervalBars } from "./plots.js";
import { commonOptions, optionsForm, question, textField } from "./question.js";

const FIRST_ROWS = 30;
const WIDENED = {
  undecided: "doubtful reports",
  sizes: "uneven sizes",
  missing: "missing scores",
  redrawn: "lost draws",
};

const signed = (text) => (Number(text) > 0 ? `+${text}` : text);

function partsCard(view, kind, parts, findings) {
  const listed = Object.entries(parts);
  const figures = listed.map(([, one]) => ({ estimate: one.difference, interval: one.interval }));
  const bars = kind === "Group" ? intervalBars(figures, 0) : figures.map((one) => intervalBars([one], 0)); // units differ
  const rows = listed.map(([name, { estimate_a, estimate_b, difference, interval, stderr }], at) => [
    name,
    figure(estimate_a, stderr),
    figure(estimate_b, stderr),
    signed(figure(difference, stderr)),
    span(interval, stderr),
    bars[at],
    findings[name],
  ]);
  const draw = (some) => table([kind, "A", "B", "B minus A", "95% interval", "", "Finding"], some);
  const note = rows.length > 1 && quiet("The findings allow for their number, and the intervals do not.");
  return rows.length && card(`${kind}s`, inParts(view, kind, rows, FIRST_ROWS, draw), note);
}

function notesCard({ widened, other_reading, stderr, doubted_workers, left_out, uncompared_groups, stopped }) {
  const causes = Object.keys(widened).filter((cause) => widened[cause] > stderr);
  const sentences = [
    causes.length && `The interval is wider for ${causes.map((cause) => WIDENED[cause] ?? cause).join(" and ")}.`,
    other_reading !== null &&
      `With the doubtful reports judged the other way, the difference is ${signed(figure(other_reading, stderr))}.`,
    doubted_workers.length && `The interval also holds the difference without ${doubted_workers.join(", ")}.`,
    left_out.length && `It leaves out ${count(sizeOf(left_out), "task")} whose report one of the jobs distrusts.`,
    uncompared_groups.length && `These groups could not be compared: ${uncompared_groups.join(", ")}.`,
    ...stopped,
  ].filter(Boolean);
  return sentences.length && notice("Notes", sentences.map((text) => html("p", {}, text)));
}

function changedCard(view, { changed }) {
  const rows = changed.map(({ name, a, b, difference }) => [name, short(a), short(b), signed(short(difference))]);
  const draw = (some) => table(["Task", "A", "B", "B minus A"], some);
  const note = quiet("Some tasks move this much by chance. ", html("code", {}, "clippool regressed"), " tests each one.");
  return rows.length && card("Tasks that moved most", inParts(view, "changed", rows, FIRST_ROWS, draw), note);
}

function findingCards(view, { comparison, method, metric, finding, group_findings, metric_findings }) {
  const { a, b, estimate_a, estimate_b, difference, interval, stderr } = comparison;
  return [
    html("div", { class: "heading" }, html("h1", {}, finding), quiet(metric && `The metric is ${metric}. `, `The jobs are ${method}.`)),
    html(
      "div",
      { class: "tiles" },
      tile("B minus A", signed(figure(difference, stderr)), `95% interval ${span(interval, stderr)}`),
      tile("A", figure(estimate_a, stderr), jobLink(a)),
      tile("B", figure(estimate_b, stderr), jobLink(b)),
    ),
    notesCard(comparison),
    partsCard(view, "Group", comparison.by_group, group_findings),
    partsCard(view, "Metric", comparison.metrics, metric_findings),
    changedCard(view, comparison),
  ];
}

export function comparisonPage(query) {
  const jobs = ["a", "b"].map((name) => query.get(name)?.trim());
  const [isAsked, compared, fleet] = [jobs.every(Boolean), question("compare"), barredWorkers()];
  const loadCrews = crewLoader();
  async function load(view) {
    if (!isAsked) return false;
    const finding = jobs.map((id) => getJob(id).catch((problem) => ({ status: isGone(problem) && "gone" })));
    const [, ...found] = await Promise.all([fleet.refresh(view), ...finding]);
    const finals = found.filter(({ status }) => status === "final");
    loadCrews(view, fleet, finals.map(({ id, spec }) => ({ id, shards: spec.shards })));
    await compared.ask(view, { jobs, ...commonOptions(query) }, [found.map(({ status }) => status), fleet.names]);
    return true;
  }
  const field = (name) => textField(query, name, `Job ${name.toUpperCase()}`, { required: "", class: "wide" });
  const draw = (view) => [
    card("Compare two jobs", optionsForm("compare", query, "Compare", field("a"), field("b"))),
    barredCard(fleet, jobs),
    isAsked && (compared.answer ? findingCards(view, compared.answer) : compared.note()),
  ];
  return { load, draw };
}
