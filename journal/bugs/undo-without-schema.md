# `setup --undo` left the slot or the role once the schema was gone

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After `DROP SCHEMA fanlight CASCADE`, undoing the setup succeeded and left the role, which can read all data. After `DROP OWNED` it also left the slot, which keeps log.

**Cause.** The script found the role only through the schema, and returned at once if the publications were gone too.

**Fix.** Without the schema it knows both by their form. A slot is named `fanlight_<text>_<number>`. The role has the database's name, `LOGIN`, `REPLICATION`, `BYPASSRLS`, and either `pg_read_all_data` or the setup's connection limit, since `DROP OWNED` can revoke the first.

**Cost.** A role or slot of that form is dropped whoever made it. A role with privileges in another database keeps its login, with a warning, since that may be the renamed original. A renamed database's role cannot be found without the schema.

**Tests.** `TestTheSetupIsUndoneAfterItsSchemaWasDropped`, `TestUndoingNoSetupTakesNothingOfOthers`.
