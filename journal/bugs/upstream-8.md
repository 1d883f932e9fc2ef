# A role named fanlight_… lost its memberships

**How it showed.** A view that such a role owned showed rows that a restrictive policy hid from it.

**Cause.** Every replication role with that prefix was left out of the catalog.

**Fix.** All roles are described. A new one touches only the queries that use it.

**Cost.** None.

**Test.** `TestRolesHaveTheRightsThatPostgreSQLGivesThem`.
