# Some parameters found other rows than under `pg`

**Found by** a tester (a model) of the clients.

**How it showed.** A query of Kysely was live with no rows, for an object with `toPostgres`, and for a `Buffer` that it compared with a text.

**Cause.** The client did not know that hook, and sent `{}`. `pg` sends a `Buffer` in binary, where this protocol's parameters are text, so it went as hex.

**Fix.** The client calls the hook. Bytes that spell a text go as that text, which `bytea` reads as the same bytes.

**Cost.** Saved rows and cursors of a query with such a `Buffer` no longer match it.

**What is left.** With a backslash, no spelling means the same to both types, and the client does not know the type. Those bytes, and U+FFFD, still go as hex.

**Test.** "a parameter may print itself…" and "a Buffer of a library's query…" in `clients/js/test/sql.test.ts`. "known bug…" in `conversions.test.tsx` shows the rest.
