# A copy ran the function of an index that was made after its check

**Found by** reading, in [the copy in ranges](../first-copy.md), and shown by a tester (a model) on a real node.

**How it showed.** A table's owner started a copy with a rewrite, and made an index or statistics on `n + witness()` once the reader had the table. `witness` ran as the nodes' role, and read a table that its owner could not.
That took 1 to 22 attempts, for ranges and for generated columns. A search for a renamed label had the same gap.

**Cause.** Planning runs the constant parts of a table's latest expressions. `plans_safely` judged those of the read's snapshot, which in a first copy can be minutes old. The read's lock kept no new ones out.

| option | why not |
|---|---|
| Ask again just before each query | The owner can repeat the race until it wins. |
| Hold `ROW EXCLUSIVE`, which lets a vacuum run | It keeps out indexes, but not statistics. |
| Plan as a powerless role | The function can run `RESET ROLE`. |
| Lock from a second session, only while the query is planned | Each read would need two of the reader's four connections, and could outlive its lock. |
| **Hold `SHARE UPDATE EXCLUSIVE`, and then compare the snapshot's expressions with the latest** | Chosen. |

**Fix.** `fanlight.hold_expressions` takes that lock as the setup's login, unless the table's owner has that login's rights. The read gives way to whoever waits for it.

**It costs** such a read a wait behind a manual vacuum or one against wraparound. An ordinary autovacuum is cancelled, up to three times for each read. A search for a label that cannot have the lock costs a copy.

## The ways that no lock closes

An index may call a less trusted role's function on a column, and no lock keeps that function's body as it is. Planning inlines the new one. While looking for the whole kind, we found more, and two needed no race.

| way | closed by |
|---|---|
| A body is replaced, or a domain gets a check, during the comparison of a generated column. | The comparison runs as the table's owner. |
| **An index or statistics make a value of a domain.** Planning runs the constant parts of its checks. | `plans_safely` refuses a less trusted owner's expressions that name any type but a base type or an enum. |
| **An enum has an implicit cast to text.** The search for a label then compared as text, and called that cast for each row. | The labels go as an array of the enum. |
| `mood \|\| 'x'` inlines a built-in function in SQL, whose body finds the owner's cast. No dependency shows it. | `plans_safely` refuses polymorphic functions in SQL. |
| A trusted role's helper in PL/pgSQL, such as `label(anyelement)`, finds that cast too. | It refuses any function that is not in C, if an argument is polymorphic or of a less trusted role's type. |
| **`ARRAY[]::holder[]`, a function's result and a strict call on `NULL` make a constant with no dependency on its type.** `hstore`'s `populate_record` then ran a domain's check. With no extension, `quote_nullable` ran an enum's cast in a generated column. | `fanlight.types_in` reads the types from the stored expression, in place of `pg_depend`. At first it took offsets in a long script for types on version 15, and so distrusted 5 plain tables of 100. A column of a domain is let through, and so is a range of a built-in type with no `subtype_diff` of a less trusted role's. |
| By reading: an owner's operator over a built-in function has another as its negator. | It refuses such operators. |
| The schema is renamed, and another table or a view takes the name between the check and the query. | Each query starts with a call that fails at planning for any other table. Views are restricted. |
| By reading: the database sets `constraint_exclusion`, and a whole copy of logged columns plans the table's checks. | Every query turns it off. |
| The table was given to a role whose rights the setup's login lacks, and cannot be locked. | It is never queried. Its computed columns are refused. |

A table that fails `plans_safely` is read by plain `COPY`, which plans nothing. Only the comparison still needs a query.

| option for the comparison | why not |
|---|---|
| Plain `COPY`, and compare on the node | `COPY` cannot name a generated column, also in 18. We know no statement that reads one without planning, and planning always loads the table's expressions. |
| Select the stored values, and compare on the node | It ends the casts and domains, but not the indexes. |
| Refuse the column, or serve it unchecked | An index on `f(column)` is everyday, and so is a wider `numeric`. |
| A powerless role that owns a definer's function | Dumps would name it, and fail where it is missing. It would also need to read the table. |
| Alter the function, and roll that back | It makes the application's DDL wait, and looks like a migration to the fence. |
| **A temporary definer's function that belongs to the table's owner** | Chosen. Inside one, `RESET ROLE` fails. It is never committed, so the owner cannot alter it. |

The function takes two addresses and no query. Our first one took a query, and so gave the owner's rights to whoever has the nodes' password. It reads through a temporary view, for forced row security.
Code that it meets can still replace the session's prepared statements, which no rollback undoes, so those are dropped after it.

It is used only where the expression or the indexes reach something of the application's. **It costs** such a read a transaction ID, and DDL that event triggers see unless a superuser ran the setup.
Without a superuser, the owner needs `TEMPORARY` on the database, or the column is refused, and the log gives the `GRANT`. So is one whose type belongs to a third role, which could add a cast and gain the owner's rights.

**Why a trusted owner's table needs none of this.** `ANALYZE` runs the same expressions as that owner, who has the rights of the login that made the nodes' role. So whoever can change them has more already.

**The lock broke a promise.** After two reads had given way, the third let `VACUUM`, `ANALYZE` and `CREATE INDEX CONCURRENTLY` wait for its lock. Now every read gives way to them. So a table whose read outlasts the pause between two such statements stays stale until they stop.

**Not built.** Every query could be planned as the owner, through a cursor, which would end both the lock and `plans_safely`. That list has been too short three times, the last of them to a second tester (a model), on real nodes and with no race. But each range and each search in the fence would then take DDL, and an owner's code would run in the reader's session as a matter of course.

**Tests.** `source/expressions_test.go`. The operator, the setting and the table that was given away have none.
