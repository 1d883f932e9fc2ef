# One more column has its table copied

**Found** by a tester, who ran the same migrations under 0.3.0 and under [nodes that hold only some columns](../holding-columns.md), and a rolling upgrade between them.
Subscribers who did not use the column were reset with `copy`, which 0.3.0 never did.

**Fixed.** A table without a key was copied when it let go of a column: after another role's view was dropped, and 30 s after a rolling upgrade. It now keeps what it holds.
By reading, a copy that was under way started again for that, and a partition that joined with a column that its siblings lacked had them all copied. Such a copy now keeps the column, and such a partition loses it.
The tester also found that `SELECT INTO r * FROM t` in a definer's function was refused, since that `*` was taken for a product.

**Fixed next: `ADD COLUMN`, with its grant or view in a later transaction.**

| option | verdict |
|---|---|
| Hold each new column for a while | It would put a new column of secrets on every disk. |
| Mark it as not held, remember that no value was dropped, and take the mark back | The store and the windows count a table's blank columns, and rely on that only rising. Nodes of the last release would then miss a scrub. |
| **Hold it while it is vacant** | Chosen. The decoder passes only NULL and the default of older rows. The first other value is left out, and its commit marks the column as not held, which nodes already know how to follow. |

The grantee's readers of the table still get the reset of any grant, but no stale span. A rewrite or a copy ends the vacancy too, since the log does not show what those put in. That costs the decoder one test for each field, and nodes one checkpoint when a vacancy ends.

**Still open.** The first grant or definition that needs a column which has values, and is not held, has the table copied. So has a new column of a partitioned or inherited table, or of one without a key.
To fill in one column beside the table's readers was not built: a copy's rows replace whole rows, in the store and in the backlog.

A later design was weighed, and not built. The decoder would pass the column from some commit on, and the copy would send updates that leave all other columns unchanged, less the keys that commits have touched since its snapshot.
It needs a state in which a column is stored and cannot be queried, which nodes of the last release would misread. It needs a count of blank columns that can fall, and a way back to the whole copy for each large value that an update leaves out.
A mistake in any of those is a wrong answer, and no time was left for a tester.

**Tests.** `TestANewColumnIsServedWithoutACopyUntilItsFirstValue`, `TestOnlyAColumnThatIsNeededCostsACopy`, whose last step is expected to fail, and `TestWhatNoClientReachesAddsNoColumn`.
