import { createElement, formatBytes, formatCount, formatDateTime, formatMillis, formatSeconds, updateContent } from "./dom.js";

const isOff = (duration) => duration === "0s";

function createTile(id, label, value, { condition = "", detail = "" }) {
  return createElement("div", { id, class: condition },
    createElement("dt", {}, label), createElement("dd", {}, value), createElement("dd", { class: "muted" }, detail));
}

const formatAge = (time, now) => (time ? `${formatSeconds((now - Date.parse(time)) / 1000)} ago` : "none");

// The order of the causes is that of "stillpoint status".
function describeHealthProblem(status) {
  if (status.awaits_initial_restore) return "The cluster awaits its first restore";
  if (status.unavailable_shard_count > 0) return `${formatCount(status.unavailable_shard_count)} shards are unavailable`;
  if (status.unchecked_shard_count > 0) return `${formatCount(status.unchecked_shard_count)} shards refuse clients until their transactions are checked`;
  if (status.refusing_shard_count > 0) return `transactions are partial, so ${formatCount(status.refusing_shard_count)} shards refuse clients`;
  if (status.has_partial_transactions) return "transactions are partial, so cuts are PARTIAL";
  if (status.dead_links) return `${formatCount(status.dead_links.length)} node pairs cannot reach each other`;
  if (status.under_replicated_shard_count > 0) return `${formatCount(status.under_replicated_shard_count)} shards are under-replicated`;
  if (status.is_system_group_under_replicated) return "the system group is under-replicated";
  return "with so few replicas, one stopped node costs a majority";
}

export function renderUnknownHealth() {
  updateContent("summary", createTile("health", "Health", "unknown",
    { condition: "down", detail: "No coordinator answers. The system group may have lost its majority, or this node may be partitioned from it." }));
}

function createClusterTiles(status) {
  const upNodes = status.nodes.filter((node) => node.state === "UP");
  const [fullest] = upNodes.toSorted((first, second) => first.disk_free_bytes - second.disk_free_bytes);
  return [
    status.is_healthy
      ? createTile("health", "Health", "healthy", { condition: "up" })
      : createTile("health", "Health", "not healthy", { condition: "down", detail: describeHealthProblem(status) }),
    createTile("nodes-up", "Nodes up", `${formatCount(upNodes.length)} of ${formatCount(status.nodes.length)}`,
      { condition: upNodes.length < status.nodes.length ? "warning" : "" }),
    createTile("shards-available", "Shards available", `${formatCount(status.shard_count - status.unavailable_shard_count)} of ${formatCount(status.shard_count)}`,
      { condition: status.unavailable_shard_count > 0 ? "down" : "" }),
    createTile("under-replicated", "Under-replicated shards", formatCount(status.under_replicated_shard_count),
      { condition: status.under_replicated_shard_count > 0 ? "warning" : "" }),
    createTile("disk", "Least free disk space", fullest ? formatBytes(fullest.disk_free_bytes) : "unknown",
      { condition: upNodes.some((node) => node.is_disk_full) ? "down" : "", detail: fullest ? `on node ${fullest.id}` : "" }),
  ];
}

function createBackupTiles(backup, attempts, now) {
  const newest = attempts.find((attempt) => attempt.id === backup.latest_id);
  const isScheduled = !isOff(backup.interval) && backup.next_time;
  const delaySeconds = (Date.parse(backup.next_time) - now) / 1000;
  const dueText = delaySeconds > 0 ? `in ${formatSeconds(delaySeconds)}` : "due now";
  const windowEnd = backup.covered_time ?? backup.latest_point_time;
  const hasWindow = backup.earliest_point_time && windowEnd;
  return [
    createTile("newest-snapshot", "Newest snapshot", formatAge(backup.latest_cut_time, now),
      { condition: backup.latest_cut_time ? "" : "warning", detail: newest ? `held writes for at most ${formatMillis(newest.max_hold_ms)}` : "" }),
    createTile("next-snapshot", "Next snapshot", isScheduled ? dueText : "schedule off", {
      condition: !isScheduled || backup.is_missed ? "warning" : "",
      detail: [isScheduled && `${formatDateTime(backup.next_time)} UTC`, backup.missed_count > 0 && `${formatCount(backup.missed_count)} missed`].filter(Boolean).join(" · "),
    }),
    createTile("recovery-point", "Writes backed up until", isOff(backup.recovery_interval) ? "recovery points off" : formatAge(windowEnd, now),
      { condition: isOff(backup.recovery_interval) || backup.point_error ? "warning" : "", detail: windowEnd ? `${formatDateTime(windowEnd)} UTC` : "" }),
    createTile("recovery-window", "Recovery window", hasWindow ? formatSeconds((Date.parse(windowEnd) - Date.parse(backup.earliest_point_time)) / 1000) : "empty",
      { detail: hasWindow ? `from ${formatDateTime(backup.earliest_point_time)} UTC` : "" }),
  ];
}

export function renderSummary(status, attempts, now) {
  updateContent("cluster", `cluster ${status.cluster_id} · coordinator node ${status.coordinator} · ${status.replication_factor} replicas`);
  updateContent("summary", ...createClusterTiles(status), ...(status.snapshots ? createBackupTiles(status.snapshots, attempts, now) : []));
}
