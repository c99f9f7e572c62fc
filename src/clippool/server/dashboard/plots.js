// Scales and axes, and the two small plots.

import { figure, html, short, svg, whole } from "./dom.js";

const CHARACTER_PX = 8; // at most, of a label
const STRIP_CELLS = 100;
const LEAST_MARK = 0.08; // of the strip's height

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

export const tickLabel = (value) => short(value, 12);
export const labelWidth = (value) => tickLabel(value).length * CHARACTER_PX;

// A label near the edge moves in, so as not to be cut.
export function xAxis(x, top, bottom, most, width) {
  return ticks(x, most).map((value) => [
    line(x(value), top, x(value), bottom, "grid"),
    text(Math.min(x(value), width - labelWidth(value) / 2), bottom + 16, tickLabel(value)),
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
  return svg("svg", attributes, xAxis(x, 0, bottom, 4, width), marks);
}

export const endsOf = ({ estimate, interval }) => interval ?? (estimate === null ? [] : [estimate]);

// A table's cells, all on one scale, which may have a line at `mark`.
export function intervalBars(figures, mark = null) {
  const ends = figures.flatMap(endsOf).concat(mark ?? []);
  const x = scale(Math.min(...ends), Math.max(...ends), 4, 156);
  return figures.map(
    ({ estimate, interval }) =>
      estimate !== null &&
      svg(
        "svg",
        { viewBox: "0 0 160 12", class: "ours in-cell", "aria-hidden": true },
        line(0, 6, 160, 6, "grid"),
        mark !== null && line(x(mark), 0, x(mark), 12, "cursor"),
        interval && line(x(interval[0]), 6, x(interval[1]), 6, "bar"),
        svg("circle", { cx: x(estimate), cy: 6, r: 4.5 }),
      ),
  );
}

// For each cell of the strip, the share of its shards that are in the ranges.
function sharesOf(ranges, shards, cells) {
  const shares = new Float64Array(cells);
  const startOf = (cell) => Math.ceil((cell * shards) / cells);
  for (const [first, last] of ranges) {
    for (let cell = Math.floor((first * cells) / shards); cell < cells && startOf(cell) <= last; cell++) {
      const [from, to] = [startOf(cell), startOf(cell + 1)];
      shares[cell] += (Math.min(last + 1, to) - Math.max(first, from)) / (to - from);
    }
  }
  return shares;
}

// A cell is filled to the share of its shards that are missing, from below, and that are short of scores, from
// above. No mark is thinner than `LEAST_MARK`, so one shard in a million is still seen.
export function coverageStrip(missing, short, shards, kind, past) {
  const cells = Math.min(shards, STRIP_CELLS);
  function marks(ranges, kind, edge, direction) {
    const bar = (share, at) => `M${at} ${edge}h1v${direction * Math.max(share, LEAST_MARK).toFixed(3)}h-1z`;
    const d = [...sharesOf(ranges, shards, cells)].map((share, at) => (share ? bar(share, at) : "")).join("");
    return svg("path", { d, class: kind });
  }
  const attributes = { viewBox: `0 0 ${cells} 1`, preserveAspectRatio: "none", class: "strip", "aria-hidden": true };
  const ends = [html("span", {}, "0"), html("span", {}, whole(shards - 1))];
  return [
    svg("svg", attributes, marks(past, "past", 1, -1), marks(short, "short", 0, 1), marks(missing, kind, 1, -1)),
    html("div", { class: "ends quiet" }, ends),
  ];
}
