# A brief owner of the database went unnoticed

**Found** by a tester. Its query meant a view in a schema of `pg_database_owner` meanwhile.

**Cause.** Only relations that mention that role were doubted.

**Fix.** Schemas and functions are too. After exactly one update of the database's row, the descriptions show all.

**Test.** A case of `TestAQueryIsDoubtedWhateverCatalogItsAnswerChangedIn`.

**What failed.** To doubt everyone reset the bystanders of `TestAccessIsTakenAndGivenBackBesideWrites`.
