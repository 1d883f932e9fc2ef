// How the tabs of one device take turns and tell each other of changes. Without these, order and keys still hold.

import { openChannel } from "../channel.js";
import type { Store } from "../offline/shelf.js";
import { clearTimer, setTimer, type Timer } from "../time.js";

/** How often a lock's holder says that it still runs, and after how long a silence another tab takes the lock. */
const pulseMs = 1000;
const stealAfterMs = 4000;
/** By then a change that was announced has been made, unless its tab has stopped. */
const changeWithinMs = 2000;

const queues = new WeakMap<Store, Map<string, Promise<unknown>>>();

/** Runs work while no other client of this tab does under that name. */
export function inTurn<T>(store: Store, name: string, work: () => Promise<T>): Promise<T> {
  const last = queues.get(store) ?? new Map<string, Promise<unknown>>();
  const done = (last.get(name) ?? Promise.resolve()).then(work, work);
  queues.set(store, last.set(name, done));
  return done;
}

/** The same among all tabs that run, where there are Web Locks. A frozen tab keeps its locks, but its timers stand still. */
export async function alone(store: Store, name: string, work: () => Promise<void>, signal: AbortSignal): Promise<void> {
  const locks = globalThis.navigator?.locks;
  if (!locks) return inTurn(store, name, work);
  const waiting = new AbortController();
  let timer: Timer | undefined;
  let release!: () => void;
  const held = new Promise<void>((resolve) => (release = resolve));
  let heard = () => {};
  const channel = openChannel(name, () => heard());
  const pulse = () => {
    channel?.postMessage(0);
    // The punctual timer of `setTimer` runs in a frozen tab too.
    timer = { id: setTimeout(pulse, pulseMs) };
  };
  try {
    await new Promise<void>((resolve, reject) => {
      const granted = () => {
        resolve();
        return held;
      };
      heard = () => {
        clearTimer(timer);
        timer = setTimer(() => {
          locks.request(name, { steal: true }, granted).catch(reject);
          waiting.abort();
        }, stealAfterMs);
      };
      heard();
      signal.addEventListener("abort", reject);
      // Once it is granted, a rejection says that the lock was stolen. The work goes on without.
      locks
        .request(name, { signal: waiting.signal }, granted)
        .catch((error) => waiting.signal.aborted || reject(error));
    });
    heard = () => {};
    clearTimer(timer);
    pulse();
    await work();
  } finally {
    clearTimer(timer);
    channel?.close();
    waiting.abort();
    release();
  }
}

/** Says that a saved write changes. */
export interface Notice {
  readonly place: string;
  /** It goes without a receipt. */
  readonly discarded: boolean;
  /** The store has yet to be changed. Another notice follows that. */
  readonly ahead?: boolean;
}

const channelName = "fanlight-outbox";

export class Tabs {
  #channel: BroadcastChannel | undefined;
  #closed = false;
  /** By place, for the changes that were announced and have not been reported as made. */
  readonly #awaited = new Map<string, Timer>();

  constructor(private readonly heard: (notice: Notice) => void) {}

  listen(): void {
    if (this.#closed) return;
    this.#channel ??= openChannel(channelName, (notice: Notice) => {
      const { place, ahead } = notice;
      const late = () => this.#awaited.delete(place) && this.heard(notice);
      clearTimer(this.#awaited.get(place));
      if (ahead) this.#awaited.set(place, setTimer(late, changeWithinMs));
      else this.#awaited.delete(place);
      if (!ahead || notice.discarded) this.heard(notice);
    });
  }

  /** A client that is closed may still finish a change. */
  tell(notice: Notice): void {
    const channel = this.#channel ?? openChannel(channelName);
    channel?.postMessage(notice);
    if (!this.#channel) channel?.close();
  }

  close(): void {
    this.#closed = true;
    for (const timer of this.#awaited.values()) clearTimer(timer);
    this.#channel?.close();
    this.#channel = undefined;
  }
}
