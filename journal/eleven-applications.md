# Eleven more applications, scored before any fix

Topic: SQL and plans

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree. Materialized views were left out.*

## The problem

The target is that 97% of the queries and all the policies of an application that we have not seen work. [The last fresh sets](eight-applications.md) scored 89 and 91%. **It is still missed:**
these scored 87 and 91% before any change, and 94 and 95% after.

## Method

We loaded each schema into PostgreSQL 18 and ran `fanlight check`. That plans queries and compares no answers. The queries are each view, a call of each function, and each `SELECT` of sqlc, of sqlx
and of Manifold's TypeScript that has no interpolation. We kept those that PostgreSQL prepares and whose text shows no write, also in the functions that they call. **Queries on system catalogs are counted**, unlike last time.
No ORM ran. Where an application has no role for users, one role got `SELECT` on everything, and so did the roles of Manifold, Estuary and Flanksource. Vibetype's and SeaSketch's settings were mapped.
Six schemas loaded with errors, so some of their objects are missing.

The first six chose most of the fixes. The other five were scored with that first batch before we read them, so the middle column is the only fresh figure for the new code.

| application | source | queries | before | first batch | after | policies | before | after |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| GitJobs | functions | 39 | 36 | | 36 | | | |
| Vibetype | PostGraphile | 22 | 18 | | 18 | 35 | 35 | 35 |
| Manifold | Supabase, SQL | 820 | 770 | | 771 | 82 | 82 | 82 |
| Estuary Flow | Supabase, sqlx | 143 | 80 | | 139 | 26 | 19 | 26 |
| LedgerSMB | functions | 301 | 290 | | 293 | | | |
| Flanksource | PostgREST | 143 | 76 | | 127 | 26 | 7 | 26 |
| those six | | 1,468 | 86.5% | | 94.3% | 169 | 143 | 169 |
| Neosync | sqlc | 58 | 58 | 58 | 58 | | | |
| Tesseral | sqlc | 138 | 138 | 138 | 138 | | | |
| E2B | sqlc | 79 | 78 | 78 | 78 | | | |
| Send | Supabase | 21 | 18 | 18 | 18 | 50 | 50 | 50 |
| SeaSketch | PostGraphile | 350 | 298 | 317 | 320 | 69 | 69 | 69 |
| those five | | 646 | 91.3% | 94.3% | 94.7% | 119 | 119 | 119 |

Two rare idioms in policies made over half of the first set's refusals. Estuary's keys are `macaddr8`, and Flanksource tests `ctid` to tell a row that is being inserted.
We had expected the gaps against PostgreSQL's list of functions to matter. Of the functions that we added from it, only `is_normalized` gained any query here.

| what is still refused | queries |
|---|--:|
| system catalogs, system columns and the server's settings | 46 |
| random values, `clock_timestamp()`, locks and `set_config` | 20 |
| [a long function that calls itself twice](recursive-functions.md) | 15 |
| too complex to plan | 10 |
| search: other languages, `ts_rewrite` and the like | 10 |
| PostGIS's shapes | 8 |
| `avg` of vectors | 4 |
| assigning to a parameter's field, a setting that we did not map, and a function that fails on PostgreSQL too | 5 |

Without the first two rows, which cannot be kept live, 1,996 of 2,048 work, or 97.5%. That is on sets that we fixed for. The fresh five have one such query, so they stay at 94%.

## What was added

| feature | how | assumes |
|---|---|---|
| `macaddr`, `macaddr8`, `timetz`; grouping by `tsvector`, `money` and `oid`; arrays of addresses | Tables still hold the text, so no format changes. | Two values are equal just if their texts are. That is false of `tsquery`, which stays refused. |
| `ctid = '(4294967295,0)'` in a policy | It is false, and what follows it in an `AND` is not planned. | No stored row has that address. |
| `WITH TIES`, a subquery in `LIMIT` | A filter on `rank()` or `row_number()`. | |
| `%L` and `quote_literal` in `EXECUTE` | The text is parsed with a marker for each value. | Each marker is a whole literal in the parsed tree. A second text with other markers shows that nobody wrote one. |
| `SET LOCAL search_path` | It holds for the rest of the body. | The function has a path of its own, which undoes it, or the schemas stay the same. Otherwise it would change names in whatever PostgreSQL runs next. |
| `JSON_TABLE`, `ON EMPTY`, `ON ERROR` | The items of the path, and `JSON_VALUE` for each column. | |
| A composite parameter | It is read field by field, and printed again. | |
| Regressions | Exact sums, as for the variances. | The last digits may differ from PostgreSQL's. |

A review found that `date %L` with a NULL gave an answer, where PostgreSQL cannot parse `date NULL`. That call is now refused by name.

Smaller ones: `ALIAS FOR $1`, assigning to an array's element or to a field of a row that has a default, `IS JSON`, `JSON_ARRAYAGG`, `JSON_OBJECTAGG`, and `\m`, `\M` and `\Y` in regular expressions.

In `bench-features` on PostgreSQL 18, with 200,000 rows, 20 users and two cores, one run:

| ms | first result | update | resume |
|---|--:|--:|--:|
| top 20 with ties | 19.4 | 2.3 | 20.0 |
| top 20 with `rank()` and `LIMIT`, to compare | 5.7 | 2.2 | 1.6 |
| regression | 18.2 | 2.2 | 1.5 |
| `EXECUTE` with `%L` | 6.0 | 2.5 | 1.3 |

`WITH TIES` reads and holds all 10,000 rows of its group. A limit that knows of ties would stop at the 20th.

## What was not done

- **A higher limit on planning.** With it lifted, Capgo's four queries took 1.5 to 3.2 million steps. One of them is the helper of its last policy that is too complex.
  Send's three took 1.7 to 5.6 million, and Flanksource's six 1.8 to 11. Any subscriber can spend the whole limit, so we left it. Flanksource's cause is one policy of 64,000 steps that is bound again for each use of its table,
  and one of Capgo's queries calls the same helper 18 times. So planning a `WITH` query once would not be enough: policies and calls need a shared plan too, and so does real recursion.
- **Assigning to a parameter's field.** The parser's library takes every parameter for a scalar, even one declared as `record`.
- **`EXECUTE` in a compact plan.** A text that `IF`s put together is still refused there, since the branches have met again.
- The generators of schemas and queries make none of the new forms. Only their fixed cases and the functions' drawn arguments are compared with PostgreSQL.
