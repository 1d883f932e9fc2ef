# An error quoted a view's constant

A review of the known issues found it. `WHERE key::int = 1` quoted a constant of a view that had no row for the user.

**Cause.** The condition read no column, and became the guard of a probe.

**Fix.** In a query that can fail, the column is tied to the view's rows, as in [seeds-condition-passes-guard](seeds-condition-passes-guard.md). `tiedBranch` does that for a union's branches.

**Test.** `TestWhatIsWithheldDecidesNoRowsOrErrors`.
