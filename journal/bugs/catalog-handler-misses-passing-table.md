# A handler missed a table that came and went

**Found** by reading, after [its sibling](catalog-handler-misses-passing-grant.md), and then shown. A policy's function read `embargo`, and caught `undefined_table`.
The table was made, a row that it forbade was written and deleted, and the table was dropped, all between two looks. The row was sent.

**Cause.** Planning did record the name. But an object that comes and goes leaves only a dead row, which cannot be read: it can only be counted under a name that is asked for.
The reader asked each catalog for the names of its own present objects. That finds all that hid a namesake, and nothing that filled a gap.

**It was wider than handlers.** Writing the generated test showed four answers that rest on a missing name with no error at all:

| query | what came and went |
|---|---|
| `upper('x')` | a domain `upper`, which makes that a cast |
| `word('x'::text)`, a cast to a domain | a function `word` |
| `x(row)`, a field | a function `x` |
| `DECLARE r notes` | a domain `notes`, earlier on the path than the table |

And a lasting index is described only if a table has its name. So a handler for `undefined_table` caught what PostgreSQL raises as `42809`.

## Options

All but the last are judged by reasoning.

| option | verdict |
|---|---|
| Refuse a handler around a missing name | Probing for an optional table or function is an idiom, and was served. |
| Reset such plans at every look | A temporary table or `ANALYZE` brings a look. Each doubt also logs the catalog twice. |
| Spell out the names of all dead rows, as for columns | It needs no list. But every dropped table and index would be doubted again at each look while the slot keeps its row, and would hold commits for 100 ms as a possibly uncommitted namesake. |
| Nodes tell the reader which names their plans missed | A plan could be trusted only after a round trip, and a new reader would have to ask them all. |
| **The reader works out which names a plan could miss** | Chosen. |

PostgreSQL binds views and policies when they are made, and a query that names nothing fails at once. That leaves the words of functions' bodies, and the names that a call can stand for:
types, functions of one argument, and columns. The reader tries those, 32 sorted names at a time. Planning refuses what the list does not cover, so a fault in finding the words cannot leak.
That is a caught error for a name that is not spelled out (`U&"\0061"`), one for the name of an index or a sequence in another schema, and `f(row)` for a field of a subquery.

Roles are not searched for by name, so `pg_has_role` beside a handler is refused unless both roles are constants that exist. No release served that function.

A find is doubted by its name, in a form that 0.3.0's nodes follow. Schemas had no probe for one that came and went, and now their dead rows are counted.

**Wrong guess:** that a type's dead row could be doubted like a relation's. An open `CREATE TABLE` leaves one under its name before any probe of `pg_class` fires, so all readers of another tenant's namesake would have been reset.
Such a doubt now spares plans that only read a relation.

## Cost

`BenchmarkRound` on PostgreSQL 18, with a function of ten new words for every two tables. Two alternate runs on four cores of a busy machine, in ms:

| round | 200 tables, before | after | 5,000, before | after |
|---|--:|--:|--:|--:|
| nothing changed | 1.7, 1.4 | 1.4, 1.1 | 3.8, 3.1 | 4.4, 3.5 |
| a temporary table | 23, 21 | 24, 22 | 208, 169 | 203, 204 |
| a changed policy | 157, 136 | 135, 132 | 1,076, 936 | 1,100, 1,238 |
| a changed function | 154, 139 | 144, 132 | 1,018, 848 | 1,099, 1,116 |

At first a temporary table cost 29 ms for 21, and 314 for 217, in one run. One scan now shows that no dead row lies outside the temporary schemas, and the names are then not tried.
For as long as the slot keeps a dead row of a migration, that first cost is paid. In that time a plan that misses the row's name can be reset again.

**Tests.** `TestAnObjectThatCameAndWentIsFoundThoughNothingOfItsKindHasItsName` runs 20 forms, of which 17 fail without the fix. The generated test draws them too, and both its seeds fail without it.
`TestTheSearchForMissingNamesDoubtsNoOtherQuery` and `TestNoPlanRestsOnAnAbsenceThatIsNotSearchedFor` have the bystanders and the refusals.

## Names that cannot be searched for

Without a handler, a subscription could still end with a needless `42704` or `42P01`. A row gave `pg_has_role` the name of a role, or reached an `EXECUTE` whose text is built, and the row and that object came and went within one look.

Such plans now record that they miss a role, or a built name. The reader doubts just those when it cannot rule out that anything came and went:

| for | when | what it costs others |
|---|---|---|
| roles | `pg_authid` has a dead row with an OID that no stamp knows. Ticks count its dead rows through `pg_roles`. | Nothing that we measured. |
| built names | Some function has `EXECUTE` or an escaped name, a look is not lone, and a catalog of names has a dead row outside the temporary schemas. | Two statements and two logged catalogs, for each such look while the slot keeps the row. |

An uncommitted `CREATE ROLE` looks like a role that came and went, which had made us take back a first try. Those plans would be reset at its commit in any case, so the doubt is now accepted.

| other option, by reasoning | why not |
|---|---|
| Refuse in place of the error | The subscription still ends, and a table that is really missing gets another code than PostgreSQL's. |
| Start such a subscription again at the error | The node cannot tell when the span is over. |

**Tests.** `TestARoleThatCameAndWentIsDoubted` and `TestWhatCameAndWentUnderABuiltNameIsDoubted`.
