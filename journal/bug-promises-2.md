# An old grave reset its subscriptions again (promises-2 and 3)

**How it showed.** After a membership was revoked or a policy replaced, each takeover, grant or `ANALYZE` gave another reset, for as long as any slot kept the grave.

**Cause.** Every grave counted as a row that may have come and gone.

**Fix.** The stamp has the OIDs of the rows that it has seen, and a catalog whose graves all have such OIDs hides nothing. The OID of a row that no look saw alive joins them once its writers have ended and a round has answered for that. A setting's grave counts only where no row is.

**Cost.** The stamp grows by a range of OIDs for each run of policies, constraints and functions. Graves without an OID still count again: a membership's on version 15, that of a role's or database's last setting, and that of a table or type whose name is also in another schema.

**Test.** `TestTheGravesOfKnownRowsDisturbNobody`, `TestARowThatCameAndWentIsDoubtedOnce`.
