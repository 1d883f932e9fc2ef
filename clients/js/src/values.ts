// Conversions between JavaScript's values and PostgreSQL's text forms.

import type { Cell } from "./bytes.js";
import { noteZone, parseTimestamp, printTimestamp } from "./timestamp.js";

/** Makes a value from PostgreSQL's text output. It is never called for NULL. */
export type Parser = (text: string) => unknown;

/** Parsers by PostgreSQL's name for the type, such as `numeric` or `timestamp with time zone`. */
export type Parsers = { readonly [type: string]: Parser | undefined };

export const parseBytes = (text: string) =>
  new Uint8Array(text.length / 2 - 1).map((_, i) => Number.parseInt(text.slice(2 * i + 2, 2 * i + 4), 16));

/** A type that is not here stays text. That includes `numeric`, which no JavaScript type holds exactly. */
export const defaultParsers: Parsers = {
  boolean: (text) => text === "t",
  smallint: Number,
  integer: Number,
  bigint: BigInt,
  real: Number,
  "double precision": Number,
  json: JSON.parse,
  jsonb: JSON.parse,
  bytea: parseBytes,
  "timestamp with time zone": parseTimestamp,
  "timestamp without time zone": (text) => noteZone(parseTimestamp(text), text),
};

/** The parser for a column. That of an array follows from its elements', unless it has its own. */
export function parserFor(type: string, parsers: Parsers): Parser {
  const own = Object.hasOwn(parsers, type) && parsers[type];
  if (own) return own;
  if (!type.endsWith("[]")) return String;
  const element = parserFor(type.slice(0, -2), parsers);
  // These are the types, of PostgreSQL and of PostGIS, whose elements no comma divides.
  const delimiter = type === "box[]" ? ";" : /(^|\.)geo(metry|graphy)\[\]$/.test(type) ? ":" : ",";
  return (text) => parseArray(text, element, delimiter);
}

/** Reads an array of any shape. Bounds, as in `[0:1]={a,b}`, are dropped. */
export function parseArray(text: string, element: Parser, delimiter = ","): unknown {
  const open: unknown[][] = [[]];
  for (let at = text.indexOf("{"); at < text.length; at++) {
    const first = text[at];
    if (first === "{") {
      open.push([]);
    } else if (first === "}") {
      const array = open.pop();
      open.at(-1)?.push(array);
    } else if (first === '"') {
      const start = at + 1;
      for (at++; at < text.length && text[at] !== '"'; at++) if (text[at] === "\\") at++;
      open.at(-1)?.push(element(text.slice(start, at).replace(/\\([\s\S])/g, "$1")));
    } else if (first !== delimiter) {
      const start = at;
      while (at + 1 < text.length && text[at + 1] !== delimiter && text[at + 1] !== "}") at++;
      const bare = text.slice(start, at + 1);
      open.at(-1)?.push(bare === "NULL" ? null : element(bare));
    }
  }
  return open[0]?.[0];
}

/** The text that a parameter is sent as. */
export function toCell(value: unknown, printDate: (date: Date) => string = printTimestamp): Cell {
  if (value === null || typeof value === "string") return value;
  if (typeof value === "number" || typeof value === "bigint" || typeof value === "boolean") return String(value);
  if (value instanceof Uint8Array) {
    return `\\x${Array.from(value, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
  }
  if (value instanceof Date && !Number.isNaN(value.getTime())) return printDate(value);
  if (Array.isArray(value)) return `{${Array.from(value, (element) => toElement(element, printDate)).join(",")}}`;
  if (typeof value === "object") {
    const { toPostgres } = value as { toPostgres?: unknown }; // That is the hook of `pg`.
    const print = (inner: unknown) => toCell(inner, printDate);
    if (typeof toPostgres === "function") return print(toPostgres.call(value, print));
    const prototype: unknown = Object.getPrototypeOf(value);
    if (prototype === Object.prototype || prototype === null) return JSON.stringify(value);
    // This covers Temporal and the decimal libraries.
    const text = (value as { toJSON?(): unknown }).toJSON?.();
    if (typeof text === "string") return text;
  }
  throw new TypeError(`${String(value)} cannot be a parameter. For NULL, pass null.`);
}

function toElement(value: unknown, printDate: (date: Date) => string): string {
  const cell = toCell(value, printDate);
  if (cell === null) return "NULL";
  return Array.isArray(value) ? cell : `"${cell.replace(/["\\]/g, "\\$&")}"`;
}
