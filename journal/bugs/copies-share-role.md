# Two restored copies got the same engine role

**How it showed.** A tester (a model) of the operator's tools found it. A dump was restored twice on a server that had the original's roles. The setup printed the same role for both, so the second cluster never got a connection, and one's password replaced the other's.

**Cause.** A copy was told from a renamed database only by whether some database had the role's name.

**Fix.** The setup records the database's OID. Where that differs and the role has privileges in another database, or a role with the copy's name exists, the copy gets its own role, and undoing the copy leaves that role its login.

**Cost.** None.

**Test.** `TestEachCopyGetsARoleOfItsOwn`, `TestADatabaseThatIsRefreshedFromAnotherKeepsItsRole`.
