# A policy over a function's rows kept its old text

**How it showed.** After a column of the function's table was dropped, the policy's aliases bound to other columns and showed another team's rows.

**Cause.** A description was read again only if its text had a changed name. This one has the table's columns, and not its name.

**Fix.** `fence/sql/dependents.sql` closes the changed names over the types that hold them and the functions and operators that give those, and adds their users from `pg_depend`. That also puts right a name that was printed during a rename. Closing over the texts alone fails for nested composite types, whose attributes are not described.

**Cost.** One more query in a look that finds a change.

**Test.** `TestDescriptionsFollowWhatTheyDependOn`, `TestANameThatPassedDuringTheFirstDescriptionIsPutRight`.

A renamed sequence also has all that mentions it described again. The same test covers that.
