# An ordinary psql statement is taken for a restore, and nothing is published meanwhile

**Found by** a tester of [the fix for restores of one schema](operator-schema-restore-meets-reader.md), which caused it. Beside an index build on a table that had lost its key, an unrelated table had no answer for 22 s.

**Cause.** A schema counted as being restored if it had no published table, also where the reader itself had taken them out. And one such schema held up all others.

**Fix.** A schema counts only once all its tables that were published have been dropped, and only the tables of such schemas wait.

**Cost.** If you drop all of a schema's published tables, its new ones wait while a `psql` defines or loads something under that schema's name, and 5 s more if it stays open.

**Test.** `TestThePublisherLeavesASchemasTablesToAScriptThatRestoresThem`.
