// A job's missing shards and failures, and what became of any one shard.

import { get } from "./api.js";
import { button, card, html, idsIn, inParts, listRanges, quiet, sizeOf, table, whole } from "./dom.js";
import { coverageStrip } from "./plots.js";

const FIRST_RANGES = 60;
const FIRST_FAILURES = 10;
const LISTED_FAILURES = 100; // the most that a job lists
const LOOKED_UP_AT_ONCE = 100;
const CALLS_AT_ONCE = 5;

const verbatim = (text) => html("span", { class: "verbatim" }, text);

function ranges(view, name, set) {
  const draw = (some) =>
    html(
      "p",
      { "data-key": name },
      html("b", {}, `${whole(sizeOf(set))} ${name}: `),
      listRanges(some),
      some.length < set.length && ", …",
    );
  return set.length && inParts(view, name, set, FIRST_RANGES, draw);
}

// A job lists only so many failures. The rest are fetched shard by shard, when the reader asks.
export function shardsPart(id) {
  const lookedUp = new Map();
  let answer = "";
  const explain = (shard) => get(`jobs/${id}/shards/${shard}`);

  async function lookUp(view, shards) {
    try {
      for (let at = 0; at < shards.length; at += CALLS_AT_ONCE) {
        for (const story of await Promise.all(shards.slice(at, at + CALLS_AT_ONCE).map(explain))) {
          lookedUp.set(story.shard, story.failures);
        }
      }
    } catch (error) {
      answer = error.message;
    }
    view.shown.set("failures", Infinity);
    view.redraw();
  }

  function failuresOf(view, { missing, failures }) {
    const listed = new Set(failures.map(({ shard }) => shard));
    const unknown = [];
    for (const shard of failures.length >= LISTED_FAILURES ? idsIn(missing) : []) {
      if (!listed.has(shard) && !lookedUp.has(shard) && unknown.push(shard) === LOOKED_UP_AT_ONCE) break;
    }
    const all = [...failures, ...[...lookedUp.values()].flat().filter(({ shard }) => !listed.has(shard))];
    const row = ({ shard, attempt, worker, error }) => [`${shard}`, `${attempt}`, worker, verbatim(error)];
    const draw = (some) => table(["Shard", "Attempt", "Worker", "Failure"], some.map(row));
    const [rows, more] = inParts(view, "failures", all, FIRST_FAILURES, draw);
    const fetchMore =
      unknown.length && button(`Look up ${unknown.length} more missing shards`, () => lookUp(view, unknown));
    return all.length && card("Failures", rows, more || fetchMore);
  }

  function askForm(view, shards) {
    async function onsubmit(event) {
      event.preventDefault();
      const shard = event.target.querySelector("input").valueAsNumber;
      answer = await explain(shard).then(
        ({ text }) => text,
        ({ message }) => message,
      );
      view.redraw();
    }
    const field = html("input", {
      type: "number",
      min: 0,
      max: shards - 1,
      required: "",
      "aria-label": "Shard",
      placeholder: "Shard",
    });
    return [
      html("form", { class: "choices", onsubmit }, field, html("button", {}, "Explain")),
      html("p", { role: "status", "data-key": "answer" }, verbatim(answer)),
    ];
  }

  return (view, { spec, result, progress }) => {
    const state = result ?? progress;
    const shards = card(
      "Shards",
      coverageStrip(state.missing, spec.shards, result ? "missing" : "awaited"),
      ranges(view, "missing", state.missing) || quiet("None is missing."),
      ranges(view, "short of scores", progress?.short ?? []),
      (result?.redone ?? []).map(({ generation, shards }) =>
        ranges(view, `redone in generation ${generation}`, shards),
      ),
      askForm(view, spec.shards),
    );
    return [shards, failuresOf(view, state)];
  };
}
