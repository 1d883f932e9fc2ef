import assert from "node:assert/strict";
import { test } from "node:test";
import { identifier, sql } from "../../src/index.js";
import { client, rowsOf, write } from "./cluster.js";

test("each kind of value comes back as it was sent", async () => {
  const values: Record<string, unknown> = {
    bool: false,
    int4: -7,
    int8: 2n ** 63n - 1n,
    numeric: "12345678901234567890.000000000000000000010",
    float8: 0.1 + 0.2,
    text: '\ufeff"größe" 🌧\n\\',
    bytea: new Uint8Array([0, 15, 255]),
    jsonb: { a: [1, null, "é"] },
    timestamptz: new Date("2027-01-05T01:02:03.450Z"),
    timestamp: new Date("1969-12-31T23:59:59.001Z"),
    date: "2027-01-05",
    uuid: "0194f2a0-7c3e-7b1a-9c55-3d2f8e6a4b10",
  };
  for (const [name, value] of Object.entries(values)) {
    const type = identifier(name);
    const many = [[value], [null]];
    const rows = await rowsOf(
      sql`SELECT ${value}::${type} AS one, ${many}::${type}[] AS many, ${null}::${type} AS none`,
    );
    assert.deepEqual(rows, [{ one: value, many, none: null }], name);
  }
});

test("a write is seen after waitFor, and a revoke is the database's error", async () => {
  await write("CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes TO authenticated");
  const notes = client.subscribe(sql`SELECT id FROM notes`);
  await notes.ready();
  await write("INSERT INTO notes VALUES (1)");
  assert.deepEqual(notes.result.rows, [{ id: 1 }]);
  await write("REVOKE SELECT ON notes FROM authenticated");
  await assert.rejects(notes.ready(), { name: "FanlightError", code: "42501" });
  assert.deepEqual(notes.result.rows, []);
});
