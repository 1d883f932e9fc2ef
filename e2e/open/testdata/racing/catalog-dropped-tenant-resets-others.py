"""Dropping one tenant's schema resets no other tenant, and nor do the temporary tables that are made after that."""
import sys
from drive import *

with postgres("fsync=off", "autovacuum=off") as db:
    psql(db, "CREATE SCHEMA staying", "CREATE TABLE staying.notes (id serial PRIMARY KEY)",
         "CREATE SCHEMA leaving", "CREATE TABLE leaving.%s (id serial PRIMARY KEY)" % ("memos" if os.environ.get("CONTROL") else "notes"),
         "GRANT USAGE ON SCHEMA staying, leaving TO authenticated", "GRANT SELECT ON ALL TABLES IN SCHEMA staying, leaving TO authenticated")
    with Dev("--empty", "--nodes", "1", "--db", db) as dev:
        watch = dev.watch({"role": "authenticated"}, "SELECT id FROM staying.notes")
        if not wait_for(watch.results, 20):
            finish(False, "no first result")
        resets = []
        for step in ["DROP SCHEMA leaving CASCADE"] + 5 * ["CREATE TEMP TABLE scratch (n int) ON COMMIT DROP"]:
            before = len(watch.of("reset", "error"))
            dev.commit(step)
            time.sleep(1)
            watch.reach(dev.commit("INSERT INTO staying.notes DEFAULT VALUES"))
            resets.append(len(watch.of("reset", "error")) - before)
finish(not any(resets), f"{resets[0]} resets at the drop, and {sum(resets[1:])} at 5 temporary tables after it")
