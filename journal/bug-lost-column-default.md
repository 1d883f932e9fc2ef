# Old rows could keep a default that the database had lost

**Showed.** Only by reading. If an `ADD COLUMN … DEFAULT` under `synchronous_commit = off` was seen, lost in a crash and made again with another default, old rows kept the first.

**Fix.** A catalog in which such a value has changed does not fit the tables, so they are copied again. An enum counts if its labels are the same in both catalogs, which rules out a rename.

**Still open.** Arrays of enums, composites and the types of extensions are left out. Their text can change with a rename or a change to the type, and to take that for a lost default would copy all tables again after an everyday migration.

**Test.** `TestOldRowsDoNotKeepADefaultThatTheDatabaseLost`, `TestALostDefaultOfAnEnumIsToldFromARename`. `TestALostDefaultOfAnotherNamedTypeIsNoticed` is expected to fail.
