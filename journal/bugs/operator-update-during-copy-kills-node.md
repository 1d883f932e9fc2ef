# An update during a table's copy killed a node

**Found by** a tester of the operator's tools, a model. All 2,000 rows of 500 kB were updated during their first copy, and a node of 1 GiB died as it replayed that.

**Cause.** A commit was priced before its replay was expanded, and a step of 1,024 changes fetched rows of any size.

**Fix and cost.** Those of [the wide cold rows](operator-wide-cold-rows-kill-node.md). Each such step rewrites the table. The tester's script now passes with a peak of 432 MiB, in one run.

Wide rows that are *inserted* during a copy were [fixed later](insert-during-copy-kills-node.md).

**Test.** The replay in `TestChangesToRowsThatProveWideBringNoneIntoMemory`.
