# On the stand-in, an upsert lost its row or changed another

**Found by** a tester (a model) of the operator's tools.

**How it showed.** `ON CONFLICT DO NOTHING` skipped its row while a `DELETE` of that key was uncommitted, so both committed and the key was gone.
With two partial unique indexes on one column, `ON CONFLICT (u) WHERE k = 'a' DO UPDATE` overwrote a row of the other index.

**Cause.** A committed holder of the key was trusted with no lock. The plan named its arbiter by columns, and never read the `WHERE`.

**Fix.** `DO NOTHING` waits for whoever removes the key, and looks again. The plan names its indexes, and takes a partial one only if the `WHERE` implies its condition.
A generated column can be an arbiter, and a deferrable key gets `55000`.

**Cost.** `DO NOTHING` also waits for `FOR UPDATE` on a row that foreign keys can refer to. A `WHERE` that implies its index's condition by more than `AND`, `OR` and lists gets `0A000`.

**Test.** `upserts.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL.
