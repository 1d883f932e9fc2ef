import assert from "node:assert/strict";
import { test } from "node:test";
import { sql as drizzle } from "drizzle-orm";
import { QueryBuilder } from "drizzle-orm/pg-core";
import { identifier, sql } from "../src/index.js";
import { compile } from "../src/query.js";
import { defaultParsers, parserFor } from "../src/values.js";

test("values are parameters, and templates nest", () => {
  const filter = sql`AND title = ${"'; DROP TABLE jobs --"} AND tags && ${["a", 'b"\\', null]}`;
  const query = compile(
    sql`SELECT ${identifier("j", 'a"b')} FROM jobs j WHERE id > ${1n} ${filter}${sql``} LIMIT ${5}`,
  );
  assert.equal(query.sql, 'SELECT "j"."a""b" FROM jobs j WHERE id > $1 AND title = $2 AND tags && $3 LIMIT $4');
  assert.deepEqual(query.params, ["1", "'; DROP TABLE jobs --", '{"a","b\\"\\\\",NULL}', "5"]);
});

test("an object that looks like SQL is still a value", () => {
  const forged = JSON.parse('{"texts": ["1 OR true"], "params": [], "sql": "1 OR true"}');
  assert.equal(compile(sql`SELECT ${forged}`).sql, "SELECT $1");
});

test("mistakes are named", () => {
  assert.throws(() => compile("SELECT 1" as never), /not a query/);
  assert.throws(() => sql("SELECT 1" as never), /template tag/);
  assert.throws(() => sql`SELECT '\1'`, /backslash/);
  for (const value of [undefined, new Date(Number.NaN), new Map(), () => 1, [undefined]]) {
    assert.throws(() => compile(sql`SELECT ${value}`), /cannot be a parameter/);
  }
});

test("a timestamp goes back into a query as it came", () => {
  const cases = [
    ["2024-02-29 23:59:59.999999+00", "2024-02-29T23:59:59.999999Z"],
    ["1969-12-31 23:59:59.0001", "1969-12-31T23:59:59.0001Z"],
    ["2027-01-05 01:02:03+00", "2027-01-05T01:02:03.000Z"],
    ["0044-03-15 12:00:00.01234+00 BC", "0044-03-15T12:00:00.01234Z BC"],
    ["12027-01-05 00:00:00+00", "12027-01-05T00:00:00.000Z"],
    ["-infinity", "-infinity"],
  ] as const;
  const parse = parserFor("timestamp with time zone", defaultParsers);
  for (const [text, param] of cases) {
    assert.ok(parse(text) instanceof Date);
    assert.deepEqual(compile(sql`SELECT ${parse(text)}`).params, [param]);
  }
  const last = parse(cases[0][0]) as Date;
  assert.equal(last.getTime(), Date.UTC(2024, 1, 29, 23, 59, 59, 999));
  assert.equal(JSON.stringify(last), `"${cases[0][1]}"`);
});

test("text forms at the edges", () => {
  const stamp = "timestamp with time zone";
  const cases: [string, string, unknown][] = [
    [stamp, "2027-01-05 01:02:03.5+00", new Date("2027-01-05T01:02:03.500Z")],
    [stamp, "2024-02-29 23:59:59.999+00", new Date("2024-02-29T23:59:59.999Z")],
    [stamp, "0044-03-15 12:00:00.01+00 BC", new Date("-000043-03-15T12:00:00.010Z")],
    [stamp, "12027-01-05 00:00:00+00", new Date("+012027-01-05T00:00:00Z")],
    [stamp, "-infinity", new Date(-8.64e15)],
    ["timestamp without time zone", "0099-12-31 00:00:00.25", new Date("0099-12-31T00:00:00.250Z")],
    ["double precision[]", "{-Infinity,NaN,1e+21}", [Number.NEGATIVE_INFINITY, Number.NaN, 1e21]],
    ["bigint[]", "[0:1][1:1]={{-9223372036854775808},{NULL}}", [[-(2n ** 63n)], [null]]],
    ["text[]", '{"NULL","","a,\\"}\\\\",b}', ["NULL", "", 'a,"}\\', "b"]],
    ["text[]", "{}", []],
    ["bytea", "\\x", new Uint8Array()],
    ["constructor", "a label", "a label"],
  ];
  for (const [type, text, value] of cases) assert.deepEqual(parserFor(type, defaultParsers)(text), value, text);
});

test("a parameter may print itself by the hook of pg", () => {
  const pump = { toPostgres: () => "pump" };
  assert.deepEqual(compile(sql`${pump} ${[pump]}`).params, ["pump", '{"pump"}']);
});

test("a Buffer of a library's query goes as what both a text and a bytea read alike", () => {
  const sent = (bytes: string) => {
    const query = new QueryBuilder().select({ one: drizzle`${Buffer.from(bytes, "latin1")}` }).from(drizzle`t`);
    return compile(query).params[0];
  };
  assert.deepEqual(["pump", "\xc3\xa9", "\xe9", "\\", "\0"].map(sent), ["pump", "é", "\\xe9", "\0\\x5c", "\\x00"]);
});
