// An outbox whose store is shared, full, unreadable or from an earlier release, and whose tabs stop.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { parseArgs, printArgs } from "../src/outbox/args.js";
import { printTimestamp } from "../src/timestamp.js";
import { notes, office, total } from "./office.js";

const ann = "ann@acme";
const noSignal = () => Promise.reject(new Error("no signal"));
const titles = ({ result }: { result: { rows: readonly { title: string }[] } }) =>
  result.rows.map(({ title }) => title);
const writesIn = (disk: Map<string, string>) => [...disk.keys()].filter((key) => key.startsWith("fanlight-outbox"));

/** A device with no signal. */
function away(t: TestContext) {
  const world = office(t);
  const { proxy } = world;
  Object.assign(world, { nodesUp: false, proxy: noSignal });
  const online = (ms = 4000) => Object.assign(world, { nodesUp: true, proxy }).pass(ms);
  return { world, online };
}

/** Its store has what that release left, with the client of `office.ts`. */
function upgraded(t: TestContext) {
  const device = away(t);
  const stored = JSON.parse(readFileSync("test/stored/d8a877a4.json", "utf8"));
  for (const [key, value] of Object.entries<string>(stored)) device.world.disk.set(key, value);
  return device;
}

test("the rows, pins and writes that the release d8a877a4 saved open whole", async (t) => {
  const { world, online } = upgraded(t);
  const { client, waiting } = world.tab(ann);
  const [list, count] = [client.subscribe(notes), client.subscribe(total)];
  await world.pass(100);
  assert.deepEqual(
    [titles(list), count.result.rows[0]?.id, waiting(), client.outbox.held],
    [["done", "tried", "untried"], 3n, ["no! refused", "tried", "untried"], 0],
  );
  assert.equal([...world.disk.keys()].filter((key) => key.includes("/pin/")).length, 1);
  const keys = [...world.disk.values()].join();
  await client.outbox.retry(client.outbox.writes[0]!.id);
  await online();
  assert.deepEqual([world.db.notesOf(ann), waiting()], [["tried", "untried"], ["no! refused"]]);
  assert.deepEqual(
    world.db.commits.map(({ key }) => keys.includes(key)),
    [true, true, false],
  );
});

test("a discard spares another name's writes from that release, whose arguments are whole", async (t) => {
  const { world } = upgraded(t);
  await world.tab(ann).client.signOut({ unsent: "discard" });
  const { outbox } = world.tab(ann, { name: "club" }).client;
  await outbox.ready();
  const { photo, at, id } = outbox.writes[0]!.args as unknown as { photo: Uint8Array; at: Date[]; id: bigint };
  assert.deepEqual(
    [photo, at.map((date) => date.toISOString()), id, world.saved().length],
    [Uint8Array.of(0, 10, 171, 255), ["2030-01-02T03:04:05.678912Z", "2027-03-12T01:30:00.000Z"], 7n, 1],
  );
});

test("a client counts, adopts and discards no write of another name, but may adopt those from before it had one", async (t) => {
  const { world } = away(t);
  const [work, club] = [world.tab(ann, { name: "work" }), world.tab(ann, { name: "club" })];
  await work.client.write("add", "work");
  await world.tab("ann@globex", { name: "club" }).client.write("add", "tenant");
  await club.client.write("add", "club");
  assert.deepEqual([club.client.outbox.held, work.client.outbox.held], [1, 0]);
  await assert.rejects(club.client.signOut(), { count: 2 });
  await world.tab(ann).client.write("add", "nameless");
  await club.client.signOut({ unsent: "discard" });
  await work.client.outbox.adopt();
  assert.deepEqual([work.waiting(), world.saved().length], [["work", "nameless"], 2]);
});

test("a Date that prints its own zone stays the same moment", () => {
  class ZonedDate extends Date {
    override toISOString = () => new Date(+this + 8 * 3_600_000).toISOString().replace("Z", "+08:00");
  }
  const at = new ZonedDate("2027-03-12T01:30:00.250Z");
  assert.deepEqual([parseArgs(printArgs(at)), printTimestamp(at)], [new Date(+at), "2027-03-12T01:30:00.250Z"]);
});

test("bytes of any length come back, and a photo takes a third more than its size", () => {
  for (const length of [0, 1, 8191, 8192, 8193, 3_000_000]) {
    const bytes = new Uint8Array(length).map((_, i) => i * 7);
    assert.deepEqual(parseArgs(printArgs(bytes)), bytes);
    assert.ok(printArgs(bytes).length < 20 + (length * 4) / 3);
  }
});

test("a refusal that a full store cannot save holds up no write, and is saved once there is room", async (t) => {
  const { world, online } = away(t);
  const { client, waiting, kill } = world.tab(ann);
  for (const text of ["a!", "b"]) await client.write("add", text);
  world.beforeStore = (method) => assert.ok(method !== "setItem" || world.saved().length < 2, "full");
  await online();
  assert.deepEqual([waiting(), world.db.notesOf(ann)], [["a! refused"], ["b"]]);
  await client.outbox.ready();
  kill();
  const next = world.tab(ann);
  await next.client.outbox.ready();
  assert.deepEqual(next.waiting(), ["a! refused"]);
});

test("a large write passes a store that cannot read large values, and leaves nothing behind", async (t) => {
  const { world, online } = away(t);
  world.beforeStore = (method, key) =>
    assert.ok(method !== "getItem" || Buffer.byteLength(world.disk.get(key!) ?? "") < 2 << 20);
  const texts = ["a", "🌧".repeat(700_000), "c"];
  const first = world.tab(ann);
  for (const text of texts) await first.client.write("add", text);
  first.kill();
  for (const [key, value] of world.disk) world.disk.set(key, Buffer.from(value).toString());
  const { client } = world.tab(ann);
  await client.outbox.ready();
  await online();
  assert.ok(world.db.notesOf(ann).join() === texts.join());
  await client.signOut();
  assert.deepEqual(writesIn(world.disk), []);
});

test("a write that cannot be read is held, stops no other, and can be discarded", async (t) => {
  const { world, online } = away(t);
  const first = world.tab(ann);
  for (const text of ["a", "b", "c"]) await first.client.write("add", text);
  first.kill();
  const unreadable = world.saved()[1];
  world.beforeStore = (method, key) => assert.ok(method !== "getItem" || key !== unreadable);
  const { client } = world.tab(ann);
  await client.write("add", "d");
  await online();
  assert.deepEqual([world.db.notesOf(ann), client.outbox.held], [["a", "c", "d"], 1]);
  await client.signOut({ unsent: "discard" });
  assert.deepEqual(writesIn(world.disk), []);
});

test("a tab that has stopped with the sender's lock loses it, and one that is only slow does not", async (t) => {
  const world = office(t);
  const direct = world.proxy;
  let runs = 0;
  world.proxy = () => new Promise(() => runs++);
  const slow = world.tab(ann, { writeTimeoutMs: 60_000 });
  await slow.client.write("add", "a");
  await world.tab(ann).client.write("add", "b");
  await world.pass(10_000);
  assert.equal(runs, 1);
  const { owner } = JSON.parse(world.disk.get(world.saved()[0]!)!);
  void navigator.locks
    .request(`fanlight-sender/${owner}`, { steal: true }, () => new Promise(() => {}))
    .catch(() => {});
  slow.kill();
  world.proxy = direct;
  await world.pass(8000);
  assert.deepEqual(world.db.notesOf(ann), ["a", "b"]);
});

for (const restarts of [false, true]) {
  test(`confirmed writes that a failover loses are sent again, before later ones: restart ${restarts}`, async (t) => {
    const world = office(t);
    let tab = world.tab(ann);
    for (const text of ["a", "b", "c"]) await tab.client.write("add", text);
    await world.pass(2000);
    assert.deepEqual(tab.waiting(), []);
    world.nodesUp = false;
    assert.equal(world.db.failOver(2), 2);
    await world.pass(2500);
    if (restarts) {
      tab.kill();
      tab = world.tab(ann);
    }
    await tab.client.write("add", "d");
    await world.pass(2000);
    world.nodesUp = true;
    await world.pass(6000);
    assert.deepEqual([world.db.notesOf(ann), tab.waiting()], [["a", "b", "c", "d"], []]);
    await world.pass(66_000);
    assert.deepEqual(writesIn(world.disk), []);
  });
}

test("confirmed writes are sent again if a failover loses them and keeps the history's name", async (t) => {
  const world = office(t);
  const { client, waiting } = world.tab(ann);
  for (const text of ["a", "b", "c"]) await client.write("add", text);
  await world.pass(2000);
  world.nodesUp = false;
  world.db.failOver(2, { copies: false });
  await world.pass(2500);
  await client.write("add", "d");
  world.nodesUp = true;
  await world.pass(10_000);
  assert.deepEqual([world.db.notesOf(ann), waiting()], [["a", "b", "c", "d"], []]);
});

test("a write that commits after such a failover does not answer for one that was lost", async (t) => {
  const world = office(t);
  const first = world.tab(ann);
  await first.client.write("add", "a");
  await world.pass(1000);
  world.proxy = (apply) => {
    Object.assign(world, { nodesUp: false, proxy: (apply: () => unknown) => apply() });
    world.db.failOver(1, { copies: false });
    return new Promise((resolve) => setTimeout(resolve, 200)).then(apply);
  };
  await first.client.write("add", "b");
  await world.pass(500);
  world.nodesUp = true;
  for (let ms = 0; ms < 10_000 && first.waiting().length > 0; ms += 50) await world.pass(50);
  first.kill();
  world.tab(ann);
  await world.pass(10_000);
  assert.deepEqual(world.db.notesOf(ann).sort(), ["a", "b"]);
});

test("writes go on after a new connection, while a table's copy holds a result up", async (t) => {
  const world = office(t);
  const { client } = world.tab(ann);
  const count = client.subscribe(total);
  await world.pass(500);
  world.db.copying = true;
  for (const text of ["a", "b"]) {
    await client.write("add", text);
    await world.pass(2000);
    world.sockets.at(-1)!.onclose();
    await world.pass(1000);
  }
  assert.deepEqual([count.result.state, world.db.notesOf(ann)], ["stale", ["a", "b"]]);
});

test("a new connection sends no confirmed write again that the database has, or that nodes have forgotten", async (t) => {
  const world = office(t);
  const { client } = world.tab(ann);
  await client.write("add", "a");
  for (const forgotten of [0, 1]) {
    await world.pass(2000);
    world.db.copied = forgotten;
    world.nodesUp = false;
    await world.pass(500);
    world.nodesUp = true;
    await world.pass(5000);
  }
  await world.pass(60_000);
  assert.deepEqual([world.db.commits.length, writesIn(world.disk)], [1, []]);
});

test("a client that nothing uses sends a write again that a failover lost, and then rests", async (t) => {
  const world = office(t);
  const first = world.tab(ann);
  await first.client.write("add", "a");
  await world.pass(1000);
  first.kill();
  world.db.failOver(1);
  world.tab(ann);
  await world.pass(6000);
  assert.deepEqual([world.db.notesOf(ann), world.sockets.length], [["a"], 0]);
});

test("no sign-out erases a write that is due again", async (t) => {
  const world = office(t);
  const { proxy } = world;
  const first = world.tab(ann);
  await first.client.write("add", "a");
  await world.pass(1000);
  world.proxy = noSignal;
  world.nodesUp = false;
  world.db.failOver(1);
  await world.pass(500);
  world.nodesUp = true;
  while (first.waiting().length === 0) await world.pass(50);
  await assert.rejects(first.client.signOut(), { count: 1 });
  await world.tab("bob@acme").client.signOut();
  await assert.rejects(world.tab(ann).client.signOut(), { count: 1 });
  world.proxy = proxy;
  world.tab(ann);
  await world.pass(6000);
  assert.deepEqual(world.db.notesOf(ann), ["a"]);
});

test("a write that is due again shows until it has gone, also after a start with no signal", async (t) => {
  const world = office(t);
  const { proxy } = world;
  const first = world.tab(ann);
  const list = first.client.subscribe(notes);
  await first.client.write("add", "a");
  await world.pass(1000);
  world.proxy = noSignal;
  world.db.failOver(1);
  await world.pass(2000);
  assert.deepEqual([titles(list), first.waiting()], [["a"], ["a"]]);
  first.kill();
  world.nodesUp = false;
  const { client, waiting } = world.tab(ann);
  const again = client.subscribe(notes);
  await world.pass(100);
  assert.deepEqual([titles(again), waiting()], [["a"], ["a"]]);
  await Object.assign(world, { nodesUp: true, proxy }).pass(4000);
  assert.deepEqual([titles(again), waiting(), client.results.patches], [["a"], [], []]);
});

test("what a tab of that release writes later goes after this one's writes", async (t) => {
  const { world } = upgraded(t);
  const { client, waiting } = world.tab(ann);
  await client.write("add", "new");
  const [key, text] = [...world.disk].find(([, value]) => value.includes("untried"))!;
  await world.pass(5000);
  const later = { id: "later", key: "later", order: 9, args: printArgs("later"), madeAt: Date.now() };
  world.disk.set(key.replace(/\w+$/, "later"), JSON.stringify({ ...JSON.parse(text), ...later }));
  await client.write("add", "last");
  assert.deepEqual(waiting(), ["no! refused", "tried", "untried", "new", "later", "last"]);
});

// It fails once that no longer happens. See journal/bugs/known-outbox-after-failover.md.
test("known bug: the write that is under way at a failover can commit before one that was lost", async (t) => {
  const world = office(t);
  const { client } = world.tab(ann);
  await client.write("add", "a");
  await world.pass(1000);
  world.nodesUp = false;
  world.db.failOver(1);
  await client.write("add", "b");
  await world.pass(3000);
  world.nodesUp = true;
  await world.pass(6000);
  assert.deepEqual(world.db.notesOf(ann), ["b", "a"]);
});

test("a confirmed write shows over saved rows that lack it, and only there", async (t) => {
  const world = office(t);
  const first = world.tab(ann);
  first.client.subscribe(notes);
  first.client.subscribe(total);
  await world.pass(1200);
  world.beforeStore = (method, key) =>
    method === "setItem" && key!.startsWith("fanlight/") ? new Promise(() => {}) : 0;
  await first.client.write("add", "a");
  await world.pass(1500);
  assert.deepEqual(first.waiting(), []);
  first.kill();
  Object.assign(world, { nodesUp: false, beforeStore: () => {} });
  const { client, waiting } = world.tab(ann);
  const [list, count] = [client.subscribe(notes), client.subscribe(total)];
  await world.pass(100);
  assert.deepEqual([titles(list), count.result.rows[0]?.id, waiting()], [["a"], 1n, []]);
  world.db.commits[0]!.note!.text = "edited";
  world.nodesUp = true;
  await world.pass(2000);
  assert.deepEqual([titles(list), count.result.rows[0]?.id, client.results.patches], [["edited"], 1n, []]);
});

test("confirmed writes make room for a new one", async (t) => {
  const world = office(t);
  const { client } = world.tab(ann);
  await client.write("add", "a");
  await world.pass(1000);
  world.beforeStore = (method, key) =>
    assert.ok(method !== "setItem" || !key!.startsWith("fanlight-outbox/") || writesIn(world.disk).length === 0);
  await client.write("add", "b");
  await world.pass(1000);
  assert.deepEqual(world.db.notesOf(ann), ["a", "b"]);
});

test("a client that nothing uses sends what it finds at its start, and then keeps no connection", async (t) => {
  const { world, online } = away(t);
  const first = world.tab(ann);
  await first.client.write("add", "a");
  first.kill();
  world.tab(ann);
  await online();
  const open = () => world.sockets.filter(({ closed }) => !closed).length;
  assert.deepEqual([world.db.notesOf(ann), open()], [["a"], 0]);
  const { client } = world.tab(ann);
  client.disconnect();
  await client.write("add", "b");
  await world.pass(3000);
  assert.deepEqual([world.db.notesOf(ann), open()], [["a"], 0]);
});

test("after a sign-out no other tab lists or sends the user's writes, or discards the next sign-in's", async (t) => {
  const { world, online } = away(t);
  const [first, other] = [world.tab(ann), world.tab(ann)];
  await other.client.write("add", "a");
  await first.client.signOut({ unsent: "keep" });
  await online(16_000);
  assert.deepEqual([other.waiting(), world.db.commits], [[], []]);
  await assert.rejects(other.client.write("add", "b"), { code: "08003" });
  const next = world.tab(ann);
  next.client.disconnect();
  await next.client.write("add", "c");
  await other.client.signOut({ unsent: "discard" });
  await next.client.outbox.ready();
  assert.deepEqual(next.waiting(), ["c"]);
});
