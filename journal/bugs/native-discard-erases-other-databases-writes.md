# In Kotlin too, a sign-out erased another database's writes

**Found by** the fixer of the clients, who looked for TypeScript's bug in the others (a model).

**How it showed.** Two clients with different `name`s used one folder. One's `signOut(DISCARD)` erased the other's writes, and its `adopt()` would have sent them to the wrong database.

**Cause.** Writes lay under the user alone.

**Fix.** A write records its client's `name`, and a client ignores those of other names. The field is last, so earlier values read as they did, and belong to whoever opens them.

**Test.** `TestASignOutLeavesAnotherDatabasesWrites`.
