# An order in a definer's function ranked hidden values

A tester of queries and functions found it. `OFFSET n` gave names by their hidden keys, and an aggregate by their salaries.

**Cause.** A scalar function disclosed nothing, and an aggregate took its arguments for shown.

**Fix.** `bind/shown.go` follows a result back to the values that reach it. Rows tie by those, then by a hash of the other needed secrets, and then by the key. Cost: a sort where the key's order was free.

**Test.** `TestOrderInsideADefinersFunctionRanksNothingHidden` and `TestListThatAFunctionTakesApartIsInNoHiddenOrder`.

The tracing first stopped at `jsonb_array_elements`. It now follows that, `->`, `->>` and subscripts back into rows, objects and arrays: `TestHiddenValuesDecideNoOrderOfAListThatIsTakenApart`.

**Third fix.** The tracing goes on past any other function, and notes those that pick one value out of several, such as `split_part`, `regexp_replace` and `jsonb_path_query`.
An unordered aggregate behind one gets `0A000` if it mixes a secret with another column and its key is hidden. The error asks for an `ORDER BY`. `TestAnUnorderedListOfHiddenValuesMayNotBeCut` shows it.
The first version stopped at an `upper` or a cast around such a function.

**Open.** Behind `substr`, `right` and other functions the hash still decides, as it does where part of a single column is shown. It ranks nothing, but one who knows the body can test guesses against the order.
Which part of a value an expression keeps cannot be computed in general, and those functions also just shorten a list. `TestHiddenValuesDecideNoOrderOfATextThatIsTakenApart` shows it.

| option | why not |
|---|---|
| Refuse where the tracing stops | That refuses `left(string_agg(name, ', '), 100)` too. |
| A hash with a secret | All nodes would have to share one for good. The order would still tell when a hidden value changes. |
| Sort the set function's rows by what is shown | That loses an order which is defined, as in `ARRAY[first] \|\| array_agg(…)`, and does nothing for a pick by position. |
