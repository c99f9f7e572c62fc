// Sign-in, the page that the address names, and its refresh.
//
// A page is {load, draw}. `load` fetches into the page's own state, and `draw` makes elements of it, which are
// patched into the document. Both get a `view`: the cluster as last seen, and what the reader has opened.

import { Problem, forgetJobs, get, isGone } from "./api.js";
import { comparisonPage } from "./comparison.js";
import { html, present } from "./dom.js";
import { jobPage } from "./job.js";
import { healthBadge, otherNodeLinks } from "./nodes.js";
import { overviewPage } from "./overview.js";
import { patch, patchKeepingFocus } from "./patch.js";
import { ranksPage } from "./ranks.js";
import { forgetToken, hasToken, setToken, signInId } from "./session.js";
import { workersPage } from "./workers.js";

const REFRESH_MS = 2000;
const CLUSTER_TIMEOUT_MS = 3000;
const MAX_PLACES = 20;

const main = document.querySelector("main");
const byId = (id) => document.getElementById(id);
const filters = byId("filters");
let leave = () => {};
let redraw = () => {};
let isUntried = false; // the token was typed in, and no node has taken it yet
// The cluster as last seen, and why this node has not answered since. They hold across pages.
let [cluster, lostWith] = [null, null];
// A node that is cut off from the others still answers, but soon refuses a team's token, which it cannot confirm.
const health = () => ({ cluster, isLost: lostWith !== null, isCutOff: lostWith?.code === "unavailable" });

// The lists that the reader has left, by their entries in the tab's history, so that Back finds each as it was.
const places = new Map();
history.scrollRestoration = "manual";

function entryKey() {
  if (!history.state?.key) history.replaceState({ key: Math.random() }, "");
  return history.state.key;
}

// An address may name a job or a search, so one that a reader has used ends with that reader's sign-in.
function claimAddress() {
  if (!history.state?.usedBy) history.replaceState({ key: entryKey(), usedBy: signInId() }, "");
}

function forgetOthersAddress() {
  if (history.state?.usedBy && history.state.usedBy !== signInId()) history.replaceState(null, "", "#/");
}

function say(problem, ...links) {
  byId("problem").hidden = !problem;
  patch(byId("problem"), problem ? [html("span", {}, problem), ...present(links)] : []);
}

// Each label of a search has a field, and an empty one takes the next.
function showLabels(labels) {
  const fields = [...filters.querySelectorAll("[name=label]")];
  for (const spare of fields.splice(labels.length + 1)) spare.remove();
  [...labels, ""].forEach((label, at) => {
    if (!fields[at]) fields[at - 1].after((fields[at] = fields[0].cloneNode()));
    fields[at].value = label;
  });
}

function pageOf(hash) {
  const [, kind, name] = hash.match(/^#\/(jobs|workers|before|rank|compare)(?:\/(.+)|\?.*)?$/) ?? [];
  document.title = kind === "jobs" && name ? `${name} · clippool` : "clippool";
  if (kind === "jobs" && name) return jobPage(name);
  if (kind === "workers") return workersPage();
  const query = new URLSearchParams(kind === "before" ? `cursor=${name}` : hash.split("?")[1]);
  if (kind === "compare") return comparisonPage(query);
  filters.hidden = false;
  filters.elements.status.hidden = kind === "rank";
  for (const field of filters.elements) if (field.name) field.value = query.get(field.name) ?? "";
  showLabels(query.getAll("label"));
  return kind === "rank" ? ranksPage(query) : overviewPage(query);
}

// A 403 for a page means another team's job. Only one for the cluster means that the token cannot read.
function explain(error, view, isOfCluster = true) {
  if (!(error instanceof Problem)) throw error;
  if (error.status === 401 || (error.status === 403 && isOfCluster)) {
    if (isUntried) history.replaceState(null, ""); // a mistyped token does not cost the link that was followed
    forgetToken();
    open();
    say(`That token was refused: ${error.message}`);
  } else if (error.status >= 400 && error.status < 429) {
    say(error.message);
  } else {
    say(`Out of date: ${error.message}. Trying again.`, view.isLost && otherNodeLinks(view));
  }
}

function clear() {
  leave();
  say("");
  main.replaceChildren();
  byId("health").replaceChildren();
  byId("sign-in").hidden = hasToken();
  byId("sign-out").hidden = byId("find").hidden = byId("pages").hidden = !hasToken();
  if (!hasToken() || !/^(#\/?(rank)?(\?.*)?)?$/.test(location.hash)) filters.hidden = true;
  if (!hasToken()) {
    places.clear();
    forgetJobs();
    showLabels([]);
    filters.reset();
    byId("find").reset();
    document.title = "clippool";
    cluster = lostWith = null;
  }
}

function open() {
  forgetOthersAddress();
  clear();
  if (!hasToken()) return byId("token").focus();

  const key = entryKey();
  claimAddress();
  const fresh = { page: pageOf(location.hash), shown: new Map(), top: 0 };
  const { page, shown, top } = places.get(key) ?? fresh;
  let [left, isWithdrawn] = [false, false];
  const view = { ...health(), shown, hasLeft: () => left };
  redraw = view.redraw = () => left || patchKeepingFocus(main, isWithdrawn ? [] : present(page.draw(view)));
  leave = () => {
    if (!left && page.isList) places.set(key, { page, shown, top: scrollY });
    if (places.size > MAX_PLACES) places.delete(places.keys().next().value);
    left = true;
  };
  redraw();
  scrollTo(0, top);

  // Each has a loop of its own, so that a call that hangs does not freeze the nodes' health.
  const errors = new Map(lostWith ? [[loadCluster, lostWith]] : []);
  if (lostWith) {
    explain(lostWith, view);
    patch(byId("health"), [healthBadge(view)]);
  }
  async function keepFresh(load) {
    while (!left) {
      try {
        if (!document.hidden) await load().then(() => errors.delete(load));
      } catch (error) {
        errors.set(load, error);
      }
      if (left) return;
      const error = errors.get(loadCluster) ?? errors.get(loadPage);
      if (error) explain(error, view, errors.has(loadCluster));
      else say("");
      await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    }
  }
  async function loadCluster() {
    try {
      [cluster, lostWith, isUntried] = [await get("cluster", CLUSTER_TIMEOUT_MS), null, false];
    } catch (error) {
      throw (lostWith = error);
    } finally {
      Object.assign(view, health());
      if (!left) patch(byId("health"), [healthBadge(view)]);
      if (page.showsNodes) view.redraw();
    }
  }
  async function loadPage() {
    const wasWithdrawn = isWithdrawn;
    let hasChanged = false;
    try {
      [hasChanged, isWithdrawn] = [await page.load(view), false];
    } catch (error) {
      isWithdrawn ||= isGone(error);
      throw error;
    } finally {
      if (hasChanged || isWithdrawn !== wasWithdrawn) view.redraw();
    }
  }
  keepFresh(loadCluster);
  keepFresh(loadPage);
}

function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action(event.target.querySelector("input").value.trim());
    event.target.reset();
  });
}

function search(event) {
  event.preventDefault();
  const given = [...new FormData(filters)].map(([name, value]) => [name, value.trim()]).filter(([, value]) => value);
  const [path, before] = location.hash.startsWith("#/rank") ? location.hash.split("?") : ["#/", ""];
  const options = [...new URLSearchParams(before)].filter(([name]) => !filters.elements.namedItem(name));
  location.hash = `${path}?${new URLSearchParams([...given, ...options])}`;
}

onSubmit("sign-in", (token) => {
  setToken(token);
  isUntried = true;
  open();
});
onSubmit("find", (id) => (location.hash = `#/jobs/${id}`));
filters.addEventListener("submit", search);
for (const select of filters.querySelectorAll("select")) select.addEventListener("change", search);
byId("sign-out").addEventListener("click", () => {
  forgetToken();
  open();
});
// A browser may keep the page as it is, to show it again on Back.
addEventListener("pagehide", ({ persisted }) => {
  if (!persisted) return;
  forgetToken();
  clear();
});
addEventListener("pageshow", ({ persisted }) => persisted && open());
main.tabIndex = -1;
addEventListener("hashchange", () => {
  const hadFocus = main.contains(document.activeElement);
  open();
  if (hadFocus && hasToken()) main.focus({ preventScroll: true });
});
let width = innerWidth;
addEventListener("resize", () => {
  if (width !== (width = innerWidth)) redraw();
});
open();
