# A restore serves the left-out column of a renamed table

**Found by** a tester of the operator's tools. After `users` was renamed, `pg_restore --clean` of a later dump gave subscribers every `ssn`.

**Cause.** Only the nodes' catalog remembered the match, by an OID that the restore replaced.

**Fix.** The new name is an alias, since [the record now has columns too](admin-detached-partition-shows-left-out-column.md).

**Test.** `TestNoRenameDetachOrRestoreBringsBackWhatIsLeftOut`.
