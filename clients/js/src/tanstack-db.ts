import type { CollectionConfig, PendingMutation, SyncConfig } from "@tanstack/db";
import type { Client } from "./client.js";
import { asError } from "./errors.js";
import type { Receipt } from "./position.js";
import type { Query, RowOf } from "./query.js";
import { querySource } from "./sources.js";
import { loading, type Result } from "./subscription.js";
import { clearTimer, setTimer, type Timer } from "./time.js";

type Key = string | number;

/** How long a write under way may hold changes back. Ending that costs a pass over all rows. */
const heldLimitMs = 250;

export interface CollectionOptions<Q extends Query, Row extends object, K extends Key> {
  client: Client;
  query: Q;
  /** No two rows may have the same. For a `bigint`, give its text. */
  getKey(this: void, row: Row): K;
  id?: string;
  /** Sends a transaction's changes to your server, and gives the receipt. They show until the real rows have them. */
  write?(mutations: readonly PendingMutation<Row>[]): Promise<Receipt>;
}

/** What a collection's `utils` has. */
export type CollectionUtils<Row> = {
  /** The result that the collection has, whose `state` tells whether it is stale. */
  result(): Result<Row>;
};

/** Gives the options for `createCollection`, whose rows are then a query's. */
export function fanlightCollectionOptions<Q extends Query, K extends Key, Row extends object = RowOf<Q> & object>({
  client,
  query,
  getKey,
  id,
  write,
}: CollectionOptions<Q, NoInfer<Row>, K>): CollectionConfig<Row, K, never, CollectionUtils<Row>> & {
  utils: CollectionUtils<Row>;
} {
  let result: Result<Row> = loading;
  const sync: SyncConfig<Row, K>["sync"] = (collection) => {
    const source = querySource(client, query);
    const copy = new Copy(collection, getKey);
    const stop = source.watch(() => {
      result = copy.take(source.read() as Result<Row>);
    });
    return () => {
      stop();
      copy.stop();
      result = loading;
    };
  };
  const persist =
    write &&
    (async ({ transaction }: { transaction: { mutations: readonly PendingMutation<Row>[] } }) =>
      client.waitFor(await write(transaction.mutations)));
  return {
    id,
    getKey,
    sync: { sync, rowUpdateMode: "full" },
    onInsert: persist,
    onUpdate: persist,
    onDelete: persist,
    utils: { result: () => result },
  };
}

/** Writes to a collection what differs between results. */
class Copy<Row extends object, K extends Key> {
  #rows: readonly Row[] = [];
  /** The same rows. One that a step leaves alone stays the same object, so only the others need their keys. */
  readonly #byKey = new Map<K, Row>();
  /** Set while the collection holds changes back. */
  #held: Timer | undefined;

  constructor(
    private readonly collection: Parameters<SyncConfig<Row, K>["sync"]>[0],
    private readonly getKey: (row: Row) => K,
  ) {}

  /** Gives the result, or an error if its rows do not suit a collection. */
  take(result: Result<Row>): Result<Row> {
    if (result.state === "loading" || result.state === "error") return this.#empty(result);
    try {
      this.#write(result.rows);
    } catch (error) {
      return this.#empty({ ...loading, state: "error", error: asError(error) });
    }
    this.collection.markReady();
    return result;
  }

  stop(): void {
    clearTimer(this.#held);
    this.#held = undefined;
  }

  #empty(result: Result<Row>): Result<Row> {
    const shows = this.#rows.length > 0 || this.#held;
    this.#rows = [];
    this.#byKey.clear();
    if (shows) this.#replace();
    if (result.state === "error") this.collection.markError(result.error);
    return result;
  }

  /** Any other change waits for the writes that are under way. The rows meanwhile may be revoked, or another token's. */
  #replace(): void {
    const { collection } = this;
    this.stop();
    collection.begin();
    collection.truncate({ markReady: false });
    for (const value of this.#rows) collection.write({ type: "insert", value });
    collection.commit();
  }

  #write(rows: readonly Row[]): void {
    const [before, collection, getKey] = [this.#rows, this.collection, this.getKey];
    let [start, end] = [0, 0];
    const shorter = Math.min(rows.length, before.length);
    while (start < shorter && rows[start] === before[start]) start++;
    while (start + end < shorter && rows[rows.length - 1 - end] === before[before.length - 1 - end]) end++;
    const gone = new Set(before.slice(start, before.length - end));
    const come = rows.slice(start, rows.length - end).filter((row) => !gone.delete(row));
    const left = new Set(Array.from(gone, getKey));
    for (const key of left) this.#byKey.delete(key);
    const changes = come.map((value) => {
      const key = getKey(value);
      if (this.#byKey.has(key))
        throw new TypeError(`two rows have the key ${key}: want a getKey that tells them apart`);
      this.#byKey.set(key, value);
      return { type: left.delete(key) ? "update" : "insert", value } as const;
    });
    this.#rows = rows;
    if (changes.length + left.size === 0) return;
    collection.begin();
    for (const key of left) collection.write({ type: "delete", key });
    for (const change of changes) collection.write(change);
    const shown = collection.commit();
    if (shown === true || this.#held) return;
    const held = setTimer(() => this.#replace(), heldLimitMs);
    const released = () => this.#held === held && this.stop();
    this.#held = held;
    shown.then(released, released);
  }
}
