# `status` did not say that a copy waited for a vacuum

**Found by** a tester of copies. A large table of an ordinary role needed a copy during a `VACUUM`. After 40 s `status` said only that 0% was done.

**Cause.** A read that plans a query on such a table needs `SHARE UPDATE EXCLUSIVE`, and only exclusive locks and early writers were blamed.

**Fix.** A read notes whether it could have that lock. While it could not, whoever holds a conflicting one is named, with the remedy. That covers index builds and vacuums against wraparound too.

**Left.** The copy still waits. A plain `COPY` needs no such lock, but holds one snapshot for the whole table, which is what ranges avoid.

**Test.** `TestACopyThatWaitsBehindAVacuumNamesIt`.
