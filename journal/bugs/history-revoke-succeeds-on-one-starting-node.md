# A starting node confirmed a revocation that no peer had

**How it showed.** A tester (a model) found it in a record of clients under faults. The command succeeded with one node of five, and the entry died with that node.

**Cause.** One view chose whom to ask, and a later one whom to count as away. A peer that first spoke between them was in neither.

**Fix.** `Member.Judge` gives both from one state, and is asked again until it confirms or 5 s have passed. See [the design](../revocations-in-the-lease.md).

**Cost.** A command that fails now takes 5 s.

**Test.** `TestACommandSucceedsOnlyIfNoNodeCanServeWithoutIt` and `TestSeedsWithRevocations`.
