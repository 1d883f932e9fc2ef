// The bindings on the fake client. test/packed has their scenario on a cluster.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createCollection, createLiveQueryCollection } from "@tanstack/db";
import { integer, pgTable, QueryBuilder, text } from "drizzle-orm/pg-core";
import { derived } from "svelte/store";
import { createRenderer, createSSRApp, effectScope, h, ref, Suspense, shallowRef, watch } from "vue";
import { renderToString } from "vue/server-renderer";
import { type Client, createClient, sql } from "../src/index.js";
import { useLiveQuery } from "../src/react.js";
import { livePages, liveQuery, type Page } from "../src/svelte.js";
import { fanlightCollectionOptions } from "../src/tanstack-db.js";
import { fakeClient } from "../src/testing/index.js";
import { PreciseDate } from "../src/timestamp.js";
import * as vue from "../src/vue.js";
import { fakeWorld, move, resetOfTypes, tokenOf } from "./fake.js";
import { mount } from "./page.js";

type Item = { id: number; title?: string };

const [open, done] = [sql<Item>`SELECT 'open'`, sql<Item>`SELECT 'done'`];
const items = (...ids: number[]): Item[] => ids.map((id) => ({ id }));

function fake(t: TestContext) {
  const client = fakeClient();
  t.after(() => client.close());
  return client;
}

async function until(look: () => unknown, want: unknown): Promise<void> {
  for (const limit = Date.now() + 60_000; `${look()}` !== `${want}`; await sleep(1)) {
    if (Date.now() > limit) assert.deepEqual(look(), want);
  }
}

function inVue<T>(t: TestContext, client: Client | (() => Client), setup: () => T): T {
  const [app, scope] = [createSSRApp({}), effectScope()];
  t.after(() => scope.stop());
  return app.use(vue.fanlight, client).runWithContext(() => scope.run(setup)!);
}

/** It draws nothing. */
const bareRenderer = createRenderer<object, object>(new Proxy({} as never, { get: () => () => ({}) }));

test("a server's render opens no connection", async (t) => {
  const client = fake(t);
  const setup = () => {
    const { state } = vue.useLiveQuery(open);
    return () => state.value;
  };
  assert.equal(await renderToString(createSSRApp({ setup }).use(vue.fanlight, client)), "loading");
  liveQuery(client, open).subscribe(({ state }) => assert.equal(state, "loading"))();
  await sleep(1);
  assert.equal(client.connection.running, false);
});

test("Vue never sees half a transaction, nor the last client's rows", async (t) => {
  const first = fake(t);
  const client = shallowRef(first);
  const seen: string[] = [];
  const count = inVue(
    t,
    () => client.value,
    () => {
      const [a, b] = [vue.useLiveQuery(open), vue.useLiveQuery(done)];
      const count = () => `${a.rows.value.length}+${b.rows.value.length}`;
      watch(count, (both) => seen.push(both), { flush: "sync" });
      return count;
    },
  );
  for (const ids of [[1, 2], [2], []]) {
    first.set(open, items(...ids));
    first.set(done, items(1, 2).slice(ids.length));
    await until(count, `${ids.length}+${2 - ids.length}`);
  }
  assert.deepEqual(seen, ["2+0", "1+1", "0+2"]);
  client.value = fake(t);
  assert.equal(count(), "0+0");
});

const pageOf = ({ after, through, limit }: Page<Item>) =>
  sql<Item>`SELECT ${after?.id ?? 0}, ${through?.id ?? 0}, ${limit}`;

test("Vue shows an error, and not the last user's rows, if the query or the client fails for the next", async (t) => {
  const [ann, bob] = [fake(t), fake(t)];
  const session = shallowRef<{ client: Client; region?: number }>({ client: ann, region: 1 });
  const jobs = () => sql<Item>`SELECT ${session.value.region!}`;
  const results = inVue(
    t,
    () => session.value.client,
    () => [vue.useLiveQuery(jobs), vue.useLivePages(jobs)],
  );
  const shown = () => results.map(({ state, rows }) => `${state.value} ${rows.value.length}`);
  ann.set(jobs(), items(1));
  for (const next of [{ client: bob }, { client: null!, region: 1 }]) {
    session.value = { client: ann, region: 1 };
    await until(shown, ["live 1", "live 1"]);
    session.value = next;
    assert.deepEqual(shown(), ["error 0", "error 0"]);
  }
});

test("Vue follows a query whose parameter is changed in place", async (t) => {
  const client = fake(t);
  const query = ref({ sql: "SELECT $1", params: [1] });
  for (const id of [1, 2]) client.set({ sql: "SELECT $1", params: [id] }, items(id));
  const { rows } = inVue(t, client, () => vue.useLiveQuery(query));
  await until(() => JSON.stringify(rows.value), '[{"id":1}]');
  query.value.params[0] = 2;
  await until(() => JSON.stringify(rows.value), '[{"id":2}]');
});

test("a setup of Vue under Suspense can wait for its first rows", async (t) => {
  const client = fake(t);
  client.set(open, items(1));
  let loaded = 0;
  const firstRows = vue.useLiveQuery.bind(null, open);
  const Page = {
    async setup() {
      const { rows } = firstRows();
      await new Promise((changed) => watch(rows, changed));
      loaded = rows.value.length;
      return () => null;
    },
  };
  const app = bareRenderer.createApp(() => h(Suspense, () => h(Page))).use(vue.fanlight, client);
  app.mount({});
  t.after(() => app.unmount());
  await until(() => loaded, 1);
});

test("a store of Svelte that is derived from two queries never sees half a transaction", async (t) => {
  const client = fake(t);
  const seen: string[] = [];
  const count = derived(
    [liveQuery(client, open), liveQuery(client, done)],
    ([a, b]) => `${a.rows.length}+${b.rows.length}`,
  );
  t.after(count.subscribe((both) => seen.push(both)));
  for (const ids of [[1, 2], [2], []]) {
    client.set(open, items(...ids));
    client.set(done, items(1, 2).slice(ids.length));
    await until(() => seen.at(-1), `${ids.length}+${2 - ids.length}`);
  }
  assert.deepEqual(seen, ["0+0", "2+0", "1+1", "0+2"]);
});

test("a store of Svelte whose client cannot start has that error", async (t) => {
  const client = createClient({ url: "ws://127.0.0.1:0", token: "a" });
  t.mock.method(client.connection, "start", () => assert.fail("no WebSocket"));
  let last: unknown;
  t.after(liveQuery(client, open).subscribe(({ error }) => (last = error?.message)));
  await until(() => last, "no WebSocket");
});

test("a list of Svelte is kept while its code and first page are the same", async (t) => {
  const client = fake(t);
  const listOf = (region: number) => livePages<Item>(client, ({ limit }) => sql`SELECT ${region} LIMIT ${limit}`);
  const list = listOf(1);
  const leave = list.subscribe(() => {});
  await sleep(0);
  assert.deepEqual([listOf(1) === list, listOf(2) === list], [true, false]);
  leave();
  assert.notEqual(listOf(1), list);
});

for (const [name, follow] of Object.entries({
  Vue(t: TestContext, client: Client) {
    const { rows, hasMore, loadMore } = inVue(t, client, () => vue.useLivePages(pageOf, { size: 2 }));
    return () => ({ rows: rows.value, hasMore: hasMore.value, loadMore });
  },
  Svelte(t: TestContext, client: Client) {
    let last: { rows: readonly Item[]; hasMore: boolean; loadMore(): void };
    t.after(livePages(client, pageOf, { size: 2 }).subscribe((result) => (last = result)));
    return () => last;
  },
})) {
  test(`a list in ${name} loads more`, async (t) => {
    const client = fake(t);
    client.set(pageOf({ after: undefined, through: undefined, limit: 3 }), items(1, 2, 3));
    client.set(pageOf({ after: undefined, through: { id: 2 }, limit: 6 }), items(1, 2));
    client.set(pageOf({ after: { id: 2 }, through: undefined, limit: 3 }), items(3));
    const list = follow(t, client);
    const shown = () => [list().rows.map(({ id }) => id), list().hasMore];
    await until(shown, [1, 2, true]);
    list().loadMore();
    await until(shown, [1, 2, 3, false]);
  });
}

test("a collection has the rows of each of many random results, and none if two keys are equal", async (t) => {
  const client = fake(t);
  const collection = createCollection(fanlightCollectionOptions({ client, query: open, getKey: ({ id }) => id }));
  t.after(() => collection.cleanup());
  collection.startSyncImmediate();
  const printed = (rows: Iterable<Item>) => Array.from(rows, ({ id, title }) => `${id}${title}`).sort();
  let [rows, seed] = [[] as Item[], 54];
  const random = (bound: number) => {
    seed = (seed * 48271) % 2147483647;
    return seed % bound;
  };
  for (let step = 0; step < 60; step++) {
    for (let edits = random(4); edits > 0; edits--) {
      const id = random(12);
      const row = (random(2) && rows.find((one) => one.id === id)) || { id, title: `v${step}` };
      rows = rows.filter((one) => one.id !== id);
      if (random(4)) rows.splice(random(rows.length + 1), 0, row);
    }
    await client.waitFor(client.set(open, rows));
    assert.deepEqual(printed(collection.values()), printed(rows));
  }
  await client.waitFor(client.set(open, items(1, 1)));
  assert.deepEqual([collection.size, collection.status], [0, "error"]);
  assert.match(`${collection.utils.result().error}`, /two rows have the key 1/);
});

test("a write that hangs does not keep a collection's rows from changing", async (t) => {
  const client = fake(t);
  const write = () => new Promise<never>(() => {});
  const options = fanlightCollectionOptions({ client, query: open, getKey: ({ id }) => id, write });
  const collection = createCollection(options);
  t.after(() => collection.cleanup());
  collection.startSyncImmediate();
  const ids = () => [...collection.keys()].sort();
  await client.waitFor(client.set(open, items(1, 2)));
  collection.insert({ id: 9 });
  for (const rows of [[2, 3], [4], []]) {
    client.set(open, items(...rows));
    await until(ids, [...rows, 9]);
  }
});

/** A collection whose writes hang, and the rows of a query over it. */
function hangingCollection(t: TestContext, client: Client) {
  const write = () => new Promise<never>(() => {});
  const query = sql<Item & { at?: Date }>`SELECT 'open'`;
  const collection = createCollection(fanlightCollectionOptions({ client, query, getKey: ({ id }) => id, write }));
  collection.startSyncImmediate();
  const over = createLiveQueryCollection({ query: (q) => q.from({ row: collection }), startSync: true });
  over.subscribeChanges(() => {});
  t.after(() => over.cleanup().then(() => collection.cleanup()));
  return { collection, over };
}

test("a write's guesses leave a collection with its rows, at an error or under other claims", async (t) => {
  t.mock.method(console, "error", () => {});
  const otherToken = `a.${btoa('{"sub":"bob"}')}.c`;
  for (const fails of [true, false]) {
    const client = fake(t);
    const { collection, over } = hangingCollection(t, client);
    client.set(open, items(1));
    await until(() => collection.size, 1);
    const { isPersisted } = collection.update(1, (row) => Object.assign(row, { title: "guess" }));
    isPersisted.promise.catch(() => {});
    const guesses = () => [...over.values()].filter(({ title }) => title).length;
    await until(guesses, 1);
    if (fails) client.fail(open);
    else client.setToken(otherToken);
    if (!fails) client.set(open, items(2));
    await until(guesses, 0);
  }
});

test("a write's guesses outlast a refresh that resets nothing, and go at a revocation", async (t) => {
  t.mock.method(console, "error", () => {});
  const world = fakeWorld(t);
  const tokens = [tokenOf("ann", { sid: 1 })];
  const client = world.client({ token: () => tokens.pop() });
  const { collection } = hangingCollection(t, client);
  const node = await world.connect();
  node.step(resetOfTypes(node.ids[0]!, ["integer", "text"], ["1", "a"], ["2", "b"]));
  await world.pass(50);
  collection.update(1, (row) => Object.assign(row, { title: "guess" })).isPersisted.promise.catch(() => {});
  await world.pass(50);
  client.setToken(tokenOf("ann", { sid: 2 }));
  node.acceptToken();
  node.step(move(node.ids[0]!, 1, 1, "B"));
  await world.pass(400);
  assert.deepEqual([collection.get(1)?.title, collection.get(2)?.title], ["guess", "B"]);
  collection.update(2, (row) => Object.assign(row, { title: "later" })).isPersisted.promise.catch(() => {});
  await world.pass(50);
  node.refuse("28000", 0, "invalid JWT: the token was revoked");
  await world.pass(50);
  assert.equal(collection.size, 0);
});

test("a collection outlasts a listener that throws", async (t) => {
  const client = fake(t);
  const { collection } = hangingCollection(t, client);
  client.set(open, items(1));
  await until(() => collection.size, 1);
  const thrown = new Promise((caught) => process.setUncaughtExceptionCaptureCallback(caught));
  t.after(() => process.setUncaughtExceptionCaptureCallback(null));
  const listening = collection.subscribeChanges(() => assert.fail("a slip"));
  await client.waitFor(client.set(open, items(1, 2)));
  listening.unsubscribe();
  assert.deepEqual([collection.size, collection.status], [2, "ready"]);
  assert.match(`${await thrown}`, /a slip/);
});

test("a query over a collection follows a change of microseconds", async (t) => {
  const client = fake(t);
  const { over } = hangingCollection(t, client);
  for (const digits of ["001", "006"]) {
    client.set(open, [{ id: 1, at: new PreciseDate(0, digits) } as Item]);
    await until(() => [...over.values()][0]?.at?.toISOString(), `1970-01-01T00:00:00.000${digits}Z`);
  }
});

const query = new QueryBuilder().select().from(pgTable("jobs", { id: integer().notNull(), title: text() }));
const Titles = () => `${useLiveQuery(query).rows.map(({ title }) => title)}`;

test("the fake client gives a hook the rows of a Drizzle query, and takes a write", async (t) => {
  const client = fake(t);
  const { page, render } = mount(t, client);
  client.set(query, [{ id: 1, title: "Boiler" }]);
  render(<Titles />);
  await until(() => page.textContent, "Boiler");
  await client.mutate({
    optimistic: ({ patch }) => patch(query, () => [{ id: 1, title: "A guess" }]),
    async run() {
      await until(() => page.textContent, "A guess");
      return client.set(query, [{ id: 1, title: "Pump" }]);
    },
  });
  await until(() => page.textContent, "Pump");
});
