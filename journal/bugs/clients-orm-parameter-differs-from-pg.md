# Some parameters found other rows than under `pg`

**Found by** a tester (a model) of the clients.

**How it showed.** A query of Kysely was live with no rows, for an object with `toPostgres`, and for a `Buffer` that it compared with a text.

**Cause.** The client did not know that hook, and sent `{}`. `pg` sends a `Buffer` in binary, where this protocol's parameters are text, so it went as hex.

**Fix.** The client calls the hook. Bytes that spell a text go as that text, which `bytea` reads as the same bytes. With a backslash, no spelling means the same to both types, and the client does not know the type. That was first left open, as a change of the protocol. Those bytes now go as a zero byte and hex, which no node took before, and the node reads them by the type.

**Cost.** Saved rows and cursors of a query with such a `Buffer` no longer match it. Earlier nodes refuse the new form with `22021`.

**What is left.** Bytes that are not UTF-8, or hold a zero, go as hex. Beside a text they find nothing, where `pg` raises `22021`. The new form would raise that too, but then no binary key would work on an earlier node.

**Test.** "a parameter may print itself…" and "a Buffer of a library's query…" in `clients/js/test/sql.test.ts`. "a Buffer finds the driver's rows…" in `cluster/driver.test.ts` compares with `pg`, and failed without the new form.
