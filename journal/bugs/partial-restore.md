# A part of a dump does not restore where Fanlight is not

**How it showed.** Into a database without Fanlight, `pg_restore --schema=public` failed for the missing publication, and `--data-only` for the missing schema `fanlight`. Nothing is lost. Found by a tester (a model) of the operator's tools.

**Cause.** A table's membership of a publication counts as part of the table's schema. The rows of Fanlight's own table count as data.

**Open.** No fix was found. The first holds for any publication that lists tables. Only an extension can keep a table out of a dump, and installing one takes access to the server's files. `docs/guide/postgres.md` has the options that avoid both.

**Test.** `TestAPartOfADumpIsRestoredWhereFanlightIsNot` is expected to fail for data alone, and then takes the guide's steps.
