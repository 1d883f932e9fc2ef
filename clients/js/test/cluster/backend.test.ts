import assert from "node:assert/strict";
import { test } from "node:test";
import { Param, sql as raw, type SQL } from "drizzle-orm";
import { QueryBuilder } from "drizzle-orm/pg-core";
import WebSocket from "ws";
import { sql } from "../../src/index.js";
import { preload, query } from "../../src/server.js";
import { createClient } from "../../src/worker/index.js";
import { client, commit, write } from "./cluster.js";

const options = { url: process.env.FANLIGHT_URL!, token: process.env.FANLIGHT_TOKEN!, WebSocket };
const create = (table: string) =>
  write(`CREATE TABLE ${table} (id int PRIMARY KEY, n int); GRANT SELECT ON ${table} TO authenticated;
    INSERT INTO ${table} VALUES (1, 0), (2, 0)`);

test("a query over HTTP gives a subscription's values and errors", async () => {
  const { rows } = await query(sql`SELECT ${7n}::bigint AS n, ${null}::text AS none, ${"<🌧>"} AS text`, options);
  assert.deepEqual(rows, [{ n: 7n, none: null, text: "<🌧>" }]);
  await assert.rejects(preload([sql`SELECT 1`, sql`SELEC`], options), { code: "42601" });
  await assert.rejects(query(sql`SELECT 1`, { ...options, token: "bad" }), { code: "28000" });
  await assert.rejects(query(sql`SELECT 1`, { ...options, after: "soon" }), { code: "08P01" });
  await assert.rejects(preload([], options), { code: "08P01" });
  await assert.rejects(preload(Array(101).fill(sql`SELECT 1`), options), { code: "54000" });
  const misplaced = await fetch(new URL("/query", options.url.replace(/^ws/, "http")), {
    method: "POST",
    headers: { Authorization: `Bearer ${options.token}` },
    body: JSON.stringify({ queries: [{ sql: "SELECT 1", after: "FF/0" }] }),
  });
  assert.match((await misplaced.json()).message, /unknown field "after"/);
});

test("a preload says which of its results depend on the server's time zone", async () => {
  const at = new Date(1e12);
  const ask = (value: SQL) => new QueryBuilder().select({ value: value.as("value") }).from(raw`(SELECT 1) one`);
  const { results } = await preload(
    [
      ask(raw`${at}::timestamptz`),
      ask(raw`${new Param([at])}::timestamptz[]`),
      sql`SELECT ${at}::date`,
      ask(raw`${at}::date`),
      ask(raw`${at}::timestamptz < ${at}::timestamp`),
      ask(raw`${at}::text`),
    ],
    options,
  );
  assert.deepEqual(
    results.map(({ localParams }) => !!localParams),
    [false, false, false, true, true, true],
  );
});

test("a receipt serves as after, over HTTP and for a subscription", async () => {
  const after = await commit("CREATE TABLE brand_new (id int); GRANT SELECT ON brand_new TO authenticated");
  assert.deepEqual((await query(sql`TABLE brand_new`, { ...options, after })).rows, []);
  assert.deepEqual((await client.subscribe(sql`TABLE brand_new`, { after }).ready()).rows, []);
});

test("a count never flickers under overlapping writes, and a preload among them is of one commit", async () => {
  await create("likes");
  const likes = (id: number) => sql<{ n: number }>`SELECT n FROM likes WHERE id = ${id}`;
  const subscription = client.subscribe(likes(1));
  await subscription.ready();
  const seen = [0];
  subscription.onChange(({ rows }) => rows[0] && rows[0].n !== seen.at(-1) && seen.push(rows[0].n));
  let last = Promise.resolve("");
  const like = () =>
    client.mutate({
      optimistic: ({ patch }) => patch(likes(1), (_, [before]) => [{ n: before!.n + 1 }]),
      run: () => (last = last.then(() => commit("UPDATE likes SET n = n + 1"))),
    });
  for (let round = 0; round < 5; round++) {
    const [{ results }] = await Promise.all([preload([likes(1), likes(2)], options), like(), like(), like()]);
    assert.deepEqual(results[0]!.rows, results[1]!.rows);
  }
  assert.deepEqual(seen, [...Array(16).keys()]);
});

test("a worker goes on from its cursor, and sees a row that left and came back", async (t) => {
  await create("chores");
  const worker = createClient(options);
  t.after(() => worker.close());
  const open = sql`SELECT id, n FROM chores WHERE n >= 0 ORDER BY n, id`;
  let from: string | undefined;
  const restart = async () => {
    for await (const { reset, added, changed, removed, cursor } of worker.changes(open, { from })) {
      from = cursor;
      return JSON.stringify([reset, added, changed, removed]).replaceAll('"', "");
    }
  };
  assert.equal(await restart(), "[initial,[{id:1,n:0},{id:2,n:0}],[],[]]");
  for (const n of [-1, 0, 5]) await write(`UPDATE chores SET n = ${n} WHERE id = 1`);
  assert.equal(await restart(), "[null,[],[],[{id:1,n:0}]]");
  assert.equal(await restart(), "[null,[{id:1,n:0}],[],[]]");
  assert.equal(await restart(), "[null,[],[{before:{id:1,n:0},after:{id:1,n:5}}],[]]");
  from = from!.replace('["1","5"]', '["1","6"]');
  assert.equal(await restart(), "[mismatch,[{id:2,n:0},{id:1,n:5}],[],[]]");
  await assert.rejects(worker.changes(sql`SELECT 1`, { from }).next(), /not one of this query/);
  await assert.rejects(worker.changes(sql`SELEC`).next(), { code: "42601" });
});
