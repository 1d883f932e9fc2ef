"""Under an owner's login, one large migration of a table that nobody reads, on an otherwise idle server, resets no reader of a table with row security."""
import sys
from drive import *
from fleet import cluster, first_result, setup, watch

ROUNDS, DAYS = 12, 3 if os.environ.get("CONTROL") else 183

with postgres() as admin:
    psql(admin, "CREATE ROLE app LOGIN REPLICATION BYPASSRLS", "ALTER DATABASE postgres OWNER TO app", "GRANT USAGE ON SCHEMA auth TO app")
    db = admin.replace("postgres@", "app@")
    psql(db, "CREATE TABLE carts (owner text PRIMARY KEY, n int)", "INSERT INTO carts VALUES ('ann', 0)", "GRANT SELECT ON carts TO authenticated",
         "ALTER TABLE carts ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON carts USING (owner = auth.jwt() ->> 'sub')")
    user = first_result(watch(cluster(setup(db), 1), "SELECT n FROM carts", sub="ann"))
    time.sleep(2)
    for n in range(ROUNDS):  # Half a year of daily partitions, in one transaction. Nothing else is written within a second of it.
        psql(db, "BEGIN", f"CREATE TABLE audit{n} (day int PRIMARY KEY, line text) PARTITION BY LIST (day)",
             *(f"CREATE TABLE audit{n}_{day} PARTITION OF audit{n} FOR VALUES IN ({day})" for day in range(DAYS)), "COMMIT")
        passed = user.reach(psql(db, "SELECT pg_current_wal_lsn()"), 30)
        time.sleep(1)
        if not passed or not user.reach(psql(db, "UPDATE carts SET n = n + 1", "SELECT pg_current_wal_lsn()"), 30):
            finish(False, "the subscriber did not catch up")
        time.sleep(1)
        if resets := [e["reason"] for e in user.of("reset")[1:]]:
            finish(False, f"resets {resets} at migration {n + 1} of {ROUNDS}")
finish(len(user.of("update")) == ROUNDS, f"no reset, and {len(user.of('update'))} of {ROUNDS} steps")
