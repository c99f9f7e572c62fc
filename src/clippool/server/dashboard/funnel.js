// Each report's estimate against the standard error that it claims. Honest ones fall inside the funnel.
// Reports that land on one spot share a mark, so the drawing's size does not grow with the job.

import { count, html, inParts, shardLabel, short, svg, whole } from "./dom.js";
import { line, plotWidth, scale, text, ticks, xAxis } from "./plots.js";

const [HEIGHT, LEFT, TOP, BOTTOM] = [400, 58, 12, 356];
const SPOT_PX = 6;
const REACH_PX = 24;
const FIRST_GROUPS = 4;
const MAX_LINES = 6;
const Z_95 = 1.96;
const CLIPPING_FLAGS = ["precision_clipped", "n_clipped", "downweighted"];
const HINT =
  "Point at a mark, tap it, or use the arrow keys. Larger marks hold more reports; the funnel spans 1.96 standard errors.";
const STEPS = { ArrowRight: 1, ArrowDown: 1, ArrowLeft: -1, ArrowUp: -1 };

// From the least to the most in need of a look.
const SHAPES = {
  counted: (x, y, r) => `M${x - r} ${y}a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0`,
  undecided: (x, y, r) => `M${x - r} ${y - r}h${2 * r}v${2 * r}h${-2 * r}z`,
  clipped: (x, y, r) => `M${x} ${y - r - 2}l${r + 2} ${r + 2}l${-r - 2} ${r + 2}l${-r - 2} ${-r - 2}z`,
  outlying: (x, y, r) => `M${x - r} ${y - r}l${2 * r} ${2 * r}m0 ${-2 * r}l${-2 * r} ${2 * r}`,
};
const KINDS = Object.keys(SHAPES);

const errorOf = ({ precision }) => (precision === null ? 0 : 1 / Math.sqrt(precision));
const nameOf = (kind) => (kind === "counted" ? "as claimed" : kind);
const weightOf = (kinds) => kinds.reduce((sum, kind) => sum + 2 ** KINDS.indexOf(kind), 0);

function kindsOf(flags = []) {
  const has = (kind) =>
    kind === "clipped" ? flags.some((flag) => CLIPPING_FLAGS.includes(flag)) : flags.includes(kind);
  const kinds = KINDS.filter(has);
  return kinds.length ? kinds : ["counted"];
}

// All the values, unless some lie so far out that they would squeeze the others into a line. The reports with
// no flag set the scale, however many have one.
function extent(reports, flags, valueOf) {
  const inOrder = (some) => Float64Array.from(some, valueOf).sort();
  const unflagged = reports.filter(({ shard }) => kindsOf(flags.get(shard))[0] === "counted");
  const [sorted, usual] = [inOrder(reports), inOrder(unflagged.length ? unflagged : reports)];
  const tail = Math.min(Math.ceil(usual.length / 20), (usual.length - 1) >> 2);
  const [low, high] = [usual[tail], usual.at(-1 - tail)];
  const reach = 4 * (high - low || usual.at(-1) - usual[0] || Math.abs(low) || 1);
  return [sorted.find((value) => value >= low - reach), sorted.findLast((value) => value <= high + reach)];
}

function gather(reports, flags, x, y, right) {
  const spots = new Map();
  const totals = { counted: 0, undecided: 0, clipped: 0, outlying: 0, beyond: 0 };
  for (const report of reports) {
    const [trueX, trueY] = [x(report.estimate), y(errorOf(report))];
    const [px, py] = [Math.min(Math.max(trueX, LEFT), right), Math.min(trueY, BOTTOM)];
    totals.beyond += px !== trueX || py !== trueY;
    const key = `${Math.round(px / SPOT_PX)} ${Math.round(py / SPOT_PX)}`;
    if (!spots.has(key)) spots.set(key, { px: Math.round(px), py: Math.round(py), reports: [], sizes: {} });
    const spot = spots.get(key);
    spot.reports.push(report);
    for (const kind of kindsOf(flags.get(report.shard))) {
      spot.sizes[kind] = (spot.sizes[kind] ?? 0) + 1;
      totals[kind]++;
    }
  }
  // In the order of the arrow keys: flagged marks first.
  const isFlagged = ({ sizes }) => Object.keys(sizes).some((kind) => kind !== "counted");
  return [[...spots.values()].sort((a, b) => isFlagged(b) - isFlagged(a) || a.px - b.px || a.py - b.py), totals];
}

function marks(spots) {
  const largest = spots.reduce((most, { reports }) => Math.max(most, reports.length), 1);
  const growth = Math.min(spots.length > 500 ? 2 : 9, Math.sqrt(largest) - 1);
  return Object.entries(SHAPES).map(([kind, shape]) => {
    const radius = (size) => (kind === "counted" ? 2 : 3.5) + Math.round(4 * growth * Math.sqrt(size / largest)) / 4;
    const d = spots.filter(({ sizes }) => sizes[kind]).map(({ px, py, sizes }) => shape(px, py, radius(sizes[kind])));
    return svg("path", { d: d.join(""), class: `mark ${kind}` });
  });
}

function frame(x, y, center, right) {
  const [from, to] = [x(center - Z_95 * y.high), x(center + Z_95 * y.high)];
  const cone = svg("path", { d: `M${x(center)} ${y(0)}L${from} ${BOTTOM}H${to}z`, class: "cone" });
  const box = { x: LEFT, y: TOP, width: right - LEFT, height: BOTTOM - TOP };
  const rows = ticks(y, 6).filter((value) => value >= 0);
  return [
    svg("svg", { ...box, viewBox: Object.values(box).join(" ") }, cone),
    xAxis(x, TOP, BOTTOM, Math.round(right / 70), right + 12),
    rows.map((value) => [
      line(LEFT, y(value), right, y(value), "grid"),
      text(LEFT - 8, y(value) + 4, short(value), "end"),
    ]),
    line(x(center), TOP, x(center), BOTTOM, "center"),
    text((LEFT + right) / 2, HEIGHT - 6, "Shard's estimate"),
    svg("text", { transform: `translate(10 ${(TOP + BOTTOM) / 2}) rotate(-90)` }, "Claimed standard error"),
  ];
}

function legend(totals) {
  const keys = KINDS.filter((kind) => kind !== "undecided" || totals[kind]).map((kind) => {
    const icon = svg("svg", { viewBox: "0 0 14 14" }, svg("path", { d: SHAPES[kind](7, 7, 4), class: `mark ${kind}` }));
    return html("span", {}, icon, `${whole(totals[kind])} ${nameOf(kind)}`);
  });
  const beyond = totals.beyond && html("span", {}, `${whole(totals.beyond)} off the scale, drawn at its edge`);
  return html("div", { class: "legend" }, keys, beyond);
}

// One line for each worker and verdict, the gravest first, so that a mark never passes for another worker's.
function describe(reports, flags, spec) {
  const alike = new Map();
  for (const report of reports) {
    const kinds = kindsOf(flags.get(report.shard));
    const key = `${kinds} ${report.worker}`;
    if (!alike.has(key)) alike.set(key, { report, kinds, size: 0 });
    alike.get(key).size++;
  }
  const sorted = [...alike.values()].sort((a, b) => weightOf(b.kinds) - weightOf(a.kinds) || b.size - a.size);
  const lines = sorted.slice(0, MAX_LINES).map(({ report, kinds, size }) => {
    const { shard, worker, estimate, n } = report;
    const claim = `estimate ${short(estimate)}, standard error ${short(errorOf(report), 2)}, n ${short(n, 9)}`;
    const more = size > 1 ? ` (and ${whole(size - 1)} more of its reports)` : "";
    return `Shard ${shardLabel(spec, shard)}${worker && ` from ${worker}`}, ${kinds.map(nameOf).join(" and ")}: ${claim}${more}`;
  });
  const rest = sorted.slice(MAX_LINES).reduce((sum, { size }) => sum + size, 0);
  return [...lines, ...(rest ? [`And ${count(rest, "other report")} here.`] : [])].join("\n");
}

// The handlers find their elements from the event, since a redraw keeps the old ones.
function reading(spots, flags, spec) {
  let at = -1;
  function show(plot, place) {
    const spot = spots[(at = place)];
    const near = spot && spots.filter(({ px, py }) => Math.hypot(px - spot.px, py - spot.py) < SPOT_PX / 2);
    plot.querySelector(".cursor").setAttribute("d", spot ? SHAPES.counted(spot.px, spot.py, 11) : "");
    plot.nextSibling.textContent = spot
      ? describe(
          near.flatMap(({ reports }) => reports),
          flags,
          spec,
        )
      : HINT;
  }
  function onpointerdown({ clientX, clientY, currentTarget: plot }) {
    const point = new DOMPoint(clientX, clientY).matrixTransform(plot.getScreenCTM().inverse());
    const distances = spots.map(({ px, py }) => Math.hypot(px - point.x, py - point.y));
    const least = distances.reduce((a, b) => Math.min(a, b));
    show(plot, least <= REACH_PX ? distances.indexOf(least) : -1);
  }
  function onkeydown(event) {
    if (!STEPS[event.key]) return;
    event.preventDefault();
    show(event.currentTarget, Math.min(Math.max(at + STEPS[event.key], 0), spots.length - 1));
  }
  return { onpointerdown, onpointermove: onpointerdown, onkeydown, tabindex: 0 };
}

function funnelPlot(reports, flags, center, spec, label = "Estimates by claimed error") {
  const width = plotWidth(720);
  const right = width - 12;
  const [low, high] = extent(reports, flags, ({ estimate }) => estimate);
  const x = scale(Math.min(low, center), Math.max(high, center), LEFT, right);
  const y = scale(0, extent(reports, flags, errorOf)[1] || (x.high - x.low) / 4, TOP, BOTTOM);
  const [spots, totals] = gather(reports, flags, x, y, right);
  const attributes = { viewBox: `0 0 ${width} ${HEIGHT}`, role: "application", "aria-label": label };
  const cursor = svg("path", { class: "cursor" });
  const plot = svg(
    "svg",
    { ...attributes, ...reading(spots, flags, spec) },
    frame(x, y, center, right),
    marks(spots),
    cursor,
  );
  return [legend(totals), plot, html("p", { class: "quiet readout", role: "status" }, HINT)];
}

// A spec's ranges are ids, [first, last] and [first, last, step].
function reportsIn(ranges, byShard) {
  const found = [];
  for (const [first, last = first, step = 1] of ranges.map((range) => [range].flat())) {
    for (let shard = first; shard <= last; shard += step) if (byShard.has(shard)) found.push(byShard.get(shard));
  }
  return found;
}

// Groups differ in their scores, so each has a funnel around its own estimate.
export function funnelPlots(view, reports, flags, { estimate, by_group = {} }, spec) {
  const groups = Object.entries(by_group).filter(([, one]) => one.estimate !== null);
  if (!groups.length) return funnelPlot(reports, flags, estimate, spec);
  const byShard = new Map(reports.map((report) => [report.shard, report]));
  function ofGroup([name, { estimate }]) {
    const own = reportsIn(spec.groups[name], byShard);
    return own.length && [html("h3", {}, name), funnelPlot(own, flags, estimate, spec, `Estimates of ${name} by claimed error`)];
  }
  return inParts(view, "funnels", groups, FIRST_GROUPS, (some) => some.map(ofGroup), { most: 5 * FIRST_GROUPS });
}
