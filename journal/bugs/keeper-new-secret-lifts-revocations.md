# A node that could not open the lease's revocations served without them

**Found by** a tester of operations (a model).

**How it showed.** All nodes started on empty disks with a new cluster secret, or one with a wrong secret took over while the others were down. They served a banned token, and only a warning told.

**Cause.** A list that could not be opened counted as empty, for the sake of a staging cluster on a dump.

**Fix.** A label in the clear says in which database the list was sealed, and when it last changed. A node that cannot open a list of its own database, and lacks that change, treats the database as unusable.
It neither takes the lease nor serves, and one that is starting exits and names the remedy. Nodes that keep their disks have the change, so a leaked secret can still be replaced in one restart.

| weighed | why not |
|---|---|
| Stop at any list that cannot be opened | Each staging cluster on a dump would stop. |
| Stop if the lease's slot exists | So it does after a dump has been restored over a staging database. |
| Name the database by its system identifier | A clone has the same. The name that nodes already use ends with the server's process, and the reader seals the list again under the next. |
| Hash the targets, with no secret | Any login could then test who is banned. |

**The first fix stopped a cluster for good,** as a tester showed. It wanted that very change, and after a restore of a dump from before a change of the secret, a later word on the same user had replaced it.
Any later change now counts on a node that has served under its present secret. On another it must not, or one call of a provider's hook would unblock it.

**It also stopped `fanlight dev --db`,** which without `--dir` has a new secret each time, and waited in silence after one `revoke`. That command now drops the list that it has sealed when it deletes its secret.
To drop any list at its start would lose a stopped cluster's. `TestDevStartsAgainAfterARevocation` has that case.

**What remains.** If the database has also restarted since a node with the old secret ran, it looks like a clone, and the list is ignored with a warning. [That is listed](revoked-while-database-down.md).

**Tests.** `TestANodeWithAnotherSecretMustHaveTheLastChange` and `TestRevocationsOutlastAllDisks`.
