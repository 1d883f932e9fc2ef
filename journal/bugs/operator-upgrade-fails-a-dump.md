# The upgrade's setup spoils a dump that is under way

**Found by** a tester of the operator's tools. From b3c56ee2, `pg_dump` exited with 0 and its dump had a syntax error. From 0.2.0 it failed.

**Cause.** [The first fix](ops-setup-fails-a-dump.md) spared dumps only from a setup with nothing to change. An upgrade drops functions, which a dump lists by its snapshot and prints as they are now.

**Fix.** An upgrade and an undo look for a dump at their end, and roll back and try again for a minute. A dump that has come to its rows needs no definitions any more.
Keeping the old objects would not do, since a view that is redefined names functions which the dump lacks.

**Cost.** Beside a long parallel dump, the upgrade fails with that reason. A dump that begins between the look and the commit is not seen.

**Test.** `TestAnUpgradeAndAnUndoWaitForADump`.
