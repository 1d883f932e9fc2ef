import assert from "node:assert/strict";
import { test } from "node:test";
import { drizzle } from "drizzle-orm/node-postgres";
import { Kysely, PostgresDialect, sql } from "kysely";
import pg, { type PoolClient } from "pg";
import { randomID } from "../../src/outbox/writer.js";
import { appliedWritesSql, applyOnce, RefusedWrite } from "../../src/server.js";
import { rewriteStatements } from "../../src/statements.js";
import { keyPrefix } from "../../src/writekey.js";
import { client, pool, write } from "./cluster.js";

const newWrite = () => ({ key: keyPrefix("ann") + randomID(), user: "ann" });
const insert = (id: number) => `INSERT INTO arrivals VALUES (${id})`;
const arrivals = async (id: number) => (await pool.query("SELECT id FROM arrivals WHERE id = $1", [id])).rows.length;

await write(`${appliedWritesSql}; CREATE TABLE arrivals (id int CHECK (id > 0))`);

test("copies of a request that arrive together apply once, and each gets a receipt", async () => {
  const request = newWrite();
  const answers = await Promise.all([1, 2, 3, 4].map(() => applyOnce(pool, request, (db) => db.query(insert(1)))));
  await Promise.all(answers.map(({ receipt }) => client.waitFor(receipt)));
  assert.deepEqual([await arrivals(1), answers.filter(({ refusal }) => refusal)], [1, []]);
});

test("a refusal undoes the write, and holds for a later copy that would pass", async () => {
  const request = newWrite();
  const first = await applyOnce(pool, request, async (db) => {
    await db.query(insert(2));
    throw new RefusedWrite("the job is closed", "closed");
  });
  const late = await applyOnce(pool, request, (db) => db.query(insert(2)));
  const refusal = { message: "the job is closed", code: "closed" };
  assert.deepEqual([first.refusal, late.refusal, await arrivals(2)], [refusal, refusal, 0]);
});

test("the database's final errors refuse, also through a query builder, and others leave the key open", async () => {
  const broken = await applyOnce(pool, newWrite(), (db) => drizzle(db).execute(insert(-1)));
  assert.equal(broken.refusal?.code, "23514");
  const request = newWrite();
  await assert.rejects(
    applyOnce(pool, request, (db) => db.query(`${insert(3)}; TABLE missing`)),
    { code: "42P01" },
  );
  await assert.rejects(
    applyOnce(pool, request, (db) => db.query("TABLE missing").catch(() => {})),
    { code: "25P02" },
  );
  await applyOnce(pool, request, (db) => db.query(insert(3)));
  assert.equal(await arrivals(3), 1);
});

test("another user's key, or none, applies nothing", async () => {
  const apply = () => assert.fail("applied");
  await assert.rejects(applyOnce(pool, { ...newWrite(), user: "bob" }, apply), { code: "28000" });
  await assert.rejects(applyOnce(pool, { key: undefined, user: "ann" }, apply), { code: "22023" });
});

test("a transaction that the write opens itself does not commit the key, or take it back", async () => {
  const request = newWrite();
  const half = applyOnce(pool, request, async (db) => {
    await drizzle(db).transaction((inner) => inner.execute(insert(4)));
    throw new Error("the mail server is down");
  });
  await assert.rejects(half, /mail server/);
  assert.equal(await arrivals(4), 0);
  const whole = async (db: PoolClient) => {
    await drizzle(db).transaction((inner) => inner.execute(insert(4)), { isolationLevel: "read committed" });
    await drizzle(db)
      .transaction((inner) => inner.execute(`${insert(5)}; ${insert(-1)}`))
      .catch(() => {});
    for (const sql of ["START TRANSACTION", insert(6), "SAVEPOINT s", insert(5), "ROLLBACK TO s", "END;"]) {
      await db.query(sql);
    }
  };
  await applyOnce(pool, request, whole);
  await applyOnce(pool, request, whole);
  assert.deepEqual([await arrivals(4), await arrivals(5), await arrivals(6)], [1, 0, 1]);
});

test("a statement that comes after the write has failed is not sent", async () => {
  const request = newWrite();
  let late!: () => Promise<unknown>;
  let lent!: PoolClient;
  const failing = applyOnce(pool, request, (db) => {
    lent = db;
    late = () => db.query(insert(7)); // As another branch of a Promise.all does.
    throw new Error("the price server is down");
  });
  await assert.rejects(failing, /price server/);
  await assert.rejects(late, /has ended/);
  assert.match(`${await new Promise((called) => lent.query(insert(7), called))}`, /has ended/);
  assert.match(
    `${await new Promise((called) => lent.query(new pg.Query(insert(7))).on("error", called))}`,
    /has ended/,
  );
  await applyOnce(pool, request, (db) => db.query(insert(7)));
  assert.equal(await arrivals(7), 1);
});

test("a COMMIT with a comment, or among other statements, saves no half of a refused write", async () => {
  for (const statements of [
    ["/* route='a;b' */ BEGIN", insert(8), "COMMIT -- done"],
    [`BEGIN; ${insert(8)}; COMMIT;`],
    [`BEGIN; ${insert(8)}; /* a /* b */ it's c */ COMMIT`],
    [`BEGIN; ${insert(8)}; SELECT 1 AS a$b$; COMMIT; SELECT 2 AS c$b$`],
    [`BEGIN; ${insert(8)}; SELECT $a$ $A$ ' $a$; COMMIT; SELECT ''`],
    [`BEGIN; ${insert(8)}; SELECT $é$'$é$; COMMIT; SELECT ''`],
    [`BEGIN; ${insert(8)}; SELECT E'a'\n '\\''; COMMIT; SELECT ''`],
    ["BEGIN", insert(8), "COMMIT AND CHAIN", insert(8), "END AND NO CHAIN"],
  ]) {
    const { refusal } = await applyOnce(pool, newWrite(), async (db) => {
      for (const text of statements) await db.query(text);
      throw new RefusedWrite("too late");
    });
    assert.deepEqual([refusal?.message, await arrivals(8)], ["too late", 0]);
  }
});

test("a ROLLBACK undoes its whole transaction, whatever the write calls its savepoints", async () => {
  await applyOnce(pool, newWrite(), async (db) => {
    for (const text of ["BEGIN", insert(10), "SAVEPOINT nested", "ROLLBACK"]) await db.query(text);
  });
  assert.equal(await arrivals(10), 0);
});

test("a ROLLBACK or COMMIT with no BEGIN decides the write, and hides no error", async () => {
  const run = async (statements: string[], error?: Error) => {
    const { refusal } = await applyOnce(pool, newWrite(), async (db) => {
      for (const text of statements) await db.query(text);
      if (error) throw error;
    });
    return [refusal?.message, await arrivals(12)];
  };
  assert.deepEqual(await run([insert(12), "ROLLBACK"], new RefusedWrite("closed")), ["closed", 0]);
  assert.deepEqual(await run([insert(12), "ROLLBACK"]), ["the server rolled the write back", 0]);
  assert.deepEqual(await run(["BEGIN", insert(12), "COMMIT", "ROLLBACK"]), [undefined, 1]);
  assert.deepEqual(await run([`${insert(12)}; COMMIT`]), [undefined, 2]);
  await applyOnce(pool, newWrite(), async (db) => {
    await db.query(`BEGIN; ${insert(12)}; ${insert(-1)}; COMMIT`).catch(() => db.query("ROLLBACK"));
    await db.query(insert(12));
  });
  assert.equal(await arrivals(12), 3);
});

test("a transaction that the write leaves open or prepares commits nothing", async () => {
  for (const text of [`BEGIN; ${insert(11)}; BEGIN; ROLLBACK`, `${insert(11)}; PREPARE TRANSACTION 'a'`]) {
    await assert.rejects(
      applyOnce(pool, newWrite(), (db) => db.query(text)),
      /left a transaction open|cannot be prepared/,
    );
  }
  assert.equal(await arrivals(11), 0);
});

test("a write that gets around the lent connection and ends the transaction gets no receipt", async () => {
  const escaping = applyOnce(pool, newWrite(), (db) => Reflect.apply(pg.Client.prototype.query, db, ["ROLLBACK"]));
  await assert.rejects(escaping, /ended its own transaction/);
});

test("a function's body is sent as it is", () => {
  const body = "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END";
  assert.equal(
    rewriteStatements(`${body}; END`, (statement) => (statement === "end" ? "RELEASE" : undefined)),
    `${body};RELEASE`,
  );
});

test("an escaped text may be as long as a photo", () => {
  const photo = `SELECT E'\\\\x${"ab".repeat(8_000_000)}'';END;\\''\n  ';END;\\''`;
  const rewritten = rewriteStatements(`${photo}; END`, (statement) => (statement === "end" ? "RELEASE" : undefined));
  assert.ok(rewritten === `${photo};RELEASE`);
});

test("quoted text is sent as it is", async () => {
  await applyOnce(pool, newWrite(), async (db) => {
    const { rows } = await db.query(String.raw`SELECT ';END;' AS ";END;", E'\';END;' AS b, $x$;END;$$$x$ AS c -- ;END`);
    assert.deepEqual(rows, [{ ";END;": ";END;", b: "';END;", c: ";END;$$" }]);
  });
});

test("a query builder that releases its connection does not hand the transaction to the pool", async () => {
  await applyOnce(pool, newWrite(), async (db) => {
    const dialect = new PostgresDialect({ pool: { connect: async () => db, end: async () => {} } });
    await sql.raw(insert(9)).execute(new Kysely({ dialect }));
    assert.equal(await arrivals(9), 0);
  });
  assert.equal(await arrivals(9), 1);
});
