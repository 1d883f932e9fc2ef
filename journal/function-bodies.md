# Running function bodies exactly

Topic: SQL and plans

## The problem

A PL/pgSQL body becomes one expression, in which a variable stands for what was assigned to it. That is what lets a
helper's subquery supply a scan's keys. It also meant that a value which nothing read was never computed. Authors
use exactly that for guards: `DECLARE tenant text := current_setting('app.tenant')`, `SELECT … INTO` a `NOT NULL`
variable, an argument of a domain. PostgreSQL failed, and Fanlight showed rows. Fifteen recorded inputs showed this and
related faults. The earlier rule, to evaluate whatever holds a `RAISE`, covered one kind of guard.

## Options

| option | verdict |
|---|---|
| Interpret bodies at run time, statement by statement | Exact, but a policy would be opaque to the prober, and every subscription would read its whole table. Not built. |
| Refuse bodies with a value that is not read | `who := auth.uid()` before a subquery is one, and is the most common helper. Not built. |
| Put each check inside its value, as `CASE WHEN ok THEN v ELSE raise END` | Domain casts were made this way. It hides the column from the prober, and an unread value is still skipped. |
| Put checks in front of what follows (`logical.After`) | Chosen. |

A check is dropped if it cannot fail, or if what follows starts by computing it. The prober looks through the rest, and
adds a probe for the rows on which a check fails: all rows, behind a guard, if it reads none, and a derived column if it is
a simple expression of the row. The golden plans of Tallyhouse and of the other shapes did not change. `plans/helpers.txt`
has five helpers with guards: three keep a plain plan or gain only a guard, and two gain one probe that is normally empty.

A check that needs both the row and a claim or a subquery has no cheap probe. At first it ran only on the rows that the other
probes found. That turned PostgreSQL's error into fewer rows once a `NOT NULL` variable met a missing membership. Now an explicit
guard of that kind reads all rows, as `IF NOT FOUND THEN RAISE` always did. Only what can fail on bad data alone is spared.

## What PostgreSQL does not compute

Forcing too much is a wrong answer as well. The old rule raised errors from a view's unread column where PostgreSQL gives
rows. So the binder follows PostgreSQL's planner in three places: an SQL function that it would inline computes only the
arguments that it uses, a subquery computes only the unread columns that call a function declared `VOLATILE`, and a `WITH`
query computes all of them if it is materialized.

## Wrong guesses

Each was found by comparing with PostgreSQL 18.

- A function that returns a domain with a collation does not have that collation if an argument has one, even the default.
- An inlined function's column compares in the declared collation, and sorts in that of its body.
- `SELECT … INTO` that finds no row checks NULL against the variable's domain, though the column is of that domain.
- `RETURN ROW(1, 'a')` fails for a result of `(int, text)`: the literal has no type.
- A record variable without the field does not yield to a table of the same name.
- `IF f(x) THEN RETURN true; END IF; RETURN true` was simplified to true in a policy, with any `RAISE` in `f`.
- Stored text shows the implicit cast of an argument to a domain as an explicit one, which cuts text where the implicit one fails.
  The catalog now says which it was, from PostgreSQL's own tree.
- A probe's guard had its conjuncts reordered, so `IF NOT EXISTS (…) THEN RAISE` before a condition on the row failed for everyone.
  The generator of catalogs found these last two.

## Settings in guards

A custom setting that no claim is mapped to is refused, since the application's server may set it. If it is only
assigned to a variable that nothing reads, its value cannot matter. Then it gives PostgreSQL's `42704` where it is
required, which shows nothing, and is ignored where it is optional.

## Nothing ignored

The parse tree is read through generated getters, so reads cannot be traced at run time without wrapping every node type. Instead
`bind/fields.go` and `parse/procedure.go` list the fields that are read, and any other that is set is refused. A test
checks that each field listed for SQL has a reader. What the PL/pgSQL parser leaves out of its output is looked for in the tokens.

## Grouping keys

Keys were matched by their bound expressions, in which a subquery's columns are already expanded. Computing those columns
below the group would tell them apart, but would evaluate `10 / b` for rows that a `CASE` in an aggregate guards. So they
get stand-in variables while the query is bound, and the expressions are put back afterwards.

## Handlers, printed parameters and probes

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

A loop fails with `54000` after 100,000 rounds. No handler catches Fanlight's own refusals and limits, but one catches a `RAISE` of any code. While a handler
catches the error of a subquery, every change to that subquery's tables runs it again. On PostgreSQL, a handler may catch the absence of a table, a function or another object only if the
body spells its name plainly, and for a table only if no index or sequence has that name. `f(row)` for `(row).f` is refused there for a subquery's row, except in a function.

PostgreSQL prints the parameters of a `RETURN` or `BEGIN ATOMIC` body by name, and a call is refused if that has two meanings. So it is
if the function has the name of a table or alias in its body and a parameter that of one of its columns, or if two parameters lack a name
beside others that have one. So too with an `OUT` parameter before an input, if it is a row or has an input's name. Rename it, or quote the body.

Guards work as in PostgreSQL. Each statement that is reached is run, and may fail, even if nothing reads its
result. Arguments, variables and results take the modifiers, constraints and collations of their domains. A
statement that PostgreSQL would reject, as for an ambiguous name, fails only when it is reached. Inside a policy,
`RAISE` prints `<hidden>` for a value that comes from a row.

A helper with very many branches cannot narrow a scan. Call such a one once, as in `org_id IN (SELECT my_orgs())`, and not for each row.
Any other keeps its [probes](../docs/reference/sql.md#queries-that-scale) unless a row and a subquery together decide whether it raises an error, or it
sets a variable to an expression of the row that can fail and is not [simple](../docs/reference/sql.md#simple-expressions). A subquery that may fail only on bad data, as by a division, is run on the rows that the probes find, [like any condition](../docs/reference/sql.md#errors-that-depend-on-rows).

## Rare cases, as of 0.4.0

- PL/pgSQL may not have cursors, `GET DIAGNOSTICS`; `FOREACH` with `SLICE` or several variables; assigning to a slice, or to a field of a parameter; `ALIAS`, `COLLATE` or a `record`'s default in a declaration; a record's field whose type depends on the branch taken or the round of a loop. When they are reached: `SQLERRM` outside a `RAISE`, and catching an error amid the rows of `RETURN QUERY` or `FOR`
- A `RETURN` or `BEGIN ATOMIC` body is refused if a parameter's name has two meanings as PostgreSQL prints it. Rename the parameter, or quote the body.
- A function that takes a row or a default for a polymorphic argument is refused. Inside a policy, `RAISE` prints `<hidden>` for a value that comes from a row.
