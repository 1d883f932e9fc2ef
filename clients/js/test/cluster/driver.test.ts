// Parameters and values of Kysely's and Drizzle's queries must mean what they mean through the pg driver.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { desc, eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { customType, date, integer, pgTable, timestamp } from "drizzle-orm/pg-core";
import { Kysely, PostgresDialect } from "kysely";
import pg from "pg";
import { compile } from "../../src/query.js";
import { pool, rowsOf, write } from "./cluster.js";

before(() =>
  write(`
    CREATE TABLE visits (id int PRIMARY KEY, day date NOT NULL, digest bytea NOT NULL, at timestamp, zoned timestamptz);
    GRANT SELECT ON visits TO authenticated;
    INSERT INTO visits (id, day, digest) VALUES (4, '2027-01-04', '\\x00ff'), (5, '2027-01-05', '\\x00ff'), (6, '2027-01-06', '\\x00ff'), (9, 'infinity', '\\x00'),
      (1, '0044-03-15 BC', '\\x00'), (2, '0099-12-31', '\\x00'), (3, '1880-02-29', '\\x00'), (8, '12345-06-07', '\\x00');
    UPDATE visits SET at = day + interval '23:30:00.123456', zoned = day + interval '00:30:00.000001'`),
);

const kysely = new Kysely<{ visits: { id: number; day: Date; digest: Buffer; at: Date; zoned: Date } }>({
  dialect: new PostgresDialect({ pool }),
});

const db = drizzle(pool);
const days = pgTable("visits", {
  id: integer(),
  day: date({ mode: "date" }),
  at: timestamp(),
  zoned: timestamp({ withTimezone: true }),
});

for (const zone of ["UTC", "America/New_York", "Europe/Berlin", "Asia/Tokyo"]) {
  test(`a row's own date finds that row, in ${zone}`, async () => {
    process.env.TZ = zone;
    const [visit] = await rowsOf(kysely.selectFrom("visits").select("day").where("id", "=", 5));
    for (const operator of ["=", ">"] as const) {
      const query = kysely.selectFrom("visits").select("id").where("day", operator, visit!.day).orderBy("id");
      assert.deepEqual(await rowsOf(query), await query.execute(), operator);
    }
  });

  test(`a Date that Drizzle leaves to the driver is the driver's, or finds its own row, in ${zone}`, async () => {
    process.env.TZ = zone;
    const ids = () => db.select({ id: days.id }).from(days).orderBy(days.id);
    const [own] = await rowsOf(db.select().from(days).where(eq(days.id, 5)));
    for (const picked of [new Date(2027, 0, 5), new Date(2027, 0, 5, 23, 45), own!.zoned]) {
      for (const where of [
        sql`${days.day} = ${picked}`,
        eq(sql`date(${days.at})`, picked),
        sql`${days.at} < ${picked}`,
      ]) {
        assert.deepEqual(await rowsOf(ids().where(where)), await ids().where(where));
      }
    }
    const same = sql`${days.day} = ${own!.day} AND ${days.at} = ${own!.at} AND ${days.zoned} = ${own!.zoned}`;
    assert.deepEqual(await rowsOf(ids().where(same)), [{ id: 5 }]);
  });

  test(`a Date that the application's own mapWith made is the driver's, in ${zone}`, async () => {
    process.env.TZ = zone;
    const made = db
      .select({
        day: sql`${days.day}`.mapWith((day) => new Date(`${day}T00:00`)),
        at: sql`${days.at}`.mapWith((at) => new Date(at)),
        start: sql`${days.at}`.mapWith((at) => new Date(`${at.slice(0, 10)}T00:00Z`)),
      })
      .from(days)
      .where(eq(days.id, 5));
    const [[live], [pulled]] = [await rowsOf(made), await made];
    assert.equal(live!.start.toISOString(), pulled!.start.toISOString());
    const same = sql`${days.day} = ${live!.day} AND date_trunc('second', ${days.at}) = date_trunc('second', ${live!.at}::timestamp)`;
    assert.deepEqual(await rowsOf(db.select({ id: days.id }).from(days).where(same)), [{ id: 5 }]);
  });

  test(`every date and time finds its own row, and the dates are the driver's, in ${zone}`, async () => {
    process.env.TZ = zone;
    const all = kysely.selectFrom("visits").selectAll().orderBy("id");
    const rows = await rowsOf(all);
    for (const row of rows) {
      const own = kysely.selectFrom("visits").select("id").where("day", "=", row.day).where("at", "=", row.at);
      assert.deepEqual(await rowsOf(own.where("zoned", "=", row.zoned)), [{ id: row.id }]);
    }
    const days = (visits: readonly { day: Date }[]) => visits.slice(2, -1).map(({ day }) => day);
    assert.deepEqual(days(rows), days(await all.execute()));
  });
}

test("other types read as the driver reads them", () => {
  const { rowMaker } = compile(kysely.selectFrom("visits").select("id"), { kysely });
  for (const [type, oid, text] of [
    ["numeric[]", 1231, "{1.5,NULL}"],
    ["bigint[]", 1016, "{9007199254740993}"],
    ["bytea[]", 1001, '{"\\\\x00ff"}'],
    ["inet[]", 1041, "{10.0.0.1,10.0.0.2}"],
    ["point[]", 1017, '{"(1,2)"}'],
    ["oid", 26, "7"],
    ["point", 600, "(1.5,-2e+20)"],
    ["circle", 718, "<(1,2),3>"],
  ] as const) {
    const parse = pg.types.getTypeParser(oid as number);
    assert.deepEqual(rowMaker([{ name: "value", type }], {})([text]), { value: parse(text) }, type);
  }
});

test("an array's elements are divided as their type has it", () => {
  const { rowMaker } = compile({ sql: "" });
  const read = (type: string, text: string) => rowMaker([{ name: "value", type }], {})([text]);
  assert.deepEqual(read("box[]", "{(1,1),(0,0);NULL;(3,3),(2,2)}"), { value: ["(1,1),(0,0)", null, "(3,3),(2,2)"] });
  assert.deepEqual(read("extensions.geometry[]", "{0101:0102}"), { value: ["0101", "0102"] });
});

test("an infinite date is later than all others", async () => {
  const [visit] = await rowsOf(kysely.selectFrom("visits").select("day").where("id", "=", 9));
  assert.ok(visit!.day > new Date("9999-01-01"), String(visit!.day));
});

test("bytea is a Buffer where the pg driver gives one", async () => {
  const [visit] = await rowsOf(kysely.selectFrom("visits").select("digest").where("id", "=", 5));
  const hex = customType<{ data: string; driverData: Buffer }>({
    dataType: () => "bytea",
    fromDriver: (bytes) => bytes.toString("hex"),
  });
  const visits = pgTable("visits", { digest: hex() });
  const [row] = await rowsOf(drizzle(pool).select().from(visits).orderBy(desc(visits.digest)).limit(1));
  assert.deepEqual([visit!.digest.toString("hex"), row!.digest], ["00ff", "00ff"]);
});

test("a Buffer finds the driver's rows, whether it meets a text or a bytea", async () => {
  await write(`
    CREATE TABLE paths (id int PRIMARY KEY, name text NOT NULL, bytes bytea NOT NULL);
    GRANT SELECT ON paths TO authenticated`);
  const names = ["plain", "C:\\files", "\\x41", "A", "\\\\", "\ufffd", "\ufeffé\\"];
  for (const [id, name] of names.entries()) {
    await pool.query("INSERT INTO paths VALUES ($1, $2, $3)", [id, name, Buffer.from(name)]);
  }
  await write("SELECT");
  const paths = pgTable("paths", { id: integer() });
  for (const [id, name] of names.entries()) {
    for (const column of ["name", "bytes"]) {
      const where = eq(sql.identifier(column), Buffer.from(name));
      const query = db.select().from(paths).where(where);
      assert.deepEqual([await rowsOf(query), await query], [[{ id }], [{ id }]], `${column} = ${name}`);
    }
  }
});
