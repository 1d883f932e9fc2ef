# A grant to another role reset subscribers

**Found** by a tester. Grants on a schema, the database, a view, a function and a column each reset somebody who lacked the grantee's rights.

**Cause.** Only the updates of tables and settings were counted, and a schema's version is part of the version of all that is in it.

**Fix.** The rows of views, functions and schemas are counted too. After exactly one update the two descriptions show all that happened, and a difference in grants is doubted only for those grantees.
A schema must have kept its name and owner, and its update is then taken out of its contents' versions. A function must have kept what is printed of it, because that text can be later than the snapshot.

**Left.** Two grants on one object within a look, a grant on a view's column, and the first `REVOKE` from `PUBLIC` on an extension's function still reset its users.

**Test.** `TestAGrantConcernsOnlyItsGrantee`, which has a revocation that is undone beside each.
