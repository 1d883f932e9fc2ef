# A dump does not restore on a server that lacks the engine's role

**[Mostly fixed later](known-8.md).** A tester (a model) of the operator's tools found it.

**How it showed.** On another server with all of the application's roles, `pg_restore --single-transaction` failed with `role "fanlight_app" does not exist`. Without that option it restores the application, and reports errors. Nothing is lost.

**Cause.** The setup grants the engine's role the use of Fanlight's schema, and a dump names each grantee.

**What was tried.** Only built-in roles exist on every server, so the grants went to `pg_read_all_data`, of which the engine's role is a member. The dump then restored. But any other member, such as an analyst's login, could write the lease and lock its table, and so stall every subscription. It was taken back.

A trigger would stop the write but not the lock, and row security fails a backup role's dump. What is left is to move each write of the control row into a `SECURITY DEFINER` function that checks its caller, and to guard all other functions likewise. That changes every heartbeat, and was not tried. `docs/guide/postgres.md` has the statement that makes the role first.

**Tests.** `TestADumpWithGrantsRestoresWhereTheEnginesRoleIsNot` is expected to fail, and then takes the guide's step. `TestALoginThatMayOnlyReadCannotHoldUpTheLease` fails under the attempt.
