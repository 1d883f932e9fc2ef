# Errors that need no row, and rows that must raise none

## A value that a node cannot read

It failed every query that read its column, so a user learned of a row that a policy hid.

| option | against |
|---|---|
| Check for the value in each operator that compares, sorts, groups or sends | Many places, all on the hot path, and one that is missed gives a wrong row. |
| Filter such rows in the scan, after the policy | Probes and orders on the column would skip the row and raise nothing. |
| Plan the table anew while it has such a value, with the column behind a call that can fail | Chosen. The column gives no probes meanwhile. |

The planner already keeps whatever can fail behind the policy, so the third needed no new rule. The same plans removed the error for
keys that clash: the table is planned as one without a key. If a policy needs the value, nobody can know who sees the row, and its queries fail.

## Constants

PostgreSQL folds `1/0` as it plans. My first design walked the bound tree for failing constants. That tree has the bodies of
functions with their arguments in place, and `(SELECT 0)` as a bare 0, so it would fail queries that PostgreSQL answers. Marks on
its nodes do not survive the rewriting of conditions. So the binder lists constants as it reads the text, and `builtin.txt` says which functions are not immutable.

Where PostgreSQL's choice depends on its plan, we do not fail: a column of a `UNION ALL` that nothing reads is folded only if the branch is pulled up.
I first took a PL/pgSQL expression to be planned with its variables' values. The test had shown that only because an earlier call had failed in the same session.

## Rows that a probe spares

A function that PostgreSQL does not inline fails on any row, also one that the caller's condition leaves out. A fence around it would hold all its rows. A
count beside it holds none and leaves the probes, so that is what a function or a `WITH` query with a column that can fail gets. It reads what PostgreSQL reads.

A helper's subquery that can fail only on bad data still runs only for the rows that the probes find. Nearly every membership helper has one, in the
cast of a claim, so running it for all rows would end their probes.

## What the last release answered

`fanlight check` of both binaries ran over 6,554 casts and expressions on 58 types, and over 92,213 drawn calls and generated queries. What was newly refused
is answered again, apart from these:

| still refused | why |
|---|---|
| `xml::text`, and the text of `regclass` | The old answer was wrong for some rows, and the log does not show which. |
| an array that is made of a domain over an array | The old answer had the wrong shape. |
| a literal of `xml`, of a composite type or of an array of a domain over an array, and the name of that last type in a cast | The old answer was right if the text was in its output form. Telling that needs the type's input rules. |
