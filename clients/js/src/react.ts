"use client";

import {
  createContext,
  createElement,
  type ReactNode,
  useContext,
  useEffect,
  useLayoutEffect,
  useMemo,
  useRef,
  useState,
  useSyncExternalStore,
  version,
} from "react";
import type { Client, SubscribeOptions } from "./client.js";
import { Conversions } from "./differs.js";
import type { Values } from "./drizzle.js";
import { Overlay } from "./optimistic.js";
import { defaultPageSize, type Page, Pages, type PagesOptions, type PagesResult } from "./pages.js";
import type { Compiled, Query, RowOf } from "./query.js";
import { viewsOf, withOwnRows } from "./sources.js";
import { loading, type Result } from "./subscription.js";
import type { Views } from "./views.js";

export type { Page, PagesResult };

export interface KeepOptions {
  /**
   * While a changed query is `loading`, gives the rows of the one before in place of none. That spares a flash of
   * empty content, a gain that was not measured. It is off because those rows answer another query. Turn it on for a
   * search box or a filter. See journal/bugs/edge-9.md.
   */
  keepPrevious?: boolean | undefined;
}

const ClientContext = createContext<Client | undefined>(undefined);

/** Gives the components inside it a client. With another client, every query is loading again. */
export function FanlightProvider({ client, children }: { client: Client; children?: ReactNode }): ReactNode {
  return createElement(ClientContext.Provider, { value: client }, children);
}

/** The client of the nearest `FanlightProvider`. */
export function useClient(): Client {
  const client = useContext(ClientContext);
  if (!client) throw new Error("no client: want a FanlightProvider");
  return client;
}

/** React 18 has no `Activity`, and warns of a layout effect on a server. */
const useBeforePaint = version < "19" ? useEffect : useLayoutEffect;

/**
 * An `Activity` that is shown again has what it last rendered. React looks for what it has missed only after the
 * paint, and 19.2 not even then.
 */
function useStore<T>(watch: (changed: () => void) => () => void, read: () => T, readOnServer = read): T {
  const subscribe = useMemo(
    () => (changed: () => void) => {
      const stop = watch(changed);
      changed();
      return stop;
    },
    [watch],
  );
  const value = useSyncExternalStore(subscribe, read, readOnServer);
  const [, render] = useState({});
  useBeforePaint(() => {
    if (read() !== value) render({});
  });
  return value;
}

/** The last result that was not loading. `left` is set once the hook has gone on to another query. */
interface Last<R> {
  views: Views;
  era: symbol;
  key: string;
  result: R;
  left?: boolean;
}

/** Rows are kept only across a change of the query, and never for a user who may not see them. */
function usePrevious<R extends Result<unknown>>(views: Views, key: string, result: R, keep: boolean | undefined): R {
  const era = useStore(views.watchShared, () => (keep ? views.era : undefined));
  const last = useRef<Last<R>>(undefined);
  const { current } = last;
  const holds = current?.views === views && current.era === era && (current.left || current.key !== key);
  const previous = holds && result.state === "loading" ? current.result : undefined;
  useEffect(() => {
    if (era && result.state !== "loading") last.current = { views, era, key, result };
    else if (previous && last.current) last.current.left = true;
    else last.current = undefined;
  }, [views, era, key, result, previous]);
  return useMemo(
    () => (previous ? { ...result, rows: previous.rows, columns: previous.columns } : result),
    [result, previous],
  );
}

/** Gives a shared result this hook's own conversions. It stays the same object until a render's do something else. */
function useOwnRows<R extends Result<unknown>>(result: R, { maker, key }: Partial<Compiled> = {}): R {
  // biome-ignore lint/correctness/useExhaustiveDependencies: a maker fits only the rows of its key
  const last = useMemo(() => new Conversions(maker), [key]);
  if (maker) last.consider(result.rows as Values[], maker);
  const [, render] = useState<object>();
  useEffect(() => last.afterRender(() => render({})));
  const own = last.maker;
  return useMemo(() => withOwnRows(result, own), [result, own]);
}

/** Converts a result's rows, and lays the writes that are under way over them. */
function useShown<R extends Result<unknown>>(views: Views, shared: R, query: Compiled | undefined): R {
  const result = useOwnRows(shared, query);
  // biome-ignore lint/correctness/useExhaustiveDependencies: the key stands for the query
  const overlay = useMemo(() => query && new Overlay(query), [views, query?.key]);
  return useStore(views.watchShared, () => overlay?.show(result, views.patches) ?? result);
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
  options: SubscribeOptions & KeepOptions = {},
): Result<RowOf<Q>> {
  const views = viewsOf(useClient());
  const compiled = query ? views.compile(query) : undefined;
  const key = compiled ? compiled.key + (options.after ?? "") : "";
  // biome-ignore lint/correctness/useExhaustiveDependencies: the key stands for the query and its options
  const [watch, read] = useMemo(
    () =>
      [
        (changed: () => void) => (compiled ? views.watch(key, compiled, options, changed) : () => {}),
        views.reader(key),
      ] as const,
    [views, key],
  );
  const result = useStore(watch, read, () => loading);
  return usePrevious(views, key, useShown(views, result, compiled), compiled && options.keepPrevious) as Result<
    RowOf<Q>
  >;
}

/**
 * Keeps an endless list current, with no row missed or repeated. The query gives one page: the rows
 * past `after` and up to `through`, in an order without ties. The list starts again when its first page's
 * text or parameters differ.
 *
 * ```tsx
 * const { rows, hasMore, loadMore } = useLivePages<Job>(
 *   ({ after, through, limit }) => sql`SELECT id, title FROM jobs
 *     WHERE ${after ? sql`id > ${after.id}` : sql`true`} AND ${through ? sql`id <= ${through.id}` : sql`true`}
 *     ORDER BY id LIMIT ${limit}`,
 * );
 * ```
 */
export function useLivePages<Row>(
  query: (page: Page<Row>) => Query,
  { size = defaultPageSize, keepPrevious }: KeepOptions & PagesOptions = {},
): PagesResult<Row> {
  const views = viewsOf(useClient());
  const first = views.compile(query({ after: undefined, through: undefined, limit: size }));
  const { key } = first;
  // biome-ignore lint/correctness/useExhaustiveDependencies: the key stands for the query
  const pages = useMemo(() => new Pages(views, query, size, first.maker), [views, key, size]);
  return usePrevious(
    views,
    `${size} ${key}`,
    useShown(
      views,
      useStore(pages.watch, () => pages.result),
      first,
    ),
    keepPrevious,
  ) as PagesResult<Row>;
}
