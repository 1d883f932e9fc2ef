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

function lists() {
  const results = statuses.map((status) => ({ sql: list(status).sql, params: [status], columns, rows: [[status]] }));
  const from = { position: "0/1", results };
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
