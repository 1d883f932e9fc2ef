# A review against PostgreSQL

Topic: Foundations

This is a model's review, by a model that had written none of the code. Each suspicion became a test
against real PostgreSQL 18 before anything was changed, unless its row says otherwise. The tests were kept.

## What was read

- **Code:** the SQL and Go of `internal/follow/source/setup`, the decoder, the copy, the stream, the slot and
  the role check; `internal/sql/catalog`; in the planner, the binding of tables, policies, views,
  functions, operators, casts and names, and the pushing down of conditions; the stand-in's roles,
  grants, policies and `COPY`.
- **Documentation:** large parts of the chapters on logical replication, logical decoding and event
  triggers, and of the pages on `CREATE PUBLICATION` and `CREATE POLICY`. The copies at hand were of
  releases before 15. So for newer behaviour, and for views, functions and privileges, the suspicions
  came from the model's own knowledge, and running servers decided.
- **Not read:** the replication protocol's chapter, the planner's probes and joins, windows, and the
  stand-in's checks on writes.

## The setup and the application's database

The tests are in `internal/follow/source/setup/safety_test.go` and `internal/follow/source/roles_test.go`.

| finding | outcome |
|---|---|
| A table's owner could run code as a superuser. The trigger read a rewritten table, and planning that query computes the constant parts of index and statistics expressions. | Fixed: such a table is not read, and the nodes copy again. |
| `DROP INDEX CONCURRENTLY` always failed, because the trigger's row lock gave the transaction an ID. | Fixed: no lock is taken before it. |
| `pg_dump` failed for the database's owner, who could not lock the tables of the schema `fanlight`. | Fixed: the owner may read them. |
| The setup ran functions from the database's `search_path` as a superuser, and read whatever was named `fanlight.catalog`. | Fixed: it sets the path, and knows the stand-in by its version. |
| The setup adopted an existing schema, publication or role of its names. Undoing it then dropped them. | Fixed: they are refused by name. |
| A restored copy on the same server shared the original's engine role. | Fixed: it gets its own. Found by reading, and tested only after the fix. |
| Under `synchronous_standby_names = '*'` a node would count as a synchronous standby. | The setup refuses it. Only the refusal is tested. |
| `DETACH PARTITION CONCURRENTLY` acts at its first commit, and the trigger fires at its last. | Fixed: the role stamp covers it. Found by reading, and tested only after the fix. |
| Any DDL waits for an exclusive lock on a table that has a policy or is read by a view. | Left, and documented. PostgreSQL takes the lock to print the expression. |

For the first, I weighed three fixes. Reading as the table's owner fails under `FORCE ROW LEVEL
SECURITY`. `COPY` to a file plans nothing, but leaves rows in a file that SQL cannot delete. A new copy
costs a reset, but only for a rewrite of a table with such an index, and the way to ask for one existed.

## Answers

`TestAnswersOnPostgres` plans on the catalog that PostgreSQL logged, and compares with PostgreSQL. The
planner's own answer files run on the stand-in, whose catalog cannot hold most of these objects.

| finding | outcome |
|---|---|
| A nondeterministic collation was refused for `=`, but not behind a cast, and PostgreSQL prints a cast into every policy on a `varchar`. A policy with `<>` showed a forbidden row. | Refused. So is a domain with one, and `COLLATE` with a user's collation. |
| `citext` ignored case even where its operators are off the path, as under `SET search_path = ''`. | Fixed. |
| The database's `search_path` was ignored, so a helper read another table. A view also reset the path of the functions that it calls. | Fixed. |
| A custom setting of the database read as NULL. | Refused unless empty. Carrying the value would let any subscriber select a secret. |
| A user's operator or cast ran as the built-in one, and so did a variadic function. | Refused. |
| A user's function that matches its arguments better than a built-in one was passed over. | Fixed. |
| An owner that had revoked its own `SELECT` could still read. | Fixed, on the stand-in too. |
| In PL/pgSQL, a name that is both a column and a variable meant the column, which made `a.name = name` always true. | Fixed: `42702`. |
| `row_security = off` did not reach nested functions. | Fixed. |
| An error in a policy quoted the value from the hidden row. PostgreSQL does that too, but Fanlight promises more. | Fixed for class 22. |
| A role that does not exist had the rights of `PUBLIC`. | Fixed: `22023`. Found by reading. |
| A stored generated column was computed with today's function, and a child's with its parent's expression. | Both refused. |
| A collation did not pass through a function or a cast to a domain. | Fixed. |
| Unknown types: `inet::text` lacked its mask. `IS NULL` on a composite, JSON of a composite, array or `hstore`, and `\|\|` used the text. | The first is fixed, and the rest refused. |

### Left

| difference | why it was left |
|---|---|
| A domain's constraints on a function's arguments and result, and a variable's `NOT NULL`, are not checked. | The catalog gives only base types. Documented. |
| A column that has the name of a `RETURNS TABLE` column is not ambiguous in PL/pgSQL. Two implicit collations that conflict are no error. | PostgreSQL always fails there, so no working application has one. |
| With a replica identity index, `GROUP BY` takes that for the primary key. | It gives or spares the error `42803`, and never a wrong row. |
| A `regclass` prints with its schema, as of when the row was logged. | Rare, and only its text. |
| Settings in `postgresql.conf`, and the database's time zone. | Results are defined in UTC, and a reload leaves no trace in the catalog. Documented. |

## Suspicions that were wrong

These matched PostgreSQL as they were: guards that only `RAISE`, prepared transactions, deferrable keys,
`pg_read_all_data`, policies on partitioned tables, unlogged partitions, equal but distinct rows without
a key, Prisma's enum migration, dropping the schema `public`, and `CHECK` constraints as a way to the
superuser.
