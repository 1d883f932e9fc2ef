# A copy ran the function of an index that was made after its check

**Found by** reading, in [the copy in ranges](../first-copy.md), and shown by a tester (a model) on a real node.

**How it showed.** A table's owner started a copy with a rewrite, and made an index or statistics on `n + witness()` once the reader had the table. `witness` ran as the nodes' role, and read a table that its owner could not.
That took 1 to 22 attempts, for ranges and for generated columns. A search for a renamed label had the same gap.

**Cause.** Planning runs the constant parts of a table's latest expressions. `plans_safely` judged those of the read's snapshot, which in a first copy can be minutes old. The read's lock kept no new ones out.

| option | why not |
|---|---|
| Ask again just before each query | The owner can repeat the race until it wins. |
| Hold `ROW EXCLUSIVE`, which lets a vacuum run | It keeps out indexes, but not statistics. |
| Plan as a powerless role | The function can run `RESET ROLE`. |
| Lock from a second session, only while the query is planned | Each read would need two of the reader's four connections, and could outlive its lock. |
| **Hold `SHARE UPDATE EXCLUSIVE`, and then compare the snapshot's expressions with the latest** | Chosen. |

**Fix.** `fanlight.hold_expressions` takes that lock as the setup's login, unless the table's owner has that login's rights. The read gives way to whoever waits for it.

**It costs** such a read a wait behind a manual vacuum or one against wraparound. An ordinary autovacuum is cancelled, up to three times for each read. A search for a label that cannot have the lock costs a copy.

**What is left.**

- Where nodes compute a generated column, its comparison accepts a less trusted role's function in an index if planning would not run it. No lock keeps that function's body from being replaced meanwhile. By reading, the same holds for a new cast or a domain's new check. Refusing all such functions would refuse an everyday index on `f(column)`.
- A published table that was given to a role whose rights the setup's login lacks cannot be locked. It only gets the comparison.
- So does a trusted owner's table. The gap there needs that owner to commit an index on a less trusted role's function during a read.

**Tests.** `source/expressions_test.go`. `TestAComparisonRunsNoBodyThatIsReplacedMeanwhile` is expected to fail.
