import { createElement, createNote, createRow, createStatus, createTable, formatBytes, formatCount, formatDateTime, updateContent } from "./dom.js";
import { formatSelectionURL, getSelection, setSelection } from "./selection.js";

const PAGE_SIZE = 200;

export const createSnapshotLink = (id) => createElement("a", { href: formatSelectionURL("snapshot", id) }, id);

const describeKind = (snapshot) => (snapshot.is_held ? `${snapshot.kind}, held` : snapshot.kind);

function matchesWords(snapshot, words) {
  const text = [`${formatDateTime(snapshot.cut_time).replace(" ", "t")}z utc`, new Date(snapshot.cut_time).toISOString(), `@${snapshot.cut_time}`,
    snapshot.id, describeKind(snapshot), snapshot.state ?? "complete"].join(" ").toLowerCase();
  return words.every((word) => text.includes(word));
}

export function renderSnapshotList(restorable, excluded, selectedID) {
  const snapshots = [...restorable, ...excluded].sort((first, second) => Date.parse(first.cut_time) - Date.parse(second.cut_time));
  // The time after a date is part of the same word, so "2027-03-01 14" selects that hour.
  const words = (getSelection("search") ?? "").toLowerCase().replace(/(-\d\d) +(?=\d)/, "$1t").split(" ").filter(Boolean);
  const matches = words.length > 0 ? snapshots.filter((snapshot) => matchesWords(snapshot, words)) : snapshots;
  const limit = Number(getSelection("limit")) || PAGE_SIZE;
  const rows = matches.slice(-limit).toReversed().map((snapshot) => createRow({ id: `snapshot-${snapshot.id}`, class: snapshot.id === selectedID ? "selected" : "" },
    formatDateTime(snapshot.cut_time), createSnapshotLink(snapshot.id),
    createElement("span", {}, describeKind(snapshot), " ", snapshot.state ? createStatus(snapshot.state) : ""), formatBytes(snapshot.uploaded_bytes)));
  updateContent("snapshots", rows.length > 0
    ? createTable(["Cut time (UTC)", "Id", "Kind", "Uploaded changes"], rows)
    : createNote(snapshots.length > 0 ? "No snapshot matches." : "No snapshot can be restored. Run stillpoint snapshot create."));
  updateContent("snapshot-count", createNote(`Showing ${formatCount(rows.length)} of ${formatCount(snapshots.length)}. `,
    matches.length > limit ? createElement("button", { click: () => setSelection("limit", limit + PAGE_SIZE) }, "Show older") : ""));
}
