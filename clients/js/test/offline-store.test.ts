// Tabs that share a store, and stores that fail.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { sql } from "../src/index.js";
import type { LiveQuery } from "../src/livequery.js";
import type { Store } from "../src/offline/index.js";
import { ann, device, notes, shown } from "./device.js";
import { insert, move, reset, seeded } from "./fake.js";

test("a tab that was never served does not write older rows over newer ones", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  const idle = await launch();
  await launch();
  const node = await connect();
  node.step(reset(node.ids[0]!));
  await pass(10);
  idle.client.close();
  await pass(10);
  assert.ok(!has("boiler"));
});

test("a store that is damaged, full or silent costs only the saved rows", async (t) => {
  const { launch, connect, pass, has, tab, disk, sockets } = await device(t);
  const full = await launch(ann, { ...tab(), setItem: () => Promise.reject(new Error("full")) });
  const intact = [...disk];
  const node = await connect();
  node.step(reset(node.ids[0]!, ["2", "roof"]));
  await pass(10);
  assert.deepEqual([shown(full.list), has("boiler"), full.events.at(-1)?.kind], ["live roof", false, "unsaved"]);
  full.client.close();
  await pass(10);

  for (const [key, value] of intact) disk.set(key, value.replace("boiler", "broken"));
  const damaged = await launch();
  assert.equal(shown(damaged.list), "loading");
  damaged.client.close();

  const before = sockets.length;
  await launch(ann, { ...tab(), getItem: () => new Promise(() => {}) });
  await pass(3100);
  assert.equal(sockets.length, before + 1);
});

test("a tab whose rows have not changed replaces what a closed tab saved", async (t) => {
  const { launch, connect, pass, has } = await device(t);
  await launch();
  const staying = await connect();
  staying.step();
  const { client } = await launch();
  client.subscribe(sql`SELECT id, title FROM secrets`);
  const node = await connect();
  node.step(reset(node.ids.at(-1)!, ["1", "revoked"]));
  client.close();
  await pass(10);
  assert.ok(has("revoked"));
  for (let second = 0; second < 7; second++) {
    staying.step();
    await pass(1000);
  }
  assert.deepEqual([has("revoked"), has("boiler")], [false, true]);
});

for (const closesQuery of [false, true]) {
  test(`a tab that has heard no node lately leaves another's save alone: ${closesQuery}`, async (t) => {
    const { launch, connect, pass, has } = await device(t);
    const idle = await launch();
    const first = await connect();
    first.step();
    await pass(1100);
    first.step();
    idle.client.disconnect();
    await pass(1500);
    const { client } = await launch();
    client.subscribe(sql`SELECT id, title FROM news`);
    const node = await connect();
    node.step(reset(node.ids.at(-1)!, ["1", "newest"]));
    node.step();
    client.close();
    await pass(10);
    assert.ok(has("newest"));
    if (closesQuery) idle.client.results.all[0]!.close();
    idle.client.close();
    await pass(10);
    assert.ok(has("newest"), "the older rows are back");
  });
}

for (const kind of ["IndexedDB", "IndexedDB with no localStorage", "the application's"]) {
  test(`the last save waits for no read, since a page that is being left gets no answer: ${kind}`, async (t) => {
    const { launch, connect, pass, has, tab, disk } = await device(t);
    const store: Store = tab();
    if (kind !== "the application's") store.peek = (key) => (kind === "IndexedDB" ? disk.get(key) : undefined);
    const { client } = await launch(ann, store);
    const node = await connect();
    store.getItem = () => new Promise(() => {});
    node.step(reset(node.ids[0]!));
    client.close();
    await pass(10);
    assert.deepEqual([has("boiler"), has("gate")], [false, true]);
  });
}

test("rows that were saved with no era are erased", async (t) => {
  const { launch, has, disk } = await device(t);
  disk.delete("fanlight//era");
  assert.deepEqual([shown((await launch()).list), has("boiler")], ["loading", false]);
});

test("rows are not shown once a later save has begun, though that was cut short and had many others", async (t) => {
  const { launch, connect, pass, tab } = await device(t);
  const store = tab();
  const { client } = await launch(ann, {
    ...store,
    setItem: (key, value) => key.includes("/rows/") || store.setItem(key, value),
  });
  const node = await connect();
  node.step(reset(node.ids[0]!, ["2", "x".repeat(30_000)]));
  client.close();
  await pass(10);
  const next = await launch();
  assert.deepEqual([next.list, next.client.subscribe(notes)].map(shown), ["loading", "stale gate"]);
});

for (const seed of [1, 2, 3]) {
  test(`whichever saves are cut short, the next start has the last rows: seed ${seed}`, async (t) => {
    const { launch, connect, pass, tab } = await device(t);
    const random = seeded(seed);
    let last = "stale boiler";
    for (let run = 0; run < 15; run++) {
      const store = tab();
      const { client, list } = await launch(ann, store);
      assert.equal(shown(list), last);
      const node = await connect();
      const id = node.ids[client.results.all.indexOf(list as LiveQuery)]!;
      for (let steps = random(6); steps >= 0; steps--) {
        if (steps === 0 && random(4))
          store.setItem = (key, value) => key.includes("/rows/") || tab().setItem(key, value);
        const [from, to] = [random(list.result.rows.length), random(list.result.rows.length)];
        node.step([insert(id, to, ["1", `${run}`]), move(id, from, to), move(id, from, to, `~${run}`)][random(3)]!);
        if (steps > 0 && random(2)) await pass(1100);
      }
      last = shown(list).replace("live", "stale");
      client.close();
      await pass(10);
    }
  });
}

test("a tab that closes just after another has saved later rows leaves those", async (t) => {
  const { launch, connect, pass, has, tab, disk } = await device(t);
  const start = async () => ({
    ...(await launch(ann, { ...tab(), peek: (key) => disk.get(key) })),
    node: await connect(),
  });
  const [behind, ahead] = [await start(), await start()];
  behind.node.stepTo(5);
  await pass(100);
  behind.node.stepTo(6);
  ahead.node.stepTo(7, reset(ahead.node.ids[0]!));
  await pass(100);
  behind.client.close();
  await pass(10);
  assert.deepEqual([has("boiler"), has("gate")], [false, true]);
});

test("the rows that 0.3.0 saved open whole, and move at the first save", async (t) => {
  const { launch, connect, pass, disk } = await device(t);
  disk.clear();
  const stored = JSON.parse(readFileSync("test/stored/0.3.0.json", "utf8"));
  for (const [key, value] of Object.entries<string>(stored)) disk.set(key, value);
  for (const moved of [false, true]) {
    const { client, list } = await launch();
    assert.deepEqual([list, client.subscribe(notes)].map(shown), ["stale boiler", "stale gate"]);
    assert.equal(Object.keys(stored).filter((key) => disk.has(key)).length, moved ? 1 : 3);
    (await connect()).step();
    await pass(100);
    client.close();
  }
});

test("rows that have not changed outlast a save that was cut short", async (t) => {
  const { launch, connect, pass, tab } = await device(t);
  const store = tab();
  const { client } = await launch(ann, store);
  const node = await connect();
  node.step();
  await pass(1100);
  store.setItem = (key, value) => key.includes("/rows/") || tab().setItem(key, value);
  node.step();
  client.close();
  await pass(10);
  assert.equal(shown((await launch()).list), "stale boiler");
});

test("a store that throws at once gives unsaved, and nothing else", async (t) => {
  const { launch, connect, pass, tab } = await device(t);
  const { events } = await launch(ann, { ...tab(), setItem: () => assert.fail("full") });
  (await connect()).step();
  await pass(100);
  assert.equal(events.filter(({ kind }) => kind === "unsaved").length, 1);
});
