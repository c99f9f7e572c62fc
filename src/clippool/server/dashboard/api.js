// The HTTP API. The token travels only in a header.

import { signInId, token } from "./session.js";

const TIMEOUT_MS = 10_000;
const POST_TIMEOUT_MS = 120_000;
const MAX_CACHED_JOBS = 100;
export const MAX_REPORTS_LOADED_UNASKED = 200_000;
export const REPORTS_TIMEOUT_MS = 120_000;

const closedJobs = new Map();
export const crews = new Map(); // by final job, the names of the workers that it counted

// A peek pools a whole job, so peeks get at most this share of the time that a page is open, unless that would
// leave them old. A slow one may only have met a paused node.
const PEEK_SHARE = 0.02;
const MAX_REST_MS = 20_000;
export const OLD_LOOK_MS = 10_000;

// Gives a function that starts `work`, unless it is running or has had its share of the time. `work` says
// whether it succeeded, and if not is started again at the next call.
export function rationed(work) {
  let dueAt = 0;
  return async (...given) => {
    const started = performance.now();
    if (started < dueAt) return;
    dueAt = Infinity;
    const isDone = await work(...given);
    const ended = performance.now();
    dueAt = isDone ? ended + Math.min((ended - started) / PEEK_SHARE, MAX_REST_MS) : 0;
  };
}

export class Problem extends Error {
  // Only a node's own refusal has a `code`.
  constructor(status, detail, code) {
    super(detail);
    this.code = code;
    this.status = status;
  }
}

// Whether what was asked for is deleted, or is not this reader's to see.
export const isGone = (problem) => [403, 410].includes(problem.status);

export function forgetJobs() {
  closedJobs.clear();
  crews.clear();
}

export const get = (path, timeoutMs = TIMEOUT_MS, parse = JSON.parse) => call(path, {}, timeoutMs, parse);
export const post = (path, body) => call(path, { method: "POST", body: JSON.stringify(body) }, POST_TIMEOUT_MS, JSON.parse);

// A call that outlasts its sign-in never ends, so that nothing can keep its answer for the next reader.
function call(...given) {
  const askedBy = signInId();
  return ask(...given).finally(() => askedBy === signInId() || new Promise(() => {}));
}

async function ask(path, request, timeoutMs, parse) {
  if (!/^[!-~]+$/.test(token() ?? "")) throw new Problem(401, "a token has only printable ASCII characters");
  let answer, body;
  try {
    const headers = { Authorization: `Bearer ${token()}` };
    answer = await fetch(`v1/${path}`, { ...request, headers, cache: "no-store", signal: AbortSignal.timeout(timeoutMs) });
    body = (answer.ok ? parse : JSON.parse)(await answer.text());
  } catch {
    throw new Problem(answer?.status ?? 0, "this node does not answer");
  }
  if (!answer.ok) throw new Problem(answer.status, body.detail, body.code);
  return body;
}

// The first metric leads, but JavaScript moves a key such as "5" to the front of its object. So the names
// are listed in `metricNames`, from a second reading in which no key is a number.
function parseJob(text) {
  const job = JSON.parse(text);
  job.metricNames = Object.keys(job.spec.metrics ?? {});
  if (job.metricNames.some((name) => /^\d+$/.test(name))) {
    const marked = text.replace(/"((?:[^"\\]|\\.)*)"(:?)/g, (all, key, colon) => (colon ? `"_${key}":` : all));
    job.metricNames = Object.keys(JSON.parse(marked)._spec._metrics).map((name) => name.slice(1));
  }
  return job;
}

// A closed job is fetched once. Its labels may change, and asking for them also shows whether it is gone.
export async function getJob(id) {
  const path = `jobs/${encodeURIComponent(id)}`;
  const labelled = get(`${path}/labels`).catch((problem) => (isGone(problem) ? Promise.reject(problem) : {}));
  const [job, { labels }] = await Promise.all([closedJobs.get(id) ?? get(path, TIMEOUT_MS, parseJob), labelled]);
  job.labels = labels ?? job.labels ?? job.spec.labels;
  if (job.result) closedJobs.set(id, job);
  if (closedJobs.size > MAX_CACHED_JOBS) closedJobs.delete(closedJobs.keys().next().value);
  return job;
}

// The search in a page's address, as the API takes it.
export function searchOf(query, changes) {
  const asked = { search: query.get("search"), status: query.get("status"), ...changes };
  if (query.get("days") > 0)
    asked.since = new Date(Math.max(Date.now() - query.get("days") * 86_400_000, 0)).toISOString();
  const pairs = [...Object.entries(asked), ...query.getAll("label").map((label) => ["label", label])];
  return String(new URLSearchParams(pairs.filter(([, value]) => value)));
}

export const getJobs = (query, changes) => get(`jobs?${searchOf(query, changes)}`);

// A look at a running job: its latest `peek` and when that came, and the `problem` if the last try failed.
export const look = (id, last = {}) =>
  get(`jobs/${encodeURIComponent(id)}/peek`).then(
    (peek) => ({ peek, at: Date.now() }),
    ({ message }) => ({ ...last, problem: message }),
  );
