import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { sql as expression, relations } from "drizzle-orm";
import {
  bigint,
  customType,
  integer,
  type PgColumnBuilderBase,
  pgTable,
  QueryBuilder,
  timestamp,
} from "drizzle-orm/pg-core";
import { drizzle } from "drizzle-orm/pg-proxy";
import { CamelCasePlugin, Kysely, PostgresDialect } from "kysely";
import { useCallback, useEffect, useLayoutEffect, useState } from "react";
import { compile } from "../src/query.js";
import { useLivePages, useLiveQuery } from "../src/react.js";
import { PreciseDate } from "../src/timestamp.js";
import { fakeWorld, move, reset, resetOfTypes } from "./fake.js";
import { mount } from "./page.js";

const results = new Set<unknown>();

function Price({ rate }: { rate: number }) {
  const price = expression`id`.mapWith((id) => Number(id) * rate);
  const result = useLiveQuery(new QueryBuilder().select({ price, title: expression`title` }).from(expression`jobs`));
  results.add(result);
  return `[${result.rows.map((row) => row.price)}]`;
}

test("each hook converts its rows with its own mapWith, and keeps them while that gives the same", async (t) => {
  const prices = (...rates: number[]) => ["a", "b"].map((key, i) => <Price key={key} rate={rates[i]!} />);
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(prices(1, 150));
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.deepEqual([app.page.textContent, node.ids.length], ["[10][1500]", 1]);
  const before = results.size;
  app.render(prices(1, 150));
  assert.equal(results.size, before);
  app.render(prices(2, 150));
  assert.equal(app.page.textContent, "[20][1500]");
});

function Age({ seen, rate }: { seen: Set<unknown>; rate: number }) {
  const age = expression`id`.mapWith(() => Math.random());
  const rates = expression`title`.mapWith(() => new Set([rate]));
  const drawn = useLiveQuery(new QueryBuilder().select({ age, title: expression`title` }).from(expression`jobs`));
  const { rows } = useLiveQuery(new QueryBuilder().select({ id: expression`id`, rates }).from(expression`rates`));
  seen.add(drawn);
  return rows.flatMap((row) => [...row.rates]).join();
}

test("a mapWith that never gives the same twice makes no new result, and one that gives a Set does", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const seen = new Set<unknown>();
  app.render(<Age seen={seen} rate={1} />);
  const node = await world.connect();
  node.step(...node.ids.map((id) => reset(id, ["10", "a"])));
  await world.pass(20);
  const before = seen.size;
  app.render(<Age seen={seen} rate={7} />);
  assert.deepEqual([seen.size, app.page.textContent], [before, "7"]);
});

function Lazy({ rate, seen }: { rate: number; seen?: Set<unknown> }) {
  const price = expression`id`.mapWith(useCallback((id: unknown) => () => Number(id) * rate, [rate]));
  const { rows } = useLiveQuery(new QueryBuilder().select({ price, title: expression`title` }).from(expression`jobs`));
  for (const row of rows) seen?.add(row);
  return `[${rows.map((row) => row.price())}]`;
}

test("each hook has its own values that have no JSON form, and keeps a row that has not changed", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const seen = new Set<unknown>();
  const show = () => app.render([<Lazy key="a" rate={1} />, <Lazy key="b" rate={150} seen={seen} />]);
  show();
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.deepEqual([app.page.textContent, node.ids.length], ["[10][1500]", 1]);
  show();
  node.step(reset(node.ids[0]!, ["10", "a"], ["20", "b"]));
  await world.pass(20);
  assert.deepEqual([app.page.textContent, seen.size], ["[10,20][1500,3000]", 2]);
});

type Convert = (value: never) => unknown;

function Converted({ id = (id) => id, title }: { id?: Convert; title: Convert }) {
  const fields = { id: expression`id`.mapWith(id as never), title: expression`title`.mapWith(title as never) };
  const { rows, error } = useLiveQuery(new QueryBuilder().select(fields).from(expression`jobs`));
  return error?.message ?? rows.map((row) => `${row.title}`).join(" ");
}

test("a mapWith may change its argument", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = () =>
    app.render(["a", "b"].map((key) => <Converted key={key} title={(list: number[]) => list.pop()} />));
  show();
  const node = await world.connect();
  node.step(resetOfTypes(node.ids[0]!, ["bigint", "jsonb"], ["10", "[1, 2, 3]"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "33");
  show();
  assert.equal(app.page.textContent, "33");
});

const nameIn = (names: Record<string, string>) => (key: string) => {
  if (!names[key]) throw new Error(`no ${key}`);
  return names[key];
};

test("a mapWith that throws fails only its own hook, and only until a render's does not", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = (names: Record<string, string>) =>
    app.render([
      <Converted key="a" title={nameIn(names)} />,
      "|",
      <Converted key="b" title={nameIn({ a: "A", b: "B" })} />,
    ]);
  show({});
  const node = await world.connect();
  show({ a: "Ann" });
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "Ann|A");
  node.step(reset(node.ids[0]!, ["10", "a"], ["20", "b"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "no b|A B");
  show({ a: "Ann", b: "Bob" });
  assert.deepEqual([app.page.textContent, node.ids.length], ["Ann Bob|A B", 1]);
});

test("a new mapWith is noticed beside one that draws at random, and among values that JSON takes for null", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = (n: number) => app.render(<Converted id={() => Math.random()} title={() => n / 0} />);
  show(0);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "NaN");
  show(1);
  assert.equal(app.page.textContent, "Infinity");
});

let more = () => {};
const afters = new Set<unknown>();

function Names({ names }: { names: Record<string, string> }) {
  const fields = { id: expression`id`.mapWith(Number), title: expression`title`.mapWith(nameIn(names)) };
  const { rows, loadMore } = useLivePages<{ id: number; title: string }>(
    ({ after, through }) => {
      afters.add(after?.id);
      const range = expression`jobs(${after?.id ?? null}, ${through?.id ?? null})`;
      return new QueryBuilder().select(fields).from(range);
    },
    { size: 1 },
  );
  more = loadMore;
  return rows.map((row) => row.title).join();
}

test("a page starts after a row that the first render's mapWith cannot convert", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<Names names={{}} />);
  const node = await world.connect();
  app.render(<Names names={{ a: "Ann", b: "Bob" }} />);
  node.step(reset(node.ids[0]!, ["10", "a"], ["20", "b"]));
  await world.pass(20);
  more();
  node.step(reset(node.ids[1]!, ["10", "a"]), reset(node.ids[2]!, ["20", "b"]));
  await world.pass(20);
  assert.deepEqual([app.page.textContent, [...afters]], ["Ann,Bob", [undefined, 10]]);
});

const jobs = pgTable("jobs", { id: integer(), parent: integer() });
const jobsRelations = relations(jobs, ({ one }) => ({
  above: one(jobs, { fields: [jobs.parent], references: [jobs.id] }),
}));
const db = drizzle(() => Promise.reject(new Error("unused")), { schema: { jobs, jobsRelations } });

function Extra({ name }: { name: string }) {
  const extras = { [name]: expression`id`.as("extra") };
  const { rows } = useLiveQuery(
    db.query.jobs.findMany({ columns: { id: true }, with: { above: { columns: {}, extras } } }),
  );
  return JSON.stringify(rows.map((row) => row.above));
}

test("each hook has its own keys for the extras of a relational query", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(["net", "gross"].map((name) => <Extra key={name} name={name} />));
  const node = await world.connect();
  node.step(...node.ids.map((id) => resetOfTypes(id, ["integer", "json"], ["1", "[7]"])));
  await world.pass(20);
  assert.equal(app.page.textContent, '[{"net":7}][{"gross":7}]');
});

const scaled = (rate: number) =>
  customType<{ data: number }>({ dataType: () => "bigint", fromDriver: (value) => Number(value) * rate })();

/** Makes its schema anew in each render, which must not subscribe again. */
function Typed({ column, relational }: { column: () => PgColumnBuilderBase; relational: boolean }) {
  const jobs = pgTable("jobs", { id: integer(), title: column() });
  const db = drizzle(() => Promise.reject(new Error("unused")), { schema: { jobs } });
  const { rows } = useLiveQuery(relational ? db.query.jobs.findMany() : db.select().from(jobs));
  return rows.map(({ title }) => inspect(title)).join();
}

const columnPairs: Record<string, [type: string, cell: string, ...[() => PgColumnBuilderBase, string][]]> = {
  "custom types": ["bigint", "10", [() => scaled(1), "10"], [() => scaled(150), "1500"]],
  "arrays of custom types": [
    "bigint[]",
    "{10,NULL}",
    [() => scaled(1).array(), "[ 10, null ]"],
    [() => scaled(150).array(), "[ 1500, null ]"],
  ],
  "a custom type that converts and one that does not": [
    "bigint",
    "10",
    [() => customType({ dataType: () => "bigint" })(), "'10'"],
    [() => scaled(2), "20"],
  ],
  modes: ["bigint", "10", [() => bigint({ mode: "number" }), "10"], [() => bigint({ mode: "bigint" }), "10n"]],
  "modes of arrays": [
    "timestamp without time zone[]",
    '{"2026-01-02 03:04:05"}',
    [() => timestamp({ mode: "date" }).array(), "[ 2026-01-02T03:04:05.000Z ]"],
    [() => timestamp({ mode: "string" }).array(), "[ '2026-01-02 03:04:05' ]"],
  ],
};

for (const [name, [type, cell, ...columns]] of Object.entries(columnPairs)) {
  for (const relational of [false, true]) {
    test(`each ${relational ? "findMany" : "select"} converts by its own schema: ${name}`, async (t) => {
      const world = fakeWorld(t);
      const app = mount(t, world.client());
      const show = (order: typeof columns) =>
        app.render(["a", "b"].map((key, i) => <Typed key={key} column={order[i]![0]} relational={relational} />));
      show(columns);
      const node = await world.connect();
      node.step(...node.ids.map((id) => resetOfTypes(id, ["integer", type], ["1", cell])));
      await world.pass(20);
      for (const order of [columns, columns.toReversed()]) {
        show(order);
        assert.equal(app.page.textContent, order.map(([, shown]) => shown).join(""));
      }
      assert.ok(node.ids.length <= 2);
    });
  }
}

class Scale {
  constructor(readonly rate: number) {}
  mapFromDriverValue(value: string) {
    return Number(value) * this.rate;
  }
}

test("a later render's object for mapWith is noticed, though its method is the same", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const show = (rate: number) => app.render(<Converted title={new Scale(rate) as never} />);
  show(1);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "10"]));
  await world.pass(20);
  show(2);
  assert.equal(app.page.textContent, "20");
});

test("a later render's mapWith is taken if its values are functions", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<Lazy rate={1} />);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "[10]");
  app.render(<Lazy rate={2} />);
  assert.equal(app.page.textContent, "[20]");
});

function Made({ make, read, seen }: { make: () => unknown; read: (value: unknown) => unknown; seen: Set<unknown> }) {
  const fields = { id: expression`id`.mapWith(make), title: expression`title` };
  const { rows } = useLiveQuery(new QueryBuilder().select(fields).from(expression`jobs`));
  for (const row of rows) seen.add(row);
  return rows.map((row) => read(row.id)).join();
}

class Money {
  readonly #cents: number;
  constructor(cents: number) {
    this.#cents = cents;
  }
  toString() {
    return `${this.#cents}`;
  }
}

/** This is what compilers make of a private field. */
const centsOf = new WeakMap<object, number>();
class CompiledMoney {
  readonly currency = "EUR";
  constructor(cents: number) {
    centsOf.set(this, cents);
  }
}

/** It has the mark of decimal.js. */
class Decimal {
  readonly toStringTag = "[object Decimal]";
  constructor(readonly digits: number[]) {}
}

const register = (owner: object, cents: number) => centsOf.set(owner, cents);
class RegisteredMoney {
  readonly currency = "EUR";
  constructor(cents: number) {
    register(this, cents);
  }
}

class TaxedDecimal extends Decimal {
  readonly #rate: number;
  constructor(rate: number) {
    super([0]);
    this.#rate = rate;
  }
  rate() {
    return this.#rate;
  }
}

class ZonedDate extends Date {
  constructor(readonly offset: number) {
    super(0);
  }
}

const secret = Symbol();
const known = [new Money(1), new Money(2)];

function cycle(rate: number) {
  const value = { self: {}, rate };
  value.self = value;
  return value;
}

for (const [name, make, read, stable] of [
  ["private fields", (rate) => new Money(rate), String, false],
  ["a class inside plain data", (rate) => new Map([[0, { at: [new Money(rate)] }]]), (v) => v.get(0).at[0], false],
  ["instances that exist already", (rate) => known[rate - 1], String, true],
  ["a symbol for a key", (rate) => ({ [secret]: rate }), (v) => v[secret], true],
  ["a cycle", cycle, (v) => v.self.rate, true],
  ["a random part", (rate) => [Math.random(), rate], (v) => v[1], true],
  ["a Date", (rate) => new Date(rate), Number, true],
  ["a Date with microseconds", (rate) => new PreciseDate(0, `00${rate}`), (v) => v.toISOString().at(-2), true],
  ["a subclass of Date", (rate) => new ZonedDate(rate), (v) => v.offset, false],
  ["a known library's class", (rate) => new Decimal([rate]), (v) => v.digits, true],
  ["state in a table elsewhere", (rate) => new RegisteredMoney(rate), (v) => centsOf.get(v), false],
  ["a private field beside public ones", (rate) => new TaxedDecimal(rate), (v) => v.rate(), false],
  ["a compiled private field", (rate) => new CompiledMoney(rate), (v) => centsOf.get(v), false],
  ["a URL", (rate) => new URL(`ws://a/#${rate}`), (v) => v.hash.slice(1), true],
  ["a typed array", (rate) => new Float32Array([rate]), String, true],
  // biome-ignore lint/suspicious/noExplicitAny: each reads another shape
] as [string, (rate: number) => unknown, (value: any) => unknown, boolean][]) {
  test(`a later render's mapWith is noticed in a value with ${name}`, async (t) => {
    const world = fakeWorld(t);
    const app = mount(t, world.client());
    const seen = new Set<unknown>();
    const show = (rate: number) => app.render(<Made make={() => make(rate)} read={read} seen={seen} />);
    show(1);
    const node = await world.connect();
    node.step(reset(node.ids[0]!, ["10", "a"]));
    await world.pass(20);
    show(1);
    assert.deepEqual([app.page.textContent, seen.size === 1], ["1", stable]);
    show(2);
    assert.equal(app.page.textContent, "2");
  });
}

function Copied() {
  const fields = { id: expression`id`.mapWith((id) => new Decimal([Number(id)])), title: expression`title` };
  const { rows } = useLiveQuery(new QueryBuilder().select(fields).from(expression`jobs`));
  const [copy, setCopy] = useState<typeof rows>([]);
  useLayoutEffect(() => setCopy(rows), [rows]);
  return copy.map((row) => row.id.digits).join();
}

test("an effect may set state from rows whose inline mapWith makes instances", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<Copied />);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "10");
});

class Prefixing extends CamelCasePlugin {
  readonly #prefix: string;
  constructor(prefix: string) {
    super();
    this.#prefix = prefix;
  }
  protected override camelCase(name: string) {
    return name === "title" ? this.#prefix + name : name;
  }
}

const kysely = new Kysely<{ jobs: { id: number } }>({ dialect: new PostgresDialect({ pool: {} as never }) });

function Prefixed({ prefix, seen }: { prefix: string; seen?: Set<unknown> }) {
  const { rows } = useLiveQuery(kysely.withPlugin(new Prefixing(prefix)).selectFrom("jobs").selectAll());
  if (rows[0]) seen?.add(rows);
  return `${rows.flatMap(Object.keys)};`;
}

test("each hook renames with its own CamelCasePlugin, also keys that are not in the query", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client({ kysely }));
  const seen = new Set<unknown>();
  const show = (prefix: string) =>
    app.render([<Prefixed key="1" prefix="a" seen={seen} />, <Prefixed key="2" prefix={prefix} />]);
  show("b");
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  assert.equal(app.page.textContent, "id,atitle;id,btitle;");
  show("c");
  assert.deepEqual([app.page.textContent, seen.size, node.ids.length], ["id,atitle;id,ctitle;", 1, 1]);
});

const Renamed = () =>
  JSON.stringify(useLiveQuery(kysely.withPlugin(new CamelCasePlugin()).selectFrom("jobs").selectAll()).rows);

test("a hook of Kysely that mounts between a step and its publication shows none of that step", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client({ kysely }));
  app.render([<Renamed key="1" />]);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  await world.pass(20);
  node.step(move(node.ids[0]!, 0, 0, "b"));
  app.render([<Renamed key="1" />, <Renamed key="2" />]);
  assert.equal(app.page.textContent, '[{"id":"10","title":"a"}]'.repeat(2));
});

test("a plugin that only changes the SQL takes rows that are at hand at once", () => {
  const { rowMaker } = compile(kysely.withSchema("public").selectFrom("jobs").selectAll(), { kysely });
  assert.deepEqual(rowMaker([{ name: "id", type: "integer" }], {})(["1"]), { id: 1 });
});

test("an inline mapWith that reads a store follows it", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  const settings = { currency: "USD" };
  const show = () => app.render(<Converted title={(price) => `${price} ${settings.currency}`} />);
  show();
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["1", "10"]));
  await world.pass(20);
  settings.currency = "EUR";
  show();
  assert.equal(app.page.textContent, "10 EUR");
});

function Looping({ work }: { work?: () => void }) {
  work?.();
  const fields = { id: expression`id`.mapWith((id) => new Money(Number(id))), title: expression`title` };
  const { rows, error } = useLiveQuery(new QueryBuilder().select(fields).from(expression`jobs`));
  const [, setCopy] = useState<typeof rows>([]);
  useEffect(() => setCopy(rows), [rows]);
  return error?.message;
}

for (const renderMs of [0, 20]) {
  test(`an effect that loops on rows which cannot be compared ends with the remedy: ${renderMs} ms a render`, async (t) => {
    t.mock.method(console, "error", () => {}); // React warns of the loop too.
    const world = fakeWorld(t);
    const app = mount(t, world.client());
    app.render(<Looping work={() => world.work(renderMs)} />);
    const node = await world.connect();
    node.step(reset(node.ids[0]!, ["10", "a"]));
    await world.pass(20);
    for (let task = 0; task < 2000 && !app.page.textContent; task++) await world.pass(1);
    assert.match(app.page.textContent, /useCallback/);
  });
}

function Animated({ frame }: { frame: number }) {
  const fields = { id: expression`id`.mapWith(() => [new Money(frame), frame] as const), title: expression`title` };
  const { rows, error } = useLiveQuery(new QueryBuilder().select(fields).from(expression`jobs`));
  return error?.message ?? rows[0]?.id[1];
}

test("an animation of such rows is no loop, and its last frame shows wherever it ends", async (t) => {
  const world = fakeWorld(t);
  const app = mount(t, world.client());
  app.render(<Animated frame={0} />);
  const node = await world.connect();
  node.step(reset(node.ids[0]!, ["10", "a"]));
  let frame = 0;
  for (const frames of [500, 99, 100, 101, 101, 102]) {
    await world.pass(300);
    assert.equal(app.page.textContent, `${frame}`);
    for (let left = frames; left > 0; left--) {
      app.render(<Animated frame={++frame} />);
      await world.pass(10);
    }
  }
});
