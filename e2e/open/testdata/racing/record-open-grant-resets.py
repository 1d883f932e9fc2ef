"""A grant of a role that is never committed resets nobody, also if an unrelated role is granted while its transaction is open."""
import sys
from drive import *
from fleet import cluster, first_result, setup, watch


def write():
    time.sleep(0.3)
    if not user.reach(psql(url, "UPDATE t SET n = n + 1", "SELECT pg_current_wal_lsn()"), 30):
        finish(False, "the subscriber did not catch up")


with postgres() as url:
    psql(url, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)", "GRANT SELECT ON t TO authenticated",
         "CREATE ROLE inspector", "CREATE ROLE staff", "CREATE ROLE visitor")
    user = first_result(watch(cluster(setup(url), 1), "SELECT n FROM t", sub="1"))
    migration = subprocess.Popen(["psql", "-XAtq", url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("BEGIN;", "" if os.environ.get("CONTROL") else "GRANT inspector TO authenticated;", "SELECT 1;", file=migration.stdin, flush=True)
    migration.stdout.readline()
    for statement in ["GRANT staff TO visitor", "REVOKE staff FROM visitor"] * 3:
        psql(url, statement)
        write()
    migration.communicate("ROLLBACK;")
    write()
resets = [e["reason"] for e in user.of("reset")[1:]]
finish(not resets, f"resets {resets}, and {len(user.of('update'))} of 7 steps")
