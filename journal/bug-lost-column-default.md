# Old rows could keep a default that the database had lost

**Showed.** Only by reading. If an `ADD COLUMN … DEFAULT` under `synchronous_commit = off` was seen, lost in a crash and made again with another default, old rows kept the first.

**Fix.** A catalog in which such a value has changed does not fit the tables, so they are copied again. Enums and other named types are left out, since their text also changes with a rename.

**Test.** `TestOldRowsDoNotKeepADefaultThatTheDatabaseLost`.
