import assert from "node:assert/strict";
import { test } from "node:test";
import { hydrateRoot } from "react-dom/client";
import { renderToString } from "react-dom/server";
import { type Client, sql } from "../src/index.js";
import { type Preloaded, usePreloadedQuery } from "../src/preloaded.js";
import { FanlightProvider } from "../src/react.js";
import { end, fakeWorld, reset } from "./fake.js";
import { type Job, mount, window } from "./page.js";

const list = (status: string) => sql<Job>`SELECT id, title FROM jobs WHERE status = ${status}`;
const statuses = ["open", "done"];
const columns = [{ name: "title", type: "text" }];

function List({ status, from }: { status: string; from: Preloaded }) {
  const { state, rows } = usePreloadedQuery(list(status), from);
  return <p>{`${state}[${rows.map((job) => job.title)}]`}</p>;
}

function preloaded(user = "") {
  const results = statuses.map((status) => ({ sql: list(status).sql, params: [status], columns, rows: [[status]] }));
  return { position: "0/1", user, results };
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

test("a client never shows what was preloaded for another user", (t) => {
  const world = fakeWorld(t);
  for (const [user, claims, want] of [
    ["zoë", { sub: "zoë" }, "stale[open]"],
    ["zoë", { sub: "bob" }, "loading[]"],
    ["zoë", { role: "anon" }, "loading[]"],
    ["", { sub: "bob" }, "stale[open]"],
  ] as const) {
    const client = world.client();
    client.setToken(`e30.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.e30`);
    const { page, render } = mount(t, client);
    render(<List status="open" from={preloaded(user)} />);
    assert.equal(page.textContent, want);
  }
});
