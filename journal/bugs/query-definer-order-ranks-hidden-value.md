# An order in a definer's function ranked hidden values

A tester of queries and functions found it. `OFFSET n` gave names by their hidden keys, and an aggregate by their salaries.

**Cause.** A scalar function disclosed nothing, and an aggregate took its arguments for shown.

**Fix.** `bind/shown.go` follows a result back to the values that reach it. Rows tie by those, then by a hash of the other needed secrets, and then by the key. Cost: a sort where the key's order was free.

**Test.** `TestOrderInsideADefinersFunctionRanksNothingHidden` and `TestListThatAFunctionTakesApartIsInNoHiddenOrder`.

The tracing first stopped at `jsonb_array_elements`. It now follows that, `->`, `->>` and subscripts back into rows, objects and arrays: `TestHiddenValuesDecideNoOrderOfAListThatIsTakenApart`.

**Third fix.** The tracing goes on past any other function, and notes those that pick one value out of several, such as `split_part`, `regexp_replace` and `jsonb_path_query`.
An unordered aggregate behind one gets `0A000` if it mixes a secret with another column and its key is hidden. The error asks for an `ORDER BY`. `TestAnUnorderedListOfHiddenValuesMayNotBeCut` shows it.
The first version stopped at an `upper` or a cast around such a function.

**Fourth fix.** `bind/restate.go` needs no knowledge of a function. Of a subquery's value or a list's element, the same function of each inner row is exactly what that row would show, so rows tie by that.
This serves `jsonb_to_recordset` and `split_part` of an element again. Of a whole list, the function of a list of that one row is only a guess, so its hash goes ahead of the columns'. That is right for `translate`, `replace` or `right`.
A function with an argument of the user's is not restated, since they could test each row with it. The cost is two more calls for each row.

**What that left open.** A hash of hidden values still decides behind a cut by position, such as `substr`, and where a function mixes several values. It does in a `WITH` query that is read twice, unless all readers show the same columns. So does a hash of the key, where nothing is shown of the row before a lateral subquery.
One who knows the body can test guesses against the order, and serial keys are easy to guess. `TestHiddenValuesDecideNoOrderOfATextThatIsTakenApart` shows it.

| option | why not |
|---|---|
| Refuse where the tracing stops | That refuses `left(string_agg(name, ', '), 100)` too. |
| A hash with a secret | All nodes would have to share one for good, and the catalog has none. The order would still tell when a hidden value changes. |
| Sort the set function's rows by what is shown | That loses an order which is defined, as in `ARRAY[first] \|\| array_agg(…)`, and does nothing for a pick by position. |

**Ended** by [a keyed hash](../hidden-orders.md), which replaced the code and the tests that are named above. `TestNoOrderFollowsWhatIsHidden` covers it now.
