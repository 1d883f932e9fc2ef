"""After an old partition is dropped, which may reset its parent's readers once, a new empty partition, an unread column and another role's grant reset nobody."""
import sys
from drive import *

def partition(day):
    return f"CREATE TABLE events_{day} PARTITION OF events FOR VALUES FROM ({day}) TO ({day + 1})"

with postgres() as db:
    psql(db, "CREATE TABLE events (id int, day int, n int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)", partition(1), partition(2),
         "INSERT INTO events VALUES (1, 2, 0)", "GRANT SELECT ON events TO authenticated")
    with Dev("--empty", "--nodes", "1", "--db", db) as dev:
        watch = dev.watch({"sub": "7", "role": "authenticated"}, "SELECT sum(n) FROM events")
        if not wait_for(watch.results, 15):
            finish(False, "no first result")

        def resets(statement):
            seen = len(watch.of("reset"))
            dev.commit(statement)
            time.sleep(1)
            watch.reach(dev.commit("UPDATE events SET n = n + 1"))
            return [event["reason"] for event in watch.of("reset")[seen:]]

        # A report's snapshot keeps the deleted catalog row, as the slot alone does for some seconds.
        dev.children.append(subprocess.Popen(["psql", "-Xq", db, "-c", "SELECT pg_sleep(100)"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        time.sleep(0.5)
        if not os.environ.get("CONTROL"):
            resets("DROP TABLE events_1")
        time.sleep(3)
        found = {"partition": resets(partition(3)), "column": resets("ALTER TABLE events ADD note text"), "grant": resets("GRANT SELECT ON events TO anon")}
finish(not any(found.values()), f"resets for a new {found}")
