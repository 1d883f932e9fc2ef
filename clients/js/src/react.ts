"use client";

import { createContext, createElement, type ReactNode, useCallback, useContext, useSyncExternalStore } from "react";
import type { Client, SubscribeOptions } from "./client.js";
import { compile, type Query, type RowOf } from "./query.js";
import { loading, type Result } from "./subscription.js";
import { Views } from "./views.js";

const ClientContext = createContext<Client | undefined>(undefined);
const viewsByClient = new WeakMap<Client, Views>();

/** Gives the components inside it a client. With another client, every query is loading again. */
export function FanlightProvider({ client, children }: { client: Client; children?: ReactNode }): ReactNode {
  return createElement(ClientContext.Provider, { value: client }, children);
}

/** The client of the nearest `FanlightProvider`. */
export function useClient(): Client {
  const client = useContext(ClientContext);
  if (!client) throw new Error("no client: put <FanlightProvider client={…}> around this component");
  return client;
}

function viewsOf(client: Client): Views {
  const views = viewsByClient.get(client) ?? new Views(client);
  viewsByClient.set(client, views);
  return views;
}

/**
 * Keeps a query's result current. The query may be built anew in each render: it is subscribed to
 * again only when its text or its parameters differ. Without a query, the result stays `loading`.
 *
 * ```tsx
 * const { rows, state, error } = useLiveQuery(sql<Job>`SELECT id, title FROM jobs WHERE region_id = ${region}`);
 * ```
 */
export function useLiveQuery<Q extends Query>(
  query: Q | null | undefined | false,
  options: SubscribeOptions = {},
): Result<RowOf<Q>> {
  const views = viewsOf(useClient());
  const compiled = query ? compile(query) : undefined;
  const key = compiled ? compiled.key + (options.after ?? "") : "";
  // biome-ignore lint/correctness/useExhaustiveDependencies: the key stands for the query and its options
  const watch = useCallback(
    (changed: () => void) => (compiled ? views.watch(key, compiled, options, changed) : () => {}),
    [views, key],
  );
  const result = useSyncExternalStore(
    watch,
    () => views.shown(key),
    () => loading,
  );
  return result as Result<RowOf<Q>>;
}
