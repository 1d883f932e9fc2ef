// Saved results, and how one set of them differs from the last.

import type { Cell } from "../bytes.js";
import type { Claims } from "../claims.js";
import type { Column, Place } from "../records.js";
import type { Statement } from "../requests.js";

export interface SavedResult extends Statement {
  cursor: Uint8Array;
  columns: readonly Column[];
  rows: Cell[][];
  /** Its pin, in a snapshot from before pins had entries of their own. */
  keptUntil?: number;
}

/** Results that are all right at one place. */
export interface Snapshot {
  claims: Claims;
  place: Place;
  results: SavedResult[];
}

export const keyOf = ({ sql, params }: Statement): string => JSON.stringify([sql, params]);

/** A result as JSON. It takes what it lacks from an earlier one, and a run of that one's rows is a start and a count. */
export interface Difference extends Partial<Omit<SavedResult, "cursor" | "rows">> {
  from?: number;
  cursor?: number[];
  rows?: (Cell[] | { at: number; count: number })[];
}

/** A page that is being left still gets this many characters written. */
const maxDifferenceLength = 25_000;

export const printResult = (result: SavedResult): Difference => ({ ...result, cursor: [...result.cursor] });

/** Rows that have not changed are the same objects. */
function differenceOf(result: SavedResult, from: number, earlier: SavedResult): Difference {
  const cursor = result.cursor.join() === earlier.cursor.join() ? {} : { cursor: [...result.cursor] };
  const rows: Required<Difference>["rows"] = [];
  let places: Map<Cell[], number> | undefined;
  let run = { at: 0, count: 0 };
  for (const row of result.rows) {
    if (row !== earlier.rows[run.at + run.count]) {
      places ??= new Map(earlier.rows.map((one, at) => [one, at]));
      run = { at: places.get(row) ?? run.at + run.count, count: 0 };
      if (!places.has(row)) {
        rows.push(row);
        continue;
      }
    }
    if (run.count++ === 0) rows.push(run);
  }
  return { from, ...cursor, rows };
}

/** Describes results by earlier ones. It leaves out those that would make it long. */
export function differences(results: readonly SavedResult[], earlier: readonly SavedResult[]): Difference[] {
  const nameOf = (result: SavedResult) => keyOf(result) + JSON.stringify(result.columns);
  const places = new Map(earlier.map((result, at) => [nameOf(result), at]));
  let room = maxDifferenceLength;
  return results.flatMap((result) => {
    const from = places.get(nameOf(result));
    const difference = from === undefined ? printResult(result) : differenceOf(result, from, earlier[from]!);
    const length = difference.rows!.length > room / 4 ? Infinity : JSON.stringify(difference).length;
    if (length > room) return [];
    room -= length;
    return difference;
  });
}

export function readResults(all: readonly Difference[], earlier: readonly SavedResult[] = []): SavedResult[] {
  return all.map(({ from = -1, cursor, rows, ...rest }) => {
    const base = earlier[from];
    const whole =
      base && rows!.flatMap((one) => (Array.isArray(one) ? [one] : base.rows.slice(one.at, one.at + one.count)));
    return {
      ...base,
      ...rest,
      cursor: cursor ? Uint8Array.from(cursor) : base!.cursor,
      rows: whole ?? rows,
    } as SavedResult;
  });
}
