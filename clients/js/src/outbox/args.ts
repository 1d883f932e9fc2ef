// A write's arguments as JSON, with the values that rows have besides. Each string begins with a mark of its type.

import { PreciseDate } from "../timestamp.js";

const isPlain = (value: object) => {
  // An object of another frame has that frame's prototype.
  const prototype = Object.getPrototypeOf(value);
  return Array.isArray(value) || !prototype || !Object.getPrototypeOf(prototype);
};

function mark(this: Record<string, unknown>, name: string): unknown {
  const value = this[name];
  if (typeof value === "string") return `'${value}`;
  if (typeof value === "bigint") return `#${value}`;
  if (value instanceof Date) return `@${value.toISOString()}`;
  if (value instanceof Uint8Array)
    return `%${Array.from(value, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
  if (value === undefined || value === null || typeof value === "boolean" || Number.isFinite(value)) return value;
  if (typeof value === "object" && isPlain(value)) return value;
  throw new TypeError(`the argument ${name} cannot be saved: want JSON, a bigint, a Date or a Uint8Array`);
}

function unmark(_: string, value: unknown): unknown {
  if (typeof value !== "string") return value;
  const text = value.slice(1);
  if (value[0] === "#") return BigInt(text);
  if (value[0] === "%") return Uint8Array.from(text.match(/../g) ?? [], (pair) => Number.parseInt(pair, 16));
  if (value[0] !== "@") return text;
  const digits = text.slice(text.indexOf(".") + 4, -1);
  return digits ? new PreciseDate(`${text.slice(0, -digits.length - 1)}Z`, digits) : new Date(text);
}

/** It throws a TypeError for a value that would not come back as it is. */
export const printArgs = (args: unknown): string => JSON.stringify({ args }, mark);

export const parseArgs = (text: string): unknown => JSON.parse(text, unmark).args;
