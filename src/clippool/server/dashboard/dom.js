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
  html("section", { class: "card", "aria-label": title, "data-key": title }, html("h2", {}, title), children);
export function notice(title, ...children) {
  const element = card(title, children);
  element.classList.add("notice");
  return element;
}
export const quiet = (...children) => html("p", { class: "quiet" }, children);
export const badge = (text, kind = text) => html("span", { class: `badge ${kind}` }, text);
export const button = (label, onclick, attributes = {}) =>
  html("button", { type: "button", onclick, ...attributes }, label);
export const withCode = (sentence) => sentence.split("`").map((part, at) => (at % 2 ? html("code", {}, part) : part));
export const jobLink = (id) => html("a", { href: `#/jobs/${id}` }, id);
export const labelBadges = (labels) =>
  Object.entries(labels ?? {}).map(([name, value]) =>
    html(
      "a",
      { class: "badge label", href: `#/?${new URLSearchParams({ label: `${name}=${value}` })}` },
      `${name}: ${value}`,
    ),
  );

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

// Long lists start short. `view` remembers how much of each the reader has asked for.
export function inParts(view, name, items, first, draw) {
  const shown = view.shown.get(name) ?? first;
  const left = items.length - shown;
  const step = Math.min(left, Math.max(3 * shown, 1000));
  const more = () => {
    view.shown.set(name, shown + step);
    view.redraw();
  };
  const label = step === left ? `Show the other ${whole(left)}` : `Show ${whole(step)} more of ${whole(left)}`;
  return [draw(items.slice(0, shown)), left > 0 && button(label, more, { "data-key": name })];
}

export const whole = (number) => number.toLocaleString("en-US");
export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;
export const time = (iso) => new Date(iso).toLocaleString("sv-SE");

// Rounded down, so that only full coverage reads as 100%.
export const percent = (share) => `${Math.floor(share * 10_000 + 1e-6) / 100}%`;

export function short(value, digits = 4) {
  const rounded = Number(value.toPrecision(digits));
  return rounded && Math.abs(Math.log10(Math.abs(rounded))) > 5 ? rounded.toExponential() : String(rounded);
}

// Down to the place of the standard error's second digit.
export function figure(value, stderr) {
  const places = 1 - Math.floor(Math.log10(stderr));
  return places >= -6 && places <= 9 && Math.abs(value) < 1e12 ? value.toFixed(Math.max(places, 0)) : short(value, 6);
}

export const sizeOf = (ranges) => ranges.reduce((sum, [first, last]) => sum + last - first + 1, 0);

export const listRanges = (ranges) => ranges.map(([a, b]) => (a === b ? `${a}` : `${a}–${b}`)).join(", ");

export function* idsIn(ranges) {
  for (const [first, last] of ranges) for (let shard = first; shard <= last; shard++) yield shard;
}

// With no standard error at hand, a quarter of the interval sets the places.
export const scaleOf = (interval) => interval && (interval[1] - interval[0]) / 4;
export const span = (interval, stderr = scaleOf(interval)) =>
  interval ? interval.map((end) => figure(end, stderr ?? scaleOf(interval))).join(" to ") : "";

export function duration(seconds) {
  const [unit, size] = [
    ["days", 86_400],
    ["h", 3600],
    ["min", 60],
  ].find(([, size]) => seconds >= 2 * size) ?? ["s", 1];
  return `${Math.round(Math.max(seconds, 0) / size)} ${unit}`;
}
