import { renderActivity } from "./activity.js";
import { createElement, formatDateTime, updateContent } from "./dom.js";
import { renderLatency } from "./latency.js";
import { renderClientLoad, renderClusterLoad } from "./load.js";
import { createConsoleLink, renderNodes, renderSampledNodes } from "./nodes.js";
import { renderRestores } from "./restores.js";
import { getSelection, setSelection } from "./selection.js";
import { renderSnapshotList } from "./snapshot_list.js";
import { renderHistory, renderTimeline } from "./snapshots.js";
import { renderSummary, renderUnknownHealth } from "./summary.js";

const POLL_INTERVAL_MILLIS = 2000;
// Each request for the hot keys calls every node.
const HOT_KEYS_INTERVAL_MILLIS_PER_NODE = 25;
const REQUEST_TIMEOUT_MILLIS = 8000;
const MAX_LINKED_NODE_COUNT = 6;

// Each source is polled on its own, so the latency chart keeps working without a coordinator.
const sources = {
  status: { path: "v1/status", elementIDs: ["activity", "nodes", "node-details"] },
  attempts: { path: "v1/snapshots/history", elementIDs: ["history", "timeline"] },
  restores: { path: "v1/restore/history", elementIDs: ["restores"] },
  latency: { path: "v1/latency", elementIDs: ["latency"] },
  load: { path: "v1/load", elementIDs: ["busiest-nodes", "busiest-shards"] },
  hotKeys: { path: "v1/hot-keys", elementIDs: ["busiest-keys", "busiest-users"], isForbidden: false },
  snapshots: { path: "v1/snapshots/list", elementIDs: ["snapshots"], version: null, unlistedIDs: new Set() },
  // refreshSnapshots fetches this source.
  excluded: { path: "v1/snapshots/excluded", elementIDs: [], data: [] },
};
const search = document.getElementById("search");

function renderStaleness() {
  const failed = Object.values(sources).filter((source) => source.error);
  const refreshTime = Math.min(...failed.map((source) => source.refreshTime ?? Infinity));
  const sampledNodes = sources.latency.error ? null : sources.latency.data?.nodes;
  const others = ((sources.status.error && sampledNodes) || (sources.status.data?.nodes ?? sources.latency.data?.nodes ?? []))
    .filter((node) => (node.state === "UP" || node.has_answered) && node.admin_address !== location.host);
  const linked = others.filter((_, index) => index % Math.ceil(others.length / MAX_LINKED_NODE_COUNT) === 0);
  updateContent("error",
    createElement("strong", {}, "Cannot refresh. ", Number.isFinite(refreshTime) ? `Dimmed sections show data from ${formatDateTime(refreshTime)} UTC.` : ""),
    createElement("div", {}, [...new Set(failed.map((source) => source.error))].join("\n")),
    linked.length > 0 ? createElement("div", {}, "Try another node:", ...linked.map(createConsoleLink)) : "");
  document.getElementById("error").hidden = failed.length === 0;
  for (const source of Object.values(sources)) {
    for (const id of source.elementIDs) document.getElementById(id).classList.toggle("stale", Boolean(source.error && source.data));
  }
}

function renderPage() {
  const [status, latency, snapshots] = [sources.status.data, sources.latency.data, sources.snapshots.data];
  const excludedStates = new Map(sources.excluded.data.map((snapshot) => [snapshot.id, snapshot.state]));
  const attempts = (sources.attempts.data ?? []).map((attempt) =>
    (sources.snapshots.unlistedIDs.has(attempt.id) ? { ...attempt, state: excludedStates.get(attempt.id) ?? "UNLISTED" } : attempt));
  const selectedID = getSelection("snapshot") ?? attempts.at(-1)?.id;
  const isSelected = (element) => element.id === selectedID;
  if (status) {
    // Ages use the server's clock, because the browser's may be wrong.
    if (!sources.status.error) renderSummary(status, attempts, Date.now() + (latency ? Date.parse(latency.time) - sources.latency.refreshTime : 0));
    renderActivity(status, sources.restores.data ?? []);
    renderNodes(status);
    updateContent("refresh-time", `as of ${formatDateTime(sources.status.refreshTime)} UTC`);
  }
  if (sources.status.error) renderUnknownHealth();
  renderSampledNodes(sources.status.error && !sources.latency.error ? latency?.nodes : null);
  if (sources.restores.data) renderRestores(sources.restores.data);
  if (latency) renderLatency(latency, attempts);
  if (sources.load.data) renderClusterLoad(sources.load.data);
  renderClientLoad(sources.hotKeys);
  if (snapshots) renderSnapshotList(snapshots, sources.excluded.data, selectedID);
  if (sources.attempts.data) {
    renderHistory(attempts, selectedID);
    renderTimeline(selectedID, attempts.find(isSelected), snapshots?.find(isSelected));
  }
  if (document.activeElement !== search) search.value = getSelection("search") ?? "";
  renderStaleness();
}

async function refreshSource(source) {
  try {
    // location.origin omits credentials typed into the address bar, which fetch would reject.
    const response = await fetch(new URL(source.path, location.origin + location.pathname), { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    if (source === sources.hotKeys && response.status === 403) {
      Object.assign(source, { isForbidden: true, error: null });
      return;
    }
    if (!response.ok) throw new Error((await response.json().catch(() => ({}))).error ?? `${source.path}: HTTP status ${response.status}`);
    Object.assign(source, { data: (await response.json()) ?? [], error: null, refreshTime: Date.now() });
  } catch (error) {
    source.error = error.message;
  }
}

// The list can hold years of snapshots, so it is fetched only when the other sources show a change.
async function refreshSnapshots(source) {
  const backup = sources.status.data?.snapshots ?? {};
  const completeIDs = (sources.attempts.data ?? []).filter((attempt) => attempt.state === "COMPLETE").map((attempt) => attempt.id);
  const version = [sources.status.data?.repository, backup.snapshot_count, backup.damaged_count, backup.partial_count,
    backup.latest_id, backup.hold_count, completeIDs.at(-1)].join();
  // The list can have a snapshot that was created and deleted between two polls of the status.
  const matchesStatus = version === source.version && source.data.length === (backup.snapshot_count ?? 0);
  if (matchesStatus && !source.error && !sources.status.error) {
    source.refreshTime = sources.status.refreshTime;
    return;
  }
  await refreshSource(source);
  if (backup.damaged_count > 0 || backup.partial_count > 0) await refreshSource(sources.excluded);
  else Object.assign(sources.excluded, { data: [], error: null });
  source.version = null;
  if (source.error || sources.excluded.error) return;
  const listedIDs = new Set(source.data.map((snapshot) => snapshot.id));
  Object.assign(source, { version, unlistedIDs: new Set(completeIDs.filter((id) => !listedIDs.has(id))) });
}

async function pollSource(source) {
  if (!document.hidden) await (source === sources.snapshots ? refreshSnapshots : refreshSource)(source);
  const scaledInterval = source === sources.hotKeys ? HOT_KEYS_INTERVAL_MILLIS_PER_NODE * (sources.status.data?.nodes.length ?? 0) : 0;
  // Each refusal adds a line to the audit log.
  if (!source.isForbidden) setTimeout(pollSource, Math.max(POLL_INTERVAL_MILLIS, scaledInterval), source);
  renderPage();
}

addEventListener("resize", renderPage);
addEventListener("hashchange", renderPage);
search.addEventListener("input", () => setSelection("search", search.value));
Object.values(sources).filter((source) => source !== sources.excluded).forEach(pollSource);
