"""One grant to a role whose rights no subscriber has resets nobody, whether it is on a schema, the database, a view, a function or a column."""
import sys
from drive import *

GRANTS = ["SELECT ON notes"] if os.environ.get("CONTROL") else [
    "USAGE ON SCHEMA public", "CONNECT ON DATABASE postgres", "SELECT ON listed", "EXECUTE ON FUNCTION auth.jwt", "SELECT (body) ON notes"]

with postgres("fsync=off", "autovacuum=off") as db:
    psql(db, "CREATE ROLE reporting", "CREATE TABLE notes (id serial PRIMARY KEY, body text)", "ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
         "CREATE POLICY signed_in ON notes USING (auth.jwt() IS NOT NULL)",
         "CREATE VIEW listed AS SELECT id FROM notes", "GRANT SELECT ON notes, listed TO authenticated")
    with Dev("--empty", "--nodes", "1", "--db", db) as dev:
        watches = [dev.watch({"role": "authenticated"}, sql) for sql in ["SELECT id, body FROM notes", "SELECT id FROM listed"]]
        if not wait_for(lambda: all(w.results() for w in watches), 20):
            finish(False, "no first result")
        resetting = []
        for grant in GRANTS:
            before = sum(len(w.of("reset", "error")) for w in watches)
            dev.commit(f"GRANT {grant} TO reporting")
            time.sleep(1)
            position = dev.commit("INSERT INTO notes (body) VALUES ('x')")
            if not all(w.reach(position) for w in watches) or sum(len(w.of("reset", "error")) for w in watches) > before:
                resetting.append(grant)
finish(not resetting, f"{len(resetting)} of {len(GRANTS)} grants reset somebody: {resetting}")
