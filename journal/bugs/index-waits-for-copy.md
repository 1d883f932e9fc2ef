# An index that is built concurrently waits for a copy

**How it showed.** `CREATE INDEX CONCURRENTLY` on a table of two rows took 3.7 s while the only node copied another of 3 million. With that node paused, it waited until its timeout of 45 s. Found by a tester (a model) of the operator's tools.

**Cause.** That statement waits for every older snapshot in the database. A first copy has one on its replication connection, which had no timeout, since any command that renews one ends the snapshot.

**Fix.** The server now ends that connection after 5 s of silence. The node sends the protocol's Sync twice a second, which is no command. The tester's case with the paused node then took 5.3 s.

**Cost.** A node that stalls for 5 s in a first copy loses the snapshot, and copies the remaining tables one by one.

**Open until [a later fix](known-5.md).** The statement still waits for a copy that makes progress. A table must be read at one snapshot, so a read that gave way would start again, and a series of builds would keep a large table from ever being copied.
Over a Unix socket, a node that is paused while the server sends it a large part of the catalogs also keeps its snapshot. No timeout covers a blocked write there, and only reads of tables have a second session that watches them.

**Test.** `TestAPausedFirstCopyLetsAnIndexBeBuilt`. `TestALongFirstCopyKeepsItsSnapshot` also shows the wait that is left, as an expected failure.
