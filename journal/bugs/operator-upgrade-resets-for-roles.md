# An upgrade resets each role that has a membership or a setting

**Found by** a tester of the operator's tools.

**How it showed.** After `ALTER ROLE authenticated SET statement_timeout` or a `GRANT` of a role, a rolling upgrade from b3c56ee2 or 0.2.0 reset all of that role's subscriptions once, as `roles`. No row was wrong.

**Cause.** Our own regression. The keys by which rows of `pg_auth_members` and `pg_db_role_setting` enter a stamp's digests were changed, so that [two rows cannot cancel out](catalog-two-settings-cancel-out.md). The first new reader compares digests across that change.

**Fix.** None. The old keys tell less apart: two memberships can have the same one, and the settings of two roles do. To put them back, or to compare an old stamp by its own keys, narrows a reset, and no time was left to have that tested from outside.

**Cost.** One reset for those roles, at that upgrade only.

**Test.** `TestAnUpgradeDisturbsNoRoleThatHasASetting`, which is expected to fail.
