# One more column has its table copied

**Found** by a tester, who ran the same migrations under 0.3.0 and under [nodes that hold only some columns](../holding-columns.md), and a rolling upgrade between them.
Subscribers who did not use the column were reset with `copy`, which 0.3.0 never did.

**Fixed.** A table without a key was copied when it let go of a column: after another role's view was dropped, and 30 s after a rolling upgrade. It now keeps what it holds.
By reading, a copy that was under way started again for that, and a partition that joined with a column that its siblings lacked had them all copied. Such a copy now keeps the column, and such a partition loses it.
The tester also found that `SELECT INTO r * FROM t` in a definer's function was refused, since that `*` was taken for a product.

**Still open.** The first grant or definition that needs a column which is not held has the table copied. That includes `ADD COLUMN` with its grant or view in a later transaction, if no client has a grant on the whole table.
To fill in one column beside the table's readers was not built. To hold each new column for a while spares the second case, but would put a new column of secrets on every disk.

**Tests.** `TestOnlyAColumnThatIsNeededCostsACopy`, whose last step is expected to fail, and `TestWhatNoClientReachesAddsNoColumn`.
