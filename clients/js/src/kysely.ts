// Kysely runs a plugin only on what its own driver returns, so this file finds a query's plugins and does their
// part. It imports nothing of Kysely. A test compares its rows with those of Kysely's own driver.

import type { TextQuery } from "./sql.js";

/** A select of Kysely. */
export interface KyselyQuery<Row = unknown> {
  compile(): { readonly sql: string; readonly parameters: readonly unknown[]; readonly queryId?: unknown };
  execute(): Promise<Row[]>;
}

/** What `new Kysely(…)` gives. */
export interface KyselyInstance {
  getExecutor(): object;
}

interface Plugin {
  transformResult(args: { result: object; queryId: unknown }): unknown;
  /** Only `CamelCasePlugin` has it. */
  mapRow?(row: unknown): unknown;
}

interface Executor {
  readonly plugins: readonly Plugin[];
  compileQuery(...args: unknown[]): unknown;
}

/**
 * A query's plugins need not be its instance's, as after `withPlugin`, and its executor is private. That compiles
 * it, though, and the instance gives away the class. So the method is wrapped for the length of one call.
 */
function compileWithPlugins(query: KyselyQuery, kysely: KyselyInstance | undefined) {
  const executors: Partial<Executor> = kysely ? Object.getPrototypeOf(kysely.getExecutor()) : {};
  const { compileQuery } = executors;
  let plugins: readonly Plugin[] | undefined;
  executors.compileQuery = function (this: Executor, ...args) {
    plugins = this.plugins;
    return compileQuery!.apply(this, args);
  };
  try {
    const compiled = query.compile();
    if (!plugins) throw new TypeError("a query of Kysely needs its instance: want createClient({ kysely: db, … })");
    return { ...compiled, plugins };
  } finally {
    executors.compileQuery = compileQuery;
  }
}

/** Whether `transformResult` only calls `mapRow`. A class that overrides it may do anything. */
function isCamelCase(plugin: Plugin): boolean {
  let definitions = 0;
  for (let at = plugin; at; at = Object.getPrototypeOf(at)) if (Object.hasOwn(at, "transformResult")) definitions++;
  return definitions === 1 && !!plugin.mapRow && "snakeCase" in plugin;
}

/** Whether a plugin hands on a result at once and unread. A promise that it resolves reads `then`, and nothing else. */
function leavesRows(plugin: Plugin, queryId: unknown): boolean {
  const read = new Set<unknown>();
  const result = new Proxy({ rows: [] }, { get: (target, key) => read.add(key) && Reflect.get(target, key) });
  try {
    Promise.resolve(plugin.transformResult({ result, queryId })).catch(() => {});
  } catch {
    return false;
  }
  return read.size === 1 && read.has("then");
}

/** `variant` is equal for two queries of one text only if their plugins make the same rows. */
export function compileKysely(
  query: KyselyQuery,
  kysely: KyselyInstance | undefined,
): { statement: TextQuery; variant: unknown; mapRow(row: unknown): unknown } {
  const { sql, parameters: params, queryId, plugins } = compileWithPlugins(query, kysely);
  const mappers = plugins.filter(isCamelCase);
  const other = plugins.find((plugin) => !mappers.includes(plugin) && !leavesRows(plugin, queryId));
  if (other)
    throw new TypeError(`${other.constructor.name} may change Kysely's rows: want a query without that plugin`);
  return {
    statement: { sql, params },
    // A render may make its plugin anew, so that is known by its class and its options.
    variant: { kysely: mappers.map((plugin) => [`${plugin.constructor}`, plugin]) },
    mapRow: (row) => mappers.reduce((mapped, plugin) => plugin.mapRow!(mapped), row),
  };
}
