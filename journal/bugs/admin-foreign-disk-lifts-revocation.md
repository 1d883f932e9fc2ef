# Another cluster's directory lifted a ban

**How it showed.** A tester (a model) of the operator's tools found it. A node joined with a test cluster's directory. That list spread to all nodes, and its later undo lifted a ban.

**Cause.** The file `revocations` named no owner.

**Fix.** Until a node knows whose notes it has, it shares its list only with nodes of its saved roster that have its history. A foreign list is moved to `foreign-revocations`. See [the design](../who-is-kin.md).

**Weighed.** Refusing to start with a file that another secret has sealed. Then nobody could replace a leaked secret in one restart, and a foreign disk with the same secret would still pass.

**Test.** `TestOnlyTheClustersOwnDisksBringRevocations`, and foreign disks in `TestSeedsWithRevocations`.
