// A write's arguments as JSON, with the values that rows have besides. Each string begins with a mark of its type.

import { finerDigits, PreciseDate } from "../timestamp.js";

/** So many bytes fit in any engine's list of arguments. */
const bytesPerCall = 8192;

const isPlain = (value: object) => {
  // An object of another frame has that frame's prototype.
  const prototype = Object.getPrototypeOf(value);
  return Array.isArray(value) || !prototype || !Object.getPrototypeOf(prototype);
};

function toBase64(bytes: Uint8Array): string {
  let text = "";
  for (let at = 0; at < bytes.length; at += bytesPerCall) {
    text += Reflect.apply(String.fromCharCode, undefined, bytes.subarray(at, at + bytesPerCall));
  }
  return btoa(text);
}

function fromBase64(base64: string): Uint8Array {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let i = 0; i < bytes.length; i++) bytes[i] = text.charCodeAt(i);
  return bytes;
}

/** Writes of format 1 have their bytes so. */
function fromHex(text: string): Uint8Array {
  const digit = (at: number) => (text.charCodeAt(at) & 15) + 9 * (text.charCodeAt(at) >> 6);
  const bytes = new Uint8Array(text.length / 2);
  for (let i = 0; i < bytes.length; i++) bytes[i] = 16 * digit(2 * i) + digit(2 * i + 1);
  return bytes;
}

function mark(this: Record<string, unknown>, name: string): unknown {
  const value = this[name];
  if (typeof value === "string") return `'${value}`;
  if (typeof value === "bigint") return `#${value}`;
  if (value instanceof Date) return `@${new PreciseDate(value.getTime(), finerDigits(value)).toISOString()}`;
  if (value instanceof Uint8Array) return `&${toBase64(value)}`;
  if (value === undefined || value === null || typeof value === "boolean" || Number.isFinite(value)) return value;
  if (typeof value === "object" && isPlain(value)) return value;
  throw new TypeError(`the argument ${name} cannot be saved: want JSON, a bigint, a Date or a Uint8Array`);
}

function unmark(_: string, value: unknown): unknown {
  if (typeof value !== "string") return value;
  const text = value.slice(1);
  if (value[0] === "#") return BigInt(text);
  if (value[0] === "&") return fromBase64(text);
  if (value[0] === "%") return fromHex(text);
  if (value[0] !== "@") return text;
  // In format 1, the text may end with a zone.
  const [, start, digits, zone] = /(.*\.\d{3})(\d+)(.*)/.exec(text) ?? [];
  return digits ? new PreciseDate(`${start}${zone}`, digits) : new Date(text);
}

/** It throws a TypeError for a value that would not come back as it is. */
export const printArgs = (args: unknown): string => JSON.stringify({ args }, mark);

export const parseArgs = (text: string): unknown => JSON.parse(text, unmark).args;
