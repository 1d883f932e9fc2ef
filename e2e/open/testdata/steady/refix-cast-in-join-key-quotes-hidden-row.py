"""A barrier view's cast in a join key or a lateral function meets no row that the view hides. CONTROL=1 makes the hidden value a number."""
import sys
import os
from drive import finish, wait_for
from fleet import cluster, setup, watch
from ops_servers import Server
from query_both import of_postgres

VIEWS = {"unblocked": """SELECT d.id, k.id x FROM docs d LEFT JOIN blocks b ON b.org = d.org AND b.who = auth.uid()
                         LEFT JOIN kinds k ON k.id = d.val::int WHERE b.org IS NULL""",
         "for_admins": "SELECT d.id, g x FROM docs d CROSS JOIN admins a, generate_series(1, d.val::int) g WHERE a.who = auth.uid()"}
ANN = {"role": "authenticated", "sub": "00000000-0000-0000-0000-000000000001"}
db = Server("db")
db.sql("CREATE TABLE docs (id int PRIMARY KEY, org int, val text)", f"INSERT INTO docs VALUES (7, 2, '{2 if os.environ.get('CONTROL') else 'SECRET'}')",
       "CREATE TABLE blocks (org int, who uuid, PRIMARY KEY (org, who))", f"INSERT INTO blocks VALUES (2, '{ANN['sub']}')",
       "CREATE TABLE admins (who uuid PRIMARY KEY)", "CREATE TABLE kinds (id int PRIMARY KEY)", "INSERT INTO kinds VALUES (2)",
       *(f"CREATE VIEW {name} WITH (security_barrier) AS {body}; GRANT SELECT ON {name} TO authenticated" for name, body in VIEWS.items()))
nodes, leaks = cluster(setup(db.url), 1), []
for sql in (f"SELECT id FROM {name} WHERE x > 1 AND id = 7" for name in VIEWS):
    ann = watch(nodes, sql, **ANN)
    wait_for(lambda: ann.of("reset", "error"), 20)
    leaks += [f"{sql}: {error['message']}; PostgreSQL gives {of_postgres(db.url, ANN, sql)}" for error in ann.of("error")]
finish(not leaks, "\n".join(leaks) or "no error")
