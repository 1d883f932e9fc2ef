# Another schema's function or type resets the users of its name (open)

**Found** with [harmless migrations](../harmless-migrations.md).

**Cause.** Planning records those look-ups by bare name.

**Why it is open.** No fix was built. Both those records and the versions would need the schema, as those of relations have.

**Test.** `TestOtherHarmlessChangesDisturbNobody` is expected to fail.
