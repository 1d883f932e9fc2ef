"""A column that no query reads, and that is added and dropped again amid writes, resets nobody and copies no table."""
import sys
from drive import *
from fleet import cluster, first_result, setup, watch

WRITE = "UPDATE t SET n = n + 1"
with postgres() as url:
    psql(url, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)", "GRANT SELECT ON t TO authenticated")
    user = first_result(watch(cluster(setup(url), 1), "SELECT n FROM t", sub="1"))
    for _ in range(10):
        for migration in "ALTER TABLE t ADD extra int", "ALTER TABLE t DROP extra":
            pause = ["SELECT pg_sleep(0.5)"] if os.environ.get("CONTROL") else []
            ahead = [WRITE, "ALTER TABLE t ADD other int", *pause, "ALTER TABLE t DROP other", *pause]
            psql(url, *ahead, migration, *pause, WRITE)
            time.sleep(0.3)
    if not user.reach(psql(url, WRITE, "SELECT pg_current_wal_lsn()"), 30):
        finish(False, "the subscriber did not catch up")
resets = [e["reason"] for e in user.of("reset")[1:]]
finish(not resets, f"{len(resets)} resets {sorted(set(resets))}, and {len(user.of('update'))} of 41 steps")
