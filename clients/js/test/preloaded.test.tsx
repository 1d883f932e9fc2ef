import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { sql as expression } from "drizzle-orm";
import { pgTable, QueryBuilder, text } from "drizzle-orm/pg-core";
import { hydrateRoot } from "react-dom/client";
import { renderToString } from "react-dom/server";
import { type Client, type Query, sql } from "../src/index.js";
import { offlineStorage } from "../src/offline/index.js";
import { type Preloaded, usePreloadedPages, usePreloadedQuery } from "../src/preloaded.js";
import { FanlightProvider, type Page } from "../src/react.js";
import { firstPage, preload } from "../src/server.js";
import { end, fakeWorld, jwt, reset, tokenOf } from "./fake.js";
import { type Job, mount, window } from "./page.js";

const list = (status: string) => sql<Job>`SELECT id, title FROM jobs WHERE status = ${status}`;
const statuses = ["open", "done"];
const columns = [{ name: "title", type: "text" }];

function List({ status, from }: { status: string; from: Preloaded }) {
  const { state, rows } = usePreloadedQuery(list(status), from);
  return <p>{`${state}[${rows.map((job) => job.title)}]`}</p>;
}

function preloaded() {
  const results = statuses.map((status) => ({ sql: list(status).sql, params: [status], columns, rows: [[status]] }));
  return { position: "0/1", owner: "public", results };
}

function lists() {
  const from = preloaded();
  return statuses.map((status) => <List key={status} status={status} from={from} />);
}

test("preloaded rows hydrate, give way to live ones together, and never come back", async (t) => {
  const world = fakeWorld(t);
  const app = (client: Client) => <FanlightProvider client={client}>{lists()}</FanlightProvider>;
  const page = window.document.createElement("div");
  page.innerHTML = renderToString(app(world.client()));
  assert.equal(page.textContent, "stale[open]stale[done]");
  const errors: unknown[] = [];
  const root = hydrateRoot(page as never, app(world.client()), { onRecoverableError: (error) => errors.push(error) });
  t.after(() => root.unmount());
  while (world.sockets.length === 0) await world.pass(10);
  const node = await world.connect();
  for (const [item, want] of [
    [reset(node.ids[0]!, ["1", "a"]), "stale[open]stale[done]"],
    [reset(node.ids[1]!), "live[a]live[]"],
    [end(node.ids[0]!, "55006", 5000), "loading[]live[]"],
  ] as const) {
    node.step(item);
    await world.pass(100);
    assert.equal(page.textContent, want);
  }
  assert.deepEqual([errors, world.sockets.length], [[], 1]);
});

const pageOf = ({ limit }: Page<Job>) => sql<Job>`SELECT id, title FROM jobs LIMIT ${limit}`;

function Endless({ from }: { from: Preloaded }) {
  const { state, rows, hasMore } = usePreloadedPages(pageOf, from, { size: 2 });
  return `${state}[${rows.map((job) => job.title)}]${hasMore}`;
}

test("a list's first page is in the server's HTML, and gives way to the live one", async (t) => {
  const { sql: text } = firstPage(pageOf, { size: 2 }) as { sql: string };
  const results = [{ sql: text, params: ["3"], columns, rows: [["a"], ["b"], ["c"]] }];
  const from = { position: "0/1", owner: "public", results };
  const world = fakeWorld(t);
  const app = (
    <FanlightProvider client={world.client()}>
      <Endless from={from} />
    </FanlightProvider>
  );
  assert.equal(renderToString(app), "stale[a,b]true");
  const { page, render } = mount(t, world.client());
  render(<Endless from={from} />);
  const node = await world.connect();
  assert.equal(page.textContent, "stale[a,b]true");
  node.step(reset(node.ids[0]!, ["1", "z"]));
  await world.pass(100);
  assert.equal(page.textContent, "live[z]false");
});

test("an error or another client ends preloaded rows at once", async (t) => {
  const world = fakeWorld(t);
  const { page, render } = mount(t, world.client());
  const children = lists();
  render(children);
  const node = await world.connect();
  node.step(end(node.ids[0]!, "42501"));
  await world.pass(40);
  assert.equal(page.textContent, "error[]stale[done]");
  render(children, world.client());
  assert.equal(page.textContent, "loading[]loading[]");
});

function Parsed({ shown }: { shown: string[] }) {
  // As from JSON.parse, each render has another object.
  const { state } = usePreloadedQuery(list("open"), preloaded());
  if (shown.push(state) > 50) throw new Error("it renders without end");
  return null;
}

test("a preload that comes after the live rows never replaces them", async (t) => {
  const world = fakeWorld(t);
  const { render } = mount(t, world.client());
  const shown: string[] = [];
  render(<Parsed shown={shown} />);
  const node = await world.connect();
  node.step(reset(node.ids[0]!));
  await world.pass(100);
  assert.equal(shown.splice(0).at(-1), "live");
  render(<Parsed shown={shown} />);
  assert.deepEqual([...new Set(shown)], ["live"]);
});

/** What `preload` makes of a node's answer. */
function fetched(
  t: TestContext,
  token: string,
  query: Query = list("open"),
  place = { position: "0/1", history: "7" },
) {
  t.mock.method(globalThis, "fetch", async () => ({
    ok: true,
    json: async () => ({ ...place, results: [{ columns, rows: [["open"]] }] }),
  }));
  return preload([query], { url: "ws://a", token });
}

test("a client never shows what was preloaded for other claims, nor before it knows its own", async (t) => {
  const world = fakeWorld(t);
  const anon = jwt('{"role":"anon"}');
  for (const [theirs, token, want] of [
    [tokenOf("zoë"), tokenOf("zoë", { exp: 1 }), "stale[open]"],
    [tokenOf("zoë"), tokenOf("bob"), "loading[]"],
    [tokenOf("zoë"), anon, "loading[]"],
    [tokenOf("zoë"), () => new Promise<string>(() => {}), "loading[]"],
    [tokenOf("zoë", { org: 1 }), tokenOf("zoë", { org: 2 }), "loading[]"],
    [jwt('{"role":"anon","org":1}'), anon, "loading[]"],
    [jwt('{"role":"staff"}'), anon, "loading[]"],
    [anon, tokenOf("bob"), "stale[open]"],
  ] as const) {
    const { page, render } = mount(t, world.client({ token }));
    render(<List status="open" from={await fetched(t, theirs)} />);
    assert.equal(page.textContent, want);
  }
});

test("a hydrated page keeps its rows until a token says that they are another's", async (t) => {
  const world = fakeWorld(t);
  const from = await fetched(t, tokenOf("ann"));
  const [server, client] = [0, 1].map(() => world.client({ token: () => new Promise(() => {}) }));
  const app = (client: Client) => (
    <FanlightProvider client={client}>
      <List status="open" from={from} />
    </FanlightProvider>
  );
  const page = window.document.createElement("div");
  page.innerHTML = renderToString(app(server!));
  const root = hydrateRoot(page as never, app(client!));
  t.after(() => root.unmount());
  while (!client!.connection.running) await world.pass(10);
  await world.pass(100);
  assert.equal(page.textContent, "stale[open]");
  client!.setToken(tokenOf("bob"));
  await world.pass(10);
  assert.equal(page.textContent, "loading[]");
});

test("saved rows replace preloaded ones only if they are later", async (t) => {
  const world = fakeWorld(t);
  const disk = new Map<string, string>();
  const storage = offlineStorage({
    store: {
      getItem: (key) => disk.get(key),
      setItem: (key, value) => disk.set(key, value),
      removeItem: (key) => disk.delete(key),
      getAllKeys: () => [...disk.keys()],
    },
  });
  const token = tokenOf("ann");
  const earlier = world.client({ token, storage });
  earlier.subscribe(list("open"));
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "saved"]));
  node.step();
  earlier.close();
  for (const [history, position, want] of [
    ["7", "0/3", "stale[open]"],
    ["7", "0/1", "stale[saved]"],
    ["8", "0/1", "stale[open]"],
  ] as const) {
    const { page, render } = mount(t, world.client({ token, storage }));
    const from = await fetched(t, token, list("open"), { history, position });
    render(["open", "never saved"].map((status) => <List key={status} status={status} from={from} />));
    await world.pass(2100);
    assert.equal(page.textContent, `${want}loading[]`);
    render(<List status="open" from={{ ...from }} />);
    await world.pass(100);
    assert.equal(page.textContent, want);
  }
});

const State = ({ query, from }: { query: Query; from: Preloaded }) => usePreloadedQuery(query, from).state;

for (const [type, browserZone, state] of [
  ["timestamp with time zone", "Europe/Berlin", "stale"],
  ["date", "Europe/Berlin", "loading"],
  ["date", "UTC", "stale"],
]) {
  test(`a preload with a Date shows where it means the same: ${type}, ${browserZone}`, async (t) => {
    const world = fakeWorld(t);
    const zone = process.env.TZ;
    t.after(() => (zone ? Object.assign(process.env, { TZ: zone }) : delete process.env.TZ));
    const jobs = pgTable("jobs", { title: text() });
    const due = new QueryBuilder()
      .select()
      .from(jobs)
      .where(expression`${expression.identifier(type!)} < ${new Date(1e12)}`);
    process.env.TZ = "UTC";
    t.mock.method(globalThis, "fetch", async (_: URL, { body }: { body: string }) =>
      body.includes("2001-09-09")
        ? Response.json({ position: "0/1", history: "7", results: [{ columns, rows: [["open"]] }] })
        : Response.json({ code: "22007", message: `invalid input syntax for type ${type}: "?"` }, { status: 400 }),
    );
    const from = await preload([due], { url: "ws://a", token: tokenOf("ann") });
    process.env.TZ = browserZone;
    const { page, render } = mount(t, world.client({ token: tokenOf("ann") }));
    render(<State query={due} from={from} />);
    assert.equal(page.textContent, state);
  });
}

test("an old preload does not hide later rows that Drizzle has converted", async (t) => {
  const world = fakeWorld(t);
  const token = tokenOf("ann");
  const loud = new QueryBuilder().select({ id: expression`id`.mapWith(String) }).from(expression`jobs`);
  const from = await fetched(t, token, loud);
  const client = world.client({ token });
  const { page, render } = mount(t, client);
  render(<Count key="first" query={loud} from={{ ...from }} />);
  const node = await world.connect();
  node.step();
  node.step(reset(node.ids[0]!, ["1", "a"], ["2", "b"]));
  client.disconnect();
  await world.pass(2000);
  render(<Count key="second" query={loud} from={from} />);
  assert.equal(page.textContent, "2");
});

const Count = ({ query, from }: { query: Query; from: Preloaded }) => usePreloadedQuery(query, from).rows.length;

test("a preload from before a write that the client has waited for is not shown", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const waited = client.waitFor("0/2");
  const node = await world.connect();
  await world.pass(10);
  node.step();
  node.step();
  await waited;
  const { page, render } = mount(t, client);
  render(lists());
  await world.pass(100);
  assert.equal(page.textContent, "loading[]loading[]");
});

test("live rows of a node that is behind a preload wait until it is not", async (t) => {
  const world = fakeWorld(t);
  const token = tokenOf("ann");
  const { page, render } = mount(t, world.client({ token }));
  render(<List status="open" from={await fetched(t, token, list("open"), { history: "7", position: "0/2" })} />);
  await world.pass(10);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "older"]));
  await world.pass(100);
  assert.equal(page.textContent, "stale[open]");
  node.step(reset(node.ids[0]!, ["1", "newer"]));
  for (let task = 0; task < 2000 && page.textContent === "stale[open]"; task++) await new Promise(setImmediate);
  assert.equal(page.textContent, "live[newer]");
});
