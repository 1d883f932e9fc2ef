# A restore without comments lost `--setting`

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After a dump or a restore with `--no-comments`, a policy on `current_setting('app.tenant')` read the database's own value in place of the token's claim. Users got another tenant's rows. Without such a value their queries were refused.

**Cause.** The list was kept only as the comment on the schema `fanlight`, and a missing comment read as an empty list.

**Fix.** The setup copies the list into an option, which is a function's body. That counts while the comment is missing, and the next setup puts the comment back. The comment stays first, because nodes notice a change by it, and 5b3f869 and the stand-in have nothing else.

**Cost.** The schema has one more function. A list that was written with `COMMENT ON SCHEMA` is copied only at the next setup, and removing the comment no longer empties the list. A dump without the schema has no list, and nor has one without comments from under 5b3f869.

**Tests.** `TestMappedSettingsOutlastADumpWithoutComments`, `TestARestoreWithoutCommentsKeepsTheMappedSettings`.
