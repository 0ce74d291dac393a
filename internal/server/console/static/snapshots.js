import { describeUpload } from "./activity.js";
import { createElement, createNote, createRow, createStatus, createTable, formatBytes, formatCount, formatDateTime, formatMillis, updateContent } from "./dom.js";
import { setSelection } from "./selection.js";
import { createSnapshotLink } from "./snapshot_list.js";

const MAX_LISTED_MEMBER_COUNT = 3;

function describeCause(attempt) {
  // The catalog does not record why a snapshot left it.
  if (attempt.state === "UNLISTED") return "deleted, or in a previous repository";
  return [attempt.member && `node ${attempt.member}`, attempt.cause].filter(Boolean).join(": ");
}

export function renderHistory(attempts, selectedID) {
  const rows = attempts.toReversed().map((attempt) => createRow(
    { id: `attempt-${attempt.id}`, class: attempt.id === selectedID ? "selected" : "", click: () => setSelection("snapshot", attempt.id) },
    formatDateTime(attempt.start_time),
    createSnapshotLink(attempt.id),
    createStatus(attempt.state),
    attempt.max_hold_ms ? formatMillis(attempt.max_hold_ms) : "",
    attempt.completion_time ? formatMillis(Date.parse(attempt.completion_time) - Date.parse(attempt.start_time)) : "",
    attempt.state === "FAILED" ? "" : formatBytes(attempt.uploaded_bytes),
    describeCause(attempt)));
  updateContent("history-scope", `the most recent ${attempts.length}; older ones are not kept`);
  updateContent("history", rows.length > 0
    ? createTable(["Started (UTC)", "Id", "State", "Longest hold", "Duration", "Uploaded changes", "Cause"], rows)
    : createNote("No attempts yet."));
}

function createPhaseRow(attempt, phase, totalMillis) {
  const isLast = phase === attempt.phases.at(-1);
  const bar = createElement("div", { class: `bar ${isLast ? attempt.state.toLowerCase() : "complete"}` });
  bar.style.marginLeft = `${(99 * phase.start_ms) / totalMillis}%`;
  bar.style.width = `${(99 * phase.duration_ms) / totalMillis}%`;
  // Only members that have answered have a duration, so they are not the slowest of an unfinished phase.
  const isUnfinished = isLast && (attempt.state === "RUNNING" || attempt.member);
  const members = (isUnfinished ? [] : phase.slowest ?? []).slice(0, MAX_LISTED_MEMBER_COUNT)
    .map((member) => `node\u00a0${member.node} (${formatMillis(member.duration_ms)})`);
  const cause = isLast && attempt.member ? createElement("div", { class: "status failed" }, `aborted: node ${attempt.member}`) : "";
  return createRow({}, phase.phase, bar, formatMillis(phase.duration_ms), createElement("div", {}, cause, members.join(", ")));
}

function describeAttempt(attempt) {
  const elements = [createElement("p", {}, createStatus(attempt.state),
    attempt.member_count ? ` · ${formatCount(attempt.member_count)} members` : "",
    ` · ${formatCount(attempt.exported_shard_count)} of ${formatCount(attempt.shard_count)} shards exported`,
    attempt.state === "RUNNING" ? ` · ${describeUpload(attempt)}` : "",
    ` · coordinator node ${attempt.coordinator}`)];
  if (attempt.state === "RUNNING" && attempt.pending_members) {
    elements.push(createElement("p", { class: "status warning" }, `Waiting for ${attempt.pending_members.map((node) => `node ${node}`).join(", ")}`));
  }
  if (attempt.reason) elements.push(createElement("p", { class: "reason" }, attempt.reason));
  if (attempt.phases?.length > 0) {
    const last = attempt.phases.at(-1);
    const rows = attempt.phases.map((phase) => createPhaseRow(attempt, phase, last.start_ms + last.duration_ms || 1));
    elements.push(createTable(["Phase", "", "Duration", "Slowest members"], rows));
  }
  return elements;
}

// Any of attempt, snapshot and size may be undefined.
export function renderTimeline(id, attempt, snapshot, size) {
  const elements = attempt ? describeAttempt(attempt) : [];
  if (id && !attempt) elements.push(createNote("This id is not among the recent attempts."));
  if (snapshot) elements.push(createNote(`Cut at ${new Date(snapshot.cut_time).toISOString()}. `,
    size?.id === id ? `Stored size: ${formatBytes(size.stored_bytes)}. ` : "", "To rehearse its restore: ",
    createElement("code", {}, `stillpoint restore ${id} --replace --dry-run`)));
  updateContent("attempt-id", id ?? "");
  updateContent("timeline", ...elements);
}
