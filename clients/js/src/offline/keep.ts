import type { Connection } from "../connection.js";
import { asError, closedError, type FanlightError } from "../errors.js";
import type { ClientEvent } from "../events.js";
import type { Keeper } from "../keeper.js";
import type { Item, Progress, Step } from "../records.js";
import type { Statement } from "../requests.js";
import type { Results } from "../results.js";
import type { HeldRows } from "../rows.js";
import { LiveQuery } from "../subscription.js";
import { clearTimer, setTimer, type Timer } from "../time.js";
import { ownerOf } from "./owner.js";
import { applyPatch, summarize } from "./patch.js";
import { isCurrent, resultOf, Saver, statementKey } from "./saver.js";
import type { SavedResult, Shelf, Snapshot } from "./shelf.js";

/** How long a connection waits for a store. */
const restoreLimitMs = 3000;
/** How long the application has, once it is served, to ask for what was restored before `keep` applies to that. */
const claimWithinMs = 10_000;

/** A query that nobody watches. It stays subscribed, since rows that fell behind the others could not be shown beside them. */
class KeptQuery extends LiveQuery {
  constructor(
    private readonly results: Results,
    { sql, params }: Statement,
  ) {
    super(results, { sql, params, key: "", rowMaker: () => () => null }, 0n);
  }

  /** The application hears nothing of it. */
  override apply(item: Item, before: bigint): undefined {
    super.apply(item, before);
    if (!isCurrent(this)) this.discard();
  }

  discard(): void {
    this.results.remove(this);
    this.drop(undefined);
  }
}

function fill(subscription: LiveQuery, { cursor, columns, rows }: SavedResult): void {
  subscription.apply(
    { kind: "reset", id: subscription.id, reason: "initial", cursor, columns: [...columns], rows },
    0n,
  );
}

/**
 * Keeps a client's results between runs. Rows are shown or saved only under the security context that they were
 * computed for. A token proves nothing by being set: rows are its own after a node's accept and then a progress record.
 */
export class ResultKeeper implements Keeper {
  #restored: Promise<void> | undefined;
  readonly #saver: Saver;
  /** By statement, the longest closed first. One that has no rows has ended. */
  readonly #kept = new Map<string, KeptQuery>();
  /** The contexts of the latest token, of the last that a node accepted, and of the rows. */
  #wanted: string | undefined;
  #accepted: string | undefined;
  #owner: string | undefined;
  #started = false;
  #stopped = false;
  #timer: Timer | undefined;
  #restoredCount = 0;
  #servedAt = Infinity;

  constructor(
    private readonly results: Results,
    private readonly connection: Connection,
    private readonly emit: (event: ClientEvent) => void,
    private readonly shelf: Shelf,
    private readonly maxKept: number,
  ) {
    const current = () => [...this.#kept.values(), ...results.all.filter((one) => !(one instanceof KeptQuery))];
    this.#saver = new Saver(results, shelf, () => [this.#settled ? this.#owner : undefined, current()], this.#report);
  }

  /** A `waitFor` may connect before any subscription. */
  get restored(): Promise<void> | undefined {
    this.#start();
    return this.#restored;
  }

  /** Whether the rows are those of the latest token. */
  get #settled(): boolean {
    return this.#owner !== undefined && this.#owner === this.#wanted;
  }

  adopt(subscription: LiveQuery): boolean {
    this.#start();
    if (!this.#settled || subscription.after > 0n) return false;
    const key = statementKey(subscription);
    const kept = this.#kept.get(key);
    if (kept?.held) {
      this.#kept.delete(key);
      this.#handOver(kept, subscription);
      return true;
    }
    // Only a new connection can resume one more copy.
    const twin =
      !this.connection.session && this.results.all.find((one) => isCurrent(one) && statementKey(one) === key);
    if (!twin) return false;
    const result = resultOf(twin);
    this.results.request(subscription);
    fill(subscription, { ...result, rows: result.rows.map((cells) => [...cells]) });
    return true;
  }

  keep(subscription: LiveQuery): void {
    if (!this.#settled || !isCurrent(subscription)) return;
    const key = statementKey(subscription);
    const kept = new KeptQuery(this.results, subscription.query);
    this.#discard(key);
    this.#kept.set(key, kept);
    this.#handOver(subscription, kept);
    this.#trim();
  }

  tokenChanged(): void {
    const wanted = ownerOf(this.connection.tokens.token);
    if (!this.#started || wanted === this.#wanted) return;
    this.#saver.flush();
    if (this.#wanted && this.results.patches.length > 0) this.results.setPatches([]);
    this.#wanted = wanted;
    for (const key of this.#kept.keys()) this.#discard(key);
    if (!this.results.place.history) {
      this.#restore();
    } else if (!this.connection.url) {
      // No node is there to replace the rows.
      this.#owner = undefined;
      for (const subscription of this.results.all.filter(({ held }) => held)) {
        this.results.remove(subscription);
        subscription.restart();
      }
      this.results.notifyAll();
    }
  }

  accepted(): void {
    this.#accepted = ownerOf(this.connection.tokens.judged);
    if (this.#accepted !== this.#owner) this.#owner = undefined;
  }

  /** A client that has only just lost its node gets a replay, and a summary would be wasted. */
  summary(held: HeldRows): Uint8Array | undefined {
    return this.results.freshness.isStale ? summarize(held.cells) : undefined;
  }

  complete(item: Item): void {
    const held = this.results.byID.get(item.id)?.held;
    if (item.kind === "reset" && item.patch && held) applyPatch(item, held.cells);
  }

  advanced(record: Step | Progress): void {
    if (record.kind === "step") return;
    this.#stopped = false;
    this.#owner = this.#accepted;
    this.#servedAt = Math.min(this.#servedAt, performance.now());
    this.#trim();
    this.#saver.plan();
  }

  /** It comes amid a step, so the other queries are saved without it only after that. */
  ended(): void {
    if (!this.#settled) this.#erase();
    this.#saver.plan();
    void Promise.resolve().then(this.#saver.flush);
  }

  stop(error: FanlightError): void {
    if (this.#stopped) return;
    this.#stopped = true;
    if (error.code === closedError().code) this.#saver.flush();
    else this.#erase();
    this.#saver.stop();
    clearTimer(this.#timer);
    this.#owner = undefined;
    for (const key of this.#kept.keys()) this.#discard(key);
  }

  readonly #report = (error: unknown): void => this.emit({ kind: "unsaved", error: asError(error) });

  #erase(): void {
    this.#saver.forget();
    for (const owner of new Set([this.#owner, this.#wanted])) if (owner) this.shelf.erase(owner).catch(this.#report);
  }

  #start(): void {
    if (this.#started || this.#stopped) return;
    this.#started = true;
    this.shelf.open();
    this.tokenChanged();
    // A connection that runs asks for the token by itself, and reports a failure.
    this.#timer = setTimer(() => this.connection.running || this.connection.tokens.ensure().catch(() => {}), 0);
  }

  #restore(): void {
    const owner = this.#wanted;
    if (!owner) return;
    this.#restored = new Promise((resolve) => {
      const limit = setTimer(resolve, restoreLimitMs);
      void this.shelf
        .load(owner)
        .then((snapshot) => snapshot && this.#show(owner, snapshot))
        .catch(this.#report)
        .finally(() => {
          clearTimer(limit);
          resolve();
        });
    });
  }

  #show(owner: string, snapshot: Snapshot): void {
    const { results } = this;
    if (this.#stopped || owner !== this.#wanted || results.place.history || this.connection.session) return;
    const waiting = results.all;
    results.place = snapshot.place;
    this.#owner = owner;
    this.#restoredCount = snapshot.results.length;
    for (const result of snapshot.results) {
      const kept = new KeptQuery(results, result);
      results.request(kept);
      fill(kept, result);
      this.#kept.set(statementKey(kept), kept);
    }
    for (const subscription of waiting) this.adopt(subscription);
    results.freshness.judge();
    results.notifyAll();
  }

  /** Moves an id and its rows to another subscription. The node notices nothing. */
  #handOver(from: LiveQuery, to: LiveQuery): void {
    const { byID } = this.results;
    byID.delete(to.id);
    to.id = from.id;
    from.id = 0;
    byID.set(to.id, to);
    fill(to, resultOf(from));
  }

  #discard(key: string): void {
    this.#kept.get(key)?.discard();
    this.#kept.delete(key);
  }

  #trim(): void {
    const limit = this.maxKept + (performance.now() - this.#servedAt < claimWithinMs ? this.#restoredCount : 0);
    for (const [key, { held }] of this.#kept) if (!held) this.#discard(key);
    for (const key of this.#kept.keys()) if (this.#kept.size > limit) this.#discard(key);
  }
}
