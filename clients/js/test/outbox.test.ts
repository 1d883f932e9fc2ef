import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Subscription } from "../src/index.js";
import { offlineStorage } from "../src/offline/index.js";
import { parseArgs, printArgs } from "../src/outbox/args.js";
import { createClient } from "../src/outbox/index.js";
import { parseTimestamp } from "../src/timestamp.js";
import { keyPrefix } from "../src/writekey.js";
import { expiredMessage, jwt } from "./fake.js";
import { notes, office, tokenFor, total } from "./office.js";

const ann = "ann@acme";
const titles = ({ result }: Subscription<{ title: string }>) => result.rows.map(({ title }) => title);

/** A tab of ann's that has her rows, and has made two writes with no signal. */
async function offline(t: TestContext) {
  const world = office(t);
  const direct = world.proxy;
  const tab = world.tab(ann);
  const [list, count] = [tab.client.subscribe(notes), tab.client.subscribe(total)];
  await world.pass(1200);
  world.nodesUp = false;
  world.proxy = () => Promise.reject(new Error("no signal"));
  const ids = await Promise.all([tab.client.write("add", "a"), tab.client.write("add", "b")]);
  await world.pass(100);
  const online = (ms = 3000) => {
    Object.assign(world, { nodesUp: true, proxy: direct });
    return world.pass(ms);
  };
  return { world, ...tab, list, count, ids, online };
}

test("writes show in every tab and after a restart, and never blink or count twice on their way", async (t) => {
  const { world, client, kill, list, online } = await offline(t);
  assert.deepEqual([titles(list), client.outbox.writes[0]!.error?.message], [["a", "b"], "no signal"]);
  kill();
  const tabs = [world.tab(ann), world.tab(ann)];
  const shown = tabs.map(({ client }) => [client.subscribe(notes), client.subscribe(total)] as const);
  await world.pass(100);
  await tabs[0]!.client.write("add", "c");
  await world.pass(100);
  const seen = new Set<string>();
  for (const [list, count] of shown) {
    const look = () => seen.add(`${titles(list)} ${count.result.rows[0]?.id}`);
    look();
    list.onChange(look);
    count.onChange(look);
  }
  await online();
  assert.deepEqual([[...seen], world.db.notesOf(ann), world.saved()], [["a,b,c 3"], ["a", "b", "c"], []]);
  assert.deepEqual(
    tabs.flatMap(({ client }) => [...client.outbox.writes, ...client.results.patches]),
    [],
  );
});

test("a write that may have committed is not counted again over later rows", async (t) => {
  const world = office(t);
  const first = world.tab(ann);
  world.proxy = (apply) => Promise.reject(apply());
  await first.client.write("add", "a");
  await world.pass(100);
  first.kill();
  const { client, waiting } = world.tab(ann);
  const count = client.subscribe(total);
  await world.pass(200);
  assert.deepEqual([count.result.rows[0]?.id, waiting()], [1n, ["a"]]);
});

test("a write that cannot be saved is neither shown nor sent", async (t) => {
  const { world, client, list, online } = await offline(t);
  world.beforeStore = (method) => assert.notEqual(method, "setItem", "full");
  await assert.rejects(client.write("add", "c"), /full/);
  assert.deepEqual(titles(list), ["a", "b"]);
  await online();
  assert.deepEqual([world.db.notesOf(ann), world.saved()], [["a", "b"], []]);
});

test("a write that a failover loses is sent again, before the next", async (t) => {
  const { world, waiting, online } = await offline(t);
  world.replicates = false;
  await online(1500);
  assert.deepEqual([world.db.failOver(), waiting()], [1, ["a", "b"]]);
  world.replicates = true;
  await world.pass(8000);
  assert.deepEqual([world.db.notesOf(ann), waiting()], [["a", "b"], []]);
});

test("a refused write is taken back, holds up no other, and stays until it is tried again or discarded", async (t) => {
  const { world, client, waiting, list, count, ids, online } = await offline(t);
  const keys = new Set<string>();
  world.proxy = (_, text, { key }) => (keys.add(key) && text === "a" ? { refusal: { message: "no" } } : "0/1");
  await world.pass(1000);
  assert.deepEqual([waiting(), titles(list), count.result.rows[0]!.id], [["a refused", "b"], ["b"], 1n]);
  assert.match(client.outbox.writes[1]!.error!.message, /neither a receipt nor a refusal/);
  await client.outbox.retry(ids[0]);
  await client.outbox.discard(await client.write("add", "c"));
  assert.deepEqual(
    [waiting(), titles(list)],
    [
      ["b", "a"],
      ["b", "a"],
    ],
  );
  await online();
  assert.deepEqual(
    [world.db.notesOf(ann), world.db.commits.map(({ key }) => keys.has(key))],
    [
      ["b", "a"],
      [true, false],
    ],
  );
});

test("a write that another tab discards goes at once, also offline", async (t) => {
  const { world, list, ids } = await offline(t);
  await world.tab(ann).client.outbox.discard(ids[0]);
  await world.pass(100);
  assert.deepEqual(titles(list), ["b"]);
});

test("writes outlast a sign-in, and are held under other claims or URLs until they are adopted", async (t) => {
  const { world, kill, online } = await offline(t);
  kill();
  const state = async (bearer: string, options = {}) => {
    const { client, waiting, kill } = world.tab(bearer, options);
    await client.outbox.ready();
    kill();
    return [waiting().length, client.outbox.held];
  };
  assert.deepEqual(await state(ann, { token: tokenFor(ann, { session_id: "next", exp: 5 }) }), [2, 0]);
  assert.deepEqual(await state(ann, { token: () => new Promise(() => {}), lastToken: tokenFor(ann) }), [2, 0]);
  assert.deepEqual(await state("bob@acme"), [0, 0]);
  assert.deepEqual(await state(ann, { url: "ws://b" }), [0, 2]);
  const { client } = world.tab("ann@globex");
  await online();
  assert.deepEqual([client.outbox.held, world.db.commits], [2, []]);
  await client.outbox.adopt();
  await world.pass(1000);
  assert.deepEqual([client.outbox.held, world.db.notesOf("ann@globex")], [0, ["a", "b"]]);
});

test("only the claims that are named count", async (t) => {
  const { client, waiting } = office(t).tab(ann, { writerClaims: ["org"] });
  client.disconnect();
  await client.write("add", "a");
  client.setToken(tokenFor(ann, { email: "new" }));
  assert.deepEqual(waiting(), ["a"]);
  client.setToken(tokenFor("ann@globex"));
  assert.deepEqual(waiting(), []);
});

test("a write from before the first token is that token's, and the last run's token sends none", async (t) => {
  const world = office(t);
  const { client } = world.tab(ann, { token: () => new Promise(() => {}) });
  const saved = [client.write("add", "a")];
  client.setToken(tokenFor(ann));
  saved.push(client.write("add", "b"));
  client.setToken(tokenFor("bob@acme"));
  await Promise.all(saved);
  const last = world.tab(ann, { token: () => Promise.reject(new Error("503")), lastToken: tokenFor(ann) });
  await world.pass(1000);
  assert.deepEqual([world.db.commits, last.waiting()], [[], ["a", "b"]]);
  last.kill();
  world.tab(ann, { token: async () => tokenFor(ann) });
  await world.pass(1000);
  assert.deepEqual(world.db.notesOf(ann), ["a", "b"]);
});

test("run is not called with a token that a node has just refused", async (t) => {
  const world = office(t);
  const tokens = [tokenFor(ann)];
  const { client } = world.tab(ann, { token: () => tokens.pop() });
  world.nodesUp = false;
  await client.write("add", "a");
  world.beforeStore = () =>
    client.connection.tokens.token && client.connection.tokens.refused(new Error(expiredMessage));
  client.connection.tokens.forHello();
  world.proxy = () => assert.fail("it ran");
  await world.pass(50);
  assert.match(client.outbox.writes[0]!.error!.message, /no token of the write's user/);
});

test("a sign-out erases the rows, tells of the writes, and drops them only when asked", async (t) => {
  const { world, client, waiting } = await offline(t);
  const bob = world.tab("bob@acme").client;
  await bob.write("add", "his");
  const last = client.write("add", "c");
  await assert.rejects(client.signOut(), { name: "UnsentWritesError", count: 3 });
  await last;
  assert.deepEqual([waiting(), [...world.disk.keys()].filter((key) => key.includes("/rows/"))], [[], []]);
  await assert.rejects(client.write("add", "d"), { code: "08003" });
  await client.signOut({ unsent: "keep" });
  assert.equal(world.saved().length, 4);
  await client.signOut({ unsent: "discard" });
  assert.deepEqual([world.saved().length, bob.outbox.writes.length], [1, 1]);
  const unknown = world.tab(ann, { token: () => null }).client;
  await assert.rejects(unknown.signOut({ unsent: "discard" }), { count: 1 });
});

test("a write that is damaged, or unknown to this release, stays", async (t) => {
  const { world, kill, online } = await offline(t);
  kill();
  const [first] = world.saved();
  world.disk.set(first!, world.disk.get(first!)!.slice(0, -9));
  const { client } = world.tab(ann, { writes: {} as never });
  await online();
  assert.deepEqual([client.outbox.held, world.saved().length], [1, 2]);
  assert.match(client.outbox.writes[0]!.error!.message, /no write named add/);
});

test("a run that is slow gets longer each time, and none starts while the client is offline", async (t) => {
  const world = office(t);
  const { client } = world.tab(ann);
  const signals: AbortSignal[] = [];
  world.proxy = async (apply, _, { signal }) => {
    signals.push(signal);
    await new Promise((resolve) => setTimeout(resolve, 3000));
    return apply();
  };
  client.disconnect();
  await client.write("add", "a");
  await world.pass(1000);
  assert.equal(signals.length, 0);
  client.reconnect();
  await world.pass(8000);
  assert.deepEqual([signals.map(({ aborted }) => aborted), world.saved()], [[true, true, true], []]);
});

test("a key names its user in any script, and a token with no user cannot write", async (t) => {
  const world = office(t);
  const keys: string[] = [];
  world.proxy = (_, __, { key }) => Promise.reject(keys.push(key.slice(0, 33)));
  for (const sub of ['"Zoë 李"', '"\\u00e9"', "9007199254740993"]) {
    await world.tab(ann, { token: jwt(`{"sub":${sub}}`) }).client.write("add", "a");
    await world.pass(20);
  }
  assert.deepEqual([...new Set(keys)], ["Zoë 李", "é", "9007199254740993"].map(keyPrefix));
  await assert.rejects(world.tab(ann, { token: jwt("{}") }).client.write("add", "a"), { code: "28000" });
});

test("arguments come back as they were, or are refused at once", async (t) => {
  const at = parseTimestamp("2030-01-02 03:04:05.678912+00");
  const args = {
    id: 2n ** 70n,
    at: [at, new Date(5)],
    photo: Uint8Array.of(0, 255),
    texts: ["#1", "", "\ud800"],
    n: null,
  };
  assert.deepEqual(parseArgs(printArgs(args)), args);
  assert.equal((parseArgs(printArgs(at)) as Date).toISOString(), "2030-01-02T03:04:05.678912Z");
  assert.equal(parseArgs(printArgs(undefined)), undefined);
  const { client } = office(t).tab(ann);
  for (const bad of [Number.NaN, new Map(), () => {}, { deep: [new Blob([])] }]) {
    await assert.rejects(client.write("add", bad as never), /cannot be saved/);
  }
  await assert.rejects(client.write("toString" as "add", ""), /no write named/);
  const options = { url: "ws://a", token: "t", storage: offlineStorage(), writes: {} };
  for (const bad of [{ storage: undefined }, { writes: { add: {} } }, { writeTimeoutMs: 0 }, { writerClaims: "org" }]) {
    assert.throws(() => createClient({ ...options, ...bad } as never), TypeError);
  }
});
