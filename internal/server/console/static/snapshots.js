import { createElement, createRow, createStatus, createTable, formatBytes, formatCount, formatMillis, formatTime, replaceContent } from "./dom.js";

const MAX_LISTED_MEMBER_COUNT = 3;

const describeCause = (attempt) => [attempt.cause, attempt.member && `node ${attempt.member}`].filter(Boolean).join(", ");

export function renderHistory(attempts, selected, selectAttempt) {
  const rows = attempts.toReversed().map((attempt) => createRow({
    id: `attempt-${attempt.id}`,
    class: attempt === selected ? "selected" : "",
    title: `${attempt.id}, started ${attempt.start_time}`,
    tabindex: 0,
    click: () => selectAttempt(attempt.id),
    keydown: (event) => event.key === "Enter" && selectAttempt(attempt.id),
  },
  formatTime(attempt.start_time),
  createStatus(attempt.state),
  attempt.max_hold_ms ? formatMillis(attempt.max_hold_ms) : "",
  attempt.completion_time ? formatMillis(Date.parse(attempt.completion_time) - Date.parse(attempt.start_time)) : "",
  attempt.state === "FAILED" ? "" : formatBytes(attempt.uploaded_bytes),
  describeCause(attempt)));
  replaceContent("history", rows.length > 0
    ? createTable(["Started", "State", "Longest hold", "Duration", "Uploaded", "Cause"], rows)
    : createElement("span", { class: "muted" }, "No attempts yet. Run stillpoint snapshot create."));
}

function createPhaseRow(attempt, phase, totalMillis) {
  const isLast = phase === attempt.phases.at(-1);
  const bar = createElement("div", { class: `bar ${isLast ? attempt.state.toLowerCase() : "complete"}` });
  bar.style.marginLeft = `${(99 * phase.start_ms) / totalMillis}%`;
  bar.style.width = `${(99 * phase.duration_ms) / totalMillis}%`;
  const members = (phase.slowest ?? []).slice(0, MAX_LISTED_MEMBER_COUNT).map((member) => `node ${member.node} (${formatMillis(member.duration_ms)})`);
  const blame = isLast && attempt.member ? createElement("div", { class: "status failed" }, `aborted: node ${attempt.member}`) : "";
  return createRow({}, phase.phase, bar, formatMillis(phase.duration_ms), createElement("div", {}, blame, members.join(", ")));
}

export function renderTimeline(attempt) {
  replaceContent("attempt-id", attempt?.id ?? "");
  if (!attempt) {
    replaceContent("timeline");
    return;
  }
  const elements = [createElement("p", {}, createStatus(attempt.state),
    attempt.member_count ? ` · ${formatCount(attempt.member_count)} members` : "",
    ` · ${formatCount(attempt.exported_shard_count)} of ${formatCount(attempt.shard_count)} shards exported`,
    ` · ${attempt.base_id ? "incremental" : "full"} · coordinator node ${attempt.coordinator}`)];
  if (attempt.reason) elements.push(createElement("p", { class: "reason" }, attempt.reason));
  if (attempt.phases?.length > 0) {
    const last = attempt.phases.at(-1);
    const rows = attempt.phases.map((phase) => createPhaseRow(attempt, phase, last.start_ms + last.duration_ms || 1));
    elements.push(createTable(["Phase", "", "Duration", "Slowest members"], rows));
  }
  replaceContent("timeline", ...elements);
}
