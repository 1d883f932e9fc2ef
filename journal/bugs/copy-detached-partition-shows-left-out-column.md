# A detached partition's left-out column reaches the disks

**Found by** a tester of the copies, who saw `ssn` in the files of a node after `DETACH PARTITION`.

**Cause.** Only the column that a pattern named was remembered, and not its partitions'.

**Fix.** It is the same bug as another tester's: [the record now has columns too](admin-detached-partition-shows-left-out-column.md).

**Test.** `TestNoRenameDetachOrRestoreBringsBackWhatIsLeftOut`.
