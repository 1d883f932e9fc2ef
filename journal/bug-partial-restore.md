# A part of a dump does not restore where Fanlight is not

**How it showed.** Into a database without Fanlight, `pg_restore --schema=public` failed for the missing publication, and `--data-only` for the missing schema `fanlight`. Nothing is lost. Found by a tester (a model) of the operator's tools.

**Cause.** A table's membership of a publication counts as part of the table's schema. The rows of Fanlight's own table count as data.

**Open.** No fix was found. The first holds for any publication that lists tables. Only an extension can keep a table out of a dump, and installing one takes access to the server's files. `docs/guide/postgres.md` has the options that avoid both.

**Test.** `TestAPartOfADumpIsRestoredWhereFanlightIsNot` is expected to fail for data alone, and then takes the guide's steps.

## Every kind of restore

This is the detail that the manual leaves out, as it stood at commit 982cbe97.

- `pg_dump` needs no more grants than before, and its dump restores where Fanlight never ran, also with `--exclude-schema=fanlight`. A restore gives your default privileges for all schemas on Fanlight's objects too, until the nodes or the setup take them back. A trigger guards the control row meanwhile.
  In the restored database, run `fanlight setup` before nodes follow it, or `fanlight setup --undo` to drop the publications. If it lacks both the schema and the publications or their comments, give the setup its options again.
- The dump has grants to the nodes' role, as to your own roles. On another server, first restore `pg_dumpall --roles-only`, or run
  `CREATE ROLE fanlight_<database> REPLICATION BYPASSRLS CONNECTION LIMIT 6` with the original database's name. A dump without Fanlight's schema needs that only if the setup granted built-in functions or `CONNECT`.
- To restore only a part of a dump into a database without Fanlight, give `--no-publications` with `--schema`, and `--exclude-schema=fanlight` with `--data-only`.
  For a whole restore, give that last option only to `pg_dump`. `pg_restore` would still create the schema, and with `--clean` fail to drop it.
- While a dump or any other snapshot stays open, heartbeats grow the control row's table by about 6 MB an hour (36,000 updates on PostgreSQL 18, with one node). `VACUUM` then makes that room free for reuse.
- Before you drop the login that ran the setup, `REASSIGN OWNED` to one that may publish your tables. Nodes then copy them again. To run or undo the setup, that role needs `LOGIN` and `REPLICATION`. `DROP OWNED` alone removes Fanlight's schema, and results stay stale until the setup has run again.
- Nodes follow a restore with `--clean` over the live database, or a restored database that takes over its name, with a reset. They publish nothing
  while `pg_restore` is connected, or `psql` is seen to be restoring. Restore as the login that ran the setup, or as a superuser. After
  another database's dump, as when you refresh staging, run the setup again.
- After a restore with `--no-acl`, nodes give their role its privileges again, once no grant has come for 2 s.
- A restore does not take back `--leave-out`, `--setting`, `--fixed-setting` or `--uncapped-slot`. Those that were changed last hold, whether the database or the dump has them. So after another database's dump, give them to the setup again. Do the same after `--clean --create`, which drops them with the database.
- A script that truncates every table, Fanlight's included, does no harm. Nor does a restore of data alone.
- To restore a dump from under an earlier release over the live database, stop the nodes, run `DROP SCHEMA fanlight CASCADE`, restore, and run the setup. If you restore a dump of 0.2.0 without those steps, results are stale until the setup has run.
- A primary that comes back as a standby keeps its slot. The reader drops that if `--db` lists the server. Otherwise run this there, or the slot keeps
  log, and with `hot_standby_feedback` holds back `VACUUM` on the new primary. It also keeps that standby from synchronising slots:
  `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, 'fanlight_')`.
- Before `pg_upgrade` from 17 or later, stop the nodes and drop their slot. They copy the tables again afterwards. If `--db` lists both servers, [name the one to follow](../docs/operations/failover.md#fanlight-follow).
