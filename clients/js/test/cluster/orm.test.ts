// A live query's rows, and their types, must be those that the library gives through the pg driver.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { count, eq, gt, relations, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import * as pg from "drizzle-orm/pg-core";
import {
  CamelCasePlugin,
  DeduplicateJoinsPlugin,
  Kysely,
  type KyselyPlugin,
  ParseJSONResultsPlugin,
  PostgresDialect,
} from "kysely";
import { jsonArrayFrom } from "kysely/helpers/postgres";
import type { RowOf } from "../../src/index.js";
import { compile } from "../../src/query.js";
import { client, connect, pool, rowsOf, write } from "./cluster.js";

before(() =>
  write(`
    CREATE TABLE people (id int PRIMARY KEY, full_name text NOT NULL);
    CREATE TABLE tasks (id bigint PRIMARY KEY, person_id int, price numeric(8, 2) NOT NULL, tags text[] NOT NULL,
      details jsonb, due_at timestamptz NOT NULL, day date NOT NULL, done boolean NOT NULL);
    GRANT SELECT ON people, tasks TO authenticated;
    INSERT INTO people VALUES (1, 'Ann'), (2, 'Bob');
    INSERT INTO tasks VALUES
      (1, 1, 10.50, '{a,"b c"}', '{"n": 1}', '2027-01-05 01:02:03.456+00', '2027-01-05', true),
      (2, NULL, 0, '{}', NULL, '2027-02-01 00:00:00+00', '2027-02-01', false)`),
);

const people = pg.pgTable("people", { id: pg.integer().primaryKey(), name: pg.text("full_name").notNull() });
const tasks = pg.pgTable("tasks", {
  id: pg.bigint({ mode: "bigint" }).primaryKey(),
  personId: pg.integer("person_id"),
  price: pg.numeric().notNull(),
  tags: pg.text().array().notNull(),
  details: pg.jsonb().$type<{ n: number }>(),
  dueAt: pg.timestamp("due_at", { withTimezone: true }).notNull(),
  day: pg.date().notNull(),
  done: pg.boolean().notNull(),
});
const peopleRelations = relations(people, ({ many }) => ({ tasks: many(tasks) }));
const tasksRelations = relations(tasks, ({ one }) => ({
  person: one(people, { fields: [tasks.personId], references: [people.id] }),
}));
const db = drizzle(pool, { schema: { people, tasks, peopleRelations, tasksRelations } });

type Equal<A, B> = (<T>() => T extends A ? 1 : 2) extends <T>() => T extends B ? 1 : 2 ? true : false;

test("Drizzle's selects", async () => {
  const joined = db.select().from(tasks).leftJoin(people, eq(people.id, tasks.personId)).orderBy(tasks.id);
  true satisfies Equal<RowOf<typeof joined>, Awaited<typeof joined>[number]>;
  const late = db.select({ id: tasks.id, dueAt: tasks.dueAt }).from(tasks).as("late");
  const own = eq(tasks.personId, people.id);
  const n = db
    .select({ n: count().as("n") })
    .from(tasks)
    .where(own)
    .as("n");
  const due = db.select({ dueAt: tasks.dueAt }).from(tasks).where(own).as("due");
  const queries = [
    joined,
    db.select({ id: people.id, n, nested: { due } }).from(people).orderBy(people.id),
    db
      .select()
      .from(tasks)
      .where(gt(tasks.dueAt, new Date(0)))
      .orderBy(tasks.id)
      .limit(5),
    db.select({ n: count(), raw: sql<string>`count(*)`.as("raw"), total: sql`sum(price)`.mapWith(Number) }).from(tasks),
    db
      .select({ task: { id: tasks.id }, people })
      .from(people)
      .leftJoin(tasks, eq(people.id, tasks.personId))
      .orderBy(people.id),
    db
      .select()
      .from(people)
      .leftJoin(late, eq(late.id, sql`${people.id} + 1`))
      .orderBy(people.id),
    db.query.people.findMany({ with: { tasks: true }, orderBy: people.id }),
  ];
  for (const query of queries) assert.deepEqual(await rowsOf(query), await query, query.toSQL().sql);

  const first = db.query.tasks.findFirst({ with: { person: true }, orderBy: tasks.id });
  true satisfies Equal<RowOf<typeof first>, NonNullable<Awaited<typeof first>>>;
  assert.deepEqual(await rowsOf(first), [await first]);
  assert.deepEqual(await rowsOf(new pg.QueryBuilder().select().from(people).limit(1)), [{ id: 1, name: "Ann" }]);
  assert.throws(() => client.subscribe(db.delete(people)), /only Drizzle's select/);
});

test("a page after the last row's time starts at the next row, also within a millisecond", async () => {
  await write(`INSERT INTO tasks SELECT n, 2, 0, '{}', NULL, '2030-01-01'::timestamptz + n * interval '1 microsecond', '2030-01-01', false
    FROM generate_series(11, 13) n`);
  const after = (time: Date) => ({ where: gt(tasks.dueAt, time), orderBy: tasks.dueAt, limit: 1 });
  const start = new Date("2029-01-01T00:00:00Z");
  const [first] = await rowsOf(db.select().from(tasks).where(after(start).where).orderBy(tasks.dueAt).limit(1));
  const [second] = await rowsOf(db.query.tasks.findMany(after(first!.dueAt)));
  const [bob] = await rowsOf(
    db.query.people.findMany({ where: eq(people.id, 2), with: { tasks: after(second!.dueAt) } }),
  );
  const third = bob!.tasks[0]!;
  assert.deepEqual([first!.id, second!.id, third.id], [11n, 12n, 13n]);
  assert.deepEqual(await rowsOf({ sql: "SELECT id FROM tasks WHERE due_at >= $1", params: [third.dueAt] }), [
    { id: 13n },
  ]);
  await write("DELETE FROM tasks WHERE id > 10");
});

test("a NULL in one of Drizzle's arrays stays null", async () => {
  await write(`CREATE TABLE gaps (id int PRIMARY KEY, days date[], prices numeric[], grid bigint[], times timestamptz[]);
    GRANT SELECT ON gaps TO authenticated;
    INSERT INTO gaps VALUES (1, '{NULL,2027-01-02}', '{NULL,2.5}', '{{1,NULL},{NULL,4}}', '{NULL,2027-01-02 00:00:00+00}')`);
  const gaps = pg.pgTable("gaps", {
    days: pg.date().array(),
    prices: pg.numeric({ mode: "number" }).array(),
    grid: pg.bigint({ mode: "bigint" }).array().array(),
    times: pg.timestamp({ withTimezone: true }).array(),
  });
  const row = {
    days: [null, "2027-01-02"],
    prices: [null, 2.5],
    grid: [
      [1n, null],
      [null, 4n],
    ],
    times: [null, new Date("2027-01-02T00:00:00Z")],
  };
  assert.deepEqual(await rowsOf(db.select().from(gaps)), [row]);
  assert.deepEqual(await rowsOf(drizzle(pool, { schema: { gaps } }).query.gaps.findMany()), [row]);
});

test("Drizzle's selects of one text differ by their keys and conversions", () => {
  const selections = [{ a: sql`1` }, { b: sql`1` }, { a: sql`1`.mapWith(Boolean) }, { a: sql`1` }];
  const keys = selections.map((fields) => compile(db.select(fields as { a: ReturnType<typeof sql> }).from(tasks)).key);
  assert.deepEqual(
    keys.map((key) => keys.indexOf(key)),
    [0, 1, 2, 0],
  );
});

interface Database {
  people: { id: number; full_name: string };
  tasks: { id: string; person_id: number | null; price: string; tags: string[]; due_at: Date; day: Date };
}

test("Kysely's selects", async () => {
  const kysely = new Kysely<Database>({ dialect: new PostgresDialect({ pool }) });
  const nested = kysely
    .selectFrom("people")
    .select((eb) => [
      "full_name",
      jsonArrayFrom(eb.selectFrom("tasks").select("tags").whereRef("person_id", "=", "people.id")).as("tasks"),
    ])
    .orderBy("id");
  true satisfies Equal<RowOf<typeof nested>, { full_name: string; tasks: { tags: string[] }[] }>;
  const all = kysely.selectFrom("tasks").selectAll().where("due_at", ">", new Date(0)).orderBy("id");
  for (const query of [nested, all]) assert.deepEqual(await rowsOf(query), await query.execute());
});

interface CamelDatabase {
  people: { id: number; fullName: string };
  tasks: { personId: number; dueAt: Date; details: unknown };
}

class Shouting extends CamelCasePlugin {
  protected override camelCase = (name: string) => name.toUpperCase();
}

test("CamelCasePlugin renames the keys that it does under Kysely's own driver, wherever it was added", async () => {
  const plain = new Kysely<CamelDatabase>({ dialect: new PostgresDialect({ pool }) });
  const select = (db: Kysely<CamelDatabase>) =>
    db
      .selectFrom("tasks")
      .select((eb) => [
        "dueAt",
        "details",
        jsonArrayFrom(eb.selectFrom("people").select("fullName").orderBy("fullName")).as("allNames"),
      ])
      .orderBy("dueAt");
  const queries = [
    select(plain.withPlugin(new CamelCasePlugin()).withSchema("public")),
    select(plain.withPlugin(new CamelCasePlugin({ maintainNestedObjectKeys: true }))),
    select(plain.withPlugin(new Shouting())),
    select(plain).withPlugin(new CamelCasePlugin()).withPlugin(new DeduplicateJoinsPlugin()),
  ];
  for (const query of queries) assert.deepEqual(await rowsOf(query), await query.execute());
});

test("a query of Kysely is refused without an instance, or with another plugin that may change its rows", () => {
  const kysely = new Kysely<Database>({ dialect: new PostgresDialect({ pool }) });
  const query = kysely.selectFrom("people").select("id");
  const { compileQuery } = kysely.getExecutor();
  assert.throws(() => connect().subscribe(query), /kysely: db/);

  class Emptying extends CamelCasePlugin {
    override transformResult = async () => ({ rows: [] });
  }
  const plugin = (transformResult: KyselyPlugin["transformResult"]): KyselyPlugin => ({
    transformQuery: ({ node }) => node,
    transformResult,
  });
  assert.throws(() => client.subscribe(query.withPlugin(new ParseJSONResultsPlugin())), /ParseJSONResultsPlugin/);
  for (const changing of [
    new Emptying(),
    plugin(async ({ result }) => ({ ...result, rows: [] })),
    plugin(async ({ result }) => {
      result.rows.pop();
      return result;
    }),
    plugin(({ result }) => Promise.resolve().then(() => ({ rows: result.rows.slice(1) }))),
    plugin(() => Promise.reject(new Error("failed"))),
  ]) {
    assert.throws(() => client.subscribe(query.withPlugin(changing)), /may change Kysely's rows/);
  }
  client.subscribe(query.withPlugin(plugin(({ result }) => Promise.resolve(result)))).close();
  assert.equal(kysely.getExecutor().compileQuery, compileQuery);
});

test("a plugin that hands a result on, and changes it afterwards, fails its query", async () => {
  const kysely = new Kysely<Database>({ dialect: new PostgresDialect({ pool }) });
  const query = kysely.selectFrom("people").select("id").orderBy("id");
  class Trimming extends DeduplicateJoinsPlugin {
    override async transformResult(args: Parameters<KyselyPlugin["transformResult"]>[0]) {
      const result = await super.transformResult(args);
      result.rows.pop();
      return result;
    }
  }
  const plugin = (transformResult: KyselyPlugin["transformResult"]): KyselyPlugin => ({
    transformQuery: ({ node }) => node,
    transformResult,
  });
  for (const changing of [
    new Trimming(),
    plugin(({ result }) => Promise.resolve(result).then(() => ({ rows: [] }))),
    plugin(({ result }) => Promise.resolve(result).then(() => Promise.reject(new Error("failed")))),
    plugin(({ result }) => Promise.resolve(result).then(() => new Promise(() => {}))),
  ]) {
    await assert.rejects(rowsOf(query.withPlugin(changing)), /may change Kysely's rows/);
    assert.notEqual(compile(query.withPlugin(changing), { kysely }).key, compile(query, { kysely }).key);
  }
  const harmless = query.withPlugin(plugin(async ({ result }) => await Promise.resolve(result)));
  assert.deepEqual(await rowsOf(harmless), await harmless.execute());
});

test("a subclass of CamelCasePlugin may have private options, and members without a JSON form", async () => {
  class Prefixing extends CamelCasePlugin {
    readonly self = this;
    readonly #prefix: string;
    constructor(prefix: string) {
      super();
      this.#prefix = prefix;
    }
    protected override camelCase(name: string) {
      return this.#prefix + name;
    }
  }
  class Application extends Kysely<Database> {}
  const kysely = new Application({ dialect: new PostgresDialect({ pool }) });
  const select = (prefix: string) =>
    kysely.withPlugin(new Prefixing(prefix)).selectFrom("people").select("id").orderBy("id");
  assert.deepEqual((await connect({ kysely }).subscribe(select("a")).ready()).rows, await select("a").execute());
  assert.deepEqual(await rowsOf(select("b")), await select("b").execute());
});
