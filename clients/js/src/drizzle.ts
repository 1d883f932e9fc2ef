// Drizzle shapes a row only inside its drivers, so this file reads the fields of a query that they
// read. It imports nothing of Drizzle. A test compares its rows with those of Drizzle's own driver.

import { driverParsers } from "./driver.js";
import { restore } from "./timestamp.js";
import type { Parsers } from "./values.js";

/** A select or a relational query of Drizzle. */
export interface DrizzleQuery<Result = unknown> {
  readonly _: { readonly result: Result };
  toSQL(): { sql: string; params: unknown[] };
}

/** What Drizzle's columns expect from a driver, where that differs from the default. */
export const drizzleParsers: Parsers = {
  ...driverParsers,
  "timestamp with time zone": String,
  "timestamp without time zone": String,
};

/** A row's values, in the order of the columns. Each call parses one anew, since a conversion may change its argument. */
export type Values = readonly (() => unknown)[];

/** Makes a row. If `lenient`, a column whose conversion throws is undefined. */
export type Shaper = (values: Values, lenient?: boolean) => unknown;

interface Decoder {
  columnType?: string;
  /** An array's elements. */
  baseColumn?: Decoder;
  withTimezone?: boolean;
  /** A custom type's `fromDriver`. */
  mapFrom?: unknown;
  mapFromDriverValue(value: unknown): unknown;
}

/** A column, an expression, an aliased one, a subquery, a table, or an object of more of them. */
interface Field extends Partial<Decoder> {
  getSQL?: unknown;
  table?: Record<symbol, string>;
  decoder?: Decoder;
  sql?: Field;
  _?: Field & { brand?: string };
  [columns: symbol]: Fields | undefined;
}

type Fields = Record<string, Field>;

interface Internals {
  config: { fields: Fields };
  /** Only a select has it. */
  joinsNotNullableMap?: Record<string, boolean>;
  mode?: "first" | "many";
  _getQuery(): { selection: Selected[] };
  prepare(name: string): { customResultMapper(rows: unknown[][]): unknown };
}

type Selected = { tsKey: string; field: Decoder; selection: Selected[] };

type Leaf = { column: number; decoder: Decoder; table: string | undefined };

/** A selection as a tree. Its leaves are in the order of the result's columns. */
type Shape = Leaf | [key: string, shape: Shape][];

function shapeOf(fields: Fields, columns: { count: number }): Shape {
  return Object.entries(fields).map(([key, field]) => {
    // A subquery answers for every other name with the column that it has of that name.
    if ("_" in field && field._?.brand === "Subquery") {
      return [key, { column: columns.count++, decoder: field._.sql!.decoder!, table: undefined }];
    }
    const nested = typeof field.getSQL === "function" ? field[Symbol.for("drizzle:Columns")] : (field as Fields);
    if (nested) return [key, shapeOf(nested, columns)];
    const column = columns.count++;
    if (field.mapFromDriverValue) {
      return [key, { column, decoder: field as Decoder, table: field.table?.[Symbol.for("drizzle:Name")] }];
    }
    return [key, { column, decoder: (field.decoder ?? field.sql?.decoder)!, table: undefined }];
  });
}

/** A conversion that the application wrote: its function or object, and what makes a value with it. */
type Conversion = [source: unknown, shaper: Shaper];

/** Tells decoders apart, as far as that is possible without running them. It adds the application's to `conversions`. */
function describeDecoder(decoder: Decoder, shaper: Shaper, conversions: Conversion[]): unknown {
  const { columnType, baseColumn, mapFrom, mapFromDriverValue } = decoder;
  if (baseColumn) return [describeDecoder(baseColumn, shaper, conversions)];
  const own = columnType ? mapFrom : mapFromDriverValue;
  // `mapWith` wraps a function in a new object each time. Any other object's method may read its fields.
  if (own) conversions.push([columnType || `${Object.keys(decoder)}` === "mapFromDriverValue" ? own : decoder, shaper]);
  return [columnType, decoder.withTimezone, `${own}`];
}

/** Two selects can have one SQL text and differ in their rows' keys or conversions. This tells them apart. */
function describe(shape: Shape, conversions: Conversion[]): unknown {
  if (Array.isArray(shape)) return shape.map(([key, inner]) => [key, describe(inner, conversions)]);
  return [shape.table, describeDecoder(shape.decoder, (values) => convert(shape, values), conversions)];
}

/**
 * How one render's query makes its rows. Two functions with one text can close over other values, so hooks
 * share only the `Values` of a query that has an expression, a custom type or Kysely's `CamelCasePlugin`.
 */
export interface Maker {
  shaper: Shaper;
  conversions: Conversion[];
  rows: WeakMap<Values, unknown>;
}

/** Gives the same object each time. */
export function remake(values: Values, { shaper, rows }: Maker): unknown {
  if (!rows.has(values)) rows.set(values, shaper(values));
  return rows.get(values);
}

/** Drizzle maps an array's NULLs as it does its values, which makes 0 of one, or throws. This array's `map` leaves them. */
function sparingNulls(value: unknown, column: Decoder | undefined): unknown {
  const base = column?.baseColumn;
  if (!base || !Array.isArray(value)) return value;
  const map = (each: (element: unknown) => unknown) =>
    value.map((element) => (element === null ? null : each(sparingNulls(element, base))));
  return Object.assign([...value], { map });
}

function convert({ column, decoder }: Leaf, values: Values): unknown {
  const value = values[column]!();
  return value === null ? null : precise(decoder.mapFromDriverValue(sparingNulls(value, decoder)), value);
}

/** The columns of an object that all come from one outer-joined table. If they are NULL, so is the object. */
function optionalColumns(shape: Shape, required: Record<string, boolean>): number[] {
  if (!Array.isArray(shape)) return [];
  const leaves = shape.flatMap(([, inner]) => (Array.isArray(inner) || inner.table === undefined ? [] : [inner]));
  const table = leaves[0]?.table;
  const optional = table !== undefined && !required[table] && leaves.every((leaf) => leaf.table === table);
  return optional ? leaves.map((leaf) => leaf.column) : [];
}

/** Gives back the microseconds and the zone to the Dates that Drizzle made of some values. An object's are in the order of its keys. */
function precise(made: unknown, values: unknown): unknown {
  if (made instanceof Date) return typeof values === "string" ? restore(made, values) : made;
  if (made !== values && typeof made === "object" && made !== null && Array.isArray(values)) {
    const members = made as Record<string, unknown>;
    Object.keys(members).forEach((key, i) => {
      const member = precise(members[key], values[i]);
      if (member !== members[key]) members[key] = member;
    });
  }
  return made;
}

function shaperOf(shape: Shape, required: Record<string, boolean>, depth: number): Shaper {
  if (!Array.isArray(shape)) {
    return (values, lenient) => {
      try {
        return convert(shape, values);
      } catch (error) {
        if (!lenient) throw error;
      }
    };
  }
  const optional = depth === 1 ? optionalColumns(shape, required) : [];
  const members = shape.map(([key, inner]) => [key, shaperOf(inner, required, depth + 1)] as const);
  return (values, lenient) => {
    if (optional.length > 0 && optional.every((column) => values[column]!() === null)) return null;
    const row: Record<string, unknown> = {};
    for (const [key, shaper] of members) row[key] = shaper(values, lenient);
    return row;
  };
}

/** How a query's rows are made. `variant` is equal for two queries of one text only if their rows are, after `remake`. */
export function drizzleRows(
  query: DrizzleQuery,
  forHook?: boolean,
): { variant: unknown; shaper: Shaper; maker: Maker | undefined } {
  const internals = query as unknown as Internals;
  const required = internals.joinsNotNullableMap;
  const conversions: Conversion[] = [];
  let shaper: Shaper;
  let variant: unknown;
  if (required) {
    const shape = shapeOf(internals.config.fields, { count: 0 });
    shaper = shaperOf(shape, required, 0);
    variant = describe(shape, conversions);
  } else {
    if (!internals.mode) throw new TypeError("only Drizzle's select, findMany and findFirst can be live");
    const { selection } = internals._getQuery();
    let prepared: ReturnType<Internals["prepare"]> | undefined;
    shaper = (values) => {
      prepared ??= internals.prepare("");
      const parsed = values.map((value, i) => sparingNulls(value(), selection[i]!.field));
      return precise([prepared.customResultMapper([parsed])].flat()[0], parsed); // findMany gives a list.
    };
    // A relational query's SQL does not have its rows' keys. It takes no `mapWith`.
    const describeAll = (items: Selected[]): unknown =>
      items.map((item) => [item.tsKey, describeDecoder(item.field, shaper, conversions), describeAll(item.selection)]);
    variant = describeAll(selection);
  }
  const maker = forHook && conversions[0] ? { shaper, conversions, rows: new WeakMap() } : undefined;
  return { variant, shaper: maker ? (values) => values : shaper, maker };
}
