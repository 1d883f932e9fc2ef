# Ties in a window function followed the plan

**How it showed.** With `rank()` and `row_number()` over tied rows of a join, a change of plan renumbered the rows unseen, and the next edit landed on another row.

**Cause.** A window that needs peers was sorted only by its own keys, and then by the rows' bytes, whose columns follow the order of the join.

**Fix.** Each part is sorted by the rows' identity too. `Partition.Ties` says how many keys do not make peers.

**Cost.** Ties inside such a window come in another order than before.

**Test.** `TestEachPlanBreaksAWindowsTiesAlike`, and the tied queries of `TestEdgesAgainstPostgreSQL`.
