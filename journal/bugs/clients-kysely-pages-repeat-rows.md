# An endless list of Kysely repeated a row

**How it showed.** After rows at its cuts had moved, a list was `live` with one twice. Found by a tester of the clients (a model).

**Cause.** That of [the half transaction](clients-kysely-hook-shows-half-transaction.md): a cut's cells went on changing.

**Fix.** The same.

**Cost.** None.

**Test.** "a hook of Kysely that mounts…" in `clients/js/test/conversions.test.tsx`.
