// Resets that refer to the rows that a client holds, as docs/reference/protocol.md defines them.

import { type Cell, Reader, Writer } from "./bytes.js";
import { Violation } from "./errors.js";
import { crc32, heading } from "./hash.js";
import type { Reset } from "./records.js";
import { sha256 } from "./sha256.js";

const maxPieces = 256;
const pieceMultiplier = 0x9e3779b1;
const digestBytes = 16;

const pieceRowsOf = (rows: readonly Cell[][]) => Math.ceil(rows.length / maxPieces);

/**
 * Guesses at a result, from the rows that a summary described and those of a reset that was cut off. A piece that was
 * sent again has most of its rows still, which tell where it goes. If it were only appended, each seam would spoil a piece.
 */
export function splice(known: readonly Cell[][], sent: readonly Cell[][]): Cell[][] {
  const size = pieceRowsOf(known);
  const [olds, news] = [known, sent].map((rows) => rows.map((row) => JSON.stringify(row))) as [string[], string[]];
  const places = new Map(olds.map((text, at) => [text, at]));
  const pieces = new Map<number, Cell[][]>();
  /** The last piece that was sent again, its old rows after the last that was found, and the rows that came since. */
  let piece: Cell[][] = [];
  let rest: Cell[][] = [];
  let unplaced: Cell[][] = [];
  for (const [i, row] of sent.entries()) {
    const at = places.get(news[i]!) ?? Number.NaN;
    // A row whose neighbours differ may have moved.
    if (![-1, 1].some((side) => news[i + side] && news[i + side] === olds[at + side])) {
      unplaced.push(row);
      continue;
    }
    const number = Math.floor(at / size);
    piece.push(...unplaced.splice(0, rest.length));
    piece = pieces.get(number) ?? [];
    pieces.set(number, piece);
    for (const one of [...unplaced, row]) piece.push(one);
    rest = known.slice(at + 1, (number + 1) * size);
    unplaced = [];
  }
  piece.push(...rest.map((row, i) => unplaced[i] ?? row));
  const stands = (row: Cell[], at: number) =>
    pieces.has(Math.floor(at / size)) ? (pieces.get(at / size) ?? []) : [row];
  return [...known.flatMap(stands), ...unplaced.slice(rest.length)];
}

/** Gives the number of rows, and a hash of each piece of them. */
export function summarize(rows: readonly Cell[][]): Uint8Array | undefined {
  if (rows.length === 0) return undefined;
  const pieceRows = pieceRowsOf(rows);
  const out = new Writer().uint(rows.length);
  const row = new Writer();
  for (let at = 0; at < rows.length; at += pieceRows) {
    let hash = 0;
    for (const cells of rows.slice(at, at + pieceRows)) {
      hash = (Math.imul(hash, pieceMultiplier) + crc32(row.clear().row(cells).bytes)) | 0;
    }
    for (let shift = 0; shift < 32; shift += 8) out.byte(hash >>> shift);
  }
  return out.bytes;
}

/** Makes a whole reset of one that has only the new rows. It throws a Violation unless the digest proves the whole. */
export function applyPatch(reset: Reset, held: readonly Cell[][]): void {
  const input = new Reader(reset.patch!);
  const digest = Array.from({ length: digestBytes }, () => input.byte());
  const rows: Cell[][] = [];
  const take = (source: readonly Cell[][], from: number, count: number) => {
    if (from + count > source.length) throw new Violation("patch");
    // Edits change cells in place, and a held row may be taken twice.
    for (let i = from; i < from + count; i++) rows.push([...source[i]!]);
    return from + count;
  };
  let sent = 0;
  while (input.left > 0) {
    sent = take(reset.rows, sent, input.uint());
    take(held, input.uint(), input.uint());
  }
  take(reset.rows, sent, reset.rows.length - sent);

  const whole = heading(reset.columns, rows.length);
  for (const row of rows) whole.row(row);
  const actual = sha256(whole.bytes);
  if (digest.some((byte, i) => byte !== actual[i])) throw new Violation("patch");
  reset.rows = rows;
  reset.patch = undefined;
}
