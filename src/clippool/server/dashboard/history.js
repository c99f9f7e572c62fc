// Results over time. A series is the jobs that agree on every label, apart from those that the reader lets vary.

import { button, card, count, date, html, inParts, labelOf, quiet, short, svg, time, varies, varyingLabels } from "./dom.js";
import { endsOf, labelWidth, line, plotWidth, scale, text, tickLabel, ticks } from "./plots.js";

const FIRST_SERIES = 24;
const GOLDEN_ANGLE = 137.5; // keeps any number of hues apart

const colorOf = (at) => `oklch(${at % 2 ? 0.68 : 0.56} 0.17 ${(260 + at * GOLDEN_ANGLE) % 360})`;

function seriesOf(jobs, names) {
  const hasTeams = varies(jobs, ({ owner }) => owner);
  const partsOf = (job) => [
    ...names.filter((name) => labelOf(job, name) !== undefined).map((name) => `${name}=${labelOf(job, name)}`),
    ...(hasTeams && job.owner ? [`from ${job.owner}`] : []),
  ];
  const alike = [...Map.groupBy(jobs, (job) => JSON.stringify(partsOf(job))).values()];
  return alike.map((own, at) => ({ name: partsOf(own[0]).join(", "), jobs: own, color: colorOf(at) }));
}

function stepBetweenMarks(event) {
  const next = { ArrowLeft: event.target.previousSibling, ArrowRight: event.target.nextSibling }[event.key];
  if (next?.nodeName !== "a") return;
  event.preventDefault();
  next.focus();
}

const timeOf = (job) => Date.parse(job.accepted_at);

// Each mark is a link to its job. Tab stops at the latest, and the arrow keys reach the others.
function historyPlot(series, isJoined) {
  const jobs = series.flatMap(({ jobs, ...one }) => jobs.map((job) => ({ ...job, ...one })));
  jobs.sort((a, b) => timeOf(a) - timeOf(b));
  const [width, bottom] = [plotWidth(1200), 200];
  const ends = jobs.flatMap(endsOf);
  const y = scale(Math.min(...ends), Math.max(...ends), bottom, 8);
  const left = Math.max(52, ...ticks(y, 5).map((value) => labelWidth(value) + 8));
  const [first, last] = [timeOf(jobs[0]), timeOf(jobs.at(-1))];
  const x = jobs.length > 1 ? scale(first, last, left, width - 8, 0.03) : () => (left + width) / 2;
  const marks = jobs.map((job, at) => {
    const { id, estimate, interval, name, color } = job;
    const [px, label] = [x(timeOf(job)), `${id}${name && ` (${name})`}: ${short(estimate)}`];
    const tabindex = at === jobs.length - 1 ? 0 : -1;
    return svg(
      "a",
      { href: `#/jobs/${id}`, "aria-label": label, "data-key": id, tabindex },
      svg("title", {}, label),
      svg(
        "g",
        { class: "series", color },
        interval && line(px, y(interval[0]), px, y(interval[1]), "bar thin"),
        svg("circle", { cx: px, cy: y(estimate), r: 5 }),
      ),
    );
  });
  const trend = ({ jobs, name, color }) => {
    const points = jobs.map((job) => `${x(timeOf(job))},${y(job.estimate)}`).join(" ");
    return jobs.length > 1 && svg("polyline", { points, class: "trend", color }, svg("title", {}, name));
  };
  const attributes = { role: "group", "aria-label": "Estimates by the time of their jobs" };
  const when = width < 480 ? date : time;
  return svg(
    "svg",
    { ...attributes, viewBox: `0 0 ${width} ${bottom + 24}`, onkeydown: stepBetweenMarks },
    ticks(y, 5).map((value) => [
      line(left, y(value), width, y(value), "grid"),
      text(left - 8, y(value) + 4, tickLabel(value), "end"),
    ]),
    isJoined && series.map(trend),
    marks,
    text(left, bottom + 18, when(first), "begin"),
    jobs.length > 1 && text(width, bottom + 18, when(last), "end"),
  );
}

function toggle(view, key, label, isPressed) {
  const flip = () => (view.shown.set(key, !view.shown.get(key)), view.redraw());
  return button(label, flip, { "aria-pressed": isPressed, "data-key": key });
}

export function historyCard(view, labels, { jobs, next }) {
  const which = `${next ? "The latest " : ""}${count(jobs.length, "final job")} with ${labels.join(" and ")}`;
  const scored = jobs.filter(({ estimate }) => estimate !== null).reverse();
  const names = varyingLabels(scored);
  const divides = (name) => !view.shown.get(`varies ${name}`);
  const isChosen = ({ name }) => Boolean(view.shown.get(`series ${name}`));
  const series = seriesOf(scored, names.filter(divides));
  const shown = series.some(isChosen) ? series.filter(isChosen) : series;
  const metrics = [...new Set(shown.flatMap(({ jobs }) => jobs.map(({ metric }) => metric ?? null)))];
  const plots = metrics.map((metric) => {
    const own = shown.map((one) => ({ ...one, jobs: one.jobs.filter((job) => (job.metric ?? null) === metric) }));
    const name = metric === null ? "Jobs of an older release, whose metrics may differ" : metric || "Unnamed metric";
    return [(metric !== "" || metrics.length > 1) && html("h3", {}, name), historyPlot(own, metric !== null)];
  });
  const key = (one) => {
    const dot = svg("svg", { viewBox: "0 0 14 14", class: "series", color: one.color }, svg("circle", { cx: 7, cy: 7, r: 6 }));
    return toggle(view, `series ${one.name}`, [dot, one.name || "none of these labels"], isChosen(one));
  };
  const legend = (some) => html("div", { class: "legend", "data-key": "legend" }, some.map(key));
  const choices = names.map((name) => toggle(view, `varies ${name}`, name, divides(name)));
  return card(
    "Results over time",
    quiet(`${which}. Bars are 95% intervals.`),
    plots,
    series.length > 1 && inParts(view, "series", series, FIRST_SERIES, legend),
    names.length && html("div", { class: "choices", "data-key": "lines" }, "A line for each:", choices),
  );
}
