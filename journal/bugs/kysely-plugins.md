# Keys inside JSON missed Kysely's CamelCasePlugin

**How it showed.** With `CamelCasePlugin` and `columnKey`, `jsonArrayFrom` gave `{ pet_name }` where the inferred type and `pg` have `{ petName }`. Found by a tester (a model) of the clients.

**Cause.** Kysely runs a plugin's `transformResult` only on what its own driver returns. A query keeps its plugins and its driver in private fields, so the client cannot run them.

| option | why not, or why |
|---|---|
| Apply `columnKey` inside JSON | Wrong for programs that have it without the plugin, or with `maintainNestedObjectKeys`. |
| Compile a probe | It tells whether the plugin is there, but not that option, nor of a plugin that changes only rows. |
| Take the instance as an option, and read `getExecutor().plugins` | It misses `query.withPlugin`, `db.withPlugin`, `withoutPlugins` and a second instance, all in silence. |
| Take the instance, and see which executor compiles the query | Chosen. The instance gives the executors' class, whose `compileQuery` is wrapped during one synchronous call. |

**Fix.** `transformResult` is asynchronous and takes whole results, while a step must be applied at once and row by row. So the client calls `CamelCasePlugin`'s own `mapRow`, which also follows its options and subclasses.
Any other plugin gets an empty result behind a proxy. It passes only if it hands that to a promise at once and unread, as the four of Kysely's that change only the SQL do. Otherwise the query is refused by the plugin's name.

A tester (a model) then got unchanged rows, in silence, from a plugin that awaits `super.transformResult` and goes on from there, since that too hands the result to a promise at once. So when the first rows come, the plugin must also have given back that same result, still unread.
A subclass of `CamelCasePlugin` with a circular member, such as a logger, threw, and two with different private options shared their rows. Describing a plugin by its class, its options and what it makes of the query's words still missed keys in stored JSON and behind `*`.
Keying by the plugin's identity is sound, but one that is made in a render would subscribe anew for ever. So hooks share a row only as it is before the plugin, and each renames its own, as with [`mapWith`](map-with.md).

**Cost.** Every program with Kysely must give the option `kysely`, with plugins or not, since nothing else tells. A plugin that only reads results, as for a log, is refused too. With `CamelCasePlugin`, each hook parses and holds its own rows, and a plugin that is made in a render converts them three times in each.
With the fixes of [map-with](map-with.md) and [hidden-stale](hidden-stale.md), the client grew from under 15.4 kB to 16.2 kB with gzip.

**Test.** The last four in `clients/js/test/cluster/orm.test.ts`, and "each hook renames with its own CamelCasePlugin…" in `react.test.tsx`.
