"""A new column resets no query that does not use it, also in a table without a primary key."""
import sys
from drive import *
from fleet import *
from disk_tools import CONTROL

with postgres() as db:
    psql(db, f"CREATE TABLE tags (post int {'PRIMARY KEY' if CONTROL else ''}, tag text)", "ALTER TABLE tags REPLICA IDENTITY FULL",
         "INSERT INTO tags VALUES (1, 'a')", "GRANT SELECT ON tags TO authenticated")
    tags = first_result(watch(cluster(setup(db), 1), "SELECT post, tag FROM tags ORDER BY post"), 20)
    time.sleep(2)
    psql(db, "ALTER TABLE tags ADD note text")
    time.sleep(2)
    psql(db, "INSERT INTO tags VALUES (2, 'b')")
    arrived = wait_for(lambda: len(tags.results()[-1]["rows"]) == 2, 20)
    resets = [event["reason"] for event in tags.of("reset")[1:]]
    finish(arrived and not resets, f"the resets after the first result were {resets}")
