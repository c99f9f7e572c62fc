// A job's missing shards and failures, and what became of any one shard.

import { get } from "./api.js";
import { badge, card, count, html, idsIn, inParts, listRanges, quiet, shardLabel, sizeOf } from "./dom.js";
import { MAX_ROWS, duration, short, table, uriLink, whole } from "./dom.js";
import { coverageStrip } from "./plots.js";
import { errorsCard, logsCard, logsTitle } from "./traces.js";

const FIRST_RANGES = 60;
const FIRST_NAMES = 12;
const FIRST_FAILURES = 10;
const FIRST_ROLLOUTS = 50;

function without(ranges, others) {
  const [left, kept] = [new Set(idsIn(others)), []];
  for (const shard of left.size ? idsIn(ranges) : []) {
    if (left.has(shard)) continue;
    if (kept.at(-1)?.[1] === shard - 1) kept.at(-1)[1] = shard;
    else kept.push([shard, shard]);
  }
  return left.size ? kept : ranges;
}

const verbatim = (text) => html("span", { class: "verbatim" }, text);

function reveal(title) {
  const found = [...document.querySelectorAll(".card")].find(({ dataset }) => dataset.key === title);
  found?.focus({ preventScroll: true });
  found?.scrollIntoView();
}

// Shards as ranges, or one by one where the job names their tasks.
function listing(view, spec, name, set, kind = "") {
  const isNamed = set[0]?.[0] < spec.shard_names?.length;
  const items = isNamed ? [...idsIn(set)] : set;
  const draw = (some) =>
    html(
      "p",
      { "data-key": name },
      html("b", { class: kind }, `${whole(sizeOf(set))} ${name}: `),
      isNamed ? some.map((shard) => [badge(shardLabel(spec, shard), "label"), " "]) : listRanges(some),
      some.length < items.length && (isNamed ? "…" : ", …"),
    );
  if (!set.length) return null;
  return isNamed ? inParts(view, name, items, FIRST_NAMES, draw) : inParts(view, name, set, FIRST_RANGES, draw, { size: sizeOf });
}

function failuresCard(view, spec, failures) {
  const row = ({ shard, attempt, worker, error }) => [shardLabel(spec, shard), `${attempt}`, worker, verbatim(error)];
  const draw = (some) => table(["Shard", "Attempt", "Worker", "Failure"], some.map(row));
  return failures.length && card("Failures", inParts(view, "failures", failures, FIRST_FAILURES, draw, { most: MAX_ROWS }));
}

function scoresText(scores) {
  const named = Object.entries(typeof scores === "number" ? { "": scores } : (scores ?? {}));
  const texts = named.filter(([, score]) => score !== null).map(([name, score]) => `${name} ${short(score, 6)}`.trim());
  return texts.join(", ") || "none";
}

function rolloutRow({ rollout, scores, seconds, worker, lost, conflicting, averaged, uri }) {
  const notes = [lost?.length && `redrawn (${lost[0].cause})`, conflicting && "conflicting", averaged && "averaged"];
  const length = seconds === undefined ? "" : `${short(seconds)} s`;
  return [`${rollout}`, scoresText(scores), length, worker, notes.filter(Boolean).join(", "), uri && verbatim(uriLink(uri))];
}

function rolloutsCard(view, spec, { shard, rollouts = [], running = [] }) {
  const runningRow = ({ rollout, worker, seconds }) => [`${rollout ?? "all"}`, "", duration(seconds), worker, "running", ""];
  const rows = [...running.map(runningRow), ...rollouts.map(rolloutRow)];
  const draw = (some) => table(["Rollout", "Scores", "Time", "Worker", "Note", "Transcript"], some);
  const title = `Rollouts of shard ${shardLabel(spec, shard)}`;
  return rows.length && card(title, inParts(view, title, rows, FIRST_ROLLOUTS, draw, { most: MAX_ROWS }));
}

// While the job runs, the page asks again at each refresh about the shard that the reader last named.
export function shardsPart(id) {
  let [asked, answer, explained] = [[], "", []];
  let starts = {}; // by shard: where its page of failed draws starts

  async function explain(shard) {
    const path = `jobs/${id}/shards/${shard}`;
    const [found, start] = [await get(path), starts[Number(shard)]];
    return start ? { ...found, start, logs: await get(`${path}/logs?start=${start}`) } : found;
  }

  async function show(view, shards, pages = {}) {
    [asked, starts] = [shards, pages];
    await refreshAnswer();
    view.redraw();
  }

  async function refreshAnswer() {
    const shards = asked;
    const found = await Promise.all(shards.map((shard) => explain(shard).catch(({ message }) => ({ shard, text: message }))));
    if (shards !== asked) return;
    explained = found;
    if (found.length) answer = found.map(({ text }) => text).join("\n");
  }

  function askForm(view, { shard_names, shards }) {
    async function onsubmit(event) {
      event.preventDefault();
      const typed = event.target.querySelector("input").value.trim();
      const named = shard_names?.indexOf(typed) ?? -1;
      // A number may be one shard's name and another's id.
      const isId = /^\d+$/.test(typed) && (named < 0 || (Number(typed) < shards && Number(typed) !== named));
      const found = [...(named < 0 ? [] : [named]), ...(isId ? [typed] : [])];
      answer = found.length ? "" : `No shard has the id or name ${typed}.`;
      await show(view, found);
    }
    const placeholder = shard_names ? "Id or name" : "Shard";
    const inputmode = shard_names ? "text" : "numeric";
    const field = html("input", { required: "", "aria-label": "Shard", placeholder, inputmode, spellcheck: false });
    return [
      html("form", { class: "choices", onsubmit }, field, html("button", {}, "Explain")),
      html("p", { role: "status", "data-key": "answer" }, verbatim(answer)),
    ];
  }

  function shardCards(view, { spec, result, progress }) {
    const { missing, short = [], skipped = [], unused = [], unscored, failures, errors, partial = [] } = result ?? progress;
    const past = [...skipped, ...unused];
    const note = `Past the stop, ${whole(sizeOf(skipped))} were skipped and ${whole(sizeOf(unused))} are unused.`;
    const shards = card(
      "Shards",
      coverageStrip(missing, short, spec.shards, result ? "missing" : "awaited", past),
      past.length && quiet(note),
      listing(view, spec, "missing", missing, result ? "missing" : "") ||
        quiet(`Every shard ${past.length ? "before the stop " : ""}has reported${short.length || partial.length ? ", but some lack scores" : ""}.`),
      listing(view, spec, "with some of their rollouts", partial),
      listing(view, spec, "short of scores", without(short, partial), "short"),
      listing(view, spec, "void since a redo", progress?.void ?? []),
      progress?.generation && quiet(`Generation ${progress.generation}: reports of redone shards must carry it.`),
      unscored && quiet(`No score came from ${count(unscored, "rollout")}.`),
      (result?.redone ?? []).map(({ generation, shards }) =>
        listing(view, spec, `redone in generation ${generation}`, shards),
      ),
      askForm(view, spec),
    );
    const turnTo = (shard) => (start) => show(view, [...asked], { ...starts, [shard]: start });
    return [
      shards,
      errorsCard(spec, errors, (shard) => show(view, [shard]).then(() => reveal(logsTitle(spec, shard)))),
      explained.map((one) => [rolloutsCard(view, spec, one), logsCard(spec, one, turnTo(one.shard))]),
      failuresCard(view, spec, failures),
    ];
  }
  return { shardCards, refreshAnswer };
}
