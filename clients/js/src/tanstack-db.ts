import type { CollectionConfig, PendingMutation, SyncConfig } from "@tanstack/db";
import type { Client } from "./client.js";
import { asError } from "./errors.js";
import { reportUncaught } from "./listeners.js";
import type { Receipt } from "./position.js";
import type { Query, RowOf } from "./query.js";
import { querySource } from "./sources.js";
import { loading, type Result } from "./subscription.js";
import { clearTimer, setTimer, type Timer } from "./time.js";

type Key = string | number;

/** What is needed of a transaction of TanStack DB. */
interface Writing<Row extends object> {
  readonly mutations: readonly PendingMutation<Row>[];
  readonly state: string;
  rollback(): unknown;
}

/** TanStack DB throws its listeners' errors. They become uncaught ones, and say nothing against the rows. */
function unheeded<T>(call: () => T): T | undefined {
  try {
    return call();
  } catch (error) {
    reportUncaught(error);
    return undefined;
  }
}

/** TanStack DB compares times by their milliseconds, and drops an update that it finds equal. */
function differsUnseen(before: unknown, after: unknown): boolean {
  if (before instanceof Date && after instanceof Date) return +before === +after && before.toJSON() !== after.toJSON();
  if (before === after || !before || !after || typeof after !== "object" || ArrayBuffer.isView(after)) return false;
  return Object.entries(after).some(([name, value]) => differsUnseen(Reflect.get(Object(before), name), value));
}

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
  /** Each with the claims that it was made under. Its guesses are whole rows, so they go when those may not show. */
  const underWay = new Map<Writing<Row>, string>();
  const sync: SyncConfig<Row, K>["sync"] = (collection) => {
    const source = querySource(client, query);
    const copy = new Copy(collection, getKey);
    /** Those of the last rows. Only a reset brings others. */
    let columns: Result<Row>["columns"] | undefined;
    const stop = source.watch(() => {
      const next = source.read() as Result<Row>;
      const { results } = client;
      const disowned = next.state === "loading" && !!columns && !results.owned;
      const replaced = next.columns !== columns;
      if (next.state !== "loading") columns = next.columns;
      // This comes first, since queries over a collection with an error take no more changes.
      for (const [transaction, claims] of underWay) {
        const foreign = replaced && !!claims && claims !== results.claims;
        if (next.state !== "error" && !disowned && !foreign) continue;
        underWay.delete(transaction);
        if (transaction.state === "persisting") unheeded(() => transaction.rollback());
      }
      result = copy.take(next);
    });
    return () => {
      stop();
      copy.stop();
      result = loading;
    };
  };
  const persist =
    write &&
    (async ({ transaction }: { transaction: Writing<Row> }) => {
      underWay.set(transaction, client.results.claims);
      try {
        await client.waitFor(await write(transaction.mutations));
      } finally {
        underWay.delete(transaction);
      }
    });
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
    unheeded(() => collection.commit());
  }

  #write(rows: readonly Row[]): void {
    const [before, collection, getKey] = [this.#rows, this.collection, this.getKey];
    let [start, end] = [0, 0];
    const shorter = Math.min(rows.length, before.length);
    while (start < shorter && rows[start] === before[start]) start++;
    while (start + end < shorter && rows[rows.length - 1 - end] === before[before.length - 1 - end]) end++;
    const gone = new Set(before.slice(start, before.length - end));
    const come = rows.slice(start, rows.length - end).filter((row) => !gone.delete(row));
    const left = new Map(Array.from(gone, (row) => [getKey(row), row]));
    for (const key of left.keys()) this.#byKey.delete(key);
    const unseen = come.some((row) => differsUnseen(left.get(getKey(row)), row));
    const changes = come.map((value) => {
      const key = getKey(value);
      if (this.#byKey.has(key))
        throw new TypeError(`two rows have the key ${key}: want a getKey that tells them apart`);
      this.#byKey.set(key, value);
      return { type: left.delete(key) ? "update" : "insert", value } as const;
    });
    this.#rows = rows;
    if (changes.length + left.size === 0) return;
    if (unseen) {
      this.#replace();
      return;
    }
    collection.begin();
    for (const key of left.keys()) collection.write({ type: "delete", key });
    for (const change of changes) collection.write(change);
    const shown = unheeded(() => collection.commit()) ?? true;
    if (shown === true || this.#held) return;
    const held = setTimer(() => this.#replace(), heldLimitMs);
    const released = () => this.#held === held && this.stop();
    this.#held = held;
    shown.then(released, released);
  }
}
