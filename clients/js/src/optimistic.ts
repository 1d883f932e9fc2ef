// Patches lie over results and never enter them, so no guessed row is hashed, saved or used to cut a list into pages.

import type { Cell } from "./bytes.js";
import { alike } from "./differs.js";
import { asError } from "./errors.js";
import { madeFrom, mayShow, type Origin, origins } from "./origin.js";
import type { Position, Receipt } from "./position.js";
import { type Compiled, compile, type Query, type RowOf, type RowOptions } from "./query.js";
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
  /** Makes the write, and gives its receipt once it has committed. */
  run(): Receipt | Position | Promise<Receipt | Position>;
}

export interface Patch {
  readonly sql: string;
  readonly shape: string | undefined;
  /** As JSON. Without them it is for any. */
  readonly params: string | undefined;
  readonly change: RowPatch<unknown>;
  /** The rows that it first met, by the key of their query, for a hook or subscription that comes later. */
  readonly met: Map<string, Met>;
  /** It starts on rows from up to `origin`. Only those from up to `countsFrom` are known to lack it, if that is earlier. */
  readonly write: { origin: Origin; readonly countsFrom?: Origin; outcome?: "arrived" | "failed" };
}

/** What lay under a patch, for one query. */
interface Met {
  readonly rows: Rows;
  readonly params: readonly Cell[];
  /** Whether the rows lack its write and have all earlier ones, so that it can count from them. */
  readonly exact: boolean;
}

/** @internal Gives the patches that a write names. */
export function patchesOf(optimistic: Mutation["optimistic"], options: RowOptions, origin: Origin): Patch[] {
  const patches: Patch[] = [];
  const add = (exact: boolean) => (query: Query, change: unknown) => {
    const { sql, params, shape } = compile(query, options);
    patches.push({
      sql,
      shape,
      params: exact ? JSON.stringify(params) : undefined,
      change: change as Patch["change"],
      met: new Map(),
      write: { origin },
    });
  };
  optimistic?.({ patch: add(true), patchAll: add(false) });
  return patches;
}

/** @internal The patches that still show. One outlasts the earlier ones of its text, which would otherwise hide its write. */
export function unsettled(patches: readonly Patch[]): Patch[] {
  const waiting = new Set<string>();
  return patches.filter(({ sql, write: { outcome } }) => {
    if (!outcome) waiting.add(sql);
    return outcome !== "failed" && waiting.has(sql);
  });
}

type Rows = readonly unknown[];
type Step = (rows: Rows) => Rows;

/** Takes failed writes out of what later patches met. It goes through one query's patches, oldest first. */
function mend(chain: Iterable<[Patch, Met | undefined]>, replace: (patch: Patch, met: Met) => void): void {
  let without: Rows | undefined;
  for (const [patch, met] of chain) {
    if (!met) continue;
    if (patch.write.outcome === "failed") {
      without ??= met.rows;
    } else if (without) {
      replace(patch, { ...met, rows: without });
      try {
        without = patch.change(without, without, met.params);
      } catch {} // It is its result's error where it shows.
    }
  }
}

/** @internal Does that for queries that nobody shows just now too. */
export function mendMet(patches: readonly Patch[]): void {
  const keys = patches.flatMap(({ write, met }) => (write.outcome === "failed" ? [...met.keys()] : []));
  for (const key of new Set(keys)) {
    mend(
      patches.map((patch) => [patch, patch.met.get(key)]),
      (patch, met) => patch.met.set(key, met),
    );
  }
}

/** Applies a patch for which there is no `before`. It gives nothing if the patch looks at that. */
function applyBlind({ change }: Patch, rows: Rows, params: readonly Cell[]): Rows | undefined {
  let looked = false;
  const get = (_: Rows, name: PropertyKey) => {
    looked = true;
    return rows[name as number];
  };
  const before = new Proxy(rows, { get });
  const after = change(rows, before, params);
  return looked || after === before ? undefined : after;
}

const sameRows = (rows: Rows, others: Rows): boolean =>
  rows.length === others.length && rows.every((row, i) => row === others[i] || alike(row, others[i]));

function sameInAnyOrder(rows: Rows, others: Rows): boolean {
  const left = new Set(others);
  const take = (row: unknown) => {
    for (const other of left) if (alike(row, other)) return left.delete(other);
    return false;
  };
  return rows.length === others.length && rows.filter((row) => !left.delete(row)).every(take);
}

/**
 * How the patch of a write that the real rows hold already stands to the earlier guesses, which could hide that write.
 * The real rows may have changed again, so it may be applied only if it overrides nothing but guessed values.
 */
function relate(real: Rows, shown: Rows, guess: Step, arrived: Step): "apart" | "overrides" | "conflicts" {
  if (sameRows(arrived(shown), shown)) return "apart";
  const guessed = guess(real);
  const [over, under] = [arrived(guessed), guess(arrived(real))];
  if (over.length <= guessed.length && sameRows(under, guessed)) return "overrides";
  return sameInAnyOrder(over, under) ? "apart" : "conflicts";
}

/** What one subscription or hook shows of its query's patches. */
export class Overlay {
  /** The rows that each patch first met, oldest first. */
  readonly #before = new Map<Patch, Met>();
  #last: [result: Result<unknown>, patches: Patch[], shown: Result<unknown>, arrived: number] | undefined;

  constructor(private readonly query: Compiled) {}

  /** It gives the same object until the result or its own patches change. A patch that throws is its error meanwhile. */
  show<R extends Result<unknown>>(result: R, all: readonly Patch[]): R {
    const { sql, params, shape, key } = this.query;
    const origin = origins.get(result.rows);
    const printed = all[0] && JSON.stringify(params);
    // A patch starts only on its writer's rows from before the write. Later ones may hold the write already.
    const fits = (patch: Patch) =>
      patch.sql === sql &&
      patch.shape === shape &&
      (!patch.params || patch.params === printed) &&
      (this.#before.has(patch) ||
        (!!origin && mayShow(patch.write.origin, origin.claims, patch.met.get(key)?.exact ? undefined : origin)));
    const own = unsettled(all.filter(fits));
    const arrived = own.filter(({ write }) => write.outcome).length;
    if (own.length === 0 || result.state === "loading" || result.error) {
      this.#before.clear();
      this.#last = undefined;
      return result;
    }
    const last = this.#last;
    if (
      last?.[0] !== result ||
      last[3] !== arrived ||
      last[1].length !== own.length ||
      own.some((patch, i) => patch !== last[1][i])
    ) {
      try {
        this.#last = [result, own, { ...result, rows: madeFrom(result.rows, this.#apply(result.rows, own)) }, arrived];
      } catch (error) {
        this.#last = [result, own, { ...result, ...loading, state: "error", error: asError(error) }, arrived];
      }
    }
    return this.#last![2] as R;
  }

  #apply(real: readonly unknown[], patches: Patch[]): readonly unknown[] {
    const { params, key } = this.query;
    if (patches.filter((patch) => this.#before.has(patch)).length < this.#before.size) {
      mend(this.#before, (patch, met) => this.#before.set(patch, met));
      const stays = new Set(patches);
      for (const patch of this.#before.keys()) if (!stays.has(patch)) this.#before.delete(patch);
    }
    /** Whether each patch so far has been applied. */
    let whole = true;
    let waiting: Step[] = [];
    const guess: Step = (from) => waiting.reduce((rows, change) => change(rows), from);
    return patches.reduce((rows, patch) => {
      let met = this.#before.get(patch);
      let before = met?.exact ? met.rows : undefined;
      if (!before) {
        const origin = patch.write.countsFrom ?? patch.write.origin;
        const early = mayShow(origin, origin.claims, origins.get(real));
        const shared = patch.met.get(key);
        const here = { rows, params, exact: early && whole };
        met = here.exact ? here : shared?.exact ? shared : (met ?? here);
        if (!shared || here.exact) patch.met.set(key, met);
        this.#before.set(patch, met);
        before = met.exact ? met.rows : early ? rows : undefined;
      }
      const change = (from: Rows) => {
        const changed = before ? patch.change(from, before, params) : applyBlind(patch, from, params);
        whole &&= !!changed;
        return changed ?? from;
      };
      if (!patch.write.outcome) waiting.push(change);
      const relation = patch.write.outcome && relate(real, rows, guess, change);
      if (relation !== "conflicts") return relation === "apart" ? rows : change(rows);
      waiting = [];
      return real;
    }, real);
  }
}
