import type { Client } from "../client.js";
import { closedError, type FanlightError } from "../errors.js";
import type { Position } from "../position.js";
import type { Compiled } from "../query.js";
import type { Item } from "../records.js";
import { type Change, LiveQuery } from "../subscription.js";
import { parseCursor, printCursor } from "./cursor.js";
import { type ChangedRow, keyPlaces, pairRows, type Version } from "./pair.js";

/** This keeps the saved cursor of a quiet query within the nodes' history. */
const idleCursorEveryMs = 10_000;
/** A socket cannot be paused. So with this many changes waiting it is closed, and the rest is replayed later. */
const maxWaiting = 500;
const closedCode = closedError().code;

/** What one transaction did to a result. While none does, one with no changes comes every 10 seconds, for its cursor. */
export interface RowChanges<Row> {
  /** A reason such as `initial` or `expired`. Earlier rows then no longer count, and `added` has the whole result. */
  readonly reset: string | undefined;
  readonly added: readonly Row[];
  readonly changed: readonly ChangedRow<Row>[];
  readonly removed: readonly Row[];
  /** The whole result at `position`. */
  readonly rows: readonly Row[];
  readonly position: Position;
  /** Pass it as `from` to go on after these changes. It holds the whole result, and is made when it is read. */
  readonly cursor: string;
}

type Difference = Pick<RowChanges<unknown>, "reset" | "added" | "changed" | "removed">;

/** @internal The only subscription of its client. It queues what each step does to it. */
export class Feed extends LiveQuery {
  readonly #waiting: RowChanges<unknown>[] = [];
  #queuedAt = performance.now();
  #paused = false;

  constructor(
    private readonly client: Client,
    query: Compiled,
    from: string | null | undefined,
    private readonly key: readonly string[] | undefined,
  ) {
    const rowMaker: Compiled["rowMaker"] = (columns, options) => {
      keyPlaces(columns, key); // A key that the columns lack ends the subscription.
      return query.rowMaker(columns, options);
    };
    super(client.results, { ...query, rowMaker }, 0n);
    client.results.request(this);
    if (from) {
      const { cursor, columns, rows, ...place } = parseCursor(query, from);
      client.results.place = place;
      super.apply({ kind: "reset", id: this.id, reason: "initial", cursor, columns, rows }, 0n);
    }
    client.onEvent(({ kind }) => {
      if (kind === "progress" && performance.now() - this.#queuedAt >= idleCursorEveryMs) this.#queue({});
      if (this.#paused || this.#waiting.length < maxWaiting) return;
      this.#paused = true;
      client.disconnect();
    });
    // This starts the connection. Its failure is the subscription's too.
    client.waitFor("0/0").catch(() => {});
  }

  /** An error comes after the changes before it, unless the application has closed the feed. */
  async next(): Promise<RowChanges<unknown>> {
    for (;;) {
      const { state, error } = this.result;
      const closed = (error as FanlightError | undefined)?.code === closedCode;
      if (state === "error" && (closed || this.#waiting.length === 0)) throw error;
      if (this.#paused && this.#waiting.length <= maxWaiting / 2) {
        this.#paused = false;
        this.client.reconnect();
      }
      if (this.#waiting.length > 0) return this.#waiting.shift()!;
      await new Promise<void>((resolve) => {
        this.onTouch = resolve;
      });
    }
  }

  override apply(item: Item, before: bigint): Change | undefined {
    if (item.kind !== "update") {
      const change = super.apply(item, before);
      if (change?.kind === "reset") this.#queue({ reset: change.reason, added: this.held!.share() });
      return change;
    }
    const gone: Version[] = [];
    const come: Version[] = [];
    const change = super.apply(item, before, (out, cells, row) => (out ? gone : come).push({ cells, row }));
    if (this.held) this.#queue(pairRows(gone, come, keyPlaces(this.held.columns, this.key)));
    return change;
  }

  #queue({ reset, added = [], changed = [], removed = [] }: Partial<Difference>): void {
    const { held, query } = this;
    const { place } = this.client.results;
    if (!held || this.lacks(place.position)) return;
    const saved = { ...place, cursor: held.cursor, columns: [...held.columns], rows: [...held.cells] };
    this.#queuedAt = performance.now();
    this.#waiting.push({
      reset,
      added,
      changed,
      removed,
      rows: held.share(),
      position: this.position,
      get cursor() {
        return printCursor(query, saved);
      },
    });
    this.onTouch?.();
  }
}
