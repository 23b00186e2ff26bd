import {
  computeSum, createElement, createSiteButton, formatBucket, formatDuration, formatNumber, formatPeriod, formatTime, missing, shortenList, showText, updateChildren,
} from "./elements.js";
import { showTimeline } from "./timeline.js";

const pollIntervalMs = 1000;
const requestTimeoutMs = 5000;
const windowMs = 10000;
const timelineIntervalMs = 5000;
const timelineTimeoutMs = 15000;
const stateOrder = ["critical", "warning", "normal"];

const samplesBySite = new Map();
const siteSelector = document.getElementById("site-selector");

// measureTraffic returns the rates and histograms of a site over the window.
function measureTraffic(site) {
  const getCounters = (sample) => [sample.local_read_count + sample.non_local_read_count, sample.write_count];
  // A node that restarts, stops or returns changes the sums, so the window starts again.
  const samples = (samplesBySite.get(site.name) ?? []).filter((sample) =>
    site.collected_at_ms - sample.collected_at_ms <= windowMs && sample.reachable_node_count === site.reachable_node_count &&
    getCounters(sample).every((count, index) => count <= getCounters(site)[index]));
  samplesBySite.set(site.name, site.collected_at_ms ? [...samples, site] : []);
  const first = samples[0] ?? site;
  const seconds = (site.collected_at_ms - first.collected_at_ms) / 1000 || Infinity;
  const getRate = (field) => Math.max(site[field] - first[field], 0) / seconds;
  const getCounts = (field) => site[field].counts.map((count, index) => Math.max(count - first[field].counts[index], 0));
  return {
    localReadRate: getRate("local_read_count"),
    readRate: getRate("local_read_count") + getRate("non_local_read_count"),
    refusedReadRate: getRate("refused_read_count"),
    failedWriteRate: getRate("failed_write_count"),
    measuredSiteCount: Number(Number.isFinite(seconds)),
    writeRate: getRate("write_count"),
    readCounts: getCounts("read_latency"),
    writeCounts: getCounts("write_latency"),
  };
}

function addTraffic(left, right) {
  const addValues = (value, other) => (Array.isArray(value) ? value.map((count, index) => count + other[index]) : value + other);
  return Object.fromEntries(Object.entries(left).map(([name, value]) => [name, addValues(value, right[name])]));
}

function formatQuantile(counts, quantile, bounds) {
  let remaining = computeSum(counts) * quantile;
  if (remaining === 0) return missing;
  return formatBucket(counts.findIndex((count) => (remaining -= count) <= 0), bounds);
}

const trafficColumns = {
  "Failed/s": (traffic) => {
    const rate = traffic.refusedReadRate + traffic.failedWriteRate;
    return createElement("span", rate ? "critical" : "", formatNumber(Math.ceil(rate)));
  },
  "Reads/s": (traffic) => formatNumber(Math.max(traffic.readRate - traffic.refusedReadRate, 0)),
  "Local reads": (traffic) => (traffic.readRate ? `${(Math.floor(traffic.localReadRate / traffic.readRate * 1e4) / 100).toFixed(2)}%` : missing),
  "Read p99": (traffic, bounds) => formatQuantile(traffic.readCounts, 0.99, bounds),
  "Writes/s": (traffic) => formatNumber(traffic.writeRate),
  "Write p50": (traffic, bounds) => formatQuantile(traffic.writeCounts, 0.5, bounds),
  "Write p99": (traffic, bounds) => formatQuantile(traffic.writeCounts, 0.99, bounds),
};

const siteColumns = {
  "Nodes ready": (site) => [`${site.ready_node_count}/${site.node_count}`],
  "Leases": (site) => [
    `${formatNumber(site.leased_range_count)}/${formatNumber(site.range_count)}`,
    Object.assign(document.createElement("progress"), { max: site.range_count || 1, value: site.leased_range_count }),
  ],
  "Feed lag": (site) => [formatDuration(site.feed_lag_ms)],
  "Clock bound": (site) => [site.clock_bound_ms < 0 ? createElement("span", "warning", "none") : formatDuration(site.clock_bound_ms)],
};

const formatTraffic = (getContent, traffic, bounds) => (traffic.measuredSiteCount ? getContent(traffic, bounds) : missing);

// These kinds do not say which of two nodes is at fault.
const remoteKinds = ["majority_at_risk", "voter_unreachable", "voter_replaced", "voter_move_blocked", "round_trip_too_long", "version_mismatch", "certificate_mismatch"];
const kindLabels = { slow_link: "slow link, delays writes" };

// describeState returns a class and a text.
function describeState(site, findings, delays) {
  const nodes = site.nodes ?? [];
  const findOwnFinding = (node) =>
    findings.find(({ kind, items }) => !remoteKinds.includes(kind) && items.some((item) => item.nodes?.includes(node.name)));
  const node = nodes.find((candidate) => candidate.problem) ?? nodes.find(findOwnFinding);
  if (node) {
    const kind = findOwnFinding(node)?.kind ?? "not_ready";
    let label = kindLabels[kind] ?? kind.replaceAll("_", " ");
    if (node.is_refusing) label = "refuses commands";
    if (!node.is_reachable) label = "unreachable";
    return [site.ready_node_count ? "warning" : "critical", `${node.name}: ${label}`];
  }
  const delay = delays.find((candidate) => candidate.site === site.name);
  if (delay) return ["warning", `${delay.node}: delays writes by ${formatDuration(delay.blocking_ms)}`];
  if (!site.collected_at_ms) return ["", "Loading"];
  if (site.ready_node_count < site.node_count) return ["warning", "Not ready"];
  if (site.moving_range_count) return ["normal", `Moving ${formatNumber(site.moving_range_count)} ranges`];
  return ["normal", "Ready"];
}

function createRow(site, state, traffic, bounds) {
  const leaderships = site.reachable_node_count ? `, leads ${formatNumber(site.leader_range_count)}` : "";
  const cells = [
    ...Object.values(trafficColumns).map((getContent) => [formatTraffic(getContent, traffic, bounds)]),
    ...Object.values(siteColumns).map((getChildren) => getChildren(site)),
  ];
  return createElement("tr", "",
    createElement("td", "", createSiteButton(site.name), createElement("span", "detail", `${site.region} · ${site.voter ? `voter${site.replaces ? ` for ${site.replaces}` : ""}${leaderships}` : site.standby ? "standby" : "non-voter"}`)),
    createElement("td", ...state),
    ...cells.map((children) => createElement("td", "", ...(site.reachable_node_count ? children : [missing]))));
}

function createKeyspaceRow(keyspace) {
  let state = keyspace.ready_node_count === keyspace.node_count ? ["normal", "Ready"] : ["warning", "Some nodes are not ready"];
  if (keyspace.down_range_count) state = ["critical", `${formatNumber(keyspace.down_range_count)} ranges are down`];
  const sites = keyspace.sites ? `${shortenList(keyspace.sites).join(", ")}${keyspace.forwarding ? "; others forward" : ""}` : "all";
  const cells = [keyspace.prefix || missing, sites, `${keyspace.ready_node_count}/${keyspace.node_count}`, keyspace.ready_node_count ? formatDuration(keyspace.lead_ms) : missing];
  return createElement("tr", "", createElement("td", "", keyspace.name), createElement("td", ...state), ...cells.map((text) => createElement("td", "", text)));
}

function createFinding({ severity, title, items, remedy }) {
  const lines = items.map(({ nodes, detail }) => [shortenList(nodes ?? []).join(", "), detail].filter(Boolean).join(": "));
  return createElement("article", severity,
    createElement("h2", "", title), createElement("ul", "", ...shortenList(lines).map((line) => createElement("li", "", line))),
    createElement("p", "remedy", remedy));
}

// qualifyOutage corrects the finding cluster_down where the rest of the cluster serves, or may serve.
function qualifyOutage(outage, sites, keyspaces) {
  const downNames = (keyspaces ?? []).filter((keyspace) => keyspace.down_range_count).map(({ name }) => name);
  if (downNames.length && !downNames.includes("global")) return { ...outage, title: `Keyspace ${shortenList(downNames).join(", ")} down` };
  // A refused connection shows that the network works.
  const voters = sites.filter((site) => site.voter);
  const silentVoters = voters.filter((site) => !site.reachable_node_count && !site.nodes?.some(({ problem }) => problem?.includes("connection refused")));
  if (silentVoters.length * 2 <= voters.length) return outage;
  return { ...outage, title: "This site is cut off, or the cluster is down", remedy: `The other sites may be serving, so open this page at a voter site first. ${outage.remedy}` };
}

function showCluster({ node, config_version: version, latency_bounds_ms: bounds, sites, findings, keyspaces }) {
  const delays = sites.flatMap((site) => site.write_delays ?? []).sort((left, right) => right.blocking_ms - left.blocking_ms);
  const traffic = sites.map(measureTraffic);
  const total = traffic.reduce(addTraffic);
  const readyCount = sites.filter((site) => site.ready_node_count === site.node_count).length;
  if (findings) {
    findings = findings.map((finding) => (finding.kind === "cluster_down" ? qualifyOutage(finding, sites, keyspaces) : finding));
    const outage = findings.find(({ kind }) => kind === "cluster_down");
    const severity = findings[0]?.severity ?? (readyCount === sites.length ? "normal" : "warning");
    showText("summary", severity, `${outage ? `${outage.title}: ` : ""}${readyCount} of ${sites.length} sites are ready`);
  } else {
    showText("summary", "", "Loading");
  }
  showText("source", "", `Membership version ${version}, seen from ${node}`);
  updateChildren(document.getElementById("findings"), (findings ?? []).map(createFinding));
  updateChildren(document.getElementById("totals"), Object.entries(trafficColumns).map(([name, getContent]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", formatTraffic(getContent, total, bounds)))));
  document.getElementById("keyspace-table").hidden = !keyspaces;
  updateChildren(document.getElementById("keyspaces"), (keyspaces ?? []).map(createKeyspaceRow));
  const rows = sites.map((site, index) => ({ site, state: describeState(site, findings ?? [], delays), traffic: traffic[index] }))
    .sort((left, right) => stateOrder.indexOf(left.state[0] || "normal") - stateOrder.indexOf(right.state[0] || "normal"));
  updateChildren(document.getElementById("sites"), rows.map((row) => createRow(row.site, row.state, row.traffic, bounds)));
  updateChildren(siteSelector, [new Option("All sites", ""), ...sites.map(({ name }) => new Option(name, name))]);
}

async function fetchDocument(path, timeoutMs) {
  // A page URL with credentials cannot be the base of a request.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response.json();
}

let updatedAtMs, lastError;

function showAge() {
  const ageMs = Date.now() - updatedAtMs;
  if (!lastError && !(ageMs > requestTimeoutMs)) return;
  document.body.className = "stale";
  const age = updatedAtMs ? `The figures are ${formatPeriod(ageMs)} old, from ${formatTime(updatedAtMs)}.` : "";
  showText("summary", "critical", lastError ? `This node does not answer (${lastError.message}). ${age}` : age);
}

async function refreshCluster() {
  try {
    showCluster(await fetchDocument("dashboard/cluster", requestTimeoutMs));
    [updatedAtMs, lastError, document.body.className] = [Date.now(), undefined, ""];
  } catch (error) {
    lastError = error;
    showAge();
  }
}

async function refreshTimeline() {
  const site = siteSelector.value;
  try {
    const timeline = await fetchDocument(`dashboard/timeline?${new URLSearchParams({ site })}`, timelineTimeoutMs);
    if (site === siteSelector.value) showTimeline(timeline);
  } catch (error) {
    showText("coverage", "warning", `The history is not current (${error.message})`);
  }
}

async function refreshPeriodically(refresh, intervalMs) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, document.hidden ? pollIntervalMs : intervalMs));
  }
}

document.getElementById("headings").append(
  ...["Site", "State", ...Object.keys(trafficColumns), ...Object.keys(siteColumns)].map((name) => createElement("th", "", name)));
siteSelector.addEventListener("change", refreshTimeline);
document.addEventListener("click", ({ target }) => {
  if (!target.matches("button.site")) return;
  siteSelector.value = target.value;
  document.getElementById("history").scrollIntoView({ block: "nearest" });
  refreshTimeline();
});
setInterval(showAge, pollIntervalMs);
refreshPeriodically(refreshCluster, pollIntervalMs);
refreshPeriodically(refreshTimeline, timelineIntervalMs);
