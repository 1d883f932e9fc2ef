// What only this client must cope with. The tests that all clients share are in clients/conformance.

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { type ClientOptions, createClient, sql } from "../src/index.js";
import { end, fakeWorld, insert, reset } from "./fake.js";

const query = sql`SELECT id, title FROM jobs`;

test("bad options fail at once", () => {
  const bad: [Partial<ClientOptions>, RegExp][] = [
    [{ token: "t" }, /no URL/],
    [{ url: "http://localhost:7400", token: "t" }, /not a node's URL/],
    [{ url: ["ws://a", "localhost:7400"], token: "t" }, /localhost:7400 is not/],
    [{ url: "ws://a" }, /no token/],
  ];
  for (const [options, message] of bad) assert.throws(() => createClient(options as ClientOptions), message);
});

test("it connects at its first use, and leaves nothing running after close", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  await world.pass(100);
  assert.equal(world.sockets.length, 0);
  const jobs = client.subscribe(query);
  const waiting = client.waitFor("0/10");
  const node = await world.connect();
  client.close();
  for (const ended of [waiting, jobs.ready(), client.subscribe(query).ready()]) {
    await assert.rejects(ended, { code: "08003" });
  }
  await world.pass(5000);
  assert.deepEqual([node.closed, world.sockets.length], [true, 1]);
});

test("a result that waits for a node says why after 3 seconds, and recovers by itself", async (t) => {
  const world = fakeWorld(t);
  const jobs = world.client().subscribe(query);
  const seen: string[] = [];
  jobs.onChange(({ state, error }) => seen.push(`${state} ${error?.message}`));
  let attempts = 0;
  const nextAttempt = async () => {
    while (world.sockets.length === attempts) await world.pass(10);
    return world.sockets[attempts++]!;
  };
  const failUntil = async (time: number) => {
    while (performance.now() < time) (await nextAttempt()).onclose();
  };
  const start = performance.now();
  await failUntil(start + 500);
  assert.deepEqual(seen, []);
  await failUntil(start + 10_000);
  assert.deepEqual(seen.splice(0), ["loading still trying to connect: the connection to ws://a failed"]);

  const ready = jobs.ready();
  const node = (await nextAttempt()).accept();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  assert.equal((await ready).rows.length, 1);
  assert.deepEqual([seen[0], seen.at(-1)], ["loading undefined", "live undefined"]);
});

test("after sleep it is stale at once, and resumes with a new token", async (t) => {
  const world = fakeWorld(t);
  let tokens = 0;
  const client = world.client({ token: () => `token ${++tokens}` });
  const jobs = client.subscribe(query);
  const before = await world.connect(600_000);
  const id = before.ids[0]!;
  before.step(reset(id, ["1", "a"]));
  assert.equal(jobs.result.state, "live");

  world.sleep(3_600_000);
  assert.equal(jobs.result.state, "stale");
  client.reconnect();
  const after = await world.connect();
  assert.deepEqual([before.closed, after.token, after.requests], [true, "token 2", ["ping", "hello", "resume"]]);
  after.step(insert(id, 0, ["2", "b"]));
  assert.deepEqual([jobs.result.state, jobs.result.rows.length], ["live", 2]);
});

test("it resumes with a cursor that a node has renewed", async (t) => {
  const world = fakeWorld(t);
  world.client().subscribe(query);
  const first = await world.connect();
  const id = first.ids[0]!;
  first.step(reset(id, ["1", "a"]));
  first.renew(id, "renewed");
  first.renew(id + 1, "of a closed subscription");
  first.onclose();
  while (world.sockets.length === 1) await world.pass(10);
  assert.equal((await world.connect()).cursor, "renewed");
});

test("a browser that is online again tries at once, unless the node asked for time", async (t) => {
  const browser = new EventTarget();
  const { addEventListener, removeEventListener } = globalThis;
  t.after(() => Object.assign(globalThis, { addEventListener, removeEventListener }));
  globalThis.addEventListener = browser.addEventListener.bind(browser);
  globalThis.removeEventListener = browser.removeEventListener.bind(browser);
  const world = fakeWorld(t);
  const client = world.client();
  client.subscribe(query);
  for (let attempt = 0; attempt < 6; attempt++) {
    while (world.sockets.length === attempt) await world.pass(10);
    world.sockets[attempt]!.onclose();
  }
  const attemptsAfterOnline = async () => {
    browser.dispatchEvent(new Event("online"));
    await world.pass(10);
    return world.sockets.length;
  };
  assert.equal(await attemptsAfterOnline(), 7);
  world.sockets[6]!.accept().refuse("57P03", 5000);
  assert.equal(await attemptsAfterOnline(), 7);
  client.disconnect();
  assert.equal(getEventListeners(browser, "online").length, 0);
});

test("after a short sleep it keeps a socket that answers", async (t) => {
  const world = fakeWorld(t);
  const jobs = world.client().subscribe(query);
  const node = await world.connect();
  node.step(reset(node.ids[0]!));
  const states: string[] = [];
  jobs.onChange(({ state }) => states.push(state));
  world.sleep(10_000);
  await world.pass(1400);
  node.pong();
  node.step();
  await world.pass(1000);
  assert.deepEqual([states, node.closed], [["stale", "live"], false]);
});

test("a wall clock that is set back hides no staleness", async (t) => {
  const world = fakeWorld(t);
  const jobs = world.client().subscribe(query);
  const node = await world.connect();
  node.step(reset(node.ids[0]!));
  world.sleep(-3_600_000);
  await world.pass(2010);
  assert.equal(jobs.result.state, "stale");
});

test("clients of a dead node spread over the others", async (t) => {
  const world = fakeWorld(t);
  for (let i = 0; i < 200; i++) world.client({ url: ["ws://a", "ws://b", "ws://c"] }).subscribe(query);
  await world.pass(10);
  for (const node of world.sockets.splice(0)) {
    node.accept().step();
    node.onclose();
  }
  await world.pass(200);
  const early = world.sockets.length;
  await world.pass(210);
  const at = (url: string) => world.sockets.filter((socket) => socket.url === url).length;
  assert.ok(early > 50 && early < 150, `${early} of 200 came in the first half`);
  assert.ok(at("ws://b") > 50 && at("ws://c") > 50 && at("ws://b") + at("ws://c") === 200);
});

test("a message that takes 5 seconds gets through in the end", async (t) => {
  const world = fakeWorld(t);
  const jobs = world.client().subscribe(query);
  for (let attempt = 0; attempt < 3; attempt++) {
    while (world.sockets.length === attempt) await world.pass(10);
    const node = world.sockets[attempt]!.accept();
    node.step();
    for (let ms = 0; ms < 5000 && !node.closed; ms += 10) await world.pass(10);
    node.step(reset(node.ids[0]!));
    assert.equal(node.closed, attempt < 2);
  }
  assert.notEqual(jobs.result.state, "loading");
});

test("a client whose pong lies behind a long backlog does not fall silent", async (t) => {
  const world = fakeWorld(t);
  world.client().subscribe(query);
  const node = await world.connect();
  const work = async (seconds: number) => {
    for (let i = 0; i < seconds; i++) {
      node.step();
      await world.pass(1000);
    }
    return node.requests.length;
  };
  const said = await work(30);
  assert.ok((await work(50)) > said);
});

test("a token function that hangs is asked again", async (t) => {
  const world = fakeWorld(t);
  let calls = 0;
  world.client({ token: () => (++calls === 1 ? new Promise(() => {}) : "second") }).subscribe(query);
  await world.pass(15_200);
  assert.equal((await world.connect()).token, "second");
});

test("a new token revives a client that gave up", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const [jobs, closed] = [client.subscribe(query), client.subscribe(query)];
  let node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "a"]));
  node.refuse("28000");
  assert.deepEqual([jobs.result.state, jobs.result.rows], ["error", []]);
  closed.close();

  client.setToken("new");
  node = await world.connect();
  assert.deepEqual([jobs.result.state, node.token, node.requests], ["loading", "new", ["ping", "hello", "subscribe"]]);
});

test("waitFor can be aborted, and checks its position", async (t) => {
  const client = fakeWorld(t).client();
  const controller = new AbortController();
  const waiting = client.waitFor("0/10", { signal: controller.signal });
  controller.abort(new Error("too slow"));
  await assert.rejects(waiting, /too slow/);
  await assert.rejects(client.waitFor("16"), /not a position/);
});

test("in a browser, an attempt with no answer makes way for the next, and later ones get longer", async (t) => {
  Object.assign(globalThis, { isSecureContext: true });
  t.after(() => Reflect.deleteProperty(globalThis, "isSecureContext"));
  const world = fakeWorld(t);
  world.client().subscribe(query);
  const first = await world.connect();
  first.step(reset(first.ids[0]!));
  first.onclose();
  await world.pass(3500);
  const [, stuck, next] = world.sockets;
  assert.deepEqual([stuck?.closed, next?.closed], [true, false]);
  await world.pass(20_000);
  const late = world.sockets.at(-1)!;
  await world.pass(30_000);
  assert.equal(late.accept().requests.at(-1), "resume");
});

test("a subscription that is refused at a restore hears of the new history, and no longer waits for after", async (t) => {
  const world = fakeWorld(t);
  const client = world.client();
  const reasons: unknown[] = [];
  client.onEvent((event) => event.kind === "step" && reasons.push(event.changes[0]!.reason));
  client.subscribe({ sql: "q" }, { after: "0/1" });
  const node = await world.connect();
  assert.equal(node.after, 1);
  node.step(reset(node.ids[0]!));
  node.restore();
  node.step(end(node.ids[0]!, "55006", 100));
  await world.pass(110);
  node.step(reset(node.ids[1]!));
  assert.deepEqual([reasons, node.after], [["initial", undefined, "history"], 0]);
});
