import { createNote, createRow, createTable, formatCount, updateContent } from "./dom.js";

const ROW_COUNT = 5;
const RATE_HEADINGS = ["Reads/s", "Writes/s", "Scanned/s"];

const formatRate = (rate) => formatCount(Math.round(rate ?? 0));

// listCells returns the cells that precede an entry's rates.
function createLoadTable(headings, entries, listCells) {
  const rows = entries.slice(0, ROW_COUNT).map((entry) =>
    createRow({}, ...listCells(entry), ...[entry.reads_per_second, entry.writes_per_second, entry.scanned_keys_per_second].map(formatRate)));
  return rows.length > 0 ? createTable([...headings, ...RATE_HEADINGS], rows) : createNote("No recent load.");
}

export function renderClusterLoad({ nodes, shards, mean_cpu_cores: meanCores }) {
  updateContent("busiest-nodes", createLoadTable(["Node", "CPU cores", "Of the mean"], nodes, (node) => [
    node.is_saturated ? `${node.id} (saturated)` : node.id, `${node.cpu_cores.toFixed(2)} of ${node.core_count}`, `${(node.cpu_cores / meanCores).toFixed(2)}×`,
  ]));
  updateContent("busiest-shards", createLoadTable(["Shard", "Leader"], shards, (shard) =>
    [shard.id, shard.home_nodes ? `${shard.leader} (placed by load)` : shard.leader]));
}

export function renderClientLoad({ data, isForbidden }) {
  if (isForbidden) {
    for (const id of ["busiest-keys", "busiest-users"]) updateContent(id, createNote("Only a user with the role read can see this."));
  } else if (data) {
    const missingCount = data.missing_nodes.length;
    updateContent("busiest-keys", createLoadTable(["Key or pattern", "Shard"], data.keys, (key) => [key.key, key.shard || "any"]),
      missingCount > 0 ? createNote(`${formatCount(missingCount)} of the nodes did not answer.`) : "");
    updateContent("busiest-users", createLoadTable(["User", "Commands/s"], data.users, (user) => [user.user, formatRate(user.commands_per_second)]));
  }
}
