"""After another tenant's table of the same name is dropped, unrelated DDL resets none of this tenant's subscriptions."""
import sys
from drive import *
from fleet import cluster, first_result, setup, watch

OTHER = "leads" if os.environ.get("CONTROL") else "orders"


def write():
    time.sleep(0.4)
    if not user.reach(psql(url, "UPDATE ours.orders SET n = n + 1", "SELECT pg_current_wal_lsn()"), 30):
        finish(False, "the subscriber did not catch up")


with postgres() as url:
    psql(url, "CREATE SCHEMA ours", "CREATE TABLE ours.orders (id int PRIMARY KEY, n int)", "INSERT INTO ours.orders VALUES (1, 0)",
         "GRANT USAGE ON SCHEMA ours TO authenticated", "GRANT SELECT ON ours.orders TO authenticated",
         "CREATE SCHEMA theirs", f"CREATE TABLE theirs.{OTHER} (id int PRIMARY KEY)")
    user = first_result(watch(cluster(setup(url), 1), "SELECT n FROM ours.orders", sub="1"))
    psql(url, f"DROP TABLE theirs.{OTHER}")
    write()
    at_drop = len(user.of("reset")) - 1
    for _ in range(8):
        psql(url, "CREATE TEMP TABLE scratch (n int)", "DROP TABLE scratch")
        write()
resets = [e["reason"] for e in user.of("reset")[1:]]
finish(not resets, f"{at_drop} resets at the drop, and {len(resets) - at_drop} at 8 later uses of a temporary table {sorted(set(resets))}")
