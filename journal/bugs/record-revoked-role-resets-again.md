# A revoked membership reset its role again

**Found** by the recorder's author. After one `REVOKE`, each membership of another role that came and went reset the first.

**Cause.** Known dead rows were excused only if the whole catalog had no unknown one.

**Fix.** They are also counted for each member, as they already were before PostgreSQL 16. Policies, casts and domains' checks still have the flaw.

**Test.** `TestARevokedMembershipIsDoubtedOnce`.
