// The values of the `pg` driver, for which the schemas of Drizzle and Kysely are written.

import { parseLocalDate } from "./timestamp.js";
import { type Parsers, parseArray, parseBytes, toCell } from "./values.js";

/** Gives a Buffer in a runtime that has them. */
function parseBuffer(text: string): Uint8Array {
  const { Buffer } = globalThis as { Buffer?: { from(hex: string, encoding: "hex"): Uint8Array } };
  return Buffer ? Buffer.from(text.slice(2), "hex") : parseBytes(text);
}

/**
 * The driver sends a Buffer's bytes, which then count as a text or as a `bytea`. Parameters are text here, and bytes
 * that spell one without a backslash mean the same as either. With one, the node must choose by the type.
 */
export function driverParameter(value: unknown): unknown {
  if (!(value instanceof Uint8Array)) return value;
  if (value.includes(0)) return value;
  try {
    const text = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true }).decode(value);
    return text.includes("\\") ? `\0${toCell(value)}` : text;
  } catch {
    return value; // Bytes that are no text can only be a `bytea`.
  }
}

/** Reads numbers between brackets and commas, and names them in order. */
const shape =
  (...names: string[]) =>
  (text: string) => {
    const numbers = text.match(/[^(),<>]+/g)!;
    return Object.fromEntries(names.map((name, i) => [name, Number(numbers[i])]));
  };

/** Where the driver's values differ from the default ones under both libraries. */
export const driverParsers: Parsers = {
  bigint: String,
  oid: Number,
  bytea: parseBuffer,
  point: /* @__PURE__ */ shape("x", "y"),
  circle: /* @__PURE__ */ shape("x", "y", "radius"),
};

export const kyselyParsers: Parsers = {
  ...driverParsers,
  "numeric[]": (text) => parseArray(text, Number),
  date: parseLocalDate,
};
