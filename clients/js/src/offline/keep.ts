import type { Claims } from "../claims.js";
import type { Connection } from "../connection.js";
import { asError, closedError, type FanlightError, nodeFull, overLimit } from "../errors.js";
import type { ClientEvent } from "../events.js";
import type { Keeper } from "../keeper.js";
import { LiveQuery } from "../livequery.js";
import { mayShow } from "../origin.js";
import { arePublic, hasUser, userOf } from "../owner.js";
import type { Item, Progress, Step } from "../records.js";
import type { Statement } from "../requests.js";
import type { Results } from "../results.js";
import { clearTimer, setTimer, type Timer } from "../time.js";
import { anybody } from "./era.js";
import { Pins } from "./pins.js";
import { isCurrent, resultOf, Saver, statementKey } from "./saver.js";
import type { Pin, Shelf } from "./shelf.js";
import { keyOf, type SavedResult, type Snapshot } from "./snapshot.js";

/** How long a connection waits for a store. */
const restoreLimitMs = 3000;
/** How long the application has, once it is served, to ask for what was restored before `keep` applies to that. */
const claimWithinMs = 10_000;

/** How a node words the limits of a connection and of a user. They share their code with the many of one query. */
const sharedLimit = /^the (limit is|user's queries) /;

/** A query that nobody watches. It stays subscribed, since rows that fell behind the others could not be shown beside them. */
class KeptQuery extends LiveQuery {
  override readonly watched = false;

  constructor(
    private readonly results: Results,
    { sql, params }: Statement,
    private readonly pins: Pins,
    private readonly report: (error: Error) => void,
  ) {
    super(results, { sql, params, key: "", rowMaker: () => () => null }, 0n);
  }

  /** The application hears only of the end of one that is pinned. */
  override apply(item: Item, before: bigint): undefined {
    super.apply(item, before);
    if (item.kind !== "end") return;
    const pinned = this.pins.has(statementKey(this));
    if (pinned && this.retry === undefined) {
      void this.pins.set(this.query, 0);
      // It comes amid a step.
      void Promise.resolve(new Error(`a kept query has ended: ${item.error.message}`)).then(this.report);
    }
    if (!pinned && item.error.code === nodeFull) this.discard();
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

/** Keeps a client's results between runs, each under the claims that it was computed for. */
export class ResultKeeper implements Keeper {
  #restored: Promise<void> | undefined;
  readonly #saver: Saver;
  /** By statement, the longest closed first. Some may have ended. */
  readonly #kept = new Map<string, KeptQuery>();
  readonly #pins = new Pins((pin) => this.shelf.savePin(this.results.claims, pin).catch(this.#report));
  /** Those that wait for a first token, or for a node to confirm whose the rows are. */
  readonly #pinning: (() => void)[] = [];
  /** The highest id at the time when closed queries last had to go. */
  #roomMadeAt = 0;
  #started = false;
  #stopped = false;
  #timer: Timer | undefined;
  #restoredCount = 0;
  #revocations = 0;
  /** The last claims that named a user. A provider may give a visitor's token before the application signs out. */
  #lastUser: Claims = "";
  /** Those who signed out while the client was waiting for its first token. */
  readonly #left = new Set<string>();
  #signedOutElsewhere = false;
  #servedAt = Infinity;

  constructor(
    private readonly results: Results,
    private readonly connection: Connection,
    private readonly emit: (event: ClientEvent) => void,
    private readonly shelf: Shelf,
    private readonly maxKept: number,
    private readonly signedOut: () => void,
  ) {
    const current = () => [...this.#kept.values(), ...results.all.filter((one) => one.watched)];
    this.#saver = new Saver(results, shelf, this.#pins, current, this.#report);
    shelf.open((user) => this.#hearSignOut(user));
  }

  /** A `waitFor` may connect before any subscription. */
  get restored(): Promise<void> | undefined {
    this.#start();
    return this.#restored;
  }

  get #settled(): boolean {
    return !this.#stopped && this.results.owned;
  }

  adopt(subscription: LiveQuery): boolean {
    this.#start();
    if (!this.#settled || subscription.after > 0n) return false;
    const key = statementKey(subscription);
    const kept = this.#kept.get(key);
    if (kept && isCurrent(kept)) {
      this.#kept.delete(key);
      this.#handOver(kept, subscription);
      return true;
    }
    // Only a new connection can resume one more copy.
    const twin =
      !this.connection.session && this.results.all.find((one) => isCurrent(one) && statementKey(one) === key);
    if (!twin) return false;
    this.results.request(subscription);
    fill(subscription, resultOf(twin));
    return true;
  }

  keep(subscription: LiveQuery): void {
    if (!this.#settled) return;
    const key = statementKey(subscription);
    if (!isCurrent(subscription)) {
      // A screen has taken a pinned query over, and its rows are held up.
      const isOpen = this.results.byID.has(subscription.id);
      if (isOpen && this.#pins.has(key) && !this.#kept.has(key)) this.#ask(subscription.query);
      return;
    }
    const kept = new KeptQuery(this.results, subscription.query, this.#pins, this.#report);
    this.#discard(key);
    this.#kept.set(key, kept);
    this.#handOver(subscription, kept);
    this.#trim();
  }

  async pin(subscription: LiveQuery, until: number): Promise<void> {
    const news = () => new Promise<void>((resolve) => this.#pinning.push(resolve));
    const { query } = subscription;
    let saved: Promise<void> | undefined;
    try {
      while (!this.results.claims && !this.#stopped) await news();
      // The rows may come only in a later run.
      const { claims } = this.results;
      if (!this.#stopped) saved = this.#pins.set(query, until);
      await subscription.ready();
      while (!this.#settled || !isCurrent(subscription)) {
        await news();
        await subscription.ready();
      }
      if (claims !== this.results.claims) saved = this.#pins.set(query, until);
    } catch (error) {
      if (!this.#stopped) void this.#pins.set(query, 0);
      throw error;
    } finally {
      subscription.close();
    }
    await saved;
  }

  leaveClaims(): void {
    if (hasUser(this.results.claims)) this.#lastUser = this.results.claims;
    this.#saver.flush();
    this.#pins.clear();
    for (const key of this.#kept.keys()) this.#discard(key);
  }

  makeRoom(subscription: LiveQuery, { code, message }: FanlightError): boolean {
    const crowded = code === nodeFull || (code === overLimit && sharedLimit.test(message));
    const { watched } = subscription;
    if (!crowded || !(watched || this.#pins.has(statementKey(subscription)))) return false;
    // One that was asked before the last ones went has yet to try the room that they left.
    if (!subscription.held && subscription.id <= this.#roomMadeAt) return true;
    const loose = this.#unpinned();
    const spare = loose.length > 0 || !watched ? loose : [...this.#kept.keys()];
    const older = spare.slice(0, Math.ceil(spare.length / 2));
    if (older.length === 0) return false;
    for (const key of older) this.#discard(key);
    if (loose.length === 0) this.#report(new Error(`${older.length} kept queries gave way: ${message}`));
    this.#roomMadeAt = Math.max(...this.results.byID.keys());
    return true;
  }

  advanced(record: Step | Progress): void {
    if (record.kind === "step") return;
    this.#stopped = false;
    this.#servedAt = Math.min(this.#servedAt, performance.now());
    this.#trim();
    this.#saver.plan();
    for (const resume of this.#pinning.splice(0)) resume();
  }

  /** It comes amid a step, so the other queries are saved without it only after that. */
  ended(): void {
    this.#erase(this.#settled);
    this.#saver.plan();
    void Promise.resolve().then(this.#saver.flush);
  }

  revoked(claims: Claims): void {
    this.#revocations++;
    this.#erase(false, claims);
  }

  /** What the store has after another client's sign-out is the next sign-in's. */
  async signOut(): Promise<void> {
    const { claims } = this.results;
    const leaving = hasUser(claims) ? claims : this.#lastUser || claims;
    if (!this.#signedOutElsewhere) await this.shelf.clear(leaving ? userOf(leaving) : anybody);
  }

  look(): Promise<void> {
    return this.shelf.look();
  }

  #hearSignOut(user: string): void {
    const { claims } = this.results;
    if (!claims) {
      // A token that has yet to be asked for is the next sign-in's.
      if (this.#started || this.connection.running) this.#left.add(user);
    } else if ((user === userOf(claims) || user === anybody) && !arePublic(claims)) {
      this.#signedOutElsewhere = true;
      this.#saver.end();
      this.signedOut();
    }
  }

  stop(error: FanlightError): void {
    if (error.code === closedError().code) this.shelf.close();
    if (this.#stopped) return;
    this.#stopped = true;
    if (error.code === closedError().code) this.#saver.flush();
    else this.#erase(false);
    this.#saver.end();
    clearTimer(this.#timer);
    for (const resume of this.#pinning.splice(0)) resume();
    for (const key of this.#kept.keys()) this.#discard(key);
  }

  readonly #report = (error: unknown): void => this.emit({ kind: "unsaved", error: asError(error) });

  /** Erases what the user has saved under any claims, or under all but the present ones. */
  #erase(sparePresent: boolean, claims = this.results.claims): void {
    if (!sparePresent) this.#saver.forget();
    this.shelf.erase(claims, sparePresent).catch(this.#report);
  }

  #start(): void {
    if (this.#started || this.#stopped) return;
    this.#started = true;
    this.restore();
    // A connection that runs asks for the token by itself, and reports a failure.
    this.#timer = setTimer(() => this.connection.running || this.connection.tokens.ensure().catch(() => {}), 0);
  }

  restore(): void {
    const { claims } = this.results;
    const left = claims ? [...this.#left] : [];
    if (claims) this.#left.clear();
    for (const user of left) if (!this.#signedOutElsewhere) this.#hearSignOut(user);
    if (!this.#started || !claims || this.#signedOutElsewhere) return;
    for (const resume of this.#pinning.splice(0)) resume();
    const revocations = this.#revocations;
    this.#saver.loading++;
    this.#restored = new Promise((resolve) => {
      const limit = setTimer(resolve, restoreLimitMs);
      void Promise.all([this.shelf.loadPins(claims), this.shelf.load(claims)])
        .then(([pins, snapshot]) =>
          this.#takeUp(
            claims === this.results.claims ? pins : [],
            revocations === this.#revocations ? snapshot : undefined,
          ),
        )
        .catch(this.#report)
        .finally(() => {
          this.#saver.loading--;
          clearTimer(limit);
          resolve();
        });
    });
  }

  #takeUp(pins: Pin[], snapshot: Snapshot | undefined): void {
    if (this.#stopped) return;
    for (const pin of pins) this.#pins.restore(pin);
    if (snapshot?.claims === this.results.claims) for (const result of snapshot.results) this.#pins.migrate(result);
    if (snapshot) this.#show(snapshot);
    const asked = new Set(this.results.all.map(statementKey));
    for (const pin of this.#pins.all) if (!asked.has(keyOf(pin))) this.#ask(pin);
  }

  #show(snapshot: Snapshot): void {
    const { results } = this;
    const own = mayShow({ ...snapshot.place, claims: snapshot.claims }, results.claims);
    if (!own) return;
    this.#saver.found(snapshot);
    // A position that a node has served never goes back.
    if (results.servedHistory || this.connection.session || results.all.some(({ held }) => held)) {
      this.#askAgain(snapshot);
      return;
    }
    const waiting = results.all;
    results.restore(snapshot.place);
    this.#restoredCount = snapshot.results.length;
    for (const result of snapshot.results) fill(this.#ask(result), result);
    for (const subscription of waiting) this.adopt(subscription);
    results.freshness.judge();
    results.notifyAll();
  }

  /** It is too late for a snapshot's rows, but the next save must not lose its queries. */
  #askAgain(snapshot: Snapshot): void {
    const asked = new Set(this.results.all.map(statementKey));
    const missing = snapshot.results.filter((saved) => !asked.has(keyOf(saved)));
    const loose = missing.filter((saved) => !this.#pins.has(keyOf(saved)));
    const dropped = new Set(loose.slice(0, Math.max(loose.length - this.maxKept, 0)));
    for (const saved of missing) if (!dropped.has(saved)) this.#ask(saved);
  }

  #ask(statement: Statement): KeptQuery {
    const kept = new KeptQuery(this.results, statement, this.#pins, this.#report);
    this.results.request(kept);
    this.#kept.set(statementKey(kept), kept);
    return kept;
  }

  #unpinned(): string[] {
    return [...this.#kept.keys()].filter((key) => !this.#pins.has(key));
  }

  /** Moves an id and its rows to another subscription. The node notices nothing. */
  #handOver(from: LiveQuery, to: LiveQuery): void {
    const { byID } = this.results;
    byID.delete(to.id);
    to.id = from.id;
    from.id = 0;
    byID.set(to.id, to);
    fill(to, resultOf(from));
    to.begun = from.begun;
    if (to.held) to.held.origin = from.held!.origin;
  }

  #discard(key: string): void {
    this.#kept.get(key)?.discard();
    this.#kept.delete(key);
  }

  #trim(): void {
    const limit = this.maxKept + (performance.now() - this.#servedAt < claimWithinMs ? this.#restoredCount : 0);
    for (const [key, { id }] of this.#kept) if (!this.results.byID.has(id)) this.#discard(key);
    const loose = this.#unpinned();
    for (const key of loose.slice(0, Math.max(loose.length - limit, 0))) this.#discard(key);
  }
}
