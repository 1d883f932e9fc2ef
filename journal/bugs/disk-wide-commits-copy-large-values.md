# Updates of a small table with a few large values ended the node

**Found** by a tester of large tables. The 74th update of 7,000 rows, 30 of them with 256 KiB, killed a node of 1 GiB.

**Cause.** The tables count an unchanged large value once. The engine's log shared it only in packed segments, and packed none with a wide commit or a migration.

**Fix.** Any segment that is mostly large rows is packed, with its migrations.

**Cost.** A late reader of such a commit unpacks all of it. The tester's run peaks at 474 MiB.

**Test.** `TestLargeValuesAreSharedInCommitsOfAnyKind`.
