# The seals cost everyday queries their probes

**Found by** a tester (a model) of the planner's fixes. No release has it.

**How it showed.** Beside any arithmetic, a view's flag `at > now() - interval '1 hour'` got `54000`, and a definer's `owner = me OR EXISTS …` read the whole table.
So did a definer's `sum` of a `numeric`.

**Cause.** The fix of [query-masked-column-shows-in-error](query-masked-column-shows-in-error.md) sealed every computed column. And a sum counted as failing, so no condition entered its function.

**Fix.**

- A column stays open if it reads only shown columns, or compares one column with a value that reads no row.
- A sealed condition gives probes that fetch just the rows for which all of it holds (`lower/sealed.go`). They tell nothing that its value does not.
- A total that can only overflow keeps no condition out, unless the user chooses what is added.

**Cost.** A sealed `AND` of two tests of the row still gives no probes, since either would tell of its part. That is the leak which the seals closed.

**Test.** `TestEverydayQueriesOfViewsAndDefinersKeepTheirProbes`, and three more functions in `TestWhatIsWithheldDecidesNoRowsOrErrors`.

**What failed.** The first fix marked a sum of `numeric` as safe. A handler would then have missed its overflow, and floats and intervals stayed slow.
