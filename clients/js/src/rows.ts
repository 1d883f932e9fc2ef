import type { Cell } from "./bytes.js";
import { hashResult } from "./hash.js";
import type { RowMaker } from "./query.js";
import type { Column, Edit, Reset } from "./records.js";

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
  apply(edits: readonly Edit[]): void {
    this.shared = undefined;
    for (const edit of edits) {
      if (edit.kind === "insert") {
        this.insert(edit.to, edit.cells, this.makeRow(edit.cells));
      } else if (edit.kind === "remove") {
        this.remove(edit.from);
      } else {
        const cells = this.cells[edit.from]!;
        for (const [column, cell] of edit.cells) cells[column] = cell;
        const row = edit.cells.length > 0 ? this.makeRow(cells) : this.rows[edit.from];
        if (edit.from === edit.to) {
          this.rows[edit.to] = row;
        } else {
          this.remove(edit.from);
          this.insert(edit.to, cells, row);
        }
      }
    }
  }

  private insert(at: number, cells: Cell[], row: unknown): void {
    this.cells.splice(at, 0, cells);
    this.rows.splice(at, 0, row);
  }

  private remove(at: number): void {
    this.cells.splice(at, 1);
    this.rows.splice(at, 1);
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
