# Updates of a column that nodes do not hold filled a node

**Found by** a tester of the tables (a model), on real nodes.

**How it showed.** A job set such a column on 45,000 cold rows of 16 kB. A node of 800 MiB died after 26 s.

**Cause.** Each row was fetched, and its update came to no change. The history counted only the rows of changes, so neither its bound nor the brake heard of these.

**Fix.** The log counts each row as it brings it in, and a row's first change takes that count back. Whatever is left beyond the room for reading ahead goes to the next commit.
We weighed charging the history at once. But rows are fetched before their commit, and the rule that no one commit ends the history needs them to count with it.

**Cost.** Such a job shortens the history, as one on a held column does.

**Test.** `TestColdRowsCountForTheHistoryOnceWhetherOrNotTheyChange`.
