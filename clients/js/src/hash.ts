import { type Cell, Writer } from "./bytes.js";
import type { Column } from "./records.js";

const table = /* @__PURE__ */ Int32Array.from({ length: 256 }, (_, byte) => {
  let crc = byte;
  for (let bit = 0; bit < 8; bit++) crc = crc & 1 ? 0xedb88320 ^ (crc >>> 1) : crc >>> 1;
  return crc;
});

function extend(before: number, bytes: Uint8Array): number {
  let crc = before;
  for (let i = 0; i < bytes.length; i++) crc = table[(crc ^ bytes[i]!) & 255]! ^ (crc >>> 8);
  return crc;
}

export const crc32 = (bytes: Uint8Array): number => ~extend(-1, bytes) >>> 0;

/** Writes all of a result but its rows. */
export function heading(columns: readonly Column[], rowCount: number): Writer {
  const out = new Writer().uint(columns.length);
  for (const { name, type } of columns) out.string(name).string(type);
  return out.uint(rowCount);
}

/** The CRC-32 of a result as a reset encodes it. A node compares it with its own before it replays. */
export function hashResult(columns: readonly Column[], rows: readonly (readonly Cell[])[]): number {
  const out = heading(columns, rows.length);
  let crc = extend(-1, out.bytes);
  for (const row of rows) crc = extend(crc, out.clear().row(row).bytes);
  return ~crc >>> 0;
}
