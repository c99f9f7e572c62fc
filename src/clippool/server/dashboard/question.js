// What the pages that rank and compare share: their options, and a call that may take a while.

import { post } from "./api.js";
import { html, notice, quiet, withCode } from "./dom.js";

// `ask` calls again only for another question, for other `facts` behind it, or if the node was too busy for the last.
export function question(path) {
  let asked = null;
  const state = { answer: null, problem: null, ask, note };
  async function ask(view, body, facts, search = "") {
    if (JSON.stringify([body, facts]) === asked) return;
    Object.assign(state, { answer: null, problem: null });
    view.redraw();
    try {
      state.answer = await post(search ? `${path}?${search}` : path, body);
    } catch (error) {
      if ([0, 401, 429].includes(error.status) || error.status > 500) throw error;
      state.problem = error.message;
    }
    asked = JSON.stringify([body, facts]);
  }
  function note() {
    return state.problem ? notice("No answer", html("p", {}, withCode(state.problem))) : quiet("Working it out…");
  }
  return state;
}

export const commonOptions = (query) => ({ metric: query.get("metric"), paired: !query.has("unpaired") });

export const textField = (query, name, label, attributes = {}) =>
  html("label", {}, label, html("input", { name, value: query.get(name) ?? "", spellcheck: false, ...attributes }));
export const checkbox = (query, name, label) =>
  html("label", {}, html("input", { type: "checkbox", name, ...(query.has(name) && { checked: "" }) }), label);

// The options go into the page's address, so that a link shows others the same.
export function optionsForm(page, query, action, ...fields) {
  function onsubmit(event) {
    event.preventDefault();
    const next = new URLSearchParams(query);
    for (const { name } of event.target.elements) next.delete(name);
    for (const [name, value] of new FormData(event.target))
      if (value || event.target.elements[name].options) next.set(name, value);
    location.hash = `#/${page}?${next}`;
  }
  return html(
    "form",
    { class: "options", onsubmit },
    fields,
    textField(query, "metric", "Metric", { placeholder: "The first" }),
    checkbox(query, "unpaired", "They ran different tasks"),
    html("button", { class: "primary" }, action),
  );
}
