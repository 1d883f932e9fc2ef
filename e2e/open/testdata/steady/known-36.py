"""On a server whose `unaccent.rules` or `english.stop` has one more line, a search gives PostgreSQL's rows or is refused."""
import sys
from drive import *
from fleet import SCRATCH
from query_both import differences

CONTROL = os.environ.get("CONTROL")

# Most builds of PostgreSQL find their files beside their programs, so a private copy can be edited.
for installed in filter(None, [os.environ.get("PG_BIN"), *sorted(glob.glob("/usr/lib/postgresql/*/bin"), reverse=True)]):
    programs, share, libraries = subprocess.check_output([installed + "/pg_config", "--bindir", "--sharedir", "--pkglibdir"], text=True).splitlines()
    os.makedirs(SCRATCH + programs, exist_ok=True)
    for program in "postgres", "initdb", "pg_ctl", "pg_config":
        shutil.copy(f"{programs}/{program}", SCRATCH + programs)
    if subprocess.check_output([f"{SCRATCH}{programs}/pg_config", "--sharedir"], text=True).strip() == SCRATCH + share:
        break
else:
    finish(False, "found no PostgreSQL that can be copied")
shutil.copytree(share, SCRATCH + share, ignore=shutil.ignore_patterns("doc", "man", "locale"), ignore_dangling_symlinks=True)
os.makedirs(os.path.dirname(SCRATCH + libraries), exist_ok=True)
os.symlink(libraries, SCRATCH + libraries)
os.environ["PG_BIN"] = SCRATCH + programs
if not CONTROL:
    for name, line in ("unaccent.rules", "й\tи"), ("english.stop", "acme"):
        with open(f"{SCRATCH}{share}/tsearch_data/{name}", "a", encoding="utf-8") as file:
            print(line, file=file)

with postgres("fsync=off") as db:
    psql(db, "CREATE EXTENSION unaccent", "CREATE TABLE notes (id int PRIMARY KEY, body text)", "GRANT SELECT ON notes TO authenticated",
         "INSERT INTO notes VALUES (1, 'чай'), (2, 'acme boilers'), (3, 'other boilers')")
    if not CONTROL and psql(db, "SELECT unaccent('й'), to_tsvector('english', 'acme')") != "и|":
        finish(False, "the server does not use the edited files")
    with Dev("--empty", "--nodes", "1", "--db", db) as dev:
        wrong = differences(dev, {"role": "authenticated"}, "SELECT id FROM notes WHERE unaccent(body) = 'чаи'",
                            "SELECT id FROM notes WHERE id > 1 AND to_tsvector('english', body) @@ plainto_tsquery('english', 'acme boiler') ORDER BY id")
finish(not wrong, f"{len(wrong)} of 2 searches differ" + (": " + "; ".join(wrong) if wrong else ""))
