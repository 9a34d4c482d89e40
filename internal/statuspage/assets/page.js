// Polls the summary and renders it. All cluster data enters the document as text nodes.

const POLL_INTERVAL_MS = 1000;
// A poll that waits for silent nodes takes about a second.
const OVERDUE_RESPONSE_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const CHART_WINDOW_MS = 120_000;
// Samples that are further apart than this are not joined.
const MAX_SAMPLE_GAP_MS = 4000;
const MAX_LIST_LENGTH = 20;
const MAX_INDEX_COUNT = 30;
const MAX_NODE_LINK_COUNT = 6;
const MAX_GATEWAY_COUNT = 10;
const MAX_SHARD_CELL_COUNT = 3000;
const HEALTH_BY_LETTER = { g: "green", y: "yellow", r: "red" };
const EVENT_TONES = { data_loss: "red", gateway_down: "red", gateway_up: "green", promotion: "red", handoff: "blue", removal: "yellow", addition: "green", node_up: "green", node_down: "red", old_disk: "red", node_slow: "yellow", node_recovered: "green" };

const collator = new Intl.Collator("en", { numeric: true });
const getElement = (id) => document.getElementById(id);
const sortByName = (items = []) => items.toSorted((left, right) => collator.compare(left.name, right.name));
const formatCount = (count) => Math.round(count).toLocaleString("en");
// A latency of zero means that no request has completed.
const formatMilliseconds = (value) => (value ? `${value < 100 ? value.toFixed(1) : formatCount(value)} ms` : "–");
const formatTime = (time) => new Date(time).toLocaleString("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 3 });
const isNodeUp = (node) => node.is_alive && !node.is_silent;
const countLetter = (text, letter) => text.split(letter).length - 1;

let samples = [];
let lastSummary = null;
let selectedNodeName = null;
const lastReports = new Map(); // node name, or gateway name and host -> {time, report, rates}
const expandedListIDs = new Set();
const renderedContents = new Map(); // element id -> JSON of what it shows

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// Rebuilds a list only when its items change, which preserves focus and text selection.
function renderList(id, items, createItem) {
  const content = JSON.stringify(items);
  if (renderedContents.get(id) !== content) {
    renderedContents.set(id, content);
    getElement(id).replaceChildren(...items.map(createItem));
  }
}

// Turns each `command` of text into a code element.
const formatCommands = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));

// Shows the first maxLength items, and a button for the others.
function renderExpandableList(id, items, maxLength, createItem) {
  const hiddenCount = expandedListIDs.has(id) ? 0 : Math.max(items.length - maxLength, 0);
  renderList(id, hiddenCount ? [...items.slice(0, maxLength), hiddenCount] : items, (item) => {
    if (typeof item !== "number") return createItem(item);
    const button = createElement("button", "more", `and ${formatCount(item)} more`);
    button.addEventListener("click", () => {
      expandedListIDs.add(id);
      renderSummary(lastSummary);
    });
    return createElement(getElement(id).tagName === "UL" ? "li" : "div", "", button);
  });
}

// Rates are computed per node, because a restart resets one node's counters. A gateway's report has its own
// time, and can be the same in two polls.
function addSample({ time_ms: time, nodes = [], gateways = [], is_traffic_known: isKnown }) {
  if (time === lastSummary?.time_ms) return;
  const sample = { time, isKnown, writes: 0, reads: 0, errors: 0, p99: 0 };
  for (const { name, host, report } of [...nodes, ...gateways].filter((source) => source.report)) {
    const [key, reportTime] = [JSON.stringify([name, host]), report.time_ms ?? time];
    const previous = lastReports.get(key);
    let rates = previous?.rates ?? {};
    if (previous && reportTime > previous.time) {
      const computeRate = (kind, field) => (1000 * Math.max(report.outcomes[kind][field] - previous.report.outcomes[kind][field], 0)) / (reportTime - previous.time);
      rates = {
        writes: computeRate("writes", "succeeded_count"),
        reads: computeRate("reads", "succeeded_count"),
        errors: computeRate("writes", "failed_count") + computeRate("reads", "failed_count"),
      };
    }
    for (const [field, rate] of Object.entries(rates)) sample[field] += rate;
    sample.p99 = Math.max(sample.p99, 1000 * report.recent_p99_seconds);
    lastReports.set(key, { time: reportTime, report, rates });
  }
  if (lastSummary) samples = [...samples.filter((old) => old.time >= time - CHART_WINDOW_MS), sample];
}

function renderChart(field, formatValue) {
  if (samples.length === 0) return;
  getElement(`${field}-value`).textContent = samples.at(-1).isKnown ? formatValue(samples.at(-1)[field]) : "unknown";
  const canvas = getElement(`${field}-chart`);
  const { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.strokeStyle = context.fillStyle = getComputedStyle(canvas).color;
  const maximum = Math.max(0, ...samples.filter((sample) => sample.isKnown).map((sample) => sample[field]));
  const spanMilliseconds = Math.max(samples.at(-1).time - samples[0].time, POLL_INTERVAL_MS);
  context.font = "11px system-ui, sans-serif";
  context.fillText(`${Math.round(spanMilliseconds / 1000)} s, maximum ${formatValue(maximum)}`, 0, 10);
  const getX = (sample) => (width * (sample.time - samples[0].time)) / spanMilliseconds;
  context.lineWidth = 1.5;
  for (const segment of listSegments()) {
    context.beginPath();
    for (const sample of segment) context.lineTo(getX(sample), height - 1 - ((height - 17) * sample[field]) / (maximum || 1));
    context.globalAlpha = 1;
    context.stroke();
    context.lineTo(getX(segment.at(-1)), height);
    context.lineTo(getX(segment[0]), height);
    context.globalAlpha = 0.12;
    context.fill();
  }
}

// Returns the runs of consecutive known samples. The charts leave a gap between them.
function listSegments() {
  const segments = [];
  for (const [index, sample] of samples.entries()) {
    const previous = samples[index - 1];
    if (!sample.isKnown) continue;
    if (!previous?.isKnown || sample.time - previous.time > MAX_SAMPLE_GAP_MS) segments.push([]);
    segments.at(-1).push(sample);
  }
  return segments;
}

function getNodeCondition(node) {
  if (node.is_cut_off) return { tone: "yellow", text: "cut off from the controllers" };
  if (!node.is_alive) return { tone: "red", text: node.report?.is_unregistered ? "waiting for a leader" : "down" };
  if (node.slowness_evidence) return { tone: "yellow", text: "slow" };
  if (!node.report) return { tone: "yellow", text: "not answering" };
  if (node.report.is_disk_full) return { tone: "yellow", text: "disk full" };
  if (node.problem) return { tone: "yellow", text: "unhealthy" };
  return node.is_draining ? { tone: "blue", text: "draining" } : { tone: "green", text: "up" };
}

function createNodeButton({ name, tone, text }) {
  const button = createElement("button", `node ${tone}`, name);
  button.title = button.ariaLabel = `${name}: ${text}`;
  button.addEventListener("click", () => {
    selectedNodeName = name;
    renderNodeDetail(lastSummary.nodes);
  });
  return button;
}

function renderNodeDetail(nodes) {
  for (const button of document.querySelectorAll(".node")) button.ariaPressed = button.textContent === selectedNodeName;
  const node = nodes.find(({ name }) => name === selectedNodeName);
  const facts = node ? [`${node.name} is ${getNodeCondition(node).text}`, `${node.copy_count} in-sync copies`, `${node.primary_count} primaries`] : ["Select a node for its details."];
  if (node?.slowness_evidence) facts.push(node.slowness_evidence);
  if (node?.report) {
    const { recent_p99_seconds: p99, resident_bytes: memory, disk_free_bytes: freeSpace, peer_count: peerCount } = node.report;
    facts.push(`p99 ${formatMilliseconds(1000 * p99)}`, `${formatCount(memory / 2 ** 20)} MiB resident`, `${formatCount(freeSpace / 2 ** 30)} GiB of disk free`, `${peerCount} peers`);
  }
  getElement("node-detail").textContent = facts.join(" · ");
}

function renderRacks(nodes) {
  const racks = [...Map.groupBy(sortByName(nodes), (node) => node.rack)].map(([name, members]) => ({
    name,
    upCount: members.filter(isNodeUp).length,
    members: members.map((node) => ({ name: node.name, ...getNodeCondition(node) })),
  }));
  renderList("racks", sortByName(racks), ({ name, upCount, members }) =>
    createElement("div", "row",
      createElement("div", upCount === 0 ? "label red" : "", name, " ", createElement("span", "muted", `${upCount}/${members.length}`)),
      createElement("div", "nodes", ...members.map(createNodeButton))));
  getElement("node-counts").textContent = `${nodes.filter(isNodeUp).length} of ${nodes.length} up`;
  renderNodeDetail(nodes);
}

const getWorstHealth = (letters) => HEALTH_BY_LETTER[["r", "y"].find((letter) => letters.includes(letter)) ?? "g"];

function createIndexRow({ name, shard_health: letters, retention, backup_age: backupAge }) {
  const cells = createElement("div", letters.length > 200 ? "shards dense" : "shards");
  const groupSize = Math.ceil(letters.length / MAX_SHARD_CELL_COUNT);
  for (let first = 0; first < letters.length; first += groupSize) {
    const health = getWorstHealth(letters.slice(first, first + groupSize));
    const cell = cells.appendChild(createElement("i", health));
    cell.title = groupSize === 1 ? `shard ${first}: ${health}` : `${groupSize} shards from ${first}: ${health}`;
  }
  const detail = createElement("div", "muted index-detail", retention ? `retention ${retention}` : "no expiry", `, last good backup: ${backupAge}`);
  return createElement("div", "row", createElement("div", "", name), createElement("div", "index", cells, detail));
}

function renderShards({ indices = [], waits, unlisted_wait_count: unlistedCount }) {
  const letters = indices.map((index) => index.shard_health).join("");
  const [green, yellow, red] = ["g", "y", "r"].map((letter) => countLetter(letters, letter));
  getElement("shard-counts").textContent = `${formatCount(green)} green, ${formatCount(yellow)} yellow, ${formatCount(red)} red`;
  const indicesByHealth = Object.groupBy(sortByName(indices), (index) => getWorstHealth(index.shard_health));
  renderExpandableList("indices", ["red", "yellow", "green"].flatMap((health) => indicesByHealth[health] ?? []), MAX_INDEX_COUNT, createIndexRow);
  const remainder = waits.length > 0 && unlistedCount > 0 ? [{ reason: `${formatCount(unlistedCount)} further shards wait; \`GET /_cat/shards\` lists them all.` }] : [];
  renderExpandableList("waits", [...waits, ...remainder], MAX_LIST_LENGTH, ({ index, shard, reason }) =>
    createElement("li", "", createElement("b", "", index ? `${index}/${shard} ` : ""), ...formatCommands(reason)));
}

function renderHealth(health, headline) {
  getElement("health").textContent = health;
  getElement("health").className = `badge ${health}`;
  getElement("verdict").textContent = headline;
  document.title = `syncset: ${health}`;
}

function renderProblems({ problems, is_administrator: isAdministrator }) {
  getElement("problem-count").textContent = problems.length ? formatCount(problems.length) : "none";
  renderExpandableList("problems", problems, MAX_LIST_LENGTH, ({ description, remedy }) =>
    createElement("li", "", ...formatCommands(description),
      createElement("div", "remedy", remedy.includes("`") && !isAdministrator ? "For an administrator: " : "", ...formatCommands(remedy))));
}

function renderActivities({ activities = [] }) {
  getElement("activities").parentElement.hidden = activities.length === 0;
  renderExpandableList("activities", activities, MAX_LIST_LENGTH, (description) => createElement("li", "", ...formatCommands(description)));
}

function renderControlPlane({ controllers, warnings = [], events = [] }) {
  renderList("controller-warnings", warnings, ({ description, remedy }) => createElement("li", "muted", description, " ", ...formatCommands(remedy)));
  const conditions = sortByName(controllers).map(({ name, address, problem, is_leader: isLeader }) => ({ name: name || address, problem, isLeader }));
  renderList("controllers", conditions, ({ name, problem, isLeader }) =>
    createElement("li", "", createElement("span", `label ${problem ? "red" : "green"}`, name), " ", ...formatCommands(problem || (isLeader ? "leader" : "follower"))));
  renderList("events", events.toReversed(), ({ time_ms: time, kind, count, description = "" }) =>
    createElement("li", "",
      createElement("span", "muted", formatTime(time)),
      createElement("span", `label ${EVENT_TONES[kind] ?? "blue"}`, kind.replace("_", " "), count > 1 ? createElement("span", "muted", ` ×\u00a0${formatCount(count)}`) : ""),
      createElement("span", "", description)));
}

function renderGateways({ gateways = [], are_gateways_unknown: isUnknown }) {
  getElement("gateways").parentElement.hidden = gateways.length === 0 && !isUnknown;
  getElement("gateway-count").textContent = isUnknown ? "unknown without a leader" : `${formatCount(gateways.length)} connected`;
  renderExpandableList("gateways", sortByName(gateways).map(({ name, host }) => ({ name, host })), MAX_GATEWAY_COUNT, ({ name, host }) =>
    createElement("li", "", createElement("span", "label green", name), " ", host));
}

// Takes one node of each rack in turn, because the whole rack of the serving node may have failed.
function listOtherNodes({ nodes = [], served_by: servingName }) {
  const candidates = sortByName(nodes).filter((node) => isNodeUp(node) && node.name !== servingName && /^https?:\/\//.test(node.url));
  const ranked = [...Map.groupBy(candidates, (node) => node.rack).values()].flatMap((members) => members.map(({ name, url }, rank) => ({ name, url, rank })));
  return ranked.toSorted((left, right) => left.rank - right.rank).slice(0, MAX_NODE_LINK_COUNT);
}

function renderError(message) {
  if (message) renderHealth("unknown", "");
  getElement("error").hidden = !message;
  const text = `${message} The figures below are outdated. Retrying; every node serves this page.`;
  renderList("error", [text, ...listOtherNodes(lastSummary ?? {})], (item) =>
    item.url ? Object.assign(createElement("a", "", item.name), { href: `${item.url}/_syncset/ui` }) : item);
  document.querySelector("main").classList.toggle("stale", Boolean(message));
}

function renderSummary(summary) {
  renderChart("writes", formatCount);
  renderChart("errors", formatCount);
  renderChart("reads", formatCount);
  renderChart("p99", formatMilliseconds);
  renderRacks(summary.nodes ?? []);
  renderShards(summary);
  renderProblems(summary);
  renderActivities(summary);
  renderControlPlane(summary);
  renderGateways(summary);
  getElement("source").textContent = `cluster ${summary.cluster_id}, as seen by ${summary.served_by}`;
}

async function pollSummary() {
  const startTime = performance.now();
  const overdueTimer = setTimeout(() => renderError("This node does not answer."), OVERDUE_RESPONSE_MS);
  try {
    // location.origin omits credentials in the page's URL, which fetch refuses.
    const response = await fetch(`${location.origin}/_syncset/ui/summary`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const summary = await response.json();
    if (!response.ok) throw new Error(summary.error.reason);
    addSample(summary);
    lastSummary = summary;
    renderSummary(summary);
    renderHealth(summary.health, summary.headline);
    renderError("");
  } catch (error) {
    renderError(`Cannot load the status (${error.message}).`);
  }
  clearTimeout(overdueTimer);
  setTimeout(pollSummary, startTime + POLL_INTERVAL_MS - performance.now());
}

pollSummary();
