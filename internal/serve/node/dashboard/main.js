/** @import { Cluster, Node, Query, Table } from "./cluster" */
/** @import { Column } from "./dom.js" */
import { drawChart } from "./chart.js";
import { byId, element, fill, fillTable } from "./dom.js";
import { age, count, counted, measured, share, short, size, span } from "./format.js";

const refreshMs = 2000;
const timeoutMs = 8000;

/**
 * A column that a node which is down has nothing for.
 * @param {string} title
 * @param {(node: Node) => string} cell
 * @returns {Column<Node>}
 */
function figure(title, cell) {
  return { title, cell: (node) => (node.state === "down" ? "–" : cell(node)) };
}

/** @param {Node} node */
function linkTo({ address, admin }) {
  return admin ? Object.assign(element("a", "", address), { href: admin, title: "This node's dashboard" }) : address;
}

/** @type {Column<Node>[]} */
const nodeColumns = [
  { title: "Node", className: "name", cell: linkTo },
  { title: "State", className: "words", cell: (n) => element("span", `badge ${n.state}`, n.state) },
  {
    title: "Role",
    className: "words",
    cell: (n) => (n.role === "reader" ? element("b", "", n.role) : (n.role ?? "–")),
  },
  figure("Lag", (n) => measured(n.lag_ms)),
  figure("Delay p99", (n) => measured(n.p99_ms)),
  figure("Connections", (n) => count(n.connections)),
  figure("Subscriptions", (n) => count(n.subscriptions)),
  figure("Windows", (n) => count(n.windows)),
  figure("Children", (n) => count(n.child_windows)),
  figure("Deliveries/s", (n) => count(n.deliveries_per_s)),
  figure("Pool", (n) => count(n.db_connections)),
  figure("Up", (n) => age(n.uptime_s)),
  figure("Version", (n) => n.version ?? ""),
  { title: "Clients at", className: "name", cell: (n) => n.url ?? "–" },
];

/** @type {Column<Node>[]} */
const resourceColumns = [
  { title: "Node", className: "name", cell: linkTo },
  figure("Cores", (n) => n.cores.toFixed(2)),
  figure("Memory", (n) => size(n.memory_bytes)),
  figure("Disk reads/s", (n) => count(n.disk_reads_per_s)),
  figure("Each read", (n) => measured(n.disk_read_ms)),
  figure("Log", (n) => size(n.log_bytes)),
];

/** @type {Column<Table>[]} */
const tableColumns = [
  { title: "Table", className: "name", cell: (t) => t.name },
  { title: "Rows", cell: (t) => count(t.rows) },
  { title: "Size", cell: (t) => size(t.bytes) },
  { title: "In memory", cell: (t) => size(t.memory_bytes) },
  { title: "Held", className: "words", cell: (t) => (t.partial ? "in part" : "whole") },
];

/** @param {Query} query */
function cores(query) {
  return query.open_cores + query.commit_cores;
}

/**
 * @param {Query[]} queries
 * @returns {Column<Query>[]}
 */
function queryColumns(queries) {
  const most = Math.max(...queries.map(cores));
  const bar = (/** @type {Query} */ q) =>
    Object.assign(element("meter", ""), { value: most > 0 ? cores(q) / most : 0 });
  return [
    {
      title: "Query",
      className: "sql",
      cell: (q) => Object.assign(element("span", "", q.sql), { tabIndex: 0, title: "Click for all of it" }),
    },
    { title: "CPU, ms/s", className: "words", cell: (q) => element("span", "", bar(q), count(1000 * cores(q))) },
    { title: "On first results", cell: (q) => share(q.open_cores, cores(q)) },
    { title: "Rows/s", cell: (q) => count(q.rows_per_s) },
    { title: "Memory", cell: (q) => size(q.bytes) },
    { title: "Subscriptions", cell: (q) => count(q.subscriptions) },
    { title: "New/s", cell: (q) => count(q.opens_per_s) },
    { title: "Deliveries/s", cell: (q) => count(q.deliveries_per_s) },
  ];
}

/**
 * @param {string} title
 * @param {string} value
 * @param {string} detail
 */
function tile(title, value, detail) {
  return element("div", "", element("dt", "", title), element("dd", "figure", value), element("dd", "quiet", detail));
}

/**
 * @param {string} verdict
 * @param {string} state
 * @param {string[]} problems
 */
function drawVerdict(verdict, state, problems) {
  const badge = byId("verdict");
  badge.className = `badge ${state}`;
  if (badge.textContent !== verdict) badge.textContent = verdict; // A screen reader announces each change.
  fill("problems", ...problems.map((problem) => element("li", "", problem)));
}

/** @param {Cluster} c */
function draw(c) {
  const ready = c.nodes.filter((n) => n.state === "ready").length;
  const state = c.problems.length === 0 ? "ready" : ready > 0 ? "behind" : "down";
  drawVerdict(`${ready} of ${counted(c.nodes.length, "node")} ready`, state, c.problems);
  fill("asked", `as seen from ${c.asked}`);
  fill(
    "tiles",
    tile("Delay p99", measured(c.p99_ms), `p50 ${measured(c.p50_ms)}, clients' lag ${measured(c.lag_ms)}`),
    tile("Subscriptions", count(c.subscriptions), `on ${counted(c.connections, "connection")}`),
    tile("Windows", count(c.windows), `${share(c.child_windows, c.windows)} are children`),
    tile("Commits/s", c.reader ? count(c.commits_per_s) : "–", c.reader ? `read by ${c.reader}` : "no reader"),
    tile("Unconfirmed log", c.reader ? size(c.unconfirmed_bytes) : "–", c.reader ? `up to ${c.position}` : "no reader"),
    tile("Pool", `${c.db_connections} of 8`, "database connections"),
  );
  const gaps = (/** @type {"p50_ms" | "p99_ms" | "lag_ms"} */ name) => c.timeline.map((p) => p[name] || null);
  drawChart(
    "delay",
    [
      { name: "p99", colour: "first", values: gaps("p99_ms") },
      { name: "p50", colour: "second", values: gaps("p50_ms") },
    ],
    c.period_s,
    span,
  );
  drawChart("lag", [{ name: "at most", colour: "first", values: gaps("lag_ms") }], c.period_s, span);
  drawChart(
    "deliveries",
    [{ name: "now", colour: "second", values: c.timeline.map((p) => p.deliveries_per_s) }],
    c.period_s,
    short,
  );
  fillTable("nodes", nodeColumns, c.nodes, (n) => n.address, "");
  fillTable("resources", resourceColumns, c.nodes, (n) => n.address, "");
  fillTable("tables", tableColumns, c.tables ?? [], (t) => t.name, "No table has rows.");
  fillTable("queries", queryColumns(c.queries), c.queries, (q) => q.sql, "Nobody is subscribed.");
}

/** @returns {Promise<Cluster>} */
async function fetchCluster() {
  // A relative URL would inherit a password in the page's, which fetch refuses.
  const url = new URL("cluster", location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  return response.json();
}

/** @type {Cluster | undefined} */
let latest;

async function refresh() {
  latest = await fetchCluster().catch((/** @type {Error} */ error) => {
    drawVerdict("No answer", "down", [
      `This node does not answer (${error.message}). The figures are old. Any other node has the same page.`,
    ]);
    return undefined;
  });
  document.body.classList.toggle("outdated", !latest);
  if (latest) draw(latest);
}

addEventListener("resize", () => latest && draw(latest));
for (let first = true; ; first = false) {
  if (first || !document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, refreshMs));
}
