"use client";

import { useCallback, useEffect, useMemo, useSyncExternalStore } from "react";
import type { Client } from "./client.js";
import { Listeners } from "./listeners.js";
import { mayShow, type Origin, origins } from "./origin.js";
import { ownerOf } from "./owner.js";
import { defaultPageSize, firstPage, type Page, type PagesOptions, type PagesResult } from "./pages.js";
import { parsePosition } from "./position.js";
import { compile, type Query, type RowOf } from "./query.js";
import { type KeepOptions, useClient, useLivePages, useLiveQuery } from "./react.js";
import type { Preloaded } from "./server.js";
import { viewsOf } from "./sources.js";
import type { Result } from "./subscription.js";
import { clearTimer, setTimer } from "./time.js";

export type { Preloaded };

/** How long a hook that has its answer shows the preloaded ones, for the sake of the other hooks. */
const waitForOthersMs = 2000;

/** Takes the hooks of one preload to their live rows together, and for good. */
class Handover {
  done = false;
  /** The first to mount it. Any other may be another user's. */
  client: Client | undefined;
  readonly #hooks = new Set<{ answered: boolean }>();
  readonly #listeners = new Listeners<void>();

  readonly watch = (changed: () => void) => this.#listeners.add(changed);

  /** An answer from `behind` the preload counts only at the limit. Returns a function that takes the hook out again. */
  join(client: Client, answered: boolean, behind: boolean): () => void {
    const hook = { answered: answered && !behind };
    const limit = answered ? setTimer(this.#finish, waitForOthersMs) : undefined;
    this.client ??= client;
    this.#hooks.add(hook);
    this.#judge();
    return () => {
      clearTimer(limit);
      this.#hooks.delete(hook);
      this.#judge();
    };
  }

  /** It waits for the other effects of the render. */
  #judge(): void {
    void Promise.resolve().then(() => {
      if (this.#hooks.size > 0 && [...this.#hooks].every(({ answered }) => answered)) this.#finish();
    });
  }

  readonly #finish = (): void => {
    if (!this.done) viewsOf(this.client!).catchUp(); // The step that reached the preload may not be on show yet.
    this.done = true;
    this.#listeners.emit();
  };
}

const handovers = new WeakMap<Preloaded, Handover>();

/** Whose page each client has hydrated. Those rows are in the page already, before any token is. */
const hydrated = new WeakMap<Client, string>();

/** Names the claims as whose a client meets a preload. A router may keep one past a sign-out. */
function useViewer({ owner }: Preloaded, client: Client): string {
  const watch = useCallback((changed: () => void) => client.connection.tokenListeners.add(changed), [client]);
  const claims = useSyncExternalStore<string | undefined>(
    watch,
    () => client.results.claims,
    () => void (owner === "public" || hydrated.set(client, owner)),
  );
  const own = useMemo(() => claims && ownerOf(claims), [claims]);
  if (claims === undefined || owner === "public") return owner;
  return (claims ? own : hydrated.get(client)) ?? "";
}

/** Whether the client has yet to reach a preload's position. Its node may be behind the one that answered. */
function useBehind({ history, position }: Origin, client: Client): boolean {
  const watch = useCallback((changed: () => void) => client.onEvent(changed), [client]);
  const behind = () => client.results.place.history === history && client.results.place.position < position;
  return useSyncExternalStore(watch, behind, () => false);
}

/** It is `ofOtherZone` if the query means something else here than it did on the server. */
function preloadedResult(query: Query, { results }: Preloaded, client: Client) {
  const { options } = client.results;
  const { sql, params, portableParams, rowMaker } = compile(query, options);
  const portable = JSON.stringify(portableParams!());
  const found = results.find((one) => one.sql === sql && JSON.stringify(one.params) === portable);
  if (!found) return undefined;
  const { columns, rows, localParams = params } = found;
  const result: Result<unknown> = {
    state: "stale",
    rows: rows.map(rowMaker(columns, options)),
    columns,
    error: undefined,
  };
  return { result, ofOtherZone: JSON.stringify(localParams) !== JSON.stringify(params) };
}

/**
 * `useLiveQuery`, with the rows of a `preload` in place of `loading`, on the server and in the browser. They are
 * `stale`, and go once every mounted hook of that preload has its answer.
 */
export function usePreloadedQuery<Q extends Query>(
  query: Q,
  preloaded: Preloaded,
  options: KeepOptions = {},
): Result<RowOf<Q>> {
  const live = useLiveQuery(query, options);
  return (useEarly(query, preloaded, live) ?? live) as Result<RowOf<Q>>;
}

/** `useLivePages`, with the rows of a preloaded `firstPage` in the same way. Until they go, `loadMore` may do nothing. */
export function usePreloadedPages<Row>(
  query: (page: Page<Row>) => Query,
  preloaded: Preloaded,
  options: KeepOptions & PagesOptions = {},
): PagesResult<Row> {
  const { size = defaultPageSize } = options;
  const live = useLivePages(query, options);
  const early = useEarly(firstPage(query, options), preloaded, live);
  const rows = useMemo(() => early?.rows.slice(0, size), [early, size]);
  return useMemo(
    () => (early ? ({ ...live, ...early, rows, hasMore: early.rows.length > size } as PagesResult<Row>) : live),
    [live, early, rows, size],
  );
}

/** Gives a query's preloaded result for as long as that stands in for the live one. */
function useEarly(query: Query, preloaded: Preloaded, live: Result<unknown>): Result<unknown> | undefined {
  const client = useClient();
  const handover = handovers.get(preloaded) ?? new Handover();
  handovers.set(preloaded, handover);
  const held = origins.get(live.rows);
  const origin: Origin = {
    claims: preloaded.owner,
    history: BigInt(preloaded.history ?? held?.history ?? 0),
    position: parsePosition(preloaded.position),
  };
  const viewer = useViewer(preloaded, client);
  const foreign = !mayShow(origin, viewer);
  // Saved rows of another history have no claim to be the later ones until a node has confirmed it.
  const rival = held?.history === origin.history || held?.history === client.results.servedHistory ? held : undefined;
  const answered = live.state === "stale" ? !mayShow(origin, viewer, rival) : live.state !== "loading";
  // biome-ignore lint/correctness/useExhaustiveDependencies: only the answer that a preload first meets counts
  const late = useMemo(() => answered || origin.position < client.results.awaited, [handover]);
  const over = useSyncExternalStore(
    handover.watch,
    () => late || foreign || handover.done || (handover.client ?? client) !== client,
    () => false,
  );
  const key = over ? "" : compile(query, client.results.options, true).key;
  // biome-ignore lint/correctness/useExhaustiveDependencies: the key stands for the query
  const early = useMemo(() => (key ? preloadedResult(query, preloaded, client) : undefined), [key, preloaded, client]);
  // The page that is hydrated has the rows already.
  const misfits = useSyncExternalStore(
    handover.watch,
    () => !!early?.ofOtherZone,
    () => false,
  );
  const behind = useBehind(origin, client) && live.state === "live";
  useEffect(() => handover.join(client, answered, behind), [handover, client, answered, behind]);
  return live.state === "error" || misfits ? undefined : early?.result;
}
