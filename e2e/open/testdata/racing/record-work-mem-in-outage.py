"""A role's work_mem, which no query can depend on, resets nobody, also if it is changed while no node reads the log."""
import sys
from drive import *
from fleet import cluster, first_result, setup, watch

WRITE, TUNE = "UPDATE t SET n = n + 1", "ALTER ROLE authenticated SET work_mem = '9MB'"
CONTROL = os.environ.get("CONTROL")


def write(*before):
    time.sleep(0.5)
    if not user.reach(psql(url, *before, WRITE, "SELECT pg_current_wal_lsn()"), 30):
        finish(False, "the subscriber did not catch up")


with postgres() as url:
    psql(url, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)", "GRANT SELECT ON t TO authenticated",
         "ALTER ROLE authenticated SET work_mem = '5MB'")
    node, = nodes = cluster(setup(url), 1)
    user = first_result(watch(nodes, "SELECT n FROM t", sub="1"))
    write(WRITE, TUNE if CONTROL else WRITE)
    write()
    node.stop()
    psql(url, WRITE, WRITE if CONTROL else TUNE, WRITE)
    node.start().ready()
    write()
resets = [e["reason"] for e in user.of("reset")[1:]]
finish(not resets, f"resets: {resets}; {len(user.of('update'))} of 7 steps")
