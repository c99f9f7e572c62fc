// Scales and axes, and the two small plots.

import { figure, html, short, svg, time, whole } from "./dom.js";

const STRIP_CELLS = 400;

// A linear map to pixels, with a margin so that no mark sits on the frame.
export function scale(low, high, from, to, marginShare = 0.05) {
  const margin = (high - low) * marginShare || Math.abs(low) / 10 || 1;
  [low, high] = [low - margin, high + margin];
  const at = (value) => from + ((value - low) / (high - low)) * (to - from);
  return Object.assign(at, { low, high });
}

export function ticks({ low, high }, most) {
  const power = 10 ** Math.floor(Math.log10((high - low) / most));
  const step = power * ([1, 2, 5].find((factor) => (high - low) / (factor * power) <= most) ?? 10);
  const first = Math.ceil(low / step);
  return Array.from({ length: most + 1 }, (_, at) => (first + at) * step).filter((value) => value <= high);
}

export const line = (x1, y1, x2, y2, kind) => svg("line", { x1, y1, x2, y2, class: kind });
export const text = (x, y, content, kind = "") => svg("text", { x, y, class: kind }, content);

export function xAxis(x, top, bottom, most) {
  return ticks(x, most).map((value) => [
    line(x(value), top, x(value), bottom, "grid"),
    text(x(value), bottom + 16, short(value, 12)),
  ]);
}

// Plots are drawn for their real width, so that their text is as large on a phone as the rest.
export const plotWidth = (most) => Math.min(most, document.documentElement.clientWidth - 50);

export function intervalPlot({ estimate, stderr, interval, interval_with_missing, other_reading, plain_mean }) {
  const isWider = interval_with_missing && String(interval_with_missing) !== String(interval);
  const rows = [
    ["Estimate, 95%", estimate, interval, "ours"],
    isWider && ["With missing", null, interval_with_missing, "ours faint"],
    typeof other_reading === "number" && ["Other reading", other_reading, null, "ours faint"],
    ["Plain mean", plain_mean, null, "plain"],
  ].filter((row) => row);
  const values = rows.flatMap(([, point, ends]) => [point ?? estimate, ...(ends ?? [])]);
  const width = plotWidth(400);
  const x = scale(Math.min(...values), Math.max(...values), 104, width - 16, 0.1);
  const bottom = 28 * rows.length + 4;
  const marks = rows.map(([name, point, ends, kind], at) => {
    const y = 28 * at + 16;
    const title = svg("title", {}, (ends ?? [point]).map((value) => figure(value, stderr)).join(" to "));
    const bar = ends && line(x(ends[0]), y, x(ends[1]), y, "bar");
    const dot = point !== null && svg("circle", { cx: x(point), cy: y, r: 5.5 });
    return [text(0, y + 4, name, "start"), svg("g", { class: kind }, title, bar, dot)];
  });
  const attributes = {
    viewBox: `0 0 ${width} ${bottom + 20}`,
    role: "img",
    "aria-label": "The interval and the plain mean",
  };
  return svg("svg", attributes, xAxis(x, 0, bottom, 4), marks);
}

const endsOf = ({ estimate, interval }) => interval ?? (estimate === null ? [] : [estimate]);

// A table's cells, all on one scale.
export function intervalBars(figures) {
  const ends = figures.flatMap(endsOf);
  const x = scale(Math.min(...ends), Math.max(...ends), 4, 156);
  return figures.map(
    ({ estimate, interval }) =>
      estimate !== null &&
      svg(
        "svg",
        { viewBox: "0 0 160 12", class: "ours in-cell", "aria-hidden": true },
        line(0, 6, 160, 6, "grid"),
        interval && line(x(interval[0]), 6, x(interval[1]), 6, "bar"),
        svg("circle", { cx: x(estimate), cy: 6, r: 4.5 }),
      ),
  );
}

// Final jobs, oldest first. Each mark is a link to its job.
export function historyPlot(jobs) {
  const [width, left, bottom] = [plotWidth(1200), 52, 200];
  const times = jobs.map((job) => Date.parse(job.accepted_at));
  const x = jobs.length > 1 ? scale(times[0], times.at(-1), left, width - 8, 0.03) : () => (left + width) / 2;
  const ends = jobs.flatMap(endsOf);
  const y = scale(Math.min(...ends), Math.max(...ends), bottom, 8);
  const marks = jobs.map(({ id, estimate, interval }, at) => {
    const [px, label] = [x(times[at]), `${id}: ${short(estimate)}`];
    const bar = interval && line(px, y(interval[0]), px, y(interval[1]), "bar thin");
    const dot = svg("circle", { cx: px, cy: y(estimate), r: 5 });
    return svg(
      "a",
      { href: `#/jobs/${id}`, "aria-label": label, "data-key": id, class: "ours" },
      svg("title", {}, label),
      bar,
      dot,
    );
  });
  return svg(
    "svg",
    { viewBox: `0 0 ${width} ${bottom + 24}`, role: "group", "aria-label": "Estimates by the time of their jobs" },
    ticks(y, 5).map((value) => [
      line(left, y(value), width, y(value), "grid"),
      text(left - 8, y(value) + 4, short(value, 12), "end"),
    ]),
    svg("polyline", { points: jobs.map((job, at) => `${x(times[at])},${y(job.estimate)}`).join(" "), class: "trend" }),
    marks,
    text(left, bottom + 18, time(times[0]).slice(0, -3), "begin"),
    jobs.length > 1 && text(width, bottom + 18, time(times.at(-1)).slice(0, -3), "end"),
  );
}

// A cell shows a gap if any of its shards is missing, so one shard in a million is still seen.
export function coverageStrip(missing, shards, kind) {
  const cells = Math.min(shards, STRIP_CELLS);
  const gaps = new Uint8Array(cells);
  const cellOf = (shard) => Math.floor((shard * cells) / shards);
  for (const [first, last] of missing) gaps.fill(1, cellOf(first), cellOf(last) + 1);
  const d = [...gaps].map((gap, at) => (gap ? `M${at} 0h1v1h-1z` : "")).join("");
  const attributes = { viewBox: `0 0 ${cells} 1`, preserveAspectRatio: "none", class: "strip", "aria-hidden": true };
  const ends = [html("span", {}, "0"), html("span", {}, whole(shards - 1))];
  return [svg("svg", attributes, svg("path", { d, class: kind })), html("div", { class: "ends quiet" }, ends)];
}
