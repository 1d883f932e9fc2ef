# A rolling upgrade from 0.2.0 resets everyone (open)

**Found by** a tester of the operator's tools. A plain table's reader got `schema` once, and missed 7 of 139 steps.

**Cause.** The first new reader's description has facts that the old one lacks, such as the database's `LC_CTYPE`. Each counts as a change to everyone.

**Why it stays.** A trial that copied three such fields into the old description passed the check. But upgraded nodes have by then planned queries without those facts,
and nothing proves that their results are the same with them. The reset comes once, and puts that right.

**Test.** `TestAnUpgradeDisturbsNobody` is expected to fail.
