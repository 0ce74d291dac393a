// The operations that are running, and the conditions that need an operator.

import { createElement, formatBytes, formatCount, formatDateTime, formatSeconds, updateContent } from "./dom.js";

// In these states of a restore the shards are fenced.
const FENCED_STATES = ["FENCING", "SAFETY_SNAPSHOT", "TAKING_OVER", "STARTING"];

function createItem(condition, title, text, fraction) {
  return createElement("div", { class: condition }, createElement("span", { class: "status" }, title),
    Number.isFinite(fraction) ? createElement("progress", { value: fraction }) : "", createElement("span", {}, text));
}

function createRestoreItem(restore) {
  const isFenced = FENCED_STATES.includes(restore.state);
  const text = `${restore.snapshot_id}: ${restore.state}, ${restore.staged_percent}% staged (${formatBytes(restore.staged_bytes)}).`;
  return createItem(isFenced ? "down" : "warning", restore.is_dry_run ? "Dry run of a restore" : "Restore",
    isFenced ? `${text} Clients get LOADING.` : text, restore.staged_percent / 100);
}

function createRebuildItem({ nodes, moving_shard_count: movingCount, shard_count: shardCount }) {
  const behind = nodes.filter((node) => node.state === "UP" && node.lagging_replica_count > 0 && !node.is_disk_full && !node.disk_error);
  const sumField = (name) => behind.reduce((sum, node) => sum + node[name], 0);
  if (behind.length > 0) {
    const [laggingCount, replicaCount] = [sumField("lagging_replica_count"), sumField("replica_count")];
    return createItem("running", "Rebuild", `${formatCount(laggingCount)} of the ${formatCount(replicaCount)} replicas on ${behind.length === 1 ? `node ${behind[0].id}` : `${behind.length} nodes`} are catching up, `
      + `and ${formatCount(movingCount)} shards are moving.`, 1 - laggingCount / replicaCount);
  }
  return movingCount > 0 && createItem("running", "Rebuild", `${formatCount(movingCount)} shards are moving.`, 1 - movingCount / shardCount);
}

export function describeUpload({ processed_bytes: processedBytes, total_bytes: totalBytes, remaining_seconds: remainingSeconds }) {
  return `${formatBytes(processedBytes)} of about ${formatBytes(totalBytes)}${remainingSeconds ? `, ${formatSeconds(remainingSeconds)} left` : ""}`;
}

function listBackupItems(backup) {
  const catchUp = backup.catch_up;
  return [
    catchUp && createItem("running", "Full copy to the repository", `${formatCount(catchUp.shard_count)} shards: ${describeUpload(catchUp)}.`,
      catchUp.processed_bytes / catchUp.total_bytes),
    backup.point_error && createItem("down", "Recovery points are failing", backup.point_error),
    backup.is_missed && createItem("warning", "Missed snapshot", "The last scheduled snapshot failed or was skipped."),
    backup.damaged_count > 0 && createItem("down", "Damaged snapshots", `${formatCount(backup.damaged_count)} cannot be restored.`),
    ...(backup.damaged_points ?? []).map(({ from, to }) => createItem("down", "Damaged recovery points",
      `No point${from ? ` after ${formatDateTime(from)} UTC` : ""}${from && to ? " and" : ""}${to ? ` before ${formatDateTime(to)} UTC` : ""} can be restored.`)),
    backup.is_deletion_denied && createItem("warning", "Nothing expires", "The repository permits no deletion."),
    backup.fork_time && createItem("warning", "Fork", `A copy of this cluster wrote to the repository at ${formatDateTime(backup.fork_time)} UTC.`),
  ];
}

export function renderActivity(status, restores) {
  const lastRestore = restores.findLast((restore) => !restore.request.dry_run);
  const items = [
    lastRestore?.state === "FAILED" && createItem("down", "The last restore failed",
      `${lastRestore.snapshot_id}, started at ${formatDateTime(lastRestore.start_time)} UTC: ${lastRestore.reason}`),
    status.writes?.paused && createItem("down", "Writes are paused", status.writes.reason ?? ""),
    status.restore && createRestoreItem(status.restore),
    createRebuildItem(status),
    ...listBackupItems(status.snapshots ?? {}),
  ].filter(Boolean);
  updateContent("activity", ...items);
  document.getElementById("activity").hidden = items.length === 0;
}
