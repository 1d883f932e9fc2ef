"""Narrow queries of a view or a definer's function over 300,000 rows stay answered and quick. CONTROL=1 compares the time itself, and sums integers."""
import sys
import os, time
from drive import finish, wait_for
from fleet import cluster, setup, watch
from ops_servers import Server

TEST, SUMMED = ("at > now() - interval '1 hour'", "qty") if os.environ.get("CONTROL") else ("recent", "price")
db = Server("db", settings=["fsync = off"])
db.sql("CREATE TABLE jobs (id int PRIMARY KEY, price numeric, qty int, at timestamptz, deleted bool)",
       "INSERT INTO jobs SELECT i, i % 100, i % 7, now() - i * interval '1 min', false FROM generate_series(1, 300000) i",
       "CREATE VIEW board AS SELECT id, price, qty, at, at > now() - interval '1 hour' AS recent FROM jobs WHERE NOT deleted", "GRANT SELECT ON board TO authenticated",
       f"CREATE FUNCTION totals() RETURNS TABLE (id int, total {'bigint' if SUMMED == 'qty' else 'numeric'}) LANGUAGE sql STABLE SECURITY DEFINER"
       f" AS $$ SELECT id, sum({SUMMED}) FROM jobs GROUP BY id $$")
nodes, ok, said = cluster(setup(db.url), 1), True, []
for user, sql in ("ann", f"SELECT id FROM board WHERE {TEST} AND price * qty > 0"), ("bob", "SELECT * FROM totals() WHERE id = 5"):
    began, asked = time.monotonic(), watch(nodes, sql, sub=user)
    wait_for(lambda: asked.of("reset", "error"), 40)
    took = time.monotonic() - began
    ok = ok and bool(asked.results()) and took < 1
    said.append(f"{sql}: {took:.2f} s {[error['message'] for error in asked.of('error')]}")
finish(ok, "\n".join(said))
