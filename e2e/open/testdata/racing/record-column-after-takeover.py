"""A new column that no query reads resets nobody, also if the table lost a column before the last change of reader."""
import sys
from drive import *
from fleet import cluster, first_result, setup, watch


def settle():
    for _ in range(5):
        time.sleep(0.4)
        if not user.reach(psql(url, "UPDATE t SET n = n + 1", "SELECT pg_current_wal_lsn()"), 30):
            finish(False, "the subscriber did not catch up")


with postgres() as url:
    psql(url, "CREATE TABLE t (id int PRIMARY KEY, n int, legacy int)", "INSERT INTO t VALUES (1, 0)", "GRANT SELECT ON t TO authenticated")
    nodes = cluster(setup(url), 3)
    user = first_result(watch(nodes, "SELECT n FROM t", sub="1"))
    psql(url, "ALTER TABLE t DROP legacy")
    settle()
    if not os.environ.get("CONTROL"):  # as in a rolling restart
        next(node for node in nodes if node.role() == "reader").stop()
    settle()
    before = len(user.of("reset"))
    psql(url, "ALTER TABLE t ADD extra int")
    settle()
resets = [e["reason"] for e in user.of("reset")]
finish(len(resets) == 1, f"resets before the new column: {resets[1:before]}; at it: {resets[before:]}")
