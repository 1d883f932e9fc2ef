# Two built-in roles were modelled wrongly

**How it showed.** On version 15 a `NOINHERIT` owner got the rights of `pg_database_owner`. Members of `pg_write_all_data` were refused schemas that they may use.

**Cause.** The description had neither rule.

**Fix.** `roles.sql` and `fanlight.grants` have them.

**Cost.** None.

**Test.** `TestRolesHaveTheRightsThatPostgreSQLGivesThem`.
