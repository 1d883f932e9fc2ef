# A sort that kept only its first rows sent a row whose share was deleted

**Found by** a tester of live windows (a model), on real nodes.

**How it showed.** The query was `ORDER BY pinned DESC, votes * 1.5 DESC LIMIT 2`, under `public OR EXISTS (shares …)`, and its rows did not fit `--max-user-mib`.
A share was deleted, and at the next commit the user was sent that row. A newly shared row never came. 0.3.0 did not have this.

**Cause.** A lookout answers a policy's subquery from the present, and cannot say what it would have answered before a commit. So it suits only a scan whose owner holds its rows.
The recipe guessed that from the scan's `Order`. But `firstOp` holds only its first rows and judges each old row again, and its scan has an `Order` if the sort starts with a column.

**Fix.** Lookouts are off unless the scanner's owner turns them on, which only an ordered source does. `sift`, the one function that asks about the past, panics on a scanner that has them.
We also weighed a check in `rulesOut`. That would fire only once a miss had met a revision, while this one fires at the first commit.

**Cost.** Such a sort keeps a trace for each hidden row that it has tested, as it did in 0.3.0.

**Tests.** `TestASortThatKeepsOnlyItsFirstRowsFollowsAccess`, and `TestShortcutsOfPoliciesCrossed`, which runs the policies of all shortcuts in all modes. It failed in 3 of 150 seeds for this cause.
