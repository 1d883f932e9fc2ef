import type { Cell } from "../bytes.js";
import type { Column } from "../records.js";
import { match, type Version } from "../rows.js";

export interface ChangedRow<Row> {
  readonly before: Row;
  readonly after: Row;
}

/** The places of the columns that identify a row. By default that is `id`, if there is one. */
export function keyPlaces(columns: readonly Column[], key: readonly string[] | undefined): number[] {
  const names = key ?? ["id"];
  const places = names.map((wanted) => columns.findIndex(({ name }) => name === wanted));
  if (!places.includes(-1)) return places;
  if (key) throw new TypeError(`the key ${names[places.indexOf(-1)]} is not a column of the query`);
  return [];
}

/** Finds what a step did to each row. Its edits do not say: one may turn a row into another, and two may replace one. */
export function pairRows(gone: Version[], come: Version[], key: readonly number[]) {
  const keyOf = (cells: readonly Cell[]) => key.map((place) => cells[place]);
  const found = key.length > 0 ? match(gone, come, keyOf) : { gone, come, pairs: [] };
  return {
    added: found.come.map(({ row }) => row),
    changed: found.pairs.map(([before, after]) => ({ before: before.row, after: after.row })),
    removed: found.gone.map(({ row }) => row),
  };
}
