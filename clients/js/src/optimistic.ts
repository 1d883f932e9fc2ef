// Patches lie over results and never enter them, so no guessed row is hashed, saved or used to cut a list into pages.

import type { Cell } from "./bytes.js";
import { asError } from "./errors.js";
import type { Position } from "./position.js";
import type { Query, RowOf } from "./query.js";
import { loading, type Result } from "./subscription.js";

/**
 * Gives a query's rows as a write will leave them. It runs again whenever they change, and `rows` may then have the
 * write already. So set values, or count from `before`, which is what was shown when the write began.
 */
export type RowPatch<Row> = (rows: readonly Row[], before: readonly Row[], params: readonly Cell[]) => readonly Row[];

/** Names the queries that a write affects. */
export interface Patcher {
  patch<Q extends Query>(this: void, query: Q, change: RowPatch<RowOf<Q>>): void;
  /** Patches each query of this text, whatever its parameters. */
  patchAll<Q extends Query>(this: void, query: Q, change: RowPatch<RowOf<Q>>): void;
}

export interface Mutation {
  /** It is called once, before `run`. */
  optimistic?(patcher: Patcher): void;
  /** Makes the write, and gives `pg_current_wal_insert_lsn()` from after its commit. */
  run(): Position | Promise<Position>;
}

/** @internal */
export interface Patch {
  readonly sql: string;
  /** As JSON. Without them it is for any. */
  readonly params: string | undefined;
  readonly change: RowPatch<unknown>;
  readonly write: { outcome?: "arrived" | "failed" };
}

/** @internal The patches that still show. One outlasts the earlier ones of its text, which would otherwise hide its write. */
export function unsettled(patches: readonly Patch[]): Patch[] {
  const waiting = new Set<string>();
  return patches.filter(({ sql, write: { outcome } }) => {
    if (!outcome) waiting.add(sql);
    return outcome !== "failed" && waiting.has(sql);
  });
}

/** @internal What one subscription or hook shows of its query's patches. */
export class Overlay {
  /** The rows that each patch first met, oldest first. */
  readonly #before = new Map<Patch, readonly unknown[]>();
  #last: [result: Result<unknown>, patches: Patch[], shown: Result<unknown>] | undefined;

  constructor(private readonly query: { sql: string; params: readonly Cell[] }) {}

  /** It gives the same object until the result or its own patches change. A patch that throws is its error meanwhile. */
  show<R extends Result<unknown>>(result: R, all: readonly Patch[]): R {
    const { sql, params } = this.query;
    const own = all.filter((patch) => patch.sql === sql && (!patch.params || patch.params === JSON.stringify(params)));
    if (own.length === 0 || result.state === "loading" || result.error) {
      this.#before.clear();
      this.#last = undefined;
      return result;
    }
    const last = this.#last;
    const holds = last?.[0] === result && last[1].every((patch, i) => patch === own[i]);
    if (!holds || last[1].length < own.length) {
      // A new write need not repeat the earlier ones.
      const [base, done] = holds && !last[2].error ? [last[2], last[1].length] : [result, 0];
      try {
        this.#last = [result, own, { ...result, rows: this.#apply(base.rows, own, done) }];
      } catch (error) {
        this.#last = [result, own, { ...result, ...loading, state: "error", error: asError(error) }];
      }
    }
    return this.#last![2] as R;
  }

  #apply(base: readonly unknown[], patches: Patch[], done: number): readonly unknown[] {
    const { params } = this.query;
    // Later patches met rows with a failed write in them.
    let without: readonly unknown[] | undefined;
    for (const [patch, before] of this.#before) {
      if (patch.write.outcome === "failed") {
        without ??= before;
      } else if (without) {
        this.#before.set(patch, without);
        without = patch.change(without, without, params);
      }
      if (!patches.includes(patch)) this.#before.delete(patch);
    }
    return patches.slice(done).reduce((rows, patch) => {
      if (!this.#before.has(patch)) this.#before.set(patch, rows);
      return patch.change(rows, this.#before.get(patch)!, params);
    }, base);
  }
}
