# Orders ranked what a view or a function computes from hidden values

**Found by** a tester (a model) of [the shared ties](refix-twin-ranks-hidden-column.md), once. `SELECT item -> 'tags' ->> 0 FROM players, jsonb_array_elements(doc) item` in a view came in the order of the pay inside `item`.

**How it showed.** A new test puts 17 kinds of query behind 6 kinds of view and function, on two databases whose hidden salaries are in opposite orders. 78 of the 102 differed, so set functions were only one cause.

| cause | now |
|---|---|
| The columns of functions, `VALUES` and windows, counts, and the values of subqueries were never secret. | `conceal` takes a computed column for a secret, unless it is shown, or a function of one row's readable columns. |
| Nothing inside a subquery or a scalar function was looked at. | It goes into both. |
| A lateral subquery's or a function's rows came in turn by the key that the view's owner may read. | Such keys are marked (`Sort.Among`). Lowering puts what is shown of the row, and a hash, in place of a secret one. |
| A readable table or a series that is joined to a hidden column ordered the result, as authors did their anonymous reviews. | Its columns are secret there, [in most plain joins](refix-lookup-order-ranks-hidden-column.md). |
| A table's policies hid nothing from an order, if the user had the grant. | Behind a view or a definer, all but its key is secret. |
| A limit that is repeated in a union's sides went by a hash of hidden columns. | What the union shows is restated for each side. |

A column that a view shows now stays shown (`Var.Shown`). So nothing is taken for shown inside a view of another owner, which could hand a hidden value to a function.

**What failed.** The first version refused four of 22 pages over 150,000 rows with `54000`. A limited join whose first table hides its key is now driven by the table that gives the first shown column, and a key's hash can be indexed.
Indexing every hash was wrong: `min(id)` then got an index of its own.

**Cost.** More rows inside views tie by their values, and not in their key's order. An unordered page of such a join holds all rows that tie in its first shown column.

**Left as it is.** A granted key of a table with policies still breaks ties. To hide it would sort most views of a schema that grants everything, and PostgreSQL's own order tells about as much.
Where a hash decides, it [can confirm a guess](query-definer-order-ranks-hidden-value.md). Functions' rows of rows that look alike take turns, which tells their places in a hidden array.

**Test.** `TestWhatIsWithheldDecidesNoOrder`, and `TestTiesMakeNoPageHoldItsTable` for the pages.
