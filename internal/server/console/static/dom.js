// Helpers that build elements. Strings become text nodes, so data is never parsed as HTML.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createRow(attributes, ...cells) {
  return createElement("tr", attributes, ...cells.map((cell) => createElement("td", {}, cell)));
}

export function createTable(headings, rows) {
  const header = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  return createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, ...rows));
}

export function createStatus(text) {
  return createElement("span", { class: `status ${text.toLowerCase()}` }, text);
}

// replaceContent keeps the keyboard focus on the element with the same id.
export function replaceContent(id, ...children) {
  const focusedID = document.activeElement?.id;
  document.getElementById(id).replaceChildren(...children);
  if (focusedID) document.getElementById(focusedID)?.focus({ preventScroll: true });
}

export const formatCount = (count) => count.toLocaleString("en-US");

export const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");

export function formatMillis(millis) {
  const [divisor, unit] = [[3600e3, "h"], [60e3, "min"], [1e3, "s"]].find(([limit]) => millis >= limit) ?? [1, "ms"];
  return `${Number((millis / divisor).toPrecision(3))} ${unit}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}
