# PostgreSQL 18's `pgbench -i` failed on the stand-in

**Found by** a tester (a model) who used the stand-in as an application does.

**How it showed.** It stopped with "the system relation pg_catalog.pg_class is not supported".

**Cause.** There was no `pg_class`, and a `regclass` was plain text. So `'t'::regclass = 'public.t'::regclass` was false, and a missing table gave no error.

**Fix.** `pg_class` is computed, and an earlier directory gets it at its first start. A cast to `regclass` looks the relation up, and compares by its oid.

**Cost.** Views and indexes have no stored ID, so their oids are hashes of their names. The cast counts as volatile.

**Wrong turns.** At first `oid::regclass::text` still compared by the oid, which a tester of the fixes saw.

**Test.** `regclass.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL 18.
