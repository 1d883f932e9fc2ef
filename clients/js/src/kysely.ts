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
  /** Only `CamelCasePlugin` has these. */
  mapRow?(row: unknown): unknown;
  camelCase?(name: string): string;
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
  return definitions === 1 && !!plugin.mapRow && !!plugin.camelCase;
}

/**
 * Throws unless a plugin hands a result to a promise at once and unread: that reads `then`, and nothing else. The
 * plugin may still go on from there, so this gives a check for the time when rows have come. That throws unless the
 * plugin has given back the same result, still unread.
 */
function requireLeavesRows(plugin: Plugin, queryId: unknown): () => void {
  const read = new Set<unknown>();
  const result = new Proxy({ rows: [] }, { get: (target, key) => read.add(key) && Reflect.get(target, key) });
  const check = (sound: boolean) => {
    if (sound && read.size === 1 && read.has("then")) return;
    throw new TypeError(`${plugin.constructor.name} may change Kysely's rows: want a query without that plugin`);
  };
  let returned: unknown;
  try {
    Promise.resolve(plugin.transformResult({ result, queryId })).then(
      (value) => (returned = value),
      () => {},
    );
  } catch {
    check(false);
  }
  check(true);
  // Saved or preloaded rows are at hand before any promise can have settled.
  let early = true;
  void Promise.resolve().then(() => (early = false));
  return () => check(early || returned === result);
}

/** A query, what its plugins do to its rows, and a check that throws if another plugin has changed them. */
export function compileKysely(query: KyselyQuery, kysely: KyselyInstance | undefined) {
  const { sql, parameters: params, queryId, plugins } = compileWithPlugins(query, kysely);
  const mappers = plugins.filter(isCamelCase);
  const others = plugins.filter((plugin) => !mappers.includes(plugin));
  const checks = others.map((plugin) => requireLeavesRows(plugin, queryId));
  return {
    statement: { sql, params } satisfies TextQuery,
    /** Equal for two queries of one text only if their rows are, before `mapRow`. */
    variant: { mappers: mappers.length, others: others.map((plugin) => `${plugin.transformResult}`) },
    mappers: mappers as readonly object[],
    mapRow: (row: unknown) => mappers.reduce((mapped, plugin) => plugin.mapRow!(mapped), row),
    check() {
      for (const check of checks) check();
    },
  };
}
