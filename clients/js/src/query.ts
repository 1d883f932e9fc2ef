// One form for the kinds of query that a client takes.

import type { Cell } from "./bytes.js";
import { driverParameter, kyselyParsers } from "./driver.js";
import { type DrizzleQuery, drizzleParsers, drizzleRows, type Maker, type Shaper } from "./drizzle.js";
import { compileKysely, type KyselyInstance, type KyselyQuery } from "./kysely.js";
import type { Column } from "./records.js";
import type { Statement } from "./requests.js";
import type { AnyRow, TextQuery } from "./sql.js";
import { printDriverDate } from "./timestamp.js";
import { defaultParsers, type Parsers, parserFor, toCell } from "./values.js";

/** A template of the `sql` tag, `{ sql, params }`, or a query of Drizzle or Kysely. */
export type Query = TextQuery<unknown> | DrizzleQuery | KyselyQuery;

/** The type of a query's rows. */
export type RowOf<Q> =
  Q extends DrizzleQuery<infer Result>
    ? Result extends readonly (infer Row)[]
      ? Row
      : NonNullable<Result>
    : Q extends KyselyQuery<infer Row>
      ? Row
      : Q extends TextQuery<infer Row>
        ? unknown extends Row
          ? AnyRow
          : Row
        : never;

/** How cells become rows. Drizzle's queries ignore this, and follow their schema. */
export interface RowOptions {
  /** Parsers that replace the default ones, such as `{ numeric: (text) => new Decimal(text) }`. */
  parsers?: Parsers;
  /** Gives a row's key for a column's name, such as `createdAt` for `created_at`. */
  columnKey?: (name: string) => string;
  /** Your instance of Kysely. Its queries need this, since they do not show which plugins change their rows. */
  kysely?: KyselyInstance;
}

/** Makes a row from its cells. */
export type RowMaker = (cells: readonly Cell[]) => unknown;

export interface Compiled extends Statement {
  /** Equal for two hooks' queries only if their results are, before `remake`. */
  readonly key: string;
  /** Tells apart queries of one text whose rows have other keys or conversions. */
  readonly shape?: string;
  rowMaker(columns: readonly Column[], options: RowOptions): RowMaker;
  /** The parameters with every Date in UTC, so that they are the same in any zone, or with those in the device's zone printed so. */
  portableParams?(printLocal?: (date: Date) => string): Cell[];
  readonly maker?: Maker | undefined;
}

/** Throws a TypeError for anything that is not a query. With `forHook` it may have a `maker`, and its rows are then `Values`. */
export function compile(query: Query, { kysely }: RowOptions = {}, forHook?: boolean): Compiled {
  const given: Partial<TextQuery<unknown> & DrizzleQuery & KyselyQuery> = Object(query);
  if (given.toSQL) {
    const statement = given.toSQL(); // This is also when a subquery gets its decoder.
    const { variant, shaper, maker } = drizzleRows(query as DrizzleQuery, forHook);
    return { ...compiled(statement, variant, (columns) => shaped(columns, shaper), true), maker };
  }
  if (given.compile) {
    const { statement, variant, mappers, mapRow, check } = compileKysely(query as KyselyQuery, kysely);
    // Nothing shows that two plugins rename alike, so hooks share a row only as it is before them, as one value.
    const shaper: Shaper = (values) => mapRow(values[0]!());
    const maker: Maker | undefined =
      forHook && mappers[0]
        ? { shaper, conversions: mappers.map((plugin) => [plugin, shaper]), rows: new WeakMap() }
        : undefined;
    const rowMaker: Compiled["rowMaker"] = (columns, options) => {
      const makeRow = keyed(columns, kyselyParsers, options);
      check();
      return (cells) => {
        check();
        return maker ? [() => makeRow(cells)] : mapRow(makeRow(cells));
      };
    };
    return { ...compiled(statement, variant, rowMaker, true), maker };
  }
  if (typeof given.sql !== "string") {
    throw new TypeError("not a query: want sql`SELECT …`, { sql, params }, or a select of Drizzle or Kysely");
  }
  return compiled(query as TextQuery, "text", (columns, options) => keyed(columns, {}, options));
}

function compiled(
  { sql, params: given = [] }: TextQuery,
  variant: unknown,
  rowMaker: Compiled["rowMaker"],
  asDriver?: boolean,
): Compiled {
  const params = asDriver ? given.map(driverParameter) : given;
  const cells = Array.from(params, (parameter) => toCell(parameter, asDriver ? printDriverDate : undefined));
  const portableParams: Compiled["portableParams"] = (printLocal) =>
    Array.from(params, (parameter) => toCell(parameter, asDriver ? printLocal : undefined));
  const shape = JSON.stringify(variant);
  return { sql, params: cells, key: JSON.stringify([sql, cells]) + shape, shape, rowMaker, portableParams };
}

function shaped(columns: readonly Column[], shaper: Shaper): RowMaker {
  const all = { ...defaultParsers, ...drizzleParsers };
  const parsers = columns.map(({ type }) => parserFor(type, all));
  return (cells) => shaper(cells.map((cell, i) => () => (cell === null ? null : parsers[i]!(cell))));
}

function keyed(columns: readonly Column[], dialect: Parsers, options: RowOptions): RowMaker {
  const all = { ...defaultParsers, ...dialect, ...options.parsers };
  const parsers = columns.map(({ type }) => parserFor(type, all));
  const keys = columns.map(({ name }) => options.columnKey?.(name) ?? name);
  const repeated = keys.find((key, i) => keys.indexOf(key) !== i);
  if (repeated !== undefined) throw new TypeError(`two columns are named "${repeated}": rename one with AS`);
  // In a copy of this, every key is a plain property, even __proto__.
  const blank: AnyRow = Object.fromEntries(keys.map((key) => [key, null]));
  return (cells) => {
    const row = { ...blank };
    for (let i = 0; i < keys.length; i++) {
      const cell = cells[i] as Cell;
      if (cell !== null) row[keys[i]!] = parsers[i]!(cell);
    }
    return row;
  };
}
