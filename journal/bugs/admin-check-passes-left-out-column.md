# `check` passes a query that needs a left-out column

**Found by** a tester of the operator's tools. `check` passed a `*`, a policy and a key that needed such a column, and nodes refused all three.

**Cause.** Only the reader marked columns.

**Fix.** Each description goes through `reach.Mark`, and [the record now has columns too](admin-detached-partition-shows-left-out-column.md). That costs `check` one more function call.

**Test.** `TestADescriptionRefusesWhatNodesDoForAColumnThatIsLeftOut`.
