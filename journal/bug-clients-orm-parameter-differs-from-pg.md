# A parameter with `toPostgres` found other rows than under `pg`

**How it showed.** A query of Kysely was live with no rows. Found by a tester of the clients (a model).

**Cause.** The client did not know that hook, and sent `{}`.

**Fix.** It calls it. A `Buffer` that is compared with a text still differs: `pg` sends it in binary, and this protocol's parameters are text. The manual lists that.

**Cost.** None.

**Test.** "a parameter may print itself…" in `clients/js/test/sql.test.ts`.
