"""A REVOKE of a role resets its subscriptions once. A later grant and revocation to an unrelated role does not reset them again."""
import sys
from drive import *
from fleet import cluster, first_result, setup, watch


def write():
    time.sleep(0.5)
    if not user.reach(psql(url, "UPDATE t SET n = n + 1", "SELECT pg_current_wal_lsn()"), 30):
        finish(False, "the subscriber did not catch up")


with postgres() as url:
    psql(url, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)", "GRANT SELECT ON t TO authenticated",
         "CREATE ROLE inspector", "CREATE ROLE staff", "GRANT inspector TO authenticated")
    user = first_result(watch(cluster(setup(url), 1), "SELECT n FROM t", sub="1"))
    if not os.environ.get("CONTROL"):
        psql(url, "REVOKE inspector FROM authenticated")
    write()
    write()
    before = len(user.of("reset"))
    for _ in range(4):  # A short-lived login, which comes and goes between two looks. An outage or busy cores make those far apart.
        psql(url, "BEGIN", "CREATE ROLE visitor", "GRANT staff TO visitor", "DROP ROLE visitor", "COMMIT")
        write()
resets = [e["reason"] for e in user.of("reset")[before:]]
finish(not resets, f"{before - 1} resets at the revocation, and {resets} at 4 changes of another role")
