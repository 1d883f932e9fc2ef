import type { Cell } from "./bytes.js";
import { hashResult } from "./hash.js";
import type { RowMaker } from "./query.js";
import type { Column, Edit, Reset } from "./records.js";

/** From this many edits that shift rows, it pays to put the rows in order once. See journal/demo-and-example.md. */
const manyShifts = 16;

/** Hears of each row that an edit takes out of a result, or puts in. */
export type EditListener = (out: boolean, cells: readonly Cell[], row: unknown) => void;

/**
 * A result that the client holds. The cells are kept beside the rows made from them, because a
 * resume must hash the exact text, and an edit names only the cells that changed.
 */
export class HeldRows {
  readonly columns: readonly Column[];
  cursor: Uint8Array;
  cells: Cell[][];
  rows: unknown[];
  /** The application's copy of `rows`. Edits go by place, so they must not meet an array that it may have sorted. */
  private shared: unknown[] | undefined;

  /** Rows that `before` has too keep their identity. */
  constructor(
    reset: Reset,
    private readonly makeRow: RowMaker,
    before: HeldRows | undefined,
  ) {
    this.columns = reset.columns;
    this.cursor = reset.cursor;
    this.cells = reset.rows;
    const known = JSON.stringify(before?.columns) === JSON.stringify(reset.columns) ? before?.byText() : undefined;
    this.rows = this.cells.map((cells) => known?.get(JSON.stringify(cells))?.pop() ?? makeRow(cells));
  }

  /** The rows, in an array that never changes. */
  share(): readonly unknown[] {
    this.shared ??= this.rows.slice();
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

  /** Applies edits that fit. If the application's parser throws, the result is spoilt. */
  apply(edits: readonly Edit[], listener?: EditListener): void {
    const { cells, rows } = this;
    const shifts = edits.filter((edit) => edit.kind !== "change" || edit.from !== edit.to).length;
    // Where each place's row is. Shifting numbers is far quicker than shifting objects, which the collector must track.
    const order = shifts < manyShifts ? undefined : cells.map((_, i) => i);
    this.shared = undefined;
    for (const edit of edits) {
      let own: Cell[];
      let row: unknown;
      if (edit.kind === "insert") {
        own = edit.cells;
        row = this.makeRow(own);
      } else {
        const at = order?.[edit.from] ?? edit.from;
        own = cells[at]!;
        row = rows[at];
        listener?.(true, own, row);
        if (edit.kind === "change" && edit.cells.length > 0) {
          own = [...own]; // A worker's earlier cursors still need the cells as they were.
          for (const [column, cell] of edit.cells) own[column] = cell;
          row = this.makeRow(own);
          if (edit.from === edit.to) {
            cells[at] = own;
            rows[at] = row;
            listener?.(false, own, row);
            continue;
          }
        }
        for (const list of order ? [order] : [cells, rows]) list.splice(edit.from, 1);
        if (edit.kind === "remove") continue;
      }
      const at = order ? cells.length : edit.to;
      order?.splice(edit.to, 0, at);
      cells.splice(at, 0, own);
      rows.splice(at, 0, row);
      listener?.(false, own, row);
    }
    if (!order) return;
    this.cells = order.map((at) => cells[at]!);
    this.rows = order.map((at) => rows[at]);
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
