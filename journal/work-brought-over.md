# Building on the work that followed d8a877a4

Topic: Testing and measuring

The work up to 11fa3c01 passed CI once and then failed it, in `TestAReaderKeepsItsSessionsOnAFullServer`, so it never landed. Its commits are gone. Its tree was recovered, and is the one commit "Bring over the work that followed d8a877a4".
Entries that name 15c1ca02, d8de7726, d4ab6bbd, 3122d6de or 11fa3c01 mean states of that work.

| Option | For | Against |
|---|---|---|
| Start from d8a877a4 | Every listed bug and its cause is of that commit. | It throws away fixes of lost writes in Kotlin, of leaks of order and of the upgrade from 0.3.0, with their tests. |
| Build on it whole | It keeps those. | Its last fixes had no second tester, and it has the test that failed. |

We built on it whole, and gave its difference to a new tester. This round adds no features, so the difference was searched for new commands, flags, APIs, clients and SQL. It has none.

- **Kept:** all of it. That is its fixes, the idle cluster, shares by spare cores, surveys of plans, indexes on the disk, the shorter manual, the number 0.4.0, and two metrics that explain the shares.
- **Left out:** nothing.
- **Corrected:** its README and performance page gave only the better of two sets of runs. They now give both.

Trusting it had a price. A tester of upgrades found within ten minutes that it [forgot the queries that d8a877a4 had kept on a device](bugs/ops-upgrade-forgets-kept-queries.md).
