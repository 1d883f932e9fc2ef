# A table that a function names with over 63 bytes is not published

**Found by** a tester of the core, whose call got `0A000`.

**Cause.** The search for names in a function's body compared whole words, and PostgreSQL cuts them.

**Fix.** It cuts them too. That costs nothing.

**Test.** `TestOnlyWhatClientsCanReachIsWanted`.
