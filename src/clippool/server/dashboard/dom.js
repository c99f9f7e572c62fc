// Elements and figures as text. Strings become text nodes only, so a user's text is never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

export const present = (children) => children.flat(Infinity).filter((child) => child);
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const card = (title, ...children) =>
  html("section", { class: "card", "aria-label": title, "data-key": title, tabindex: -1 }, html("h2", {}, title), children);
export function notice(title, ...children) {
  const element = card(title, children);
  element.classList.add("notice");
  return element;
}
export const warning = (text) => html("p", { class: "warning" }, text);
export const quiet = (...children) => html("p", { class: "quiet" }, children);
export const badge = (text, kind = text) => html("span", { class: `badge ${kind}` }, text);
export const button = (label, onclick, attributes = {}) =>
  html("button", { type: "button", onclick, ...attributes }, label);
export const withCode = (sentence) => sentence.split("`").map((part, at) => (at % 2 ? html("code", {}, part) : part));
export const jobLink = (id) => html("a", { href: `#/jobs/${id}` }, id);
// A `uri` is a user's text. Only a web address becomes a link, since one such as `javascript:` would run.
export const uriLink = (uri) =>
  /^https?:\/\//i.test(uri) ? html("a", { href: uri, target: "_blank", rel: "noopener noreferrer" }, uri) : uri;
const labelFilter = (name, value) => (name.includes("=") ? JSON.stringify({ [name]: value }) : `${name}=${value}`);
// Each links to a search for itself and the labels that are `kept`.
export const labelBadges = (labels, kept = []) =>
  Object.entries(labels ?? {}).map(([name, value]) => {
    const wanted = [...new Set([...kept, labelFilter(name, value)])].map((label) => ["label", label]);
    return html("a", { class: "badge label", href: `#/?${new URLSearchParams(wanted)}` }, `${name}=${value}`);
  });

export const labelOf = ({ labels }, name) => (Object.hasOwn(labels ?? {}, name) ? labels[name] : undefined);
export const varies = (jobs, valueOf) => new Set(jobs.map(valueOf)).size > 1;

export function varyingLabels(jobs) {
  const names = new Set(jobs.flatMap(({ labels }) => Object.keys(labels ?? {})));
  return [...names].filter((name) => varies(jobs, (job) => labelOf(job, name))).sort();
}

// A row is its cells, or {key, cells}. A cell carries its heading, which a narrow screen shows beside it.
export function table(headings, rows) {
  const head = html(
    "tr",
    {},
    headings.map((heading) => html("th", {}, heading)),
  );
  const body = rows.map((row) => {
    const cells = (row.cells ?? row).map((cell, at) =>
      html("td", { "data-label": headings[at] }, cell && html("span", {}, cell)),
    );
    return html("tr", { "data-key": row.key ?? "" }, cells);
  });
  return html(
    "div",
    { class: "scroll", "data-key": "table" },
    html("table", {}, html("thead", {}, head), html("tbody", {}, body)),
  );
}

export const PHONE = matchMedia("(max-width: 640px)");
export const PHONE_ROWS = 10;

// Long lists start short. `view` remembers how much of each the reader has asked for. Where an item
// stands for several things, as a range does for its shards, `size` counts those. A browser takes seconds to
// lay out many thousands of rows, so past `most` the earliest leave the page. On a phone a row takes several
// lines, so lists there start shorter, and grow by less.
export function inParts(view, name, items, first, draw, { size = (some) => some.length, most = Infinity } = {}) {
  const shown = view.shown.get(name) ?? (PHONE.matches ? Math.min(first, PHONE_ROWS) : first);
  const left = items.length - shown;
  const [start, step] = [Math.max(shown - most, 0), Math.min(left, Math.max(3 * shown, PHONE.matches ? 0 : 1000), most)];
  const moveBy = (change) => () => {
    view.shown.set(name, shown + change);
    view.redraw();
  };
  const [next, rest] = [items.slice(shown, shown + step), items.slice(shown)].map((some) => whole(size(some)));
  const label = step === left ? `Show the other ${rest}` : `Show ${next} more of ${rest}`;
  const back = Math.min(start, most);
  return [
    back && button(`Show the ${whole(back)} before these`, moveBy(-back), { "data-key": `${name} before` }),
    draw(items.slice(start, shown)),
    left > 0 && button(label, moveBy(step), { "data-key": name }),
  ];
}

export const MAX_ROWS = 1000;

export const whole = (number) => number.toLocaleString("en-US");
export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;
const TIMES = new Intl.DateTimeFormat("sv-SE", { dateStyle: "short", timeStyle: "medium" });
const DATES = new Intl.DateTimeFormat("sv-SE", { dateStyle: "short" });
const ZONES = new Intl.DateTimeFormat("en-GB", { timeZoneName: "short" });
const zone = (at) => ZONES.formatToParts(at).find(({ type }) => type === "timeZoneName").value;
export const time = (iso) => `${TIMES.format(new Date(iso))} ${zone(new Date(iso))}`;
export const date = (iso) => `${DATES.format(new Date(iso))} ${zone(new Date(iso))}`;

// Rounded down, so that only full coverage reads as 100%.
export const percent = (share) => `${Math.floor(share * 10_000 + 1e-6) / 100}%`;

export function short(value, digits = 4) {
  const rounded = Number(value.toPrecision(digits));
  return rounded && Math.abs(Math.log10(Math.abs(rounded))) > 5 ? rounded.toExponential() : String(rounded);
}

// Down to the place of the standard error's second digit.
export function figure(value, stderr) {
  const places = 1 - Math.floor(Math.log10(stderr));
  if (!Number.isFinite(places)) return short(value, 6);
  if (places >= -6 && places <= 9 && Math.abs(value) < 1e12) return value.toFixed(Math.max(places, 0));
  return short(value, Math.min(Math.max(places + Math.floor(Math.log10(Math.abs(value) || stderr)) + 1, 2), 17));
}

export const sizeOf = (ranges) => ranges.reduce((sum, [first, last]) => sum + last - first + 1, 0);

export const listRanges = (ranges) => ranges.map(([a, b]) => (a === b ? `${a}` : `${a}–${b}`)).join(", ");

// A shard's id, and its task's name if the job gives one.
export const shardLabel = ({ shard_names }, shard) =>
  shard_names?.[shard] ? `${shard} (${shard_names[shard]})` : `${shard}`;

export function* idsIn(ranges) {
  for (const [first, last] of ranges) for (let shard = first; shard <= last; shard++) yield shard;
}

// With no standard error at hand, the interval sets the places. Doubts widen it, often on one side only, so
// the end that is nearer to the estimate counts.
export function scaleOf(interval, estimate = null) {
  if (!interval) return interval;
  const gaps = estimate === null ? [] : interval.map((end) => Math.abs(end - estimate) / 2);
  return Math.min((interval[1] - interval[0]) / 4, ...gaps.filter((gap) => gap > 0));
}
export const span = (interval, stderr = scaleOf(interval)) =>
  interval ? interval.map((end) => figure(end, stderr ?? scaleOf(interval))).join(" to ") : "";

export const ago = (at) => `${duration((Date.now() - at) / 1000)} ago`;

export function duration(seconds) {
  const [unit, size] = [
    ["days", 86_400],
    ["h", 3600],
    ["min", 60],
  ].find(([, size]) => seconds >= 2 * size) ?? ["s", 1];
  return `${Math.round(Math.max(seconds, 0) / size)} ${unit}`;
}
