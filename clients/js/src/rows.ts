import type { Cell } from "./bytes.js";
import { hashResult } from "./hash.js";
import { type Origin, origins } from "./origin.js";
import type { RowMaker } from "./query.js";
import type { Column, Edit, Reset } from "./records.js";

/** A row, and the cells that it was made from. */
export interface Version {
  readonly cells: readonly Cell[];
  readonly row: unknown;
}

/** Gives the pairs that agree in some cells, and the rest of each side. */
export function match(gone: Version[], come: Version[], pick: (cells: readonly Cell[]) => unknown) {
  const pairs: [before: Version, after: Version][] = [];
  if (gone.length === 0 || come.length === 0) return { pairs, gone, come };
  const waiting = new Map<string, Version[]>();
  for (const version of gone) {
    const text = JSON.stringify(pick(version.cells));
    if (!waiting.get(text)?.push(version)) waiting.set(text, [version]);
  }
  const rest: Version[] = [];
  for (const version of come) {
    const before = waiting.get(JSON.stringify(pick(version.cells)))?.pop();
    if (before) pairs.push([before, version]);
    else rest.push(version);
  }
  return { pairs, gone: [...waiting.values()].flat(), come: rest };
}

/**
 * A result that the client holds. The cells are kept beside the rows made from them, because a
 * resume must hash the exact text, and an edit names only the cells that changed.
 */
export class HeldRows {
  readonly columns: readonly Column[];
  cursor: Uint8Array;
  readonly cells: Cell[][];
  readonly rows: unknown[];
  /** The application's copy of `rows`. Edits go by place, so they must not meet an array that it may have sorted. */
  private shared: unknown[] | undefined;

  /** Rows that `before` has too keep their identity. */
  constructor(
    reset: Reset,
    private readonly makeRow: RowMaker,
    before: HeldRows | undefined,
    public origin: Origin,
  ) {
    this.columns = reset.columns;
    this.cursor = reset.cursor;
    this.cells = [...reset.rows];
    const known = JSON.stringify(before?.columns) === JSON.stringify(reset.columns) ? before?.byText() : undefined;
    this.rows = this.cells.map((cells) => known?.get(JSON.stringify(cells))?.pop() ?? makeRow(cells));
  }

  /** The rows, in an array that never changes. */
  share(): readonly unknown[] {
    this.shared ??= this.rows.slice();
    origins.set(this.shared, this.origin);
    return this.shared;
  }

  hash(): number {
    return hashResult(this.columns, this.cells);
  }

  /** Whether every edit is in range. */
  fits(edits: readonly Edit[]): boolean {
    const width = this.columns.length;
    let count = this.cells.length;
    for (const edit of edits) {
      if (edit.kind !== "insert" && edit.from >= count--) return false;
      if (edit.kind !== "remove" && edit.to > count++) return false;
      if (edit.kind === "insert" && edit.cells.length !== width) return false;
      if (edit.kind === "change" && edit.cells.some(([column]) => column >= width)) return false;
    }
    return true;
  }

  /**
   * Applies edits that fit, and gives the rows that really went and came: one edit may take a row away, and another
   * bring the same cells. If the application's parser throws, the result is spoilt.
   */
  apply(edits: readonly Edit[], origin: Origin): { gone: Version[]; come: Version[] } {
    this.shared = undefined;
    this.origin = origin;
    const gone: Version[] = [];
    const come = new Map<readonly Cell[], Version>();
    for (const edit of edits) {
      let cells = edit.kind === "insert" ? edit.cells : this.cells[edit.from]!;
      let row = edit.kind === "insert" ? undefined : this.rows[edit.from];
      const onlyMoves = edit.kind === "change" && edit.cells.length === 0;
      if (edit.kind !== "insert" && !onlyMoves && !come.delete(cells)) gone.push({ cells, row });
      if (edit.kind !== "remove" && !onlyMoves) {
        cells = [...cells]; // A worker's queue and cursors still need them as they were.
        if (edit.kind === "change") for (const [column, cell] of edit.cells) cells[column] = cell;
        row = this.makeRow(cells);
        come.set(cells, { cells, row });
      }
      place(this.cells, edit, cells);
      place(this.rows, edit, row);
    }
    const differing = match(gone, [...come.values()], (cells) => cells);
    if (differing.pairs.length > 0) {
      const same = new Map(differing.pairs.map(([before, after]) => [after.cells, before.row]));
      this.cells.forEach((cells, i) => {
        this.rows[i] = same.get(cells) ?? this.rows[i];
      });
    }
    return differing;
  }

  /** A result may hold equal rows. Each list has them last first. */
  private byText(): Map<string, unknown[]> {
    const known = new Map<string, unknown[]>();
    for (let i = this.rows.length - 1; i >= 0; i--) {
      const text = JSON.stringify(this.cells[i]);
      const equal = known.get(text);
      if (equal) equal.push(this.rows[i]);
      else known.set(text, [this.rows[i]]);
    }
    return known;
  }
}

function place<T>(list: T[], edit: Edit, item: T): void {
  if (edit.kind === "change" && edit.from === edit.to) {
    list[edit.to] = item;
    return;
  }
  if (edit.kind !== "insert") list.splice(edit.from, 1);
  if (edit.kind !== "remove") list.splice(edit.to, 0, item);
}
