// The nodes' health, as the serving node sees it. Once that one stops answering, nothing is known of any.
// While it is only cut off, the nodes that it had lost are still down.

import { badge, card, count, duration, html, quiet, table, warning, whole } from "./dom.js";

function nodeHealth(node, { cluster, isLost, isCutOff }) {
  const reducers = cluster.reducers.filter((reducer) => reducer.node === node.name);
  const live = reducers.filter((reducer) => reducer.live);
  if (isLost && (live.length || !isCutOff)) return { state: "unknown", kind: "warn", why: "" };
  const waiting = live.find((reducer) => reducer.waiting_for);
  const strained = live.find((reducer) => reducer.short_of);
  if (!live.length) return { state: "down", kind: "bad", why: "" };
  if (live.length < reducers.length) {
    return { state: "degraded", kind: "warn", why: `${live.length} of ${reducers.length} reducers answer` };
  }
  if (waiting) return { state: "waiting", kind: "warn", why: `for ${waiting.waiting_for}` };
  if (strained) return { state: "strained", kind: "warn", why: `short of ${strained.short_of}` };
  return node.draining ? { state: "draining", kind: "warn", why: "" } : { state: "healthy", kind: "good", why: "" };
}

export function healthBadge(view) {
  if (view.isLost) return badge(view.isCutOff ? "This node is cut off" : "This node does not answer", "bad");
  const { nodes } = view.cluster;
  const healthy = nodes.filter((node) => nodeHealth(node, view).kind === "good").length;
  const kind = healthy === nodes.length ? "good" : 2 * healthy > nodes.length ? "warn" : "bad";
  return badge(`${healthy} of ${count(nodes.length, "node")} healthy`, kind);
}

const addressOf = ({ host, port }) => `${host.includes(":") ? `[${host}]` : host}:${port}`;

export const otherNodeLinks = (view) =>
  (view.cluster?.nodes ?? [])
    .filter((node) => addressOf(node) !== location.host && nodeHealth(node, view).state !== "down")
    .slice(0, 3)
    .map((node) =>
      html("a", { href: `${location.protocol}//${addressOf(node)}/${location.hash}` }, `Open on ${node.name}`),
    );

export function nodesCard(view) {
  const { cluster } = view;
  const rows = cluster.nodes.map((node) => {
    const { state, kind, why } = nodeHealth(node, view);
    const name = node.zone ? `${node.name} (zone ${node.zone})` : node.name;
    const openJobs = view.isLost ? "" : whole(cluster.open_jobs_by_node[node.name] ?? 0);
    return { key: node.name, cells: [name, addressOf(node), [badge(state, kind), ` ${why}`], openJobs] };
  });
  return card(
    "Nodes",
    table(["Node", "Address", "State", "Open jobs"], rows),
    quiet(`${whole(cluster.open_jobs)} running in all.`),
    typeof cluster.backup?.age_s === "number" && quiet(`The backup is ${duration(cluster.backup.age_s)} behind.`),
    cluster.backup?.problem && warning(`The backup has a problem: ${cluster.backup.problem}`),
  );
}
