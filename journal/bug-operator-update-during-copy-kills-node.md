# An update during a table's copy killed a node

**Found by** a tester of the operator's tools, a model. All 2,000 rows of 500 kB were updated during their first copy, and a node of 1 GiB died as it replayed that.

**Cause.** A commit was priced before its replay was expanded, and a step of 1,024 changes fetched rows of any size.

**Fix and cost.** Those of [the wide cold rows](bug-operator-wide-cold-rows-kill-node.md). Each such step rewrites the table. The tester's script now passes with a peak of 432 MiB, in one run.

**Not fixed.** The backlog's own rows are still read 1,024 at a time. From the code, wide rows that are *inserted* during a copy should therefore take too much. That was not run. The reader would have to bound its steps in bytes.

**Test.** The replay in `TestChangesToRowsThatProveWideBringNoneIntoMemory`.
