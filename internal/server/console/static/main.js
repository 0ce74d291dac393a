import { createElement, formatCount, formatMillis, replaceContent } from "./dom.js";
import { renderLatency } from "./latency.js";
import { renderNodes } from "./nodes.js";
import { renderHistory, renderTimeline } from "./snapshots.js";

const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 8000;

// Each source is polled on its own, so the latency chart keeps working without a coordinator.
const sources = {
  status: { path: "v1/status", elementIDs: ["summary", "nodes", "node-details"] },
  attempts: { path: "v1/snapshots/history", elementIDs: ["history", "timeline"] },
  latency: { path: "v1/latency", elementIDs: ["latency"] },
};
const selection = { nodeID: null, attemptID: null };

function selectNode(id) {
  selection.nodeID = id;
  renderPage();
}

function selectAttempt(id) {
  selection.attemptID = id;
  renderPage();
}

function renderSummary(status, attempts, latency) {
  const createTile = (label, value, condition = "") =>
    createElement("div", { class: condition }, createElement("dt", {}, label), createElement("dd", {}, value));
  const upCount = status.nodes.filter((node) => node.state === "UP").length;
  const cutTime = status.snapshots?.latest_cut_time;
  const now = latency ? Date.parse(latency.time) : Date.now();
  const newest = attempts.findLast((attempt) => attempt.state === "COMPLETE");
  replaceContent("cluster", `cluster ${status.cluster_id} · coordinator node ${status.coordinator} · ${status.replication_factor} replicas`);
  replaceContent("summary",
    createTile("Nodes up", `${formatCount(upCount)} of ${formatCount(status.nodes.length)}`, upCount < status.nodes.length ? "warning" : ""),
    createTile("Shards available", `${formatCount(status.shard_count - status.unavailable_shard_count)} of ${formatCount(status.shard_count)}`,
      status.unavailable_shard_count > 0 ? "down" : ""),
    createTile("Under-replicated shards", formatCount(status.under_replicated_shard_count), status.under_replicated_shard_count > 0 ? "warning" : ""),
    createTile("Newest snapshot", cutTime ? `${formatMillis(1000 * Math.max(1, Math.round((now - Date.parse(cutTime)) / 1000)))} ago` : "none",
      !cutTime || status.snapshots.is_missed ? "warning" : ""),
    createTile("Longest write hold in it", newest ? formatMillis(newest.max_hold_ms) : "none"),
  );
}

function renderPage() {
  const [status, attempts, latency] = [sources.status.data, sources.attempts.data ?? [], sources.latency.data];
  if (status) {
    renderSummary(status, attempts, latency);
    renderNodes(status, selection.nodeID, selectNode);
  }
  if (latency) renderLatency(latency, attempts, selectAttempt);
  if (sources.attempts.data !== undefined) {
    const selected = attempts.find((attempt) => attempt.id === selection.attemptID) ?? attempts.at(-1);
    renderHistory(attempts, selected, selectAttempt);
    renderTimeline(selected);
  }
  const errors = new Set(Object.values(sources).map((source) => source.error).filter(Boolean));
  replaceContent("error", ["Cannot refresh; dimmed sections are out of date.", ...errors].join("\n"));
  document.getElementById("error").hidden = errors.size === 0;
  for (const source of Object.values(sources)) {
    for (const id of source.elementIDs) document.getElementById(id).classList.toggle("stale", Boolean(source.error));
  }
}

async function fetchJSON(path) {
  // location.origin omits credentials typed into the address bar, which fetch would reject.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) throw new Error((await response.json().catch(() => ({}))).error ?? `${path}: HTTP status ${response.status}`);
  return response.json();
}

async function pollSource(source) {
  if (!document.hidden) {
    try {
      source.data = await fetchJSON(source.path);
      source.error = null;
    } catch (error) {
      source.error = error.message;
    }
  }
  setTimeout(pollSource, POLL_INTERVAL_MILLIS, source);
  renderPage();
}

addEventListener("resize", renderPage);
Object.values(sources).forEach(pollSource);
