// How the tabs of one device take turns and tell each other of changes. Without these, order and keys still hold.

import type { Store } from "../offline/shelf.js";

const queues = new WeakMap<Store, Map<string, Promise<unknown>>>();

/** Runs work while no other tab does under that name. Where there are no Web Locks, only this one's clients take turns. */
export function inTurn<T>(store: Store, name: string, work: () => Promise<T>, signal?: AbortSignal): Promise<T> {
  const locks = globalThis.navigator?.locks;
  if (locks) return locks.request(name, signal ? { signal } : {}, work) as Promise<T>;
  const last = queues.get(store) ?? new Map<string, Promise<unknown>>();
  const done = (last.get(name) ?? Promise.resolve()).then(work, work);
  queues.set(store, last.set(name, done));
  return done;
}

/** Says that a saved write changes. */
export interface Notice {
  readonly place: string;
  /** It goes without a receipt. */
  readonly discarded: boolean;
}

export class Tabs {
  #channel: BroadcastChannel | undefined;
  #closed = false;

  constructor(private readonly heard: (notice: Notice) => void) {}

  listen(): void {
    if (this.#channel || this.#closed) return;
    this.#channel = open();
    if (this.#channel) this.#channel.onmessage = ({ data }) => this.heard(data);
  }

  /** A client that is closed may still finish a change. */
  tell(notice: Notice): void {
    const channel = this.#channel ?? open();
    channel?.postMessage(notice);
    if (!this.#channel) channel?.close();
  }

  close(): void {
    this.#closed = true;
    this.#channel?.close();
    this.#channel = undefined;
  }
}

function open(): BroadcastChannel | undefined {
  const channel = globalThis.BroadcastChannel && new BroadcastChannel("fanlight-outbox");
  (channel as { unref?(): void } | undefined)?.unref?.(); // Node.js would wait for it.
  return channel;
}
