# Another cluster's directory changed the setup's options

**How it showed.** A tester (a model) of the operator's tools found it. A staging node's directory joined the real cluster. Staging's `--setting` reached the real database, and a subscriber got another tenant's rows.

**Cause.** The file `options` named no owner, and was trusted at the start.

**Fix.** The file `cluster` says whose notes they are. They are held back until the node has found that cluster again, and dropped if it finds another. See [the design](../who-is-kin.md).

**Weighed.** Having the database refuse another home's record. A restore into a new database is exactly that, and is what the records are for.

**Test.** `TestAnotherClustersDiskChangesNoNotes`, with the same secret and with another, and `TestNotesOutlastARestoreAndAChangeOfTheSecret` for what must be kept.
