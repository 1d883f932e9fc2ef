import type { Cell } from "../bytes.js";
import type { Column } from "../records.js";

export interface ChangedRow<Row> {
  readonly before: Row;
  readonly after: Row;
}

/** A row, and the cells that it was made from. */
export interface Version {
  readonly cells: readonly Cell[];
  readonly row: unknown;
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
  const differing = match(gone, come, (cells) => cells);
  const keyOf = (cells: readonly Cell[]) => key.map((place) => cells[place]);
  const found = key.length > 0 ? match(differing.gone, differing.come, keyOf) : { ...differing, pairs: [] };
  return { added: found.come.map(({ row }) => row), changed: found.pairs, removed: found.gone.map(({ row }) => row) };
}

/** Gives the pairs that agree in some cells, and the rest of each side. */
function match(gone: Version[], come: Version[], pick: (cells: readonly Cell[]) => unknown) {
  const waiting = new Map<string, Version[]>();
  for (const version of gone) {
    const text = JSON.stringify(pick(version.cells));
    if (!waiting.has(text)) waiting.set(text, []);
    waiting.get(text)!.push(version);
  }
  const pairs: ChangedRow<unknown>[] = [];
  const rest: Version[] = [];
  for (const version of come) {
    const before = waiting.get(JSON.stringify(pick(version.cells)))?.pop();
    if (before) pairs.push({ before: before.row, after: version.row });
    else rest.push(version);
  }
  return { pairs, gone: [...waiting.values()].flat(), come: rest };
}
