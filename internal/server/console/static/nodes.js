import { createElement, createNote, createRow, createStatus, createTable, formatBytes, formatCount, updateContent } from "./dom.js";
import { getSelection, setSelection } from "./selection.js";

// Above this count, a node is a small square without its id.
const MAX_LABELED_NODE_COUNT = 100;
// With more zones than this, one row per zone would be longer than the page.
const MAX_ZONE_COUNT = 12;
// In the order of the table: the worst first.
const CONDITIONS = ["down", "unhealthy", "slow", "drained", "up"];

function listProblems(node) {
  return [
    node.disk_error,
    node.is_stopping && "stopping",
    node.is_disk_full && "disk nearly full",
    node.awaited_nodes && `awaits nodes ${node.awaited_nodes.join(", ")}`,
    node.unreachable_nodes && `cannot reach nodes ${node.unreachable_nodes.join(", ")}`,
    node.lagging_replica_count > 0 && `${node.lagging_replica_count} replicas behind`,
  ].filter(Boolean);
}

export const createConsoleLink = (node) =>
  createElement("a", { href: `${location.protocol}//${node.admin_address}/${location.hash}` }, node.admin_address);

function getCondition(node) {
  if (node.state !== "UP") return "down";
  if (listProblems(node).length > 0) return "unhealthy";
  if (node.is_slow) return "slow";
  return node.mode === "ACTIVE" ? "up" : "drained";
}

function createZones(nodes, selectedID) {
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  const groups = zones.length > MAX_ZONE_COUNT
    ? [[`${zones.length} zones`, nodes]]
    : zones.map((zone) => [zone || "no zone", nodes.filter((node) => node.zone === zone)]);
  const createButton = (node) => createElement("button", {
    id: `node-${node.id}`,
    class: `node ${getCondition(node)} ${node.id === selectedID ? "selected" : ""}`,
    title: `Node ${node.id}, ${node.client_address}: ${getCondition(node)}`,
    click: () => setSelection("node", node.id === selectedID ? null : node.id),
  }, node.id);
  return groups.map(([label, members]) => createElement("div", { class: `zone ${nodes.length > MAX_LABELED_NODE_COUNT ? "dense" : ""}` },
    createElement("span", { class: "muted" }, label), createElement("div", {}, ...members.map(createButton))));
}

// renderSampledNodes shows the nodes of the latency sample, which needs no coordinator. It shows nothing if nodes is null.
export function renderSampledNodes(nodes) {
  const rows = (nodes ?? []).map((node) => createRow({}, node.id, createConsoleLink(node),
    createElement("span", { class: `status ${node.has_answered ? "up" : "down"}` }, node.has_answered ? "yes" : "no")));
  updateContent("sampled-nodes", ...(rows.length > 0
    ? [createNote("Without a coordinator, this node calls a sample of the nodes that were last known to be up."), createTable(["Node", "Console", "Answers"], rows)]
    : []));
}

export function renderNodes({ nodes, coordinator }) {
  const selectedID = Number(getSelection("node"));
  const listNodes = (condition) => nodes.filter((node) => getCondition(node) === condition);
  updateContent("node-legend", ...CONDITIONS.toReversed().map((condition) =>
    createElement("span", { class: condition }, `${formatCount(listNodes(condition).length)} ${condition}`)));
  updateContent("nodes", ...createZones(nodes, selectedID));

  const unhealthy = CONDITIONS.slice(0, -1).flatMap(listNodes);
  const listed = new Set([...nodes.filter((node) => node.id === selectedID), ...unhealthy]);
  const rows = [...listed].map((node) => createRow({ id: `node-row-${node.id}`, class: node.id === selectedID ? "selected" : "" },
    node.id === coordinator ? `${node.id} (coordinator)` : node.id, createStatus(getCondition(node).toUpperCase()),
    node.client_address, createConsoleLink(node), node.zone, node.mode, node.version, node.leader_count, node.replica_count,
    formatBytes(node.stored_bytes), node.state === "UP" ? formatBytes(node.disk_free_bytes) : "", listProblems(node).join("; ")));
  updateContent("node-details", rows.length > 0
    ? createTable(["Node", "State", "Client address", "Console", "Zone", "Mode", "Version", "Shards led", "Replicas", "Stored", "Disk free", "Problems"], rows)
    : createElement("span", { class: "muted" }, "No node reports a problem. Select one for its details."));
}
