// Stores. They need Svelte's own code only to know a server's render.

import type { Client, SubscribeOptions } from "./client.js";
import { Listeners } from "./listeners.js";
import type { Page, PagesOptions, PagesResult } from "./pages.js";
import type { Query, RowOf } from "./query.js";
import { failedSource, pagesSource, querySource, type Source } from "./sources.js";
import type { Result } from "./subscription.js";

export type { Page, PagesResult };

/** A readable store of Svelte. */
export interface Store<R> {
  subscribe(this: void, run: (result: R) => void, invalidate?: () => void): () => void;
}

/** That of a server's Svelte, once it has loaded. It throws outside a component. */
let hasContext: ((key: unknown) => boolean) | undefined;
if (!globalThis.window) {
  import("svelte").then(
    (svelte) => {
      // In the build for servers, these two are one function that does nothing.
      if (Object.is(svelte.onMount, svelte.afterUpdate)) hasContext = svelte.hasContext;
    },
    () => {}, // A program may use the stores without Svelte.
  );
}

/** A render that awaits may never leave its stores. */
function isRenderingOnServer(): boolean {
  try {
    return hasContext?.(undefined) !== undefined;
  } catch {
    return false;
  }
}

interface Subscriber {
  isBehind(): boolean;
  invalidate: (() => void) | undefined;
  catchUp(): void;
}

/** What a client's stores have in common. */
class Stores {
  readonly subscribers = new Set<Subscriber>();
  /** The endless lists that have subscribers. */
  readonly lists = new Map<string, Store<unknown>>();

  /** `derived` waits for each input that has been invalidated, and so never sees one a transaction ahead of another. */
  publish(): void {
    const runs = new Listeners<void>();
    for (const one of this.subscribers) {
      if (!one.isBehind()) continue;
      one.invalidate?.();
      runs.add(() => this.subscribers.has(one) && one.catchUp());
    }
    runs.emit();
  }
}

const storesByClient = new WeakMap<Client, Stores>();

function storesOf(client: Client): Stores {
  const stores = storesByClient.get(client) ?? new Stores();
  storesByClient.set(client, stores);
  return stores;
}

/** With a `listKey`, it is among the client's lists while it is watched. */
function storeOf<R extends Result<unknown>>(stores: Stores, source: Source<R>, listKey?: string): Store<R> {
  const own = new Set<Subscriber>();
  let stop: (() => void) | undefined;
  const changed = () => [...own].some((one) => one.isBehind()) && stores.publish();
  const start = () => {
    if (own.size === 0 || stop) return;
    try {
      stop = source.watch(changed);
      if (listKey) stores.lists.set(listKey, store);
    } catch (error) {
      source = failedSource(source.read(), error);
      changed();
    }
  };
  const subscribe = (run: (result: R) => void, invalidate?: () => void) => {
    let told: R;
    const catchUp = () => {
      told = source.read();
      run(told);
    };
    const subscriber = { isBehind: () => told !== source.read(), invalidate, catchUp };
    catchUp();
    if (isRenderingOnServer()) return () => {};
    own.add(subscriber);
    stores.subscribers.add(subscriber);
    // Any other render on a server has left again by then, so it opens no connection.
    void Promise.resolve().then(start);
    return () => {
      stores.subscribers.delete(subscriber);
      if (!own.delete(subscriber) || own.size > 0) return;
      stop?.();
      stop = undefined;
      if (listKey && stores.lists.get(listKey) === store) stores.lists.delete(listKey);
    };
  };
  const store = { subscribe };
  return store;
}

/**
 * Keeps a query's result current while the store has subscribers. Without a query, it stays `loading`.
 *
 * ```ts
 * const jobs = $derived(liveQuery(client, sql<Job>`SELECT id, title FROM jobs WHERE region_id = ${region}`));
 * ```
 */
export function liveQuery<Q extends Query>(
  client: Client,
  query: Q | null | undefined | false,
  options?: SubscribeOptions,
): Store<Result<RowOf<Q>>> {
  return storeOf(storesOf(client), querySource(client, query, options)) as Store<Result<RowOf<Q>>>;
}

/** Keeps an endless list current, as React's `useLivePages` does. Calls with the same code and first page share one list. */
export function livePages<Row>(
  client: Client,
  query: (page: Page<Row>) => Query,
  options?: PagesOptions,
): Store<PagesResult<Row>> {
  const [stores, source] = [storesOf(client), pagesSource(client, query, options)];
  // `$derived` calls this again, with a new closure, whenever anything that it has read changes.
  const key = `${query} ${source.key}`;
  return (stores.lists.get(key) ?? storeOf(stores, source, key)) as Store<PagesResult<Row>>;
}
