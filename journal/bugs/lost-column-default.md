# Old rows could keep a default that the database had lost

**Found by** a model that read the code.

**Showed.** Only by reading. If an `ADD COLUMN … DEFAULT` under `synchronous_commit = off` was seen, lost in a crash and made again with another default, old rows kept the first. So they did if only one of the two had a default.

**Cause.** A column at the same place and of the same type was taken for the same column.

**Fix.** The reader copies a table again if the text of such a value has changed, or has come or gone. That holds for every type. A renamed label or a changed composite type changes the text too, but has the table copied anyway.

**Cost.** None.

**Test.** `TestOldRowsDoNotKeepADefaultThatTheDatabaseLost` stands in for the crash with a transaction that is described and rolled back. `TestMigrationsThatLeaveOldRowsTheirDefaultCopyNothing`.
