# A takeover after a late log takes 6 s

**Found by** a tester who recorded clients under faults.

**Cause, fix, cost and tests** are those of [a takeover after a large transaction](record-takeover-after-large-commit.md).
