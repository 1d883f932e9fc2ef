# The reader fails a restore of one schema through psql

**Found by** a tester of the operator's tools. Under default privileges, a script from `pg_restore --clean --schema=public` failed with `already member of publication`, before the application's grants.

**Cause.** Such a script publishes its tables itself, and drops neither the publications nor Fanlight's functions, by which a restore through `psql` was known. Each table was reachable from its creation, so the reader came first.

**Fix.** The reader remembers which schemas have had published tables. While one has none, and has tables to publish, it waits for a `psql` whose last statement, within 5 s, defines, copies or inserts something under that schema's name, as each of a dump's does.
It also waits for one that is adding tables to Fanlight's publication.

**What was weighed.** Without that memory, any `psql` at work would hold up a first start or a new tenant. The nodes' own view of sessions has no statements, and misses a script between two of them.

**Cost.** See [the fix of this fix](refix-psql-taken-for-restore.md).

**What remains.** A script whose client is not `psql`, a schema with a published table that the dump lacks, and a change of reader during the restore. `--no-publications` is safe in each.

**Test.** `TestThePublisherLeavesASchemasTablesToAScriptThatRestoresThem`, and the tester's script.
