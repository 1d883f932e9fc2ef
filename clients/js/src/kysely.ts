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
  return () => check(returned === result);
}

function orNothing(compute: () => string): string | undefined {
  try {
    return compute();
  } catch {
    return undefined;
  }
}

/** A subclass may hold a logger, which has no JSON form, or private names. What it makes of the query's words shows those. */
function describeMapper(plugin: Plugin, sql: string): unknown {
  const members = Object.values(plugin).map((member) => orNothing(() => JSON.stringify(member)));
  const names = [...new Set(sql.match(/\w+/g))].map((word) => orNothing(() => plugin.camelCase!(word)));
  return [`${plugin.constructor}`, members, names];
}

/** `variant` is equal for two queries of one text only if their plugins make the same rows. */
export function compileKysely(
  query: KyselyQuery,
  kysely: KyselyInstance | undefined,
): { statement: TextQuery; variant: unknown; rowMapper(): (row: unknown) => unknown } {
  const { sql, parameters: params, queryId, plugins } = compileWithPlugins(query, kysely);
  const mappers = plugins.filter(isCamelCase);
  const others = plugins.filter((plugin) => !mappers.includes(plugin));
  const checks = others.map((plugin) => requireLeavesRows(plugin, queryId));
  return {
    statement: { sql, params },
    // A render may make its plugin anew, so that is known by what it does, and not by its identity.
    variant: {
      mappers: mappers.map((plugin) => describeMapper(plugin, sql)),
      others: others.map((plugin) => `${plugin.transformResult}`),
    },
    rowMapper() {
      for (const check of checks) check();
      return (row) => mappers.reduce((mapped, plugin) => plugin.mapRow!(mapped), row);
    },
  };
}
