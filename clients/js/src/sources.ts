// What every framework's binding is made of: a result to read, and word of its changes.

import type { Client, SubscribeOptions } from "./client.js";
import { type Maker, remake, type Values } from "./drizzle.js";
import { asError } from "./errors.js";
import { Overlay } from "./optimistic.js";
import { madeFrom } from "./origin.js";
import { defaultPageSize, type Page, Pages, type PagesOptions, type PagesResult } from "./pages.js";
import type { Compiled, Query } from "./query.js";
import { loading, type Result } from "./subscription.js";
import { Views } from "./views.js";

/** @internal Making one opens no connection. All of a client's sources give one position, whenever they are read. */
export interface Source<R> {
  /** Equal for two sources of one client only if they ask the same. */
  readonly key: string;
  /** Gives the same object until the result changes. */
  read(): R;
  /** Returns a function that stops watching. */
  watch(changed: () => void): () => void;
}

const viewsByClient = new WeakMap<Client, Views>();

/** @internal */
export function viewsOf(client: Client): Views {
  const views = viewsByClient.get(client) ?? new Views(client);
  viewsByClient.set(client, views);
  return views;
}

/** @internal Gives a shared result one query's own conversions. */
export function withOwnRows<R extends Result<unknown>>(result: R, maker: Maker | undefined): R {
  try {
    if (!maker || !result.rows[0]) return result;
    const rows = result.rows.map((row) => remake(row as Values, maker));
    return { ...result, rows: madeFrom(result.rows, rows) };
  } catch (error) {
    return { ...result, ...loading, state: "error", error: asError(error) };
  }
}

/** Converts a result's rows, and lays the writes that are under way over them. */
function shown<R extends Result<unknown>>(views: Views, query: Compiled, shared: Source<R>): Source<R> {
  const overlay = new Overlay(query);
  let last: [shared: R, own: R] | undefined;
  const read = () => {
    const result = shared.read();
    if (last?.[0] !== result) last = [result, withOwnRows(result, query.maker)];
    return overlay.show(last[1], views.patches);
  };
  const watch = (changed: () => void) => {
    let told: R | undefined;
    const look = () => {
      if (told === read()) return;
      told = read();
      changed();
    };
    const stops = [shared.watch(look), views.watchShared(look)];
    look();
    return () => {
      for (const stop of stops.splice(0)) stop();
    };
  };
  return { key: shared.key, read, watch };
}

/** @internal Without a query, the result stays `loading`. */
export function querySource(
  client: Client,
  query: Query | null | undefined | false,
  options: SubscribeOptions = {},
): Source<Result<unknown>> {
  if (!query) return { key: "", read: () => loading, watch: () => () => {} };
  const views = viewsOf(client);
  const compiled = views.compile(query);
  const key = compiled.key + (options.after ?? "");
  const watch = (changed: () => void) => views.watch(key, compiled, options, changed);
  return shown(views, compiled, { key, read: views.reader(key), watch });
}

/** @internal Stands in for a source that could not be made or watched. It keeps the other fields of a result. */
export function failedSource<R extends Result<unknown>>(like: R, error: unknown): Source<R> {
  const result = { ...like, ...loading, state: "error", error: asError(error) };
  return { key: "", read: () => result, watch: () => () => {} };
}

/** @internal It takes one watcher at a time. */
export function pagesSource<Row>(
  client: Client,
  query: (page: Page<Row>) => Query,
  { size = defaultPageSize }: PagesOptions = {},
): Source<PagesResult<unknown>> {
  const views = viewsOf(client);
  const first = views.compile(query({ after: undefined, through: undefined, limit: size }));
  const pages = new Pages(views, query, size, first.maker);
  return shown(views, first, { key: `${size} ${first.key}`, read: () => pages.result, watch: pages.watch });
}
