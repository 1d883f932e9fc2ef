import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { createClient } from "../src/worker/index.js";
import { fakeWorld, move, reset, tokenOf } from "./fake.js";

function worker(t: TestContext) {
  const world = fakeWorld(t);
  const client = createClient({ url: "ws://a", token: "token", WebSocket: world.WebSocket });
  t.after(() => client.close());
  return { world, client };
}

test("a slow loop pauses its connection and misses nothing, and an idle one gets cursors", async (t) => {
  const world = fakeWorld(t);
  const client = createClient({ url: "ws://a", token: "token", WebSocket: world.WebSocket });
  const changes = client.changes({ sql: "q" });
  const first = changes.next();
  let node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "0"]));
  const initial = (await first).value!;
  const { cursor } = initial;
  let sent = 0;
  const padding = " ".repeat(1 << 20);
  while (!node.closed && sent < 1000) node.step(move(node.ids[0]!, 0, 0, `${++sent}${padding}`));
  assert.equal(sent, 64);
  for (let i = 1; i <= sent; i++) assert.equal(Number((await changes.next()).value!.changed[0]!.after.title), i);
  assert.equal(initial.cursor, cursor);
  node = await world.connect();
  assert.deepEqual([world.sockets.length, node.cursor], [2, "cursor"]);
  for (let second = 0; second < 11; second++) {
    await world.pass(1000);
    node.step();
  }
  assert.deepEqual((await changes.next()).value!.changed, []);
  const last = changes.next();
  client.close();
  await assert.rejects(last, { code: "08003" });
});

test("an edit that gives a row another key is a removal and an addition", async (t) => {
  const { world, client } = worker(t);
  const changes = client.changes({ sql: "q" }, { key: ["title"] });
  void changes.next();
  let node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  node.step(move(node.ids[0]!, 0, 0, "b"));
  const { added, changed, removed } = (await changes.next()).value!;
  assert.deepEqual([added, changed, removed], [[{ id: 1n, title: "b" }], [], [{ id: 1n, title: "a" }]]);
  const misspelt = client.changes({ sql: "q" }, { key: ["titel"] }).next();
  node = await world.connect();
  node.step(reset(node.ids[0]!));
  await assert.rejects(misspelt, /titel is not a column/);
});

test("a long replay that comes before the loop has a turn is taken whole, on one connection", async (t) => {
  const { world, client } = worker(t);
  const changes = client.changes({ sql: "q" });
  const first = changes.next();
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "0"]));
  for (let i = 1; i <= 20_000; i++) node.step(move(node.ids[0]!, 0, 0, `${i}`));
  assert.deepEqual([node.closed, (await first).value!.rows], [false, [{ id: 1n, title: "0" }]]);
  for (let i = 1; i <= 20_000; i++) assert.equal((await changes.next()).value!.rows[0]!.title, `${i}`);
});

test("a loop hears that its token expired, though a new one has come meanwhile", async (t) => {
  const { world, client } = worker(t);
  const changes = client.changes({ sql: "q" });
  const first = changes.next();
  let node = await world.connect();
  node.step(reset(node.ids[0]!));
  await first;
  node.refuse("28000");
  client.setToken("a later token");
  node = await world.connect();
  node.step(reset(node.ids[0]!));
  await assert.rejects(changes.next(), { code: "28000" });
});

test("a slow loop finds at most one item without changes ahead of a transaction", async (t) => {
  const { world, client } = worker(t);
  const changes = client.changes({ sql: "q" });
  const first = changes.next();
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "old"]));
  await first;
  for (let second = 0; second < 45; second++) {
    await world.pass(1000);
    node.step();
  }
  node.step(move(node.ids[0]!, 0, 0, "new"));
  assert.deepEqual((await changes.next()).value!.changed, []);
  assert.equal((await changes.next()).value!.changed[0]?.after.title, "new");
});

test("a new loop begins with the token that was set", async (t) => {
  const world = fakeWorld(t);
  const token = t.mock.fn(() => tokenOf("ann"));
  const client = createClient({ url: "ws://a", token, WebSocket: world.WebSocket });
  t.after(() => client.close());
  client.setToken(tokenOf("bob"));
  const first = client.changes({ sql: "q" }).next();
  const node = await world.connect();
  node.step(reset(node.ids[0]!));
  await first;
  assert.equal(token.mock.callCount(), 0);
});
