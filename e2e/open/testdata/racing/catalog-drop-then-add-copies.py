"""Dropping one unread column and adding another amid writes resets nobody, also if the reader looks between the two."""
import sys
from drive import *

ROUNDS = 24
with postgres("fsync=off", "autovacuum=off") as db:
    for n in range(ROUNDS):
        psql(db, f"CREATE TABLE t{n} (id serial PRIMARY KEY, spare int, n int)", f"GRANT SELECT ON t{n} TO authenticated")
    with Dev("--empty", "--nodes", "1", "--db", db) as dev:
        watches = [dev.watch({"role": "authenticated"}, f"SELECT count(n) FROM t{n}") for n in range(ROUNDS)]
        if not wait_for(lambda: all(w.results() for w in watches), 20):
            finish(False, "no first result")
        for n, watch in enumerate(watches):
            write = f"INSERT INTO t{n} (n) VALUES (1)"
            drop, add = f"ALTER TABLE t{n} DROP spare", f"ALTER TABLE t{n} ADD fresh int DEFAULT 7"
            pause = f"SELECT pg_sleep({0.004 * (n + 1)})"  # Some pause puts the second change inside the look at the first.
            steps = ["BEGIN", write, drop, write, add, write, "COMMIT", pause] if os.environ.get("CONTROL") else ["BEGIN", write, drop, write, "COMMIT", pause, "BEGIN", write, add, write, "COMMIT"]
            watch.reach(psql(db, *steps, write, "SELECT pg_current_wal_lsn()").splitlines()[-1])
            time.sleep(0.3)
reasons = [e["reason"] for w in watches for e in w.of("reset")[1:]]
finish(not reasons, f"{len(reasons)} of {ROUNDS} readers of other columns were reset {sorted(set(reasons))}")
