// The values of the `pg` driver, for which the schemas of Drizzle and Kysely are written.

import { parseLocalDate, parseTimestamp, printLocalTimestamp, printTimestamp } from "./timestamp.js";
import { type Parsers, parseArray, parseBytes } from "./values.js";

/** Gives a Buffer in a runtime that has them. */
export function parseBuffer(text: string): Uint8Array {
  const { Buffer } = globalThis as { Buffer?: { from(hex: string, encoding: "hex"): Uint8Array } };
  return Buffer ? Buffer.from(text.slice(2), "hex") : parseBytes(text);
}

/** Reads numbers between brackets and commas, and names them in order. */
const shape =
  (...names: string[]) =>
  (text: string) => {
    const numbers = text.match(/[^(),<>]+/g)!;
    return Object.fromEntries(names.map((name, i) => [name, Number(numbers[i])]));
  };

/** The Dates that were read from a `timestamp`. They are in UTC, and must go back so to find their own rows. */
const zoneless = /* @__PURE__ */ new WeakSet<Date>();

export const kyselyParsers: Parsers = {
  bigint: String,
  oid: Number,
  bytea: parseBuffer,
  "numeric[]": (text) => parseArray(text, Number),
  point: /* @__PURE__ */ shape("x", "y"),
  circle: /* @__PURE__ */ shape("x", "y", "radius"),
  date: parseLocalDate,
  "timestamp without time zone": (text) => {
    const date = parseTimestamp(text);
    zoneless.add(date);
    return date;
  },
};

/** The driver sends a Date in the device's zone, so that a `date` reads the local day. */
export const printKyselyDate = (date: Date): string =>
  zoneless.has(date) ? printTimestamp(date) : printLocalTimestamp(date);
