# A restored copy's options were written into the original database

**How it showed.** A tester (a model) of the operator's tools found it. A staging cluster on a restored dump had the same cluster secret, and found the original's nodes in the lease. Those wrote staging's `--setting` into their database, and a subscriber got another tenant's rows.

**Cause.** The node passed on a status's options and format before the member had judged whether its sender was kin.

**Fix.** Only the member hands anything to the host, and only from kin. It also withholds its own options from all others, which protects nodes of earlier releases. See [the design](../who-is-kin.md).

**Cost.** A node hears the options only after it has been to the database, so a first copy waits up to 2 s for a peer that has later ones.

**Test.** `TestANodeOfACloneChangesNoNotes`.
