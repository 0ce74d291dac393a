import { createElement, createRow, createStatus, createTable, formatCount, replaceContent } from "./dom.js";

// Above this count, a node is a small square without its id.
const MAX_LABELED_NODE_COUNT = 100;
// With more zones than this, one row per zone would be longer than the page.
const MAX_ZONE_COUNT = 12;
// In the order of the table: the worst first.
const CONDITIONS = ["down", "slow", "drained", "up"];

function getCondition(node) {
  if (node.state !== "UP") return "down";
  if (node.is_slow) return "slow";
  return node.mode === "ACTIVE" ? "up" : "drained";
}

function createZones(nodes, selectedID, selectNode) {
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  const groups = zones.length > MAX_ZONE_COUNT
    ? [[`${zones.length} zones`, nodes]]
    : zones.map((zone) => [zone || "no zone", nodes.filter((node) => node.zone === zone)]);
  const createButton = (node) => createElement("button", {
    id: `node-${node.id}`,
    class: `node ${getCondition(node)} ${node.id === selectedID ? "selected" : ""}`,
    title: `Node ${node.id}, ${node.client_address}: ${getCondition(node)}`,
    click: () => selectNode(node.id === selectedID ? null : node.id),
  }, node.id);
  return groups.map(([label, members]) => createElement("div", { class: `zone ${nodes.length > MAX_LABELED_NODE_COUNT ? "dense" : ""}` },
    createElement("span", { class: "muted" }, label), createElement("div", {}, ...members.map(createButton))));
}

export function renderNodes({ nodes, coordinator }, selectedID, selectNode) {
  const listNodes = (condition) => nodes.filter((node) => getCondition(node) === condition);
  replaceContent("node-legend", ...CONDITIONS.toReversed().map((condition) =>
    createElement("span", { class: condition }, `${formatCount(listNodes(condition).length)} ${condition}`)));
  replaceContent("nodes", ...createZones(nodes, selectedID, selectNode));

  const unhealthy = CONDITIONS.slice(0, -1).flatMap(listNodes);
  const listed = new Set([...nodes.filter((node) => node.id === selectedID), ...unhealthy]);
  const rows = [...listed].map((node) => createRow({ class: node.id === selectedID ? "selected" : "" },
    node.id === coordinator ? `${node.id} (coordinator)` : node.id, createStatus(getCondition(node).toUpperCase()),
    node.client_address, node.zone, node.mode, node.leader_count, node.replica_count));
  replaceContent("node-details", rows.length > 0
    ? createTable(["Node", "State", "Client address", "Zone", "Mode", "Shards led", "Replicas"], rows)
    : createElement("span", { class: "muted" }, "All nodes are healthy. Select one for its details."));
}
