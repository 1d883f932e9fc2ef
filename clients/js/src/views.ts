import type { Client, SubscribeOptions } from "./client.js";
import { type FanlightError, overLimit } from "./errors.js";
import { Listeners } from "./listeners.js";
import type { Patch } from "./optimistic.js";
import { type Compiled, compile, type Query } from "./query.js";
import { loading, type Result, type Subscription } from "./subscription.js";
import { clearTimer, isHidden, setTimer, type Timer } from "./time.js";

/** The least time between two publications, which is about one frame of a screen. */
const frameMs = 16;
const maxRestMs = 250;
/** How long a subscription outlives its last component. React's strict mode and routers mount it again at once. */
const lingerMs = 1000;
/** How long an error counts as the answer for a new component. The error itself may be why that has mounted. */
const errorHoldsMs = 1000;

interface View {
  readonly subscribe: () => Subscription<unknown>;
  subscription: Subscription<unknown>;
  readonly listeners: Listeners<void>;
  shown: Result<unknown>;
  /** When `shown` was published. */
  since?: number;
  linger?: Timer;
  /** Set until its answer if it was asked while others lingered, which count towards the node's limits. */
  crowded: boolean;
  /** An error that stays on show while its query is asked again. Were it to go, so might the component that asked. */
  retried?: Result<unknown>;
}

const hasOldError = (view: View | undefined): boolean =>
  view?.shown.state === "error" && performance.now() - view.since! >= errorHoldsMs;

/**
 * What a client's components see. Equal queries share a subscription, and all results are published
 * together, so a render that happens at any time sees one position.
 *
 * Steps are not published one by one. Each arrives in a task of its own and would be rendered before
 * the next, so a page that takes 5 ms to render would fall behind for good at 200 steps a second.
 */
export class Views {
  readonly #byKey = new Map<string, View>();
  /** The keys of the views that nobody watches. */
  readonly #lingering = new Set<string>();
  #timer: Timer | undefined;
  #touched = false;
  #started = -Infinity;
  /**
   * Changes, together with the results, whenever rows from before may be another user's, another history's or a failed
   * write's. There is none while the rows on show are not known to be the latest token's.
   */
  era: symbol | undefined;
  /** @internal They are published with the results, so that none goes before its write is on show. */
  patches: readonly Patch[] = [];
  #outdated = false;
  readonly #listeners = new Listeners<void>();

  constructor(private readonly client: Client) {
    // Code that waited for its write expects to see it.
    // A mark has no time to spare for a rest either.
    client.onEvent(({ kind }) => (kind === "reached" || kind === "stale") && this.#publish());
    client.results.onPatched = () => this.#publish();
    client.results.onOutdated = () => {
      this.#outdated = true;
      this.#plan();
    };
  }

  /** Hears of a change of `era` or `patches`. */
  readonly watchShared = (changed: () => void): (() => void) => this.#listeners.add(changed);

  /** Whether results are saved for a later run. */
  get saves(): boolean {
    return !!this.client.results.keeper;
  }

  compile(query: Query): Compiled {
    return compile(query, this.client.results.options, true);
  }

  shown(key: string): Result<unknown> {
    const view = this.#byKey.get(key);
    // After a sleep, a render may come before the timer that marks results.
    if (view?.shown.state === "live" && this.client.results.freshness.isStale) {
      view.shown = { ...view.shown, state: "stale" };
      this.#plan();
    }
    return view?.shown ?? loading;
  }

  /** Gives `shown` to a new watcher. An old error may no longer hold, so it waits for the next answer. */
  reader(key: string): () => Result<unknown> {
    const old = hasOldError(this.#byKey.get(key)) && this.shown(key);
    return () => {
      const result = this.shown(key);
      return result === old ? this.client.results.pending : result;
    };
  }

  /** Asks again if the query has failed. Returns a function that stops watching. */
  watch(key: string, query: Compiled, options: SubscribeOptions, changed: () => void): () => void {
    const view = this.#byKey.get(key) ?? this.#open(key, query, options);
    clearTimer(view.linger);
    this.#lingering.delete(key);
    if (hasOldError(view) && view.subscription.result.state === "error") {
      view.retried = view.shown;
      this.#askAgain(view);
    }
    const stop = view.listeners.add(changed);
    return () => {
      stop();
      if (view.listeners.size > 0) return;
      this.#lingering.add(key);
      view.linger = setTimer(() => this.#close(key), lingerMs);
    };
  }

  #open(key: string, query: Compiled, options: SubscribeOptions): View {
    const subscribe = () => {
      const subscription = this.client.open(query, options);
      subscription.onTouch = () => this.#plan();
      return subscription;
    };
    const subscription = subscribe();
    const crowded = this.#lingering.size > 0;
    // Rows that a `storage` has kept may be ahead of those on show.
    const shown = subscription.held ? loading : subscription.result;
    if (subscription.held) this.#plan();
    const view: View = { subscribe, subscription, listeners: new Listeners(), shown, crowded };
    this.#byKey.set(key, view);
    return view;
  }

  #askAgain(view: View): void {
    view.subscription.close();
    view.subscription = view.subscribe();
    view.crowded = this.#lingering.size > 0;
    this.#plan();
  }

  #close(key: string): void {
    const view = this.#byKey.get(key)!;
    clearTimer(view.linger);
    this.#byKey.delete(key);
    this.#lingering.delete(key);
    view.subscription.close();
  }

  #plan(): void {
    this.#touched = true;
    // A hidden page's timers may be a second late in some browsers. The step at hand is whole before this runs.
    if (isHidden() && performance.now() - this.#started >= maxRestMs) {
      void Promise.resolve().then(() => this.#touched && this.#publish());
    }
    this.#timer ??= setTimer(this.#flush, 0);
  }

  readonly #flush = (): void => {
    this.#timer = undefined;
    this.catchUp();
  };

  /** Publishes what has waited for a rest to end. */
  catchUp(): void {
    if (this.#touched) this.#publish();
  }

  /** Keeps the next publication back for a frame, or after a slow render for as long again, so that the socket can catch up. */
  #rest(): void {
    this.#started = performance.now();
    clearTimer(this.#timer);
    if (isHidden()) {
      this.#timer = setTimer(this.#flush, maxRestMs);
      return;
    }
    // React renders before the next task.
    this.#timer = setTimer(() => {
      const renderMs = performance.now() - this.#started;
      this.#timer = setTimer(this.#flush, Math.max(frameMs - renderMs, Math.min(renderMs, maxRestMs)));
    }, 0);
  }

  #publish(): void {
    this.#touched = false;
    this.#rest();
    const changed: View[] = [];
    for (const view of this.#byKey.values()) {
      const error = view.subscription.result.error as FanlightError | undefined;
      if (view.crowded && error?.code === overLimit) {
        for (const key of this.#lingering) this.#close(key);
        if (view.listeners.size === 0) continue;
        this.#askAgain(view);
      }
      const { result } = view.subscription;
      if (result === view.shown) continue;
      changed.push(view);
      // The old error stays, but those who wait for the answer may have to hear of an outage.
      if (result.state === "loading" && view.shown === view.retried) continue;
      view.shown = result;
      view.since = this.#started;
      view.crowded &&= result.state === "loading";
    }
    const { era, patches } = this;
    this.era = this.client.results.owned ? (!this.#outdated && era) || Symbol() : undefined;
    this.#outdated = false;
    this.patches = this.client.results.patches;
    for (const view of changed) view.listeners.emit();
    if (era !== this.era || patches !== this.patches) this.#listeners.emit();
  }
}
