# Undoing the setup dropped the application's tables

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The application logged in as `fanlight` and made a table after the setup. `setup --undo`, Ctrl-C of `dev --db` and the upgrade from 4179e33 each dropped it
without a word. Where that role only owned the database, each `CREATE TABLE` failed instead.

**Cause.** PostgreSQL's default search path starts with `"$user"`, so the table landed in Fanlight's schema. That was dropped with `CASCADE`.

**Fix.** Before it drops the schema, the setup looks for anything there that it did not make, and for anything elsewhere that depends on its objects. If there is any, it names that and changes nothing.
It also takes `"$user"` out of the database's search path, if no other role has a schema of its name. Where it cannot, or the path has already put objects into the schema, it stops and says what to run.

**What failed.** The first fix set that role's own search path. Testers (models) found that nodes with that login then refused every query, that the setting hid later ones of the database,
and that `SECURITY DEFINER` functions still met Fanlight's views. The second took a path in the setup's URL for the server's. The upgrade also took the names of later releases for its own.

**Cost.** Such an undo or upgrade waits for the operator. Open sessions keep their path, and the setup warns of them. The setting stays after an undo.
A role that gets the name later needs another setup, and a path that names `"$user"` for one other role or one function is left alone.

**Test.** `setup`'s `TestUndoDropsNothingOfTheApplications`, `TestAnUpgradeDropsNothingOfTheApplications` and `TestARoleNamedFanlightKeepsItsOwnSchemas`.
