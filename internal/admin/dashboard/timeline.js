// The charts and the list of faults.
import { createElement, createSiteButton, formatBucket, formatDuration, formatNumber, formatPeriod, formatTime, missing, shortenList, showText, updateChildren } from "./elements.js";

const plot = { width: 240, height: 122, left: 50, right: 236, top: 8, bottom: 102 };
const minBucketSpan = 4;
// Faults of one kind and detail share a row if their starts, and their ends, differ by at most this.
const maxGroupSpreadMs = 5000;
const faultLabels = { node_unreachable: "unreachable", majority_lost: "no majority of the voters", majority_at_risk: "no spare voter" };
const compactFormat = new Intl.NumberFormat("en", { notation: "compact" });

const charts = [
  { title: "Read p99", isLatency: true, series: [
    { field: "worst_read_p99", className: "secondary", getLabel: (point) => `worst site${point?.worst_read_site ? ` (${point.worst_read_site})` : ""}` },
    { field: "read_p99", className: "primary", getLabel: () => "all reads" }] },
  { title: "Write latency", isLatency: true, series: [
    { field: "write_p99", className: "secondary", getLabel: () => "p99" }, { field: "write_p50", className: "primary", getLabel: () => "p50" }] },
  { title: "Reads", series: [{ field: "read_rate", className: "primary", getLabel: () => "per second" }] },
  { title: "Writes", series: [{ field: "write_rate", className: "primary", getLabel: () => "per second" }] },
  { title: "Failed commands", series: [{ field: "failure_rate", className: "critical", getLabel: () => "per second" }] },
];

const chartContainer = document.getElementById("charts");
const periodSelector = document.getElementById("period-selector");
let timeline;
let cursorShare; // The pointer's position on the time axis, from 0 to 1, or undefined.

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

// computeAxisMaximum returns the first of 2, 4, 6, 8 and 10 times a power of ten that is at least value.
function computeAxisMaximum(value) {
  const step = 2 * 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return Math.ceil((value || 1) / step) * step;
}

function createChart({ title, isLatency, series }, points, startMs, cursorMs) {
  const { now_ms: nowMs, interval_ms: intervalMs, latency_bounds_ms: bounds } = timeline;
  // A latency axis has one step for each histogram bucket, so a spike does not flatten the usual values.
  const getValue = (point, field) => (point[field] < 0 ? undefined : point[field]);
  const values = series.flatMap(({ field }) => points.map((point) => point[field])).filter((value) => value >= 0);
  const highest = Math.max(0, ...values);
  const maximum = isLatency ? Math.min(Math.max(highest + 1, minBucketSpan), bounds.length) : computeAxisMaximum(highest);
  const minimum = isLatency ? Math.min(maximum - minBucketSpan, ...values) : 0;
  const formatTick = (value) => {
    if (!isLatency) return compactFormat.format(value);
    if (value === bounds.length) return `> ${bounds.at(-1) / 1000} s`;
    return bounds[value] >= 1000 ? `${bounds[value] / 1000} s` : formatDuration(bounds[value]);
  };
  const getX = (timeMs) => plot.left + (plot.right - plot.left) * Math.min(Math.max((timeMs - startMs) / (nowMs - startMs), 0), 1);
  const getY = (value) => plot.bottom - (plot.bottom - plot.top) * (value - minimum) / (maximum - minimum);
  // A line has a gap where an interval has no value.
  const createLine = ({ field, className }) => createShape("path", {
    class: className,
    d: points.filter((point) => getValue(point, field) !== undefined).map((point, index, drawn) =>
      `${drawn[index - 1]?.start_ms === point.start_ms - intervalMs ? "L" : "M"}${getX(point.start_ms + intervalMs / 2)},${getY(getValue(point, field))}h0`).join(""),
  });
  const faultBands = (timeline.faults ?? []).filter((fault) => fault.site && fault.end_ms > startMs).map((fault) => createShape("rect", {
    x: getX(fault.start_ms), width: Math.max(getX(fault.end_ms) - getX(fault.start_ms), 1), y: plot.top, height: plot.bottom - plot.top,
  }));
  const valueAxis = [minimum, Math.round((minimum + maximum) / 2), maximum].flatMap((value) => [
    createShape("path", { class: "grid", d: `M${plot.left},${getY(value)}H${plot.right}` }),
    createShape("text", { x: plot.left - 4, y: getY(value) + 4, "text-anchor": "end" }, formatTick(value)),
  ]);
  const timeAxis = Object.entries({ start: startMs, middle: (startMs + nowMs) / 2, end: nowMs }).map(([anchor, timeMs]) =>
    createShape("text", { x: getX(timeMs), y: plot.height - 4, "text-anchor": anchor }, formatTime(timeMs).slice(0, 5)));
  const cursor = cursorMs ? [createShape("path", { class: "cursor", d: `M${getX(cursorMs)},${plot.top}V${plot.bottom}` })] : [];
  const shown = cursorMs ? points.findLast((point) => point.start_ms <= cursorMs && cursorMs < point.start_ms + 3 * intervalMs) : points.at(-1);
  const formatValue = (value) => (isLatency ? formatBucket(value, bounds) : formatNumber(Math.ceil(value)));
  return createElement("figure", "",
    createElement("figcaption", "", cursorMs ? `${title} at ${formatTime(shown?.start_ms ?? cursorMs)}` : title),
    createElement("div", "legend", ...series.map(({ field, className, getLabel }) =>
      createElement("span", className, `${shown ? formatValue(shown[field]) : missing} ${getLabel(shown)}`))),
    createShape("svg", { viewBox: `0 0 ${plot.width} ${plot.height}`, role: "img", "aria-label": title },
      createShape("g", {}, ...faultBands), ...valueAxis, ...timeAxis, ...series.map(createLine), ...cursor));
}

function showCharts() {
  if (!timeline) return;
  const periodMs = Math.min(periodSelector.value * 60000, timeline.retention_ms), startMs = timeline.now_ms - periodMs;
  const points = (timeline.points ?? []).filter((point) => point.start_ms >= startMs);
  updateChildren(chartContainer, charts.map((chart) => createChart(chart, points, startMs, startMs + cursorShare * periodMs)));
}

// groupFaults returns the ongoing faults first, and then the latest.
function groupFaults(faults) {
  const groups = [];
  for (const fault of faults.toSorted((left, right) => right.is_ongoing - left.is_ongoing || right.start_ms - left.start_ms)) {
    const group = groups.find(([first]) => first.kind === fault.kind && first.is_ongoing === fault.is_ongoing && first.site !== fault.site &&
      (first.detail === fault.detail || fault.kind === "node_unreachable") &&
      Math.abs(first.start_ms - fault.start_ms) <= maxGroupSpreadMs && Math.abs(first.end_ms - fault.end_ms) <= maxGroupSpreadMs);
    if (group) group.push(fault);
    else groups.push([fault]);
  }
  return groups.map((group) => group.sort((left, right) => left.site.localeCompare(right.site)));
}

function createFaultRow(group) {
  const [{ kind, site, severity, detail, is_ongoing: isOngoing }] = group;
  const startMs = Math.min(...group.map((fault) => fault.start_ms)), endMs = Math.max(...group.map((fault) => fault.end_ms));
  const nodes = group.flatMap((fault) => fault.nodes ?? []);
  let sites = site ? createSiteButton(site) : "cluster";
  if (group.length > 1) sites = shortenList(group.map((fault) => fault.site)).join(", ");
  return createElement("tr", "",
    createElement("td", "", sites),
    createElement("td", severity || "warning", faultLabels[kind] ?? kind.replaceAll("_", " ")),
    createElement("td", "", formatTime(startMs)),
    createElement("td", isOngoing ? "critical" : "", `${formatPeriod(endMs - startMs)}${isOngoing ? ", ongoing" : ""}`),
    createElement("td", "", [nodes.length > 5 ? `${nodes.slice(0, 5).join(", ")} and more` : nodes.join(", "), detail].filter(Boolean).join(": ")));
}

export function showTimeline(latest) {
  timeline = latest;
  showCharts();
  const rows = groupFaults(timeline.faults ?? []).map(createFaultRow);
  const placeholder = createElement("tr", "", Object.assign(createElement("td", "", "No fault was recorded"), { colSpan: 5 }));
  updateChildren(document.getElementById("faults"), rows.length ? rows : [placeholder]);
  const sites = timeline.incomplete_sites ?? [];
  showText("coverage", "warning", sites.length ? `The history lacks nodes that do not answer, at ${shortenList(sites).join(", ")}` : "");
}

function moveCursor(event) {
  const box = event.type === "pointermove" && event.target.closest("svg")?.getBoundingClientRect();
  cursorShare = box ? Math.min(Math.max(((event.clientX - box.left) / box.width * plot.width - plot.left) / (plot.right - plot.left), 0), 1) : undefined;
  showCharts();
}

periodSelector.addEventListener("change", showCharts);
chartContainer.addEventListener("pointermove", moveCursor);
chartContainer.addEventListener("pointerleave", moveCursor);
