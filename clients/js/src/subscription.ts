import type { Position } from "./position.js";
import type { Column } from "./records.js";

/**
 * A query's result. It never changes: a later state is another object, in which the rows that did not
 * change are the same objects.
 *
 * - `loading`: there are no rows yet, or under a hook's `keepPrevious` those of the query before. If no node has served the client for 3 seconds, `error` says why.
 * - `live`: the rows are at most 2 seconds behind the database.
 * - `stale`: the rows were right, but may be older than that.
 * - `error`: the subscription has ended, and has no rows.
 */
export type Result<Row> = { readonly rows: readonly Row[]; readonly columns: readonly Column[] } & (
  | { readonly state: "loading"; readonly error: Error | undefined }
  | { readonly state: "live" | "stale"; readonly error: undefined }
  | { readonly state: "error"; readonly error: Error }
);

/** One live result. */
export interface Subscription<Row> {
  readonly result: Result<Row>;
  /** Where the rows are right. It is the client's position, unless a stale item has named them. */
  readonly position: Position;
  /** Calls the listener after each change of the rows or the state. Returns a function that stops that. */
  onChange(listener: (result: Result<Row>) => void): () => void;
  /** Gives the result as soon as it is not loading, or rejects with its error. */
  ready(): Promise<Result<Row>>;
  /** Ends the subscription and drops its rows. */
  close(): void;
}

/** What a step did to one subscription. */
export interface Change {
  readonly subscription: Subscription<unknown>;
  /** After `refused`, the result is loading, and the client asks again by itself. */
  readonly kind: "update" | "reset" | "stale" | "end" | "refused";
  /** Why a reset sent the whole result, such as `initial` or `expired`. */
  readonly reason?: string;
}

const none: readonly never[] = /* @__PURE__ */ Object.freeze([]);

/** @internal */
export const loading: Result<never> = { state: "loading", rows: none, columns: none, error: undefined };
