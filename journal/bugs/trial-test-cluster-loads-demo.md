# `startFanlight({ db })` failed, or left the demo's tables in that database

**Found by** a tester (a model) who adopted the client.

**Cause.** It passed `--db` or `--empty`, and never both. No test gave it a database.

**Fix.** It always passes `--empty`.

**Cost.** None.

**Test.** `TestATestClusterLeavesItsDatabasesTablesAlone`.
