import type { Cell } from "./bytes.js";
import { asError, closedError, type FanlightError } from "./errors.js";
import { Listeners } from "./listeners.js";
import type { Overlay, Patch } from "./optimistic.js";
import type { Origin } from "./origin.js";
import { formatPosition, type Position } from "./position.js";
import type { Compiled, RowOptions } from "./query.js";
import type { Arrived, Item, Place } from "./records.js";
import { HeldRows } from "./rows.js";
import { type Change, loading, type Result, type Subscription } from "./subscription.js";
import { clearTimer, setTimer, type Timer } from "./time.js";

/** What a subscription tells the keeper of saved rows. */
export interface QueryKeeper {
  /** May take over from a subscription that is being closed, whose id is then 0. */
  keep(subscription: LiveQuery): void;
  /** Lets closed queries go if an open one has met a limit. Returns whether that one should ask again. */
  makeRoom(subscription: LiveQuery, error: FanlightError): boolean;
  /** A subscription has ended with an error. */
  ended(): void;
}

/** What a subscription needs of its client. */
export interface Registry {
  readonly place: Place;
  /** That of rows which arrive now. */
  readonly origin: Origin;
  readonly freshness: { readonly isStale: boolean };
  /** The result of every subscription that has no rows yet. */
  readonly pending: Result<never>;
  readonly options: RowOptions;
  readonly keeper: QueryKeeper | undefined;
  readonly patches: readonly Patch[];
  /** Asks for a first result, under a new id. */
  request(subscription: LiveQuery): void;
  /** Forgets a subscription, and tells the node. */
  remove(subscription: LiveQuery): void;
}

/** The client's side of a subscription. Its listeners hear nothing until `notify`. */
export class LiveQuery implements Subscription<unknown> {
  id = 0;
  /** Whether the application has it. */
  readonly watched: boolean = true;
  held: HeldRows | undefined;
  /** The held rows, with those of resets that were cut off. They never show, but a patch may refer to them, and its digest proves the whole. */
  begun: (Arrived & { origin: Origin }) | undefined;
  /** Set while a refusal is waited out. */
  retry: Timer | undefined;
  /** Hears of each change without a result being made, which would copy the rows. */
  onTouch: (() => void) | undefined;
  /** A hook's subscription has none, since the hook patches rows once it has converted them. */
  overlay: Overlay | undefined;
  private error: Error | undefined;
  /** Set while the rows stand still, because a stale item has named them. */
  private frozenAt: bigint | undefined;
  /** That of the last result. A refusal keeps it. */
  history: bigint | undefined;
  /** Set from when rows were dropped as another token's until the next ones come. */
  private disowned = false;
  private cached: Result<unknown> | undefined;
  private notified: Result<unknown> = loading;
  private readonly listeners = new Listeners<void>();

  constructor(
    private readonly registry: Registry,
    readonly query: Compiled,
    /** Zero once a result has passed it, since another history may never reach it. */
    public after: bigint,
  ) {}

  get result(): Result<unknown> {
    return this.overlay?.show(this.real, this.registry.patches) ?? this.real;
  }

  private get real(): Result<unknown> {
    const { error, held } = this;
    if (error) {
      this.cached ??= { ...loading, state: "error", error };
    } else if (!held) {
      return this.registry.pending;
    } else {
      const state = this.frozenAt !== undefined || this.registry.freshness.isStale ? "stale" : "live";
      if (this.cached?.state !== state) this.cached = { state, rows: held.share(), columns: held.columns, error };
    }
    return this.cached;
  }

  /** The rows that a summary describes. */
  get known(): Cell[][] {
    return this.begun?.rows ?? this.held?.cells ?? [];
  }

  get position(): Position {
    return formatPosition(this.held ? (this.frozenAt ?? this.registry.place.position) : 0n);
  }

  onChange(listener: (result: Result<unknown>) => void): () => void {
    if (this.listeners.size === 0) this.notified = this.result;
    // The result is read for each listener, since the one before may have been slow.
    return this.listeners.add(() => listener(this.result));
  }

  ready(): Promise<Result<unknown>> {
    return new Promise((resolve, reject) => {
      const look = (result: Result<unknown>) => {
        if (result.state === "loading") return;
        stop();
        if (result.error) reject(result.error);
        else resolve(result);
      };
      const stop = this.onChange(look);
      look(this.result);
    });
  }

  close(): void {
    this.registry.keeper?.keep(this);
    this.registry.remove(this);
    if (!this.error) this.drop(closedError());
    this.notify();
  }

  /** Whether a stale item has left the rows before a position. */
  lacks(position: bigint): boolean {
    return this.frozenAt !== undefined && this.frozenAt < position;
  }

  /** Whether an item can be applied. Only a step that moves the position may update rows. */
  fits(item: Item, moves: boolean): boolean {
    if (item.kind === "update") return moves && this.frozenAt === undefined && !!this.held?.fits(item.edits);
    return item.kind === "reset" ? !item.patch : item.kind === "end" || !!this.held;
  }

  /** `before` is the client's position before the step. An item that says nothing new gives no change. */
  apply(item: Item, before: bigint): Change | undefined {
    if (item.kind === "stale" && this.frozenAt !== undefined) return undefined;
    this.cached = undefined;
    if (item.kind === "stale") {
      this.frozenAt = before;
    } else if (item.kind === "end") {
      const roomier = this.registry.keeper?.makeRoom(this, item.error);
      const retryAfterMs = item.error.retryAfterMs || (roomier ? 1 : 0);
      if (!retryAfterMs) return this.end(item.error);
      this.drop(undefined);
      this.retry = setTimer(() => this.restart(), retryAfterMs);
      return { subscription: this, kind: "refused" };
    } else {
      try {
        if (item.kind === "reset") {
          const { origin, options } = this.registry;
          this.held = new HeldRows(item, this.query.rowMaker(item.columns, options), this.held, origin);
          this.frozenAt = this.begun = undefined;
          // After a refusal or `disown`, the node takes it for new.
          let { reason } = item;
          if (reason === "initial" && (this.history ?? origin.history) !== origin.history) reason = "history";
          if (reason === "initial" && this.disowned) reason = "claims";
          this.history = origin.history;
          this.disowned = false;
          this.after = 0n;
          return { subscription: this, kind: "reset", reason };
        }
        this.begun = undefined;
        this.held?.apply(item.edits, this.registry.origin);
      } catch (error) {
        // The application's parser failed. That must not hold up its other subscriptions.
        return this.end(asError(error));
      }
    }
    return { subscription: this, kind: item.kind };
  }

  /** Lets go of the rows. With no error, the subscription is loading again. */
  drop(error: Error | undefined): void {
    clearTimer(this.retry);
    this.retry = this.held = this.frozenAt = this.cached = undefined;
    this.error = error;
    if (error) this.begun = undefined;
  }

  /** Gives up rows that may be another token's, and asks anew. */
  disown(): void {
    if (!this.held) return;
    this.disowned = true;
    this.begun = undefined;
    this.registry.remove(this);
    this.restart();
  }

  restart(): void {
    this.drop(undefined);
    this.registry.request(this);
  }

  notify(): void {
    this.onTouch?.();
    if (this.listeners.size === 0) return;
    const { result } = this;
    if (result === this.notified) return;
    this.notified = result;
    this.listeners.emit();
  }

  private end(error: Error): Change {
    this.registry.remove(this);
    this.drop(error);
    this.registry.keeper?.ended();
    return { subscription: this, kind: "end" };
  }
}
