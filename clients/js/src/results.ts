import type { Claims } from "./claims.js";
import { FanlightError, Violation, WriteError } from "./errors.js";
import type { ClientEvent } from "./events.js";
import { Freshness, formerPrimaryMs } from "./freshness.js";
import type { Keeper } from "./keeper.js";
import type { LiveQuery, Registry } from "./livequery.js";
import { mendMet, type Patch, unsettled } from "./optimistic.js";
import { mayShow, type Origin } from "./origin.js";
import { Pacer } from "./pacer.js";
import { formatPosition } from "./position.js";
import type { RowOptions } from "./query.js";
import { type Arrived, type Item, nowhere, type Place, type Progress, type Step } from "./records.js";
import * as requests from "./requests.js";
import { type Change, loading, type Result } from "./subscription.js";
import { applyPatch, splice, summarize } from "./summary.js";
import { type Moment, now, plus } from "./time.js";

/** How long attempts may fail before loading results say why. A failover takes less, and should not show. */
const explainAfterMs = 3000;

/** All of a client's subscriptions, and the one position at which they stand. It owns no socket. */
export class Results implements Registry {
  place: Place = nowhere;
  /** Those of the latest token. */
  claims: Claims = "";
  /** Those for which the node computes, or under which rows were restored. */
  private accepted: Claims = "";
  /** Those of all held rows, or none if they may differ. Rows are a token's after its accept and then a progress record. */
  private owner: Claims = "";
  /** The last in which a node has served the client. That of restored rows may have ended long ago. */
  servedHistory = 0n;
  /** When the client last turned live again, entered another history or found a write lost, as after a failover. */
  interrupted: Moment | undefined;
  /** The latest position of this history for which a wait has resolved. */
  awaited = 0n;
  readonly pacer = new Pacer((request) => this.send(request));
  pending: Result<never> = loading;
  readonly freshness = new Freshness(
    () => {
      if (!this.freshness.stale) this.interrupted = now();
      this.notifyAll();
      this.emit({ kind: this.freshness.stale ? "stale" : "live" });
    },
    () => this.send(requests.awaitPosition(this.place.position)),
  );
  /** In the order of their ids, which a connection needs. */
  readonly byID = new Map<number, LiveQuery>();
  private lastID = 0;
  /** The subscriptions that may wait for their `after`, with the time by which a commit there would be known. */
  private readonly ahead = new Map<LiveQuery, { due: Moment; isReceipt: boolean }>();
  /** An `after` may then be a position of the last history, and is no longer sent. */
  private leftHistory = false;
  /** Whether the node takes a summary with a subscribe. It is not known before a connection's first pong. */
  private continues: boolean | undefined;
  /** Set if the client has a `storage`. */
  keeper: Keeper | undefined;
  /** Hears that rows which are no longer kept current may be another user's, another history's or a failed write's. */
  onOutdated: (() => void) | undefined;
  /** Those of the writes under way, oldest first. */
  patches: readonly Patch[] = [];
  onPatched: (() => void) | undefined;
  /** When the first attempt failed, unless a node has served the client since. */
  private failingSince: number | undefined;

  constructor(
    readonly options: RowOptions,
    private readonly send: (request: Uint8Array) => void,
    private readonly emit: (event: ClientEvent) => void,
    private readonly removed: () => void,
  ) {}

  get all(): LiveQuery[] {
    return [...this.byID.values()];
  }

  get origin(): Origin {
    return { claims: this.accepted, history: this.place.history, position: this.place.position };
  }

  /** Whether the held rows are known to be the latest token's. */
  get owned(): boolean {
    return mayShow({ ...this.origin, claims: this.owner }, this.claims);
  }

  accept(claims: Claims): void {
    this.accepted = claims;
    if (claims !== this.owner) this.owner = "";
  }

  /** Starts from where the latest token's rows were saved. Those are from before any write that is under way. */
  restore(place: Place): void {
    this.place = place;
    this.owner = this.accepted = this.claims;
    for (const { write } of this.patches) write.origin = { ...this.origin, claims: write.origin.claims || this.claims };
  }

  /** Hears that no node serves the client, so that none will replace the rows of an earlier token. */
  unserved(): void {
    if (this.owned) return;
    this.owner = "";
    for (const subscription of this.all) subscription.disown();
    this.notifyAll();
  }

  /** Hears that a token was revoked. The rows are nobody's then, since there may never be another token for a node to refuse. */
  revoke(claims: Claims): void {
    this.keeper?.revoked(claims);
    this.owner = "";
    for (const subscription of this.all) subscription.begun = undefined;
    this.onOutdated?.();
  }

  request(subscription: LiveQuery): void {
    if (!this.continues) subscription.begun = undefined;
    const summary = subscription.begun && summarize(subscription.known);
    this.byID.delete(subscription.id);
    subscription.id = ++this.lastID;
    this.byID.set(subscription.id, subscription);
    const after = this.leftHistory ? 0n : subscription.after;
    this.pacer.open(subscription.id, requests.subscribe(subscription.id, subscription.query, after, summary));
  }

  remove({ id }: LiveQuery): void {
    if (!this.byID.delete(id)) return;
    this.pacer.close(id, requests.unsubscribe(id));
    this.removed();
  }

  /** Whether every result is at or past a position. */
  reached(position: bigint): boolean {
    return position <= this.place.position && this.lacking(position).length === 0;
  }

  lacking(position: bigint): LiveQuery[] {
    return this.all.filter((one) => one.watched && one.lacks(position));
  }

  notifyAll(): void {
    for (const subscription of this.all) subscription.notify();
  }

  /** @internal */
  setPatches(patches: readonly Patch[]): void {
    this.patches = patches;
    // A patch must meet the rows from before its write, also where nobody listens.
    for (const subscription of this.all) void subscription.result;
    this.notifyAll();
    this.onPatched?.();
  }

  /** @internal Ends a write's patches, but for those of some texts. */
  finishPatches(patches: readonly Patch[], outcome: "arrived" | "failed", except: string[] = []): void {
    const due = patches.filter(({ sql, write }) => !write.outcome && !except.includes(sql));
    if (due.length === 0) return;
    if (outcome === "failed") this.onOutdated?.();
    for (const { write } of due) write.outcome = outcome;
    if (outcome === "failed") mendMet(this.patches);
    this.setPatches(unsettled(this.patches));
  }

  /** Hears why a connection or an attempt ended. A wrong URL would otherwise look like a slow query for ever. */
  failed(cause: Error): void {
    this.failingSince ??= performance.now();
    const message = `still trying to connect: ${cause.message}`;
    if (performance.now() - this.failingSince < explainAfterMs || message === this.pending.error?.message) return;
    this.pending = { ...loading, state: "loading", error: new FanlightError("08001", message) };
    this.notifyAll();
  }

  forget(): void {
    this.failingSince = undefined;
    if (this.pending === loading) return;
    this.pending = loading;
    this.notifyAll();
  }

  /** Tells a new connection all that the client holds and wants. */
  greet(token: string, merge: boolean, wantReset: boolean): void {
    const { all } = this;
    this.pacer.reset();
    this.send(requests.hello(token, merge, this.place, all.filter(({ held }) => held).length));
    this.continues = undefined;
    for (const subscription of all) {
      if (wantReset || (subscription.begun && !mayShow(subscription.begun.origin, this.claims)))
        subscription.begun = undefined;
      const { id, query, held, begun } = subscription;
      if (!held) continue;
      // A client that has only just lost its node gets a replay, and a summary would be wasted.
      const mayReset = begun || (this.keeper && this.freshness.isStale);
      const summary = mayReset && !wantReset ? summarize(subscription.known) : undefined;
      this.send(requests.resume(id, query, wantReset ? new Uint8Array() : held.cursor, held.hash(), summary));
    }
    this.askFirstResults(false);
  }

  /** Hears from a pong whether the node can go on with first results that were cut off. Those have waited for that. */
  learn(continues: boolean): void {
    if (this.continues !== undefined) return;
    this.continues = continues;
    this.askFirstResults(true);
  }

  /** Keeps what arrived before a connection broke. Of a result that changes all the time, only the latest is of use. */
  salvage(arrived: Map<number, Arrived>): void {
    for (const [id, { rows, count }] of arrived) {
      const subscription = this.byID.get(id);
      if (!subscription || rows.length === 0) continue;
      const most = Math.max(count, subscription.begun?.count ?? subscription.known.length);
      subscription.begun = {
        rows: splice(subscription.known, rows).slice(-2 * most),
        count: most,
        origin: this.origin,
      };
    }
  }

  private askFirstResults(begun: boolean): void {
    for (const one of this.all) if (!one.held && one.retry === undefined && !!one.begun === begun) this.request(one);
  }

  /** Applies all of a record before the application hears of any of it. One that does not fit changes nothing. */
  advance(record: Step | Progress): void {
    const before = this.place;
    const items = record.kind === "step" ? record.items : [];
    this.check(record, items);
    this.place = { history: record.history, position: record.position, commitMicros: record.commitMicros };
    const replaces = items.some(({ kind, id }) => kind === "reset" && this.byID.get(id)?.history);
    const changes = items.flatMap((item) => this.byID.get(item.id)?.apply(item, before.position) ?? []);
    this.servedHistory = record.history;
    if (record.history !== before.history) this.awaited = 0n;
    if (before.history && record.history !== before.history) this.leaveHistory();
    if (record.kind === "progress" && this.owner !== this.accepted) {
      this.owner = this.accepted;
      for (const { held } of this.all) if (held) held.origin.claims = this.owner;
      this.onOutdated?.();
    }
    this.keeper?.advanced(record);
    // Under other claims a patch stays only while no result is replaced. Nobody may have looked at it in between.
    const patchCount = this.patches.length;
    if (patchCount > 0 && replaces) {
      this.patches = this.patches.filter(({ write }) => mayShow(write.origin, this.accepted));
    }
    if (record.history !== before.history) this.onOutdated?.();
    if (record.kind === "step" && changes.length > 0) {
      this.announce(changes, record);
    } else if (record.position !== before.position || record.history !== before.history) {
      this.emit({ kind: "progress", position: formatPosition(record.position) });
    }
    if (this.patches.length < patchCount) this.notifyAll();
    this.passLostPositions();
  }

  /** Ends a subscription that the node turned down without a step. */
  reject(id: number, error: FanlightError): void {
    const change = this.byID.get(id)?.apply({ kind: "end", id, error }, this.place.position);
    if (change) this.announce([change], { commitMicros: 0, first: undefined, replayed: false });
  }

  /** Replaces the cursor that a subscription was resumed with. */
  renew(id: number, cursor: Uint8Array): void {
    const held = this.byID.get(id)?.held;
    if (held) held.cursor = cursor;
  }

  /** Notes a subscription that has an `after`. */
  askAhead(subscription: LiveQuery, isReceipt: boolean): void {
    this.ahead.set(subscription, { due: plus(now(), formerPrimaryMs), isReceipt });
  }

  /**
   * Answers the queries that wait for a lost write. A bare position may be a later one, so its query cannot be answered.
   * After an outage it ends, since a failover may have lost the position.
   */
  private passLostPositions(): void {
    const { freshness, interrupted } = this;
    for (const [subscription, { due, isReceipt }] of this.ahead) {
      const waits = subscription.after > this.place.position && this.byID.has(subscription.id) && !this.leftHistory;
      const isLost = waits && (interrupted ? freshness.covers(interrupted) : isReceipt) && freshness.covers(due);
      if (isLost || !waits) this.ahead.delete(subscription);
      if (isLost && isReceipt) this.dropAfter(subscription);
      else if (isLost) this.reject(subscription.id, new WriteError("unknown"));
    }
  }

  private leaveHistory(): void {
    this.interrupted = now();
    this.leftHistory = true;
    for (const one of this.all) if (one.after > this.place.position) this.dropAfter(one);
  }

  /** A first result holds every commit before its request all the same. */
  private dropAfter(subscription: LiveQuery): void {
    subscription.after = 0n;
    this.remove(subscription);
    subscription.restart();
  }

  private announce(changes: Change[], step: Pick<Step, "commitMicros" | "first" | "replayed">): void {
    this.emit({
      kind: "step",
      position: formatPosition(this.place.position),
      changes,
      commitTime: step.commitMicros / 1000,
      first: step.first === undefined ? undefined : formatPosition(step.first),
      replayed: step.replayed,
    });
    for (const { subscription } of changes) (subscription as LiveQuery).notify();
  }

  /** Items for subscriptions that have been closed may still be on their way, and are ignored. */
  private check(to: Place, items: readonly Item[]): void {
    const sameHistory = to.history === this.place.history;
    const moves = sameHistory && to.position > this.place.position;
    const named = new Map<number, Item>();
    for (const item of items) {
      const subscription = this.byID.get(item.id);
      if (item.kind === "reset" && item.patch && subscription) applyPatch(item, subscription.known);
      if (subscription && (named.has(item.id) || !subscription.fits(item, moves))) {
        throw new Violation("step");
      }
      named.set(item.id, item);
    }
    if (sameHistory) return;
    for (const { id, held } of this.byID.values()) {
      const kind = named.get(id)?.kind;
      if (held && kind !== "reset" && kind !== "end") {
        throw new Violation("history");
      }
    }
  }
}
