import assert from "node:assert/strict";
import { test } from "node:test";
import type { Subscription, TextQuery } from "../../src/index.js";
import { offlineStorage, type Store } from "../../src/offline/index.js";
import { connect, pool, write } from "./cluster.js";

type Row = { id: number; round: number; note: string | null };

/** Each has the row 0, whose round says which commit the result is from. */
const texts = [
  "SELECT id, round, note FROM errands ORDER BY id",
  "SELECT id, round, note FROM errands ORDER BY round DESC, id LIMIT 300",
  "SELECT id, round, note FROM errands WHERE id % 50 = 0 ORDER BY note, id",
  "SELECT least(id, 1) AS id, round, NULL::text AS note FROM errands ORDER BY 1, 2",
];

test("through random restarts, closes and patches, all results are those of one commit", async (t) => {
  let seed = Number(process.env.SEED ?? 1);
  const random = (limit: number) => {
    seed = (seed * 48271) % 2147483647;
    return seed % limit;
  };
  await write(`CREATE TABLE errands (id int PRIMARY KEY, round int NOT NULL, note text);
    GRANT SELECT ON errands TO authenticated;
    INSERT INTO errands SELECT n, 0, CASE WHEN n % 3 > 0 THEN 'größe 🌧 ' || n END FROM generate_series(0, 999) n`);
  const answers: Row[][][] = [];
  const record = async () => answers.push(await Promise.all(texts.map(async (text) => (await pool.query(text)).rows)));
  await record();

  const disk = new Map<string, string>();
  const store: Store = {
    getItem: (key) => disk.get(key),
    setItem: (key, value) => disk.set(key, value),
    removeItem: (key) => disk.delete(key),
    getAllKeys: () => [...disk.keys()],
  };
  const faults: unknown[] = [];
  const counts = { restored: 0, patches: 0 };
  let open: [query: number, subscription: Subscription<Row>][] = [];
  const check = () => {
    const shown = open.filter(([, { result }]) => result.state !== "loading");
    const round = shown[0]?.[1].result.rows.find(({ id }) => id === 0)?.round;
    for (const [query, { result }] of shown) assert.deepEqual(result.rows, answers[round!]?.[query]);
    return round;
  };
  const launch = () => {
    const client = connect({ storage: offlineStorage({ store, keep: 2 }) });
    client.onEvent((event) => {
      if (event.kind === "unsaved" || event.kind === "failed") faults.push(event.error);
      if (event.kind === "disconnected" && event.error.name === "Violation") faults.push(event.error);
    });
    const advance = client.results.advance.bind(client.results);
    client.results.advance = (record) => {
      if (record.kind === "step") counts.patches += record.items.filter((item) => "patch" in item && item.patch).length;
      advance(record);
    };
    client.disconnect();
    open = [];
    return client;
  };

  let client = launch();
  for (let round = 1; round <= 40; round++) {
    if (random(3) === 0) {
      client.close();
      client = launch();
    }
    for (const [, subscription] of open.splice(0, random(3))) subscription.close();
    for (let more = 1 + random(2); more > 0; more--) {
      const query = random(texts.length);
      open.push([query, client.subscribe({ sql: texts[query]! } as TextQuery<Row>)]);
    }
    await client.results.keeper!.restored;
    const held = client.results.all.find(({ held }) => held)?.held;
    if (held && !client.url) counts.restored++;
    // A bad cursor gets a reset, as an absence past the history would.
    if (held && !client.url && random(3) > 0) held.cursor = new Uint8Array([1]);
    check();

    const from = 1 + random(999);
    await pool.query(`UPDATE errands SET round = ${round} WHERE id = 0 OR id BETWEEN ${from} AND ${from + random(30)};
      DELETE FROM errands WHERE id = ${1 + random(999)}; INSERT INTO errands VALUES (${1000 + round}, ${round}, '')`);
    await record();
    check();
    client.reconnect();
    await Promise.all(open.map(([, subscription]) => subscription.ready()));
    await client.waitFor((await pool.query("SELECT pg_current_wal_insert_lsn() AS position")).rows[0].position);
    assert.equal(check(), round);
  }
  t.diagnostic(JSON.stringify(counts));
  assert.deepEqual(faults, []);
  assert.ok(counts.restored > 0 && counts.patches > 0);
});
