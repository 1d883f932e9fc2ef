"""A plain VACUUM FULL of the whole database, as vacuumdb --full runs it, resets nobody."""
import sys
from drive import *
from fleet import *

TABLES = [f"t{i}" for i in range(6)]
# The control names the tables, which leaves PostgreSQL's own catalogs in their files.
VACUUM = "VACUUM FULL " + ", ".join(TABLES) if os.environ.get("CONTROL") else "VACUUM FULL"

with postgres() as db:
    psql(db, *[f"CREATE TABLE {t} (id int PRIMARY KEY, n int); INSERT INTO {t} VALUES (1, 0)" for t in TABLES],
         "GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated")
    nodes = cluster(setup(db), 1)
    watchers = [first_result(watch(nodes, f"SELECT id, n FROM {t}", sub="ann")) for t in TABLES]
    for _ in range(6):
        time.sleep(1)
        psql(db, VACUUM)
        at = psql(db, *[f"UPDATE {t} SET n = n + 1" for t in TABLES], "SELECT pg_current_wal_lsn()")
        if not all(w.reach(at, 20) for w in watchers):
            finish(False, "the results did not catch up")
    resets = [e["reason"] for w in watchers for e in w.of("reset")[1:]]
finish(not resets, f"{len(resets)} resets {sorted(set(resets))} among {len(TABLES)} readers, from 6 runs of {VACUUM}")
