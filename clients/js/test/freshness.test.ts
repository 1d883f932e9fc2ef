import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Writer } from "../src/bytes.js";
import { sql } from "../src/index.js";
import { busyFlag } from "../src/records.js";
import { fakeWorld, insert, reset } from "./fake.js";

const query = sql<{ id: bigint; title: string }>`SELECT id, title FROM jobs`;

test("a first result that took 5 s to arrive is not given as live", async (t) => {
  const world = fakeWorld(t);
  const subscription = world.client().subscribe(query);
  const states: string[] = [];
  subscription.onChange(({ state }) => states.push(state));
  const ready = subscription.ready();
  const node = await world.connect();

  const batch = new Writer().byte(3).fixed64(7n).byte(1).byte(0).uint(1).int(0);
  reset(node.ids[0]!, ["1", "a"])(batch);
  const { bytes } = batch.byte(0).byte(2).uint(0).int(0).uint(Math.ceil(performance.now()));
  for (let part = 0; part < 5; part++) {
    node.onmessage({ data: Uint8Array.of(1, bytes[part]!).buffer });
    await world.pass(1000);
  }
  node.onmessage({ data: Uint8Array.of(0, ...bytes.subarray(5)).buffer });
  assert.deepEqual([(await ready).state, states], ["stale", ["stale"]]);
});

test("a result turns stale although the client went offline in its first listener", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const subscription = client.subscribe(query);
  subscription.onChange(() => client.disconnect());
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  await world.pass(10_000);
  assert.deepEqual([subscription.result.rows.length, subscription.result.state], [1, "stale"]);
});

test("a step that comes before a late timer is announced as stale", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  client.subscribe(query);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  const kinds: string[] = [];
  client.onEvent((event) => kinds.push(event.kind));
  world.sleep(3000);
  node.step(insert(node.ids[0]!, 0, ["2", "b"]));
  assert.deepEqual(kinds.slice(0, 2), ["stale", "step"]);
});

test("a listener behind a slow one is not given an old result as live", async (t) => {
  const world = fakeWorld(t);
  const subscription = world.client().subscribe(query);
  const states: string[] = [];
  subscription.onChange(() => world.sleep(3000));
  subscription.onChange(({ state }) => states.push(state));
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  assert.deepEqual([...new Set(states)], ["stale"]);
});

test("a listener that is slow over the event live hears the mark next", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  client.subscribe(query);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  await world.pass(2000);
  const kinds: string[] = [];
  client.onEvent(({ kind }) => {
    kinds.push(kind);
    if (kind === "live") world.sleep(3000);
  });
  node.step(insert(node.ids[0]!, 0, ["2", "b"]));
  assert.deepEqual(kinds, ["step", "live", "stale"]);
});

test("a silent node is asked for progress once, and its results are marked a quarter second early", async (t) => {
  const world = fakeWorld(t);
  const subscription = world.client().subscribe(query);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  const states: string[] = [];
  subscription.onChange(({ state }) => states.push(state));
  const awaits = () => node.requests.filter((name) => name === "await").length;
  await world.pass(1490);
  assert.equal(awaits(), 0);
  await world.pass(250);
  assert.deepEqual([awaits(), states], [1, []]);
  await world.pass(10);
  assert.deepEqual([awaits(), states], [1, ["stale"]]);
});

test("a busy node is left alone for 4 s, its results are marked on time, and it is left once it is silent", async (t) => {
  const world = fakeWorld(t);
  const subscription = world.client().subscribe(query);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  const states: string[] = [];
  subscription.onChange(({ state }) => states.push(state));
  node.standing |= busyFlag;
  await world.pass(1450);
  node.pong();
  const asked = node.requests.length;
  await world.pass(300);
  assert.deepEqual(states, ["stale"]);
  await world.pass(3650);
  assert.equal(node.requests.length, asked);
  await world.pass(100);
  assert.deepEqual(node.requests.slice(asked), ["ping"]);
  await world.pass(2500);
  assert.ok(world.sockets.length > 1);
});

test("on a slow link, progress is asked for a round trip sooner, and again if none comes", async (t) => {
  const world = fakeWorld(t);
  world.client().subscribe(query);
  await world.pass(10);
  const node = world.sockets[0]!;
  node.onopen();
  await world.pass(600);
  node.pong();
  node.acceptToken();
  // The client must take this for 600 ms old, since the node may have read its clock as the ping left.
  node.step(reset(node.ids[0]!, ["1", "a"]));
  const awaits: number[] = [];
  for (const ms of [290, 20, 480, 20]) {
    await world.pass(ms);
    awaits.push(node.requests.filter((name) => name === "await").length);
  }
  assert.deepEqual(awaits, [0, 1, 1, 2]);
});

/** Gives a function that hides the page, whose ordinary timers from then on wait for a whole second. */
function hideablePage(t: TestContext): () => void {
  const punctual = setTimeout;
  const document = { hidden: false };
  const page = new EventTarget();
  const globals = {
    document,
    addEventListener: page.addEventListener.bind(page),
    removeEventListener: page.removeEventListener.bind(page),
  };
  Object.assign(globalThis, globals, {
    setTimeout: (run: () => void, ms = 0) =>
      punctual(() => (document.hidden ? punctual(run, 999 - ((performance.now() + 999) % 1000)) : run()), ms),
  });
  t.after(() => {
    for (const name of Object.keys(globals)) Reflect.deleteProperty(globalThis, name);
  });
  return () => {
    document.hidden = true;
    page.dispatchEvent(new Event("visibilitychange"));
  };
}

for (const waits of [true, false]) {
  for (const offline of [false, true]) {
    test(`a hidden page's listeners hear of a mark within 2 s (waitAsync: ${waits}, offline: ${offline})`, async (t) => {
      const world = fakeWorld(t);
      const hide = hideablePage(t);
      if (!waits) Object.assign(Atomics, { waitAsync: undefined });
      const client = world.client();
      const subscription = client.subscribe(query);
      await world.pass(300);
      const node = await world.connect();
      node.step(reset(node.ids[0]!, ["1", "a"]));
      if (offline) client.disconnect();
      hide();
      const states: string[] = [];
      subscription.onChange(({ state }) => states.push(state));
      await world.pass(waits ? 1740 : 740);
      assert.equal(subscription.result.state, "live");
      await world.pass(waits ? 10 : 1010);
      assert.deepEqual(states, ["stale"]);
    });
  }
}

test("waitFor does not resolve while a result that a stale item named lacks the write", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const subscription = client.subscribe(query);
  const node = await world.connect();
  const id = node.ids[0]!;
  node.step(reset(id, ["1", "old"]));
  let seen: string | undefined;
  void client.waitFor("0/3").then(() => {
    seen = subscription.result.rows[0]?.title;
  });
  node.step((out) => out.byte(4).uint(id));
  node.step(); // The write is at 0/3.
  await world.pass(100);
  node.step(reset(id, ["1", "new"]));
  await world.pass(100);
  assert.equal(seen, "new");
});

test("waitFor resolves when the result that held it up is closed", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const subscription = client.subscribe(query);
  const node = await world.connect();
  node.step(reset(node.ids[0]!));
  node.step((out) => out.byte(4).uint(node.ids[0]!));
  let resolved = false;
  void client.waitFor("0/2").then(() => {
    resolved = true;
  });
  node.step();
  await world.pass(10);
  assert.equal(resolved, false);
  subscription.close();
  await world.pass(10);
  assert.equal(resolved, true);
});
