// Data from the cluster enters the document only as text nodes.
const pollIntervalMs = 1000;
const requestTimeoutMs = 5000;
const windowMs = 10000;
const missing = "–";

const samplesBySite = new Map();

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

const computeSum = (numbers) => numbers.reduce((sum, number) => sum + number, 0);
const formatNumber = (number) => Math.round(number).toLocaleString("en");
const formatDuration = (milliseconds) => `${milliseconds < 10 ? Number(milliseconds.toPrecision(2)) : formatNumber(milliseconds)} ms`;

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
  const index = counts.findIndex((count) => (remaining -= count) <= 0);
  return index < bounds.length ? `≤ ${formatDuration(bounds[index])}` : `> ${formatDuration(bounds.at(-1))}`;
}

const trafficColumns = {
  "Reads/s": (traffic) => formatNumber(traffic.readRate),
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

// describeState returns a class and a text.
function describeState(site, delays) {
  const delay = delays.find((candidate) => candidate.site === site.name);
  if (delay) return ["error", `Delays writes by ${formatDuration(delay.blocking_ms)} (${delay.node})`];
  if (site.problem) return [site.ready_node_count ? "warning" : "error", site.problem];
  if (!site.collected_at_ms) return ["", "Loading"];
  if (site.moving_range_count) return ["normal", `Moving ${formatNumber(site.moving_range_count)} ranges`];
  return ["normal", "Ready"];
}

function createRow(site, traffic, bounds, delays) {
  const role = site.voter ? `voter, leads ${formatNumber(site.leader_range_count)}` : "holder";
  const cells = [
    ...Object.values(siteColumns).map((getChildren) => getChildren(site)),
    ...Object.values(trafficColumns).map((getText) => [getText(traffic, bounds)]),
  ];
  return createElement("tr", "",
    createElement("td", "", site.name, createElement("span", "detail", `${site.region} · ${role}`)),
    ...cells.map((children) => createElement("td", "", ...(site.reachable_node_count ? children : [missing]))),
    createElement("td", ...describeState(site, delays)));
}

function showSummary(className, text) {
  Object.assign(document.getElementById("summary"), { className, textContent: text });
}

function showCluster({ node, config_version: version, latency_bounds_ms: bounds, sites }) {
  const delays = sites.flatMap((site) => site.write_delays ?? []).sort((left, right) => right.blocking_ms - left.blocking_ms);
  const traffic = sites.map(measureTraffic);
  const total = traffic.reduce(addTraffic);
  const readyCount = sites.filter((site) => site.ready_node_count === site.node_count).length;
  if (sites.some((site) => site.collected_at_ms || site.problem)) {
    showSummary(readyCount === sites.length ? "normal" : "warning", `${readyCount} of ${sites.length} sites are ready`);
  }
  document.getElementById("source").textContent = `Membership version ${version}, seen from ${node}`;
  document.getElementById("totals").replaceChildren(...Object.entries(trafficColumns).map(([name, getText]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", getText(total, bounds)))));
  document.getElementById("sites").replaceChildren(...sites.map((site, index) => createRow(site, traffic[index], bounds, delays)));
}

async function refreshPage() {
  try {
    // A page URL with credentials cannot be the base of a request.
    const url = new URL("dashboard/cluster", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (!response.ok) throw new Error(`status ${response.status}`);
    showCluster(await response.json());
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    showSummary("error", `This node does not answer (${error.message}), so the figures are old`);
  }
}

document.getElementById("headings").append(
  ...["Site", ...Object.keys(siteColumns), ...Object.keys(trafficColumns), "State"].map((name) => createElement("th", "", name)));
for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
}
