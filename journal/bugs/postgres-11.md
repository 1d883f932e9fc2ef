# A plain dump did not restore over the live database

**How it showed.** With nodes on the owner's login, `pg_dump --clean | psql` failed with `publication "fanlight" already exists`.

**Cause.** The reader knew a restore only by the name `pg_restore`, and created the publication after a second.

**Fix.** It also holds back while a `psql` session is at work, and either is dropping things or has yet to give Fanlight's functions their privileges,
which a dump does last.

**Cost.** After a restore with `--no-acl` and until the next setup, new tables are published only once no `psql` has been active for 5 s.

**Test.** `TestAPlainRestoreOverTheLiveDatabase`.
