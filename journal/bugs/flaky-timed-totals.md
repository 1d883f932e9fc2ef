# The test of cost failed on a starved machine

**How it showed.** With more packages under the race detector than there were cores, `TestCosts` once found 17,913 rows for a second subscriber to a total, against 23 in 74 later runs. A model met it while running the suite.

**Cause.** A node stops sharing a total whose rows take over 50 µs each by the wall clock, and the process had been waiting for a core. Forcing that gave the same 17,913. The rows are right either way, but the test promises a verdict that needs no clock.

**Fix.** `summary.Limits.Untimed` leaves that rule out. The test of cost sets it, and so do the tests of windows that count shared work. Their bounds are unchanged, and `TestACostlyFilterGetsTheVerdictOfTheUsersOwnLimit` still runs with the rule. Nodes never set it.

**Test.** `TestCosts`, with `-seed 1 -only totals.0`. With the rule forced to strike, its second subscriber takes 17,913 rows without the fix and 23 with it. `TestOnlyARunOfCostlyPiecesEndsTheSharing` and `TestCheapRowsAreSharedHoweverLongTheCallerPauses` check the rule itself, by a fake clock.
