# A backup role's dump fails on Fanlight's schema

**Found by** a model that compared the guide with the promises.

**How it shows.** A role that has `SELECT` on all of the application's tables, and is neither the database's owner nor a member of `pg_read_all_data`,
gets `42501` from `pg_dump` after the setup. `--exclude-schema=fanlight` avoids it.

**Cause.** `pg_dump` locks every table and reads every sequence. `fanlight.control` and `fanlight.lease` hold the reader's term.

**Open.** Each way to let all roles read them is worse, and none was built:

- Any login may emit a logical message, so one that knew the term could forge a heartbeat, and make stale results pass for live.
- Under row security `pg_dump` fails too, and with a column grant it cannot take its lock.
- `pg_dump` skips an extension's tables, but installing one takes files on the server.

A lease that held only a digest of the term could be public. That changes the lease's format and each check of a heartbeat, and has not been tried.

**Test.** `TestABackupRoleCanDumpWithoutMoreGrants` is expected to fail.
