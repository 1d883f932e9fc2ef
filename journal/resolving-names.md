# What a name resolves to

Topic: SQL and plans

## The problem

The binder looked a call up among the functions that Fanlight implements, and took the application's only if that failed
or if it seemed to fit better. It scored the application's overloads by a rule of its own, saw no domains, and knew nothing
of aggregates, extensions or sequences. Sixteen recorded inputs gave wrong rows, several through a policy. All had one cause:
the list of candidates was the list of what we can run, so whatever we could not run lost.

## Options

| option | for | against |
|---|---|---|
| Ask PostgreSQL to analyze each query | exact | A subscription may send the primary no query (P8), and the answer must hold at a position in the log. |
| Refuse any name that has a second meaning | small | With `intarray` or `citext` installed, `=` and `&&` have one. Overloads on domains are everyday. |
| Put all of `pg_catalog` in the catalog document | follows any release | About 4,700 objects in every document. |
| Build in the list for each release, and describe only the rest | chosen | A file of 300 kB, and a step for each new release. A test compares it with the server. |

Package `resolve` has the rules, over type names in which a domain is itself. The binder gathers candidates and asks it,
and only then looks for an implementation. The implementations have fewer overloads than PostgreSQL (no `int2 + int8`), so
that second step uses the same rules again. The old copy of the rules in `builtin` went.

## Stored text

I first assumed that PostgreSQL's printed text, read along the path `pg_catalog`, means what the stored tree does. It does not:

- No operator is printed for `USING`, `NULLIF`, `IS DISTINCT FROM`, a simple `CASE` or a row's later fields.
- A better overload or a cast that is created later would win. A dropped cast lives on in a view.
- An implicit conversion to a domain is printed as a cast, which cuts a string where the original fails. The generated
  catalogs found this one.
- Columns get [made-up aliases](bugs/printed-aliases.md), which a whole row does not have.

Binding the node tree itself would be exact, but it is a second front end, whose format changes with each release. Counting
`OPERATOR(…)` in the text against the tree fails when `GROUP BY` prints an expression twice. So each object carries the
functions and operators that `pg_depend` lists for it, and four facts that patterns take from its tree. The answer tests
run them on releases 15 to 18.

## Numbers

All on a machine that others were loading.

- Calling every operator and implemented name with up to 2,500 draws from 37 operands gave 15,015 answers. The only wrong
  ones were arrays of a domain over an array, which are now refused.
- Describing all names takes 5 ms in an empty database, 30 to 69 ms with 15 of contrib's extensions, and 97 to 125 ms with
  4,000 more functions (770 kB). Describing operators' types by a function each took 140 ms for those 15 extensions.
- Choosing operators and casting their arguments are about a sixth of planning's time, by profile. Parsing is a third.

## What stays refused

`regclass` could be exact only by copying its tables again at every rename and printing by the reader's path. Its text is
refused instead. The application's operator in `NULLIF` or `ANY`, and its implicit casts by function, would need the
function inlined where the plan wants a plain comparison. Nobody had asked for them.

## Refused forms of stored text, and parameters without a type

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

In a policy, a view or a `BEGIN ATOMIC` body, a whole row has the column names that you wrote, even if they repeat. These are refused there:

- The whole row of a `USING` alias, or of a join's alias once a column of its tables is added or renamed.
- The whole row of a `STABLE` or `IMMUTABLE` set function in SQL that PostgreSQL inlines, once the table that it returns has gained a column. Make the definition again.
- A whole row whose alias the definition uses twice, for columns that differ only by a suffix, such as `t (id, id)` and `t (id, id_1)`.
- On PostgreSQL 18, an aggregate over the whole row of a join's alias, or in a grouped query over a column that such a `FULL JOIN` merges. Use a subquery in place of the alias.
- A cast to a table's row, and `json_populate_record` of a NULL one.
- `(x.t).id`, if the row `t` has two fields of that name.

As on PostgreSQL, a parameter needs a type: write `concat(name, $1::text)`. Three forms for which PostgreSQL gives `42P08` or `42P18` are answered, as if
the parameter had its cast: `$1 IS NULL OR x = $1` and `SELECT $1 … WHERE x = $1` take the type from the later use, and a parameter that the query does not use is text.
A subscription cannot declare types as a driver can, and with those PostgreSQL gives the same rows.

## Rare cases, as of 0.4.0

- `session_user` is the login that your API would have used, such as `authenticator`, and is refused if that is not clear. `pg_has_role` needs its privilege and one of its roles as constants. Beside a handler on PostgreSQL, both must be constants that exist.
- Refused among built-in functions and operators are any that the manual does not list; one that was replaced, renamed or moved, as is such a built-in type; a cast or function that calls one from which `EXECUTE` was revoked; `VARIADIC` other than before `ARRAY[…]`
