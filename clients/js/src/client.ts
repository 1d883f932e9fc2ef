import { Connection, type ConnectionOptions } from "./connection.js";
import { badToken, closedError, FanlightError } from "./errors.js";
import type { ClientEvent } from "./events.js";
import { Listeners } from "./listeners.js";
import { LiveQuery } from "./livequery.js";
import { type Mutation, Overlay, patchesOf } from "./optimistic.js";
import { formatPosition, isReceipt, type Position, parsePosition, type Receipt } from "./position.js";
import { type Compiled, compile, type Query, type RowOf, type RowOptions } from "./query.js";
import { Results } from "./results.js";
import type { OfflineStorage } from "./storage.js";
import type { Subscription } from "./subscription.js";
import { type HeldUp, Waits } from "./waits.js";

export interface ClientOptions extends ConnectionOptions, RowOptions {
  /**
   * Lets one step cover several commits. It saved 28% of the packets and 21% of the bytes, and no CPU. It is off
   * because it hides single commits and made the p99 four times as long. Turn it on for a slow link or a very hot
   * result. See journal/merge.md.
   */
  merge?: boolean;
  /** Saves results, and shows them as stale at the next start. Pass `offlineStorage()` of `@fanlight/client/offline`. */
  storage?: OfflineStorage | undefined;
}

export interface SubscribeOptions {
  /** The query is planned and answered only after this write, or at or past this position. */
  after?: Receipt | Position | undefined;
}

/** A browser's signs that the device has woken or changed networks. */
const wakeEvents = ["online", "visibilitychange", "pageshow"];

/**
 * One user's connection to a cluster. It carries any number of subscriptions and moves them all
 * together, one whole transaction at a time. When its node fails it goes to another, and gets every
 * step that it missed. It connects at its first subscription, so making one on a server costs nothing.
 */
export class Client {
  /** @internal */
  readonly results: Results;
  /** @internal */
  readonly connection: Connection;
  /** @internal */
  readonly listeners = new Listeners<ClientEvent>();
  private readonly waits: Waits;
  private used = false;
  /** @internal */
  offline = false;
  /** @internal Why the client has ended. */
  error: FanlightError | undefined;

  /** Throws a TypeError if the options are not valid. */
  constructor(options: ClientOptions) {
    const emit = (event: ClientEvent) => this.listeners.emit(event);
    // A subscription may be removed amid a step, which must be whole before a waiter hears of it.
    const removed = () => Promise.resolve().then(() => this.waits.settle());
    const results = new Results(options, (request) => this.connection.send(request), emit, removed);
    this.results = results;
    results.freshness.confirmed = () => this.waits.settle();
    this.connection = new Connection(options, {
      results,
      greet: (token, wantReset) => {
        results.greet(token, !!options.merge, wantReset);
        this.waits.greet();
      },
      advance: (record) => {
        results.advance(record);
        this.waits.settle();
      },
      found: (finding) => this.waits.hear(finding),
      connected: (url) => {
        results.forget();
        emit({ kind: "connected", url });
      },
      disconnected: (url, error) => {
        if (this.error) return;
        if (!this.offline) results.failed(error);
        emit({ kind: "disconnected", url, error });
      },
      failed: (url, error) => {
        this.end(error);
        emit({ kind: "failed", url, error });
      },
    });
    this.waits = new Waits(results, this.connection, () => emit({ kind: "reached", position: this.position }));
    results.keeper = options.storage?.attach(results, this.connection, emit, () => {
      const url = this.url ?? "";
      const error = new FanlightError(closedError().code, "the user has signed out");
      this.end(error);
      emit({ kind: "failed", url, error });
    });
  }

  /** Where all of the client's results stand. It is `0/0` until a node has served the client. */
  get position(): Position {
    return formatPosition(this.results.place.position);
  }

  /** The node that serves the client now, if one does. */
  get url(): string | undefined {
    return this.connection.url;
  }

  /** Starts a subscription. Its first result, or the database's error, arrives later. */
  subscribe<Q extends Query>(query: Q, options: SubscribeOptions = {}): Subscription<RowOf<Q>> {
    const subscription = this.open(compile(query, this.results.options), options);
    subscription.overlay = new Overlay(subscription.query);
    return subscription as Subscription<RowOf<Q>>;
  }

  /** @internal */
  open(query: Compiled, { after }: SubscribeOptions): LiveQuery {
    const subscription = new LiveQuery(this.results, query, after === undefined ? 0n : parsePosition(after));
    if (after) this.results.askAhead(subscription, isReceipt(after));
    this.use();
    if (!this.results.keeper?.adopt(subscription)) this.results.request(subscription);
    if (this.error) subscription.drop(this.error);
    return subscription;
  }

  /**
   * Has a query's rows saved and kept current with no subscriber, also in later runs, for a day or for `forMs`. It
   * resolves once the client has them, or rejects with the query's error. It needs a `storage`.
   */
  async keep(query: Query, { forMs = 86_400_000 } = {}): Promise<void> {
    const { keeper, options } = this.results;
    if (!keeper || !(forMs >= 0)) throw new TypeError("keep needs a storage, and a forMs from 0");
    await keeper.pin(this.open(compile(query, options), {}), Math.min(Date.now() + forMs, Number.MAX_VALUE));
  }

  /** Calls the listener for each event, in order. Returns a function that stops that. */
  onEvent(listener: (event: ClientEvent) => void): () => void {
    return this.listeners.add(listener);
  }

  /**
   * Resolves when every result includes a write. Have your server run `receiptSql` of `@fanlight/client/server` in the
   * write's transaction, and pass on what that gave after the commit. It rejects with a `WriteError` if the database
   * has no such commit, or if the node cannot tell.
   *
   * It takes a position too, and then claims only that the results have reached that.
   */
  waitFor(write: Receipt | Position, { signal }: { signal?: AbortSignal } = {}): Promise<void> {
    return this.wait(write, signal);
  }

  /** @internal */
  wait(write: Receipt | Position, signal?: AbortSignal, heldUp?: HeldUp): Promise<void> {
    return new Promise((resolve, reject) => {
      parsePosition(write); // A bad one opens no connection.
      if (this.error) throw this.error;
      if (!signal?.aborted) this.use();
      this.waits.add(write, { resolve, reject, signal, heldUp });
    });
  }

  /**
   * Shows a write at once, and resolves when the real rows have taken its place. If `run` fails, the patches
   * are taken back, and it rejects with that error.
   */
  async mutate({ optimistic, run }: Mutation): Promise<void> {
    const { results } = this;
    // While a node has yet to answer a refresh, the guess is made from rows of the claims before.
    const { origin } = results;
    const patches = patchesOf(optimistic, results.options, this.url ? origin : { ...origin, claims: results.claims });
    results.setPatches([...results.patches, ...patches]);
    try {
      await this.wait(await run(), undefined, (heldUp) => results.finishPatches(patches, "arrived", heldUp));
      results.finishPatches(patches, "arrived");
    } finally {
      results.finishPatches(patches, "failed");
    }
  }

  /**
   * Replaces the token, also on the open connection. If the client had given up on a bad token, its
   * subscriptions start again. For another user make another client, so that no row of this one is left on show.
   */
  setToken(token: string): void {
    if (typeof token !== "string" || !token) throw new TypeError("no token: want a JWT");
    this.connection.tokens.set(token);
    this.restart();
  }

  /** Takes the client offline until `reconnect`. It keeps its results, which turn stale. */
  disconnect(): void {
    this.offline = true;
    this.stop();
    this.results.forget();
  }

  /** Connects at once if the client is offline, waits to retry, or has given up on a token. Otherwise it tests its socket. */
  reconnect(): void {
    this.offline = false;
    this.restart();
    if (this.used) this.use();
    this.wake();
  }

  /** Ends the client and its subscriptions. */
  close(): void {
    this.end(closedError());
  }

  /** Closes the client, erases all that its `storage` has saved, and ends the user's other clients of that, in any tab. */
  async signOut(): Promise<void> {
    this.close();
    await this.results.keeper?.signOut();
  }

  private readonly wake = (): void => {
    if (this.error) return;
    if (this.results.place.history) this.results.freshness.judge();
    this.connection.wake();
  };

  /** @internal */
  use(): void {
    if (this.error) return;
    this.used = true;
    if (this.offline) return;
    this.connection.start();
    // A listener that is there already is not added again.
    for (const name of wakeEvents) globalThis.addEventListener?.(name, this.wake);
  }

  private stop(): void {
    for (const name of wakeEvents) globalThis.removeEventListener?.(name, this.wake);
    this.waits.stop();
    this.connection.stop();
    this.results.pacer.reset();
  }

  private restart(): void {
    if (this.error?.code !== badToken) return;
    this.error = undefined;
    for (const subscription of this.results.all) subscription.restart();
    this.use();
    this.results.notifyAll();
  }

  private end(error: FanlightError): void {
    this.error = error;
    this.results.keeper?.stop(error);
    this.stop();
    this.results.freshness.stop();
    for (const subscription of this.results.all) subscription.drop(error);
    this.results.forget();
    this.waits.stop(error);
    this.results.notifyAll();
  }
}

/** Makes a client. It throws a TypeError if the options are not valid. */
export const createClient = (options: ClientOptions): Client => new Client(options);
