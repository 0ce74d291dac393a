import { createSVGElement, formatCount, formatMillis, formatTime, updateContent } from "./dom.js";
import { setSelection } from "./selection.js";

const MARGIN = { left: 56, right: 28, top: 14, bottom: 22 };
const MIN_SPAN_MILLIS = 30e3;
const TICK_SECONDS = [5, 10, 30, 60, 120, 300];
const TICK_MILLIS = [0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000];

// createScales maps Unix milliseconds to x, and latency to y on a logarithmic axis.
function createScales(latency, { width, height }) {
  const endTime = Date.parse(latency.time);
  const startTime = Math.min(latency.points[0].unix_second * 1000, endTime - MIN_SPAN_MILLIS);
  const lowest = Math.min(...latency.points.map((point) => point.p50_ms));
  const highest = Math.max(...latency.points.map((point) => point.p99_ms), ...latency.pauses.map((pause) => pause.duration_ms));
  const low = TICK_MILLIS.findLast((tick) => tick <= lowest) ?? TICK_MILLIS[0];
  const high = TICK_MILLIS.find((tick) => tick > Math.max(highest, low)) ?? TICK_MILLIS.at(-1);
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  return {
    startTime, endTime, low, high, right, bottom,
    toX: (time) => MARGIN.left + ((right - MARGIN.left) * (Math.min(time, endTime) - startTime)) / (endTime - startTime),
    toY: (millis) => bottom - ((bottom - MARGIN.top) * Math.log(Math.min(Math.max(millis, low), high) / low)) / Math.log(high / low),
  };
}

function createAxes({ startTime, endTime, low, high, right, bottom, toX, toY }) {
  const elements = [];
  for (const tick of TICK_MILLIS.filter((tick) => low <= tick && tick <= high)) {
    elements.push(
      createSVGElement("line", { x1: MARGIN.left, x2: right, y1: toY(tick), y2: toY(tick) }),
      createSVGElement("text", { x: MARGIN.left - 6, y: toY(tick) + 4, "text-anchor": "end" }, formatMillis(tick)),
    );
  }
  const step = 1000 * (TICK_SECONDS.find((seconds) => toX(startTime + 1000 * seconds) - MARGIN.left > 80) ?? TICK_SECONDS.at(-1));
  for (let time = Math.ceil(startTime / step) * step; time <= endTime; time += step) {
    elements.push(createSVGElement("text", { x: toX(time), y: bottom + 17, "text-anchor": "middle" }, formatTime(time)));
  }
  return elements;
}

// createSeries leaves a gap for each second without writes.
function createSeries(points, name, { toX, toY }) {
  const commands = points.map((point, index) => {
    const isAdjacent = points[index - 1]?.unix_second === point.unix_second - 1;
    return `${isAdjacent ? "L" : "M"}${toX(point.unix_second * 1000 + 500)},${toY(point[`${name}_ms`])}h0`;
  });
  return createSVGElement("path", { class: name, d: commands.join("") });
}

function createTooltip(point, { bottom, toX }) {
  const time = point.unix_second * 1000;
  const text = `${formatTime(time)}: ${formatCount(point.write_count)} writes, p50 ${formatMillis(point.p50_ms)}, p99 ${formatMillis(point.p99_ms)}`;
  const area = { x: toX(time), y: MARGIN.top, width: toX(time + 1000) - toX(time), height: bottom - MARGIN.top };
  return createSVGElement("rect", { id: `second-${point.unix_second}`, ...area }, createSVGElement("title", {}, text));
}

const describePause = (pause) => `node ${pause.node} was frozen for ${formatMillis(pause.duration_ms)} at ${formatTime(pause.start_unix_ms)}`;

// createPause draws how long the first requests of the pause waited.
function createPause(pause, { startTime, toX, toY }) {
  const [left, right] = [pause.start_unix_ms, pause.start_unix_ms + pause.duration_ms].map((time) => toX(Math.max(time, startTime)));
  return createSVGElement("path", { class: "frozen", d: `M${left},${toY(pause.duration_ms)}H${right}` }, createSVGElement("title", {}, describePause(pause)));
}

function createMarker(attempt, { startTime, endTime, bottom, toX }) {
  const elements = [];
  const completionTime = attempt.completion_time ? Date.parse(attempt.completion_time) : endTime;
  if (attempt.cut_time && completionTime > startTime) {
    const x = toX(Math.max(startTime, Date.parse(attempt.cut_time)));
    elements.push(createSVGElement("rect", { class: "export", x, y: MARGIN.top, width: Math.max(0, toX(completionTime) - x), height: bottom - MARGIN.top }));
  }
  const time = Date.parse(attempt.barrier_time ?? attempt.start_time);
  if (time >= startTime) {
    const [x, state] = [toX(time), attempt.state.toLowerCase()];
    elements.push(
      createSVGElement("line", { class: state, x1: x, x2: x, y1: MARGIN.top, y2: bottom, "stroke-dasharray": "3 3" }),
      createSVGElement("circle", { id: `marker-${attempt.id}`, class: state, cx: x, cy: MARGIN.top - 6, r: 5, click: () => setSelection("snapshot", attempt.id) },
        createSVGElement("title", {}, `${attempt.id}: ${attempt.state}`)),
    );
  }
  return elements;
}

export function renderLatency(latency, attempts) {
  const missingIDs = latency.nodes.filter((node) => !node.has_answered).map((node) => node.id);
  updateContent("latency-scope", `per second, in UTC, measured on ${latency.sampled_node_count} nodes`,
    missingIDs.length > 0 ? `; no answer from node ${missingIDs.join(", ")}` : "");
  const [longest] = latency.pauses.toSorted((first, second) => second.duration_ms - first.duration_ms);
  updateContent("longest-pause", longest ? `Longest wait: ${describePause(longest)}.` : "");
  if (latency.points.length === 0) {
    updateContent("latency", createSVGElement("text", { x: "50%", y: "50%", "text-anchor": "middle" }, "These nodes answered no writes in the last 10 minutes"));
    return;
  }
  const scales = createScales(latency, document.getElementById("latency").getBoundingClientRect());
  updateContent("latency",
    createSVGElement("g", {}, ...createAxes(scales)),
    ...attempts.map((attempt) => createSVGElement("g", { id: `markers-${attempt.id}` }, ...createMarker(attempt, scales))),
    createSeries(latency.points, "p50", scales),
    createSeries(latency.points, "p99", scales),
    ...latency.points.map((point) => createTooltip(point, scales)),
    ...latency.pauses.map((pause) => createPause(pause, scales)),
  );
}
