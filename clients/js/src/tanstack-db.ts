import type { CollectionConfig, PendingMutation, SyncConfig } from "@tanstack/db";
import type { Client } from "./client.js";
import { asError } from "./errors.js";
import type { Receipt } from "./position.js";
import type { Query, RowOf } from "./query.js";
import { querySource } from "./sources.js";
import { loading, type Result } from "./subscription.js";

type Key = string | number;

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

  /** A truncation does not wait for the writes that are under way, as other changes do. The rows may be revoked. */
  #empty(result: Result<Row>): Result<Row> {
    const { collection } = this;
    if (this.#rows.length > 0) {
      collection.begin();
      collection.truncate({ markReady: false });
      collection.commit();
    }
    this.#rows = [];
    this.#byKey.clear();
    if (result.state === "error") collection.markError(result.error);
    return result;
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
    collection.commit();
  }
}
