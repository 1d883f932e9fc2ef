# A login that sets its role could not fail over

**How it showed.** After `ALTER ROLE shop SET role = shop_owner`, nodes could neither end a paused reader's sessions nor drop a lost slot.

**Cause.** PostgreSQL judges both by the current role.

**Fix.** Those statements, and the same in `setup --undo`, run under `SET LOCAL ROLE NONE`. All others keep the role, which a `NOINHERIT` login needs.

**Cost.** Two more round trips for each.

**Test.** `TestALoginThatSetsItsRoleEvictsAndDropsSlots`.
