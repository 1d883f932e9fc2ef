# Keys inside JSON miss Kysely's CamelCasePlugin (open)

**How it showed.** With `CamelCasePlugin` and `columnKey`, `jsonArrayFrom` gave `{ pet_name }` where the inferred type and `pg` have `{ petName }`. Found by a tester (a model) of the clients.

**Cause.** Kysely runs a plugin's `transformResult` only on what its own driver returns. A query keeps its plugins and its driver in private fields, so the client cannot run them.

**Why it is open.** No exact fix was found, and none was built. Applying `columnKey` inside JSON would be wrong for programs that have it without the plugin, or with `maintainNestedObjectKeys`, and would rename keys that released programs read. Compiling a probe tells whether the plugin is there, but not that option. A parser for `json` and `jsonb` that renames the keys gives the right rows.

**Test.** "known bug kysely-plugins…" in `clients/js/test/cluster/orm.test.ts`, which also checks such a parser.
