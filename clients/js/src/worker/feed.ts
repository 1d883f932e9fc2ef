import type { Client } from "../client.js";
import { closedError, type FanlightError } from "../errors.js";
import { LiveQuery } from "../livequery.js";
import { formatPosition, type Position } from "../position.js";
import type { Compiled } from "../query.js";
import type { Item, Place } from "../records.js";
import { HeldRows } from "../rows.js";
import type { Change } from "../subscription.js";
import { parseCursor, printCursor } from "./cursor.js";
import { type ChangedRow, keyPlaces, pairRows } from "./pair.js";

/** This keeps the saved cursor of a quiet query within the nodes' history. */
const idleCursorEveryMs = 10_000;
/** A socket cannot be paused. So with about this much waiting it is closed, and the rest is replayed later. */
const maxWaitingBytes = 64 << 20;
/** What a step, a row or a cell takes besides its text. */
const stepBytes = 400;
const partBytes = 40;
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

/** A step that the loop has yet to see, or with no item only a later place. */
interface Waiting {
  item: Extract<Item, { kind: "reset" | "update" }> | undefined;
  place: Place;
  cursor: Uint8Array;
  bytes: number;
  next?: Waiting;
}

function bytesOf(part: unknown): number {
  if (typeof part === "string") return partBytes + part.length;
  return Object.values(part ?? 0).reduce((sum: number, inner) => sum + bytesOf(inner), partBytes);
}

/**
 * @internal The only subscription of its client. It follows the node with bare cells and queues the edits, which cost
 * little however large the result is. The loop has a result of its own, which takes them as it asks.
 */
export class Feed extends LiveQuery {
  #first: Waiting | undefined;
  #last: Waiting | undefined;
  #waitingBytes = 0;
  #queuedAt = performance.now();
  #paused = false;
  #seen: HeldRows | undefined;
  /** It stays though a new token starts the client again, which could only go on with a gap. */
  #failure: Error | undefined;

  constructor(
    private readonly client: Client,
    private readonly wanted: Compiled,
    from: string | null | undefined,
    private readonly key: readonly string[] | undefined,
  ) {
    super(client.results, { ...wanted, rowMaker: () => () => null }, 0n);
    client.results.request(this);
    if (from) {
      const { cursor, columns, rows, ...place } = parseCursor(wanted, from);
      const item: Item = { kind: "reset", id: this.id, reason: "initial", cursor, columns, rows };
      client.results.place = place;
      super.apply(item, 0n);
      this.#take(item);
    }
    client.onEvent(({ kind }) => {
      if (kind === "progress" && performance.now() - this.#queuedAt >= idleCursorEveryMs) this.#queue(undefined);
      if (this.#paused || this.#waitingBytes < maxWaitingBytes) return;
      this.#paused = true;
      client.disconnect();
    });
    // This starts the connection. Its failure is the subscription's too.
    client.waitFor("0/0").catch(() => {});
  }

  /** An error comes after the changes before it, unless the application has closed the feed. */
  async next(): Promise<RowChanges<unknown>> {
    for (;;) {
      const failure = this.#failure as FanlightError | undefined;
      if (failure && (failure.code === closedCode || !this.#first)) throw failure;
      if (this.#paused && this.#waitingBytes <= maxWaitingBytes / 2) {
        this.#paused = false;
        this.client.reconnect();
      }
      if (this.#first) return this.#deliver(this.#first);
      await new Promise<void>((resolve) => {
        this.onTouch = resolve;
      });
    }
  }

  override apply(item: Item, before: bigint): Change | undefined {
    const change = super.apply(item, before);
    if (item.kind === "reset") this.#queue({ ...item, reason: change!.reason! });
    if (item.kind === "update") this.#queue(item);
    return change;
  }

  override drop(error: Error | undefined): void {
    super.drop(error);
    this.#failure = error ?? this.#failure;
  }

  /** Its rows are on no screen, and a node judges its cursor. */
  override disown(): void {}

  #queue(item: Waiting["item"]): void {
    const { place } = this.client.results;
    if (this.#failure || !this.held || this.lacks(place.position)) return;
    const waiting: Waiting = { item, place, cursor: this.held.cursor, bytes: stepBytes + bytesOf(item) };
    if (!item && this.#first && !this.#last!.item) {
      Object.assign(this.#last!, waiting); // A slow loop needs only the latest cursor.
    } else {
      if (this.#first) this.#last!.next = waiting;
      else this.#first = waiting;
      this.#last = waiting;
      this.#waitingBytes += waiting.bytes;
    }
    this.#queuedAt = performance.now();
    this.onTouch?.();
  }

  #deliver({ item, place, cursor, bytes, next }: Waiting): RowChanges<unknown> {
    this.#first = next;
    this.#waitingBytes -= bytes;
    const difference = this.#take(item);
    const { wanted } = this;
    const seen = this.#seen!;
    const saved = { ...place, cursor, columns: [...seen.columns], rows: [...seen.cells] };
    return {
      reset: undefined,
      added: [],
      changed: [],
      removed: [],
      ...difference,
      rows: seen.share(),
      position: formatPosition(place.position),
      get cursor() {
        return printCursor(wanted, saved);
      },
    };
  }

  /** Moves the loop's result on. It throws if the columns lack the key, or if the application's parser does. */
  #take(item: Waiting["item"]): Partial<RowChanges<unknown>> {
    const { origin, options } = this.client.results;
    if (!item) return {};
    const key = keyPlaces(item.kind === "reset" ? item.columns : this.#seen!.columns, this.key);
    if (item.kind === "update") {
      const { gone, come } = this.#seen!.apply(item.edits, origin);
      return pairRows(gone, come, key);
    }
    this.#seen = new HeldRows(item, this.wanted.rowMaker(item.columns, options), this.#seen, origin);
    return { reset: item.reason, added: this.#seen.share() };
  }
}
