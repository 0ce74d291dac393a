// Helpers that build elements. Strings become text nodes, so data is never parsed as HTML.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[`on${name}`] = value;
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

export const createNote = (...children) => createElement("p", { class: "muted" }, ...children);

function updateNode(current, next) {
  if (current.nodeType === Node.TEXT_NODE) {
    if (current.data !== next.data) current.data = next.data;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) === value) continue;
    // The content security policy refuses to set the style as an attribute.
    if (name === "style") current.style.cssText = value;
    else current.setAttribute(name, value);
  }
  current.onclick = next.onclick;
  updateChildren(current, [...next.childNodes]);
}

function updateChildren(parent, children) {
  const ids = new Set(children.map((child) => child.id));
  for (const child of [...parent.children]) {
    if (child.id && !ids.has(child.id)) child.remove();
  }
  children.forEach((next, index) => {
    const current = parent.childNodes[index] ?? null;
    if (current?.nodeName === next.nodeName && current.id === next.id) updateNode(current, next);
    else parent.insertBefore(next, current);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

// updateContent changes only the nodes that differ, so a refresh keeps the focus, selected text
// and a click that has begun. Elements that can move need an id.
export function updateContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);
}

export const formatCount = (count) => count.toLocaleString("en-US");

export const formatTime = (time) => new Date(time).toISOString().slice(11, 19);

export const formatDateTime = (time) => `${new Date(time).toISOString().slice(0, 10)} ${formatTime(time)}`;

export function formatSeconds(seconds) {
  const [divisor, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([limit]) => seconds >= 2 * limit) ?? [1, "s"];
  return `${Math.max(1, Math.round(seconds / divisor))} ${unit}`;
}

export function formatMillis(millis) {
  const [divisor, unit] = [[3600e3, "h"], [60e3, "min"], [1e3, "s"]].find(([limit]) => millis >= limit) ?? [1, "ms"];
  return `${Number((millis / divisor).toPrecision(3))} ${unit}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}
