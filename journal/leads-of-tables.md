# Leads on the tables, the engine and the cluster

Topic: Testing and measuring

A model read these against the code.

| Lead | Outcome |
|---|---|
| The race in `snapshot.diff` could send one user another's rows. | The memo is now one immutable value that names the snapshot it is for. |
| An index on a formula outlives a change of its column's type. | `canKeep` compares the types. |
| Waits for the disk are not counted among visitors. | `guest.Wait` bounds them. |
| A page of wide rows, or the conversion of 0.2.0's checkpoint, has no bound. | Both have one in bytes. |
| `Engine.Lag` counts a scope of visitors as one user. | It stays so. Strangers part after 250 ms, so a scope that is later holds visitors with the same costly queries, which would be as late on any node. Counting their connections was written and taken back: anyone could then make every node unready with one query on eight connections. It was not run on a node. |

Nothing new was built for [known-4](bugs/half-lost.md), [known-59](bugs/known-59.md), [known-18](bugs/stress-10.md) or [known-21](bugs/slow-recovery.md), whose files say why.
For [known-19](bugs/cluster-4.md), sending a resume to a peer would seldom help: nodes of one size apply the same writes, and cut their histories alike.
