# Anonymous reviews come in their authors' order

**Found by** a tester (a model) of [the fix for computed secrets](query-set-function-order-ranks-hidden-value.md). It is older than that.

**How it showed.** The user may read `people`, but not `reviews`. A view of the reviews gave row n to person n.

**Cause.** The granted key of `people` breaks the ties, and `concealJoined` hid it only in a plain join that shows nothing of the person.

**Fix, in part.** It now does for any plain join on a key that is not shown: `TestAJoinRanksNoHiddenReferenceToARowThatIsShownInPart`. An unordered page of such a view holds the rows that tie in its first column.

**What that left open.** A link in a subquery or a lateral limit, a table two joins away, a recursion's counter, and tables that only their policies hide. `TestASubqueryRanksNoHiddenReference` shows the first.
The last was tried, and [refused everyday pages](refix-view-pages-refused-again.md). For a subquery it was not built, since a page would compute it for every row, and PostgreSQL's own order tells as much there.
A hash of the key with a secret that all nodes share could be indexed, and would mend all of these.

**Ended** by [a keyed hash](../hidden-orders.md), which replaced the code and the tests that are named above. `TestNoOrderFollowsWhatIsHidden` covers it now.
