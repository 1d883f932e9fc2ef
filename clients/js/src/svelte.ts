// Stores, which need no code of Svelte's own.

import type { Client, SubscribeOptions } from "./client.js";
import { Listeners } from "./listeners.js";
import type { Page, PagesOptions, PagesResult } from "./pages.js";
import type { Query, RowOf } from "./query.js";
import { pagesSource, querySource, type Source } from "./sources.js";
import type { Result } from "./subscription.js";

export type { Page, PagesResult };

/** A readable store of Svelte. */
export interface Store<R> {
  subscribe(this: void, run: (result: R) => void): () => void;
}

function storeOf<R>(source: Source<R>): Store<R> {
  const listeners = new Listeners<void>();
  let stop: (() => void) | undefined;
  const subscribe = (run: (result: R) => void) => {
    let told = source.read();
    run(told);
    const leave = listeners.add(() => {
      if (told === source.read()) return;
      told = source.read();
      run(told);
    });
    // A server's render has left again by then, so it opens no connection.
    void Promise.resolve().then(() => {
      if (listeners.size > 0) stop ??= source.watch(() => listeners.emit());
    });
    return () => {
      leave();
      if (listeners.size > 0) return;
      stop?.();
      stop = undefined;
    };
  };
  return { subscribe };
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
  return storeOf(querySource(client, query, options)) as Store<Result<RowOf<Q>>>;
}

/** Keeps an endless list current, as React's `useLivePages` does. */
export function livePages<Row>(
  client: Client,
  query: (page: Page<Row>) => Query,
  options?: PagesOptions,
): Store<PagesResult<Row>> {
  return storeOf(pagesSource(client, query, options)) as Store<PagesResult<Row>>;
}
