# Hidden rows tie by a keyed hash

Topic: SQL and plans

**The problem.** Every result needs one order on all nodes, so rows tie by their keys. Inside a view or a definer's function that key may be hidden,
and the order then ranks it. Release 0.3.0 had such rows tie by what reaches the user, and traced each result back to find that. Four faults showed that the design could not be finished:

| fault | cause |
|---|---|
| A view of `votes` listed ballots by voter. | A granted key counted as known, though a policy hid its rows. |
| A stranger's own cluster picked the right guess at hidden salaries, 3 times of 3. | Where tracing gave up, a hash without a secret decided. |
| A definer's `jsonb_to_recordset` gave its last element first. | Shown values went ahead of the element's number, behind a union that tracing did not know. |
| Two `json_agg` subqueries of one table did not pair. | Each reader had its own order. |

What a function shows of its argument cannot be known in general. And an order that depends on the reader needs all readers of a `WITH` query to be found and made to agree.

**The rule.** The ties of a relation depend on nothing that is read from it (`logical/ties.go`). Inside an *enclosure*, which is the outermost view or function
that reads with another's rights (`bind/veil.go`), a table's rows tie by 64 bits of SHA-256 over a secret, the enclosure's name, the table and the whole key. A scan can follow that hash as a derived column, which the store indexes.
The reader draws the secret with a history's first catalog, and the stand-in with its directory. About 1,680 lines of the planner went, and 600 came.

**Choices within it.**

| case | chosen | what lost, and why |
|---|---|---|
| The view shows the key | The key itself, if every scan of that table in the enclosure shows all of it. A column that a condition fixes counts as shown. No key does if a window or a grouping set gathers its rows beside another's (`bind/gathering.go`). | Always to hash shuffles most views, and costs an index for each. To decide for each scan has two readers of a `WITH` query disagree. |
| A column grant leaves out the key | The granted columns go first, with no hash. Rows that agree in those cannot be told apart. | A hash moves a row when its key changes, which this case need not tell. |
| A join | A hash for each table. A hidden table that later ones determine adds none. | One hash across the join lost rows under streamed limits. With the parent's hash first, an author's anonymous reviews stood beside the signed ones. |
| A list in stored text that a hidden column is looked up in | Its numbers are hashed: see [places](#places). | Left as they are, `generate_series(1, 99) JOIN staff ON salary = …` ranks salaries. The generated test then found the same in the order that a set function's rows inherit. |
| Partitions and heirs | The branch's number goes last. | First, it ranks the partition key. |
| A policy | The plain key. | A hash would pick another row than PostgreSQL mostly does, and so show other rows. |
| A scalar definer's function that the user may call | It is an enclosure wherever it is called. Without arguments, it keeps the plain key if a policy of the statement calls it too. | With the outermost salt, `WHERE team = my_team()` found nothing under a policy that says the same. |
| `EXISTS`, `min` and `max` | The plain key, since no tie shows, unless a row can [fail](bugs/error-ranks-hidden-key.md). | A hash costs an index. |
| A 0.3.0 reader, which logs no secret | Each process draws its own. A resume on another node is then a reset. | An empty secret lets anyone compute the order of serial keys. To wait for the secret stalls views for a whole rolling upgrade. |
| The audit on PostgreSQL, which is a reader of its own | It accepts any answer to a query whose own changes under 24 other secrets. | To fetch the nodes' secret needs a way to send it. |

**Figures.** First results on one node over PostgreSQL 18, with 300,000 to 400,000 rows, on four cores of a busy machine. Four users subscribed in turn. The first pays for the index.

| query | 0.3.0: first, later (ms) | now |
|---|--:|--:|
| `LIMIT 5` of a view's computed column over a join | 2,299, 2,013 to 2,325 | 326, 5 to 15 |
| `LIMIT 5` of a view that hides its table's key | 101, 4 to 8 | 289, 4 to 5 |
| The newest 20 of that view | 4, 4 | 264, 4 to 10 |
| `LIMIT 5` of a view of a table without a key | 107, 3 to 4 | 202, 4 |
| `LIMIT 5` of a granted table without a key | 928, 957 to 1,142 | 119, 3 to 4 |
| The newest 20 of a view that joins `members` on `(data ->> 'org')::int` | 1,235, 961 to 1,061 | 267, 7 to 8 |

The last was thought slow because its cast waits for the join. That guess was wrong. Ties that followed the plan forbade alternative plans, and one of those walks the notes in order.

**Cost.** Unordered lists from views look shuffled, and each paged view of a hidden key has an index of its own. The queries that hash are reset once, when the first secret is logged.
As on PostgreSQL, a row can move when its hidden key changes, and what a lateral subquery or an outer join gives for one hidden row stays together. Two functions that each take an unordered `LIMIT 1` may take different rows.

**Tests.** `TestNoOrderFollowsWhatIsHidden` stacks generated layers on hidden rows and shows them in eleven ways, under ten secrets. It wants the orders to differ, and not to correlate with the hidden one.
`TestAllReadersOfHiddenRowsMeetThemInOneOrder` wants lists and pages of the same rows to pair. Both take `-order-seed`. Six planted bugs each failed a test: no secret, no salt, and no hash for groups, recursions, a function's arguments or heirs.

## Places

Besides keys and `ORDER BY`, only two things order rows: their place in a list or a recursion, and the keys of a window. To hash all of those would shuffle a calendar and a leaderboard.
Whether a view shows the places is known only once it is bound, and its aggregates have their orders by then. So each gets a veil at once, as keys do, which may be lifted at the end (`bind/places.go`).

The first version lifted it unless it found a condition that compared the list with a hidden value, and it sampled labels at one moment and over one year. That [leaked in nine shapes](bugs/list-places-rank.md).
Now a veil is lifted only on one of these grounds. An operation that the rules do not know counts against it.

| ground | why the order then tells nothing more | where |
|---|---|---|
| Nothing of the list meets a hidden value, except through columns that are shown. | Which rows a place has depends only on what the user sees. A *meeting* is any operation but one that packs values side by side. It is also a key, a limit, or a subquery with the columns that it reads. The rows that a list is made for do not count, since they go before its places. Nor does [one row's value that is added to all places](bugs/query-one-rows-schedule-is-shuffled.md). | `flow.go` |
| What is shown of the list differs in each of its rows. | The label gives the place. It counts only if it is in every row: no `NULL`, outer join, subquery or filter may mask it. A piece of joined text counts only if [it can be found](bugs/labels-run-together.md). | `shown.go`, `joined.go`, `logical/labels.go` |
| The list is stored, or the caller's, as it came. | Its order is data, or is what single calls would tell. Its numbers are still a series. | `sources.go` |
| A recursion shows its depth, or steps only by equal stored values. | The depth of a tree is data. Its counters are still a series. | `depths.go` |
| The query gives only counts, sums and averages of hidden rows. | A histogram's order is its meaning, and it names no row. | `places.go` |

The last three are choices, and no proofs: they make an order part of what the view shows, and the manual says so.

| how to know that labels differ | why not, or why |
|---|---|
| The list's column is shown as it is. | It shuffles `d::date` and `to_char(d, 'Mon')`. |
| Any function of it is shown. | `n / 10` would rank the salaries inside each band. |
| A list of harmless functions | `to_char(d, 'Mon')` is harmless for 12 months, and not for 365 days. |
| Sample the list while planning, at one moment and over one year | It was a guess, and leaked through `now()` and long calendars. |
| Order by the first place that shows the same, in a window over the list | It is exact, but orders that are already bound would need a new column. |
| **Compute the labels of the real list** | It is exact. A fixed list is computed while planning. A series with stored ends or `now()` is computed twice in each run, and gives its rows negative numbers if two labels agree. The hash is `NULL` for positive ones, so no bound order changes. Past 16,384 rows it is hashed. |

Lists of one function in one enclosure are hashed together, and copies of one series share their labels, or the labels and the values of a chart would not pair.
A window's keys are veiled unless they or their rank are shown, or they read only a fixed list whose labels differ. Rows that a window has numbered are hashed anew if that number meets a hidden value and is not shown.

**Cost.** These have no `ORDER BY`, came in PostgreSQL's order, and are now shuffled if they give hidden rows:

- A list that meets a hidden value in any way, and whose labels repeat or may be masked, as in `day || title` with a `title` that may be `NULL`. Also one with stored arguments that shows only a label, unless it is a `generate_series` without `WITH ORDINALITY`.
- A recursion that shows no depth and steps by anything but equal stored values, such as `departs > arrives`, or that counts from the values of many hidden rows.
- An object of many hidden rows that is taken apart without its keys, and a list of many hidden rows that went through a function which `sources.go` does not know, as under `JSON_TABLE`.
- Rows under `lag`, `first_value` or a window's list, even if their key is shown. The window's own order still comes first.

A series that is judged in each run is also sorted, so a page of it reads all its days. Over ten years of days and 100,000 rows, a first page took 8 to 11 ms, against 10 to 29 before.
Over 14,400 hours up to `now()` it took 94 to 459 ms, against 112 to 168. Those are three requests each, on three busy cores.

**What one hash cannot hide.** All readers of an enclosure's rows meet them in one order, so that lists pair. A definition can therefore work out a row's place, as with `array_position` in its own `array_agg`, and look a hidden value up by it.
Its rows then come in that value's order. That was first written down as a limit. Now [rows are hashed anew](bugs/own-place-ranks.md) wherever an earlier order of theirs has gone into them.

**Tests.** `TestPlacesTellNoPermutationOfAHiddenColumn` crosses lists, look-ups and masks, on two databases that differ only in who earns what. Where both show the same rows, their orders must agree on average over six secrets.
Six planted bugs each failed it: calls that are no meetings, labels that always differ, no mask by `NULL`, none by a missing row, any step taken for a link, and no hash after numbering. `TestAListKeepsItsOrderWhereThatRanksNothing` has the everyday orders.

## The order of each kind of row

*This is the long form of [the manual](../docs/reference/sql.md#order).*

No order ranks a key that the user may not read:

| rows | tie by |
|---|---|
| of a table without a key | all their columns |
| of a table whose key is not granted | the columns that are granted |
| inside a view or a `SECURITY DEFINER` function that reads with another's rights | their key, if it gives the whole key as plain columns wherever it reads that table. Otherwise by a hash of the key. The same goes for groups. |
| of a list or a recursion there | their places, on one of [these grounds](#places). Otherwise by a hash. |
| that a window there leaves in its order | its keys as far as they are shown, or all if their rank is. Then by a hash. |
| inside a policy | their key |

The hash has a secret that only nodes know, so such rows look shuffled. All readers of one view or function meet them in one order,
and their lists pair. Two views have unrelated orders, so two functions that each take `LIMIT 1` may take different rows. A new
copy of the database shuffles anew. Add an `ORDER BY` where the order matters.

If several such rows fail, the query gets the least of their errors, by SQLSTATE and message.

As on PostgreSQL, a row can move when its hidden key changes, or any column if it has no key. The rows that a lateral subquery or an outer join gives
for one hidden row stay together, and so do those of one place in a list. An `ORDER BY` or a loop in stored text always holds.
An order that the definition spells out also shows, and can rank a hidden column: that of a stored array or object, of a list that is made of one row's values, of the depth of a walk along stored links, of the sides of a `UNION ALL`,
or of a list that gives only totals. Give such a view an `ORDER BY` of columns that it shows.

The order of a subquery in `FROM` carries over to the query around it, to its window functions and to its `json_agg`,
`array_agg` or `string_agg`, unless those have an order of their own. A lateral subquery's rows come in its order for each row before it in turn. Drizzle, Kysely, Prisma and
PostgREST rely on that. Rows that no key tells apart may share a turn, as the equal rows of a table without a key do, or those of a union, `VALUES` or a full join. Each round of a loop has its own.
`UNION ALL` has its sides in turn, each in its order. `GROUP BY`, `DISTINCT` and the other set operations keep no order: in PostgreSQL theirs depends on the plan.
