# Another cluster's directory made nodes forget `--leave-out`

**How it showed.** A tester (a model) of the operator's tools found it. After a node had joined with an unrelated cluster's directory, a restore to a base backup served a left-out table.

**Cause.** The foreign record had a later first setup, which voids all records before it.

**Fix.** No foreign record reaches the memory any more. See [the design](../who-is-kin.md).

**Weighed.** Letting a first setup void only records of its own database. Then a database that is made anew would get back the patterns of its predecessor at each later restore.

**Test.** `TestAnotherClustersDiskChangesNoNotes`.
