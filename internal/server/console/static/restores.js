import { createNote, createRow, createStatus, createTable, formatCount, formatDateTime, updateContent } from "./dom.js";

function describeOutcome({ reason, unserved_shard_count: unservedCount }) {
  return reason ?? (unservedCount > 0 ? `${formatCount(unservedCount)} shards had no leader at the end` : "");
}

export function renderRestores(restores) {
  const rows = restores.toReversed().map((restore) => createRow({ id: `restore-${restore.id}` },
    formatDateTime(restore.start_time), restore.snapshot_id, restore.request.dry_run ? "dry run" : "restore",
    createStatus(restore.state), restore.user, describeOutcome(restore)));
  updateContent("restores", rows.length > 0
    ? createTable(["Started (UTC)", "Snapshot", "Kind", "State", "User", "Problem"], rows)
    : createNote("No restores yet."));
}
