# An order in a definer's function ranked hidden values

A tester of queries and functions found it. `OFFSET n` gave names by their hidden keys, and an aggregate by their salaries.

**Cause.** A scalar function disclosed nothing, and an aggregate took its arguments for shown.

**Fix.** `bind/shown.go` follows a result back to the values that reach it. Rows tie by those, then by a hash of the other needed secrets, and then by the key. Cost: a sort where the key's order was free.

**Test.** `TestOrderInsideADefinersFunctionRanksNothingHidden` and `TestListThatAFunctionTakesApartIsInNoHiddenOrder`.

The tracing first stopped at `jsonb_array_elements`. It now follows that, `->`, `->>` and subscripts back into rows, objects and arrays: `TestHiddenValuesDecideNoOrderOfAListThatIsTakenApart`.

**Open.** It stops at any other function, such as `split_part` of a `string_agg`. There the hash decides. It ranks nothing, but one who knows the body can test guesses against the order.
`TestHiddenValuesDecideNoOrderOfATextThatIsTakenApart` shows it.

| option | why not |
|---|---|
| Refuse where the tracing stops | That refuses `left(string_agg(name, ', '), 100)` too. |
| A hash with a secret | All nodes would have to share one for good. The order would still tell when a hidden value changes. |
| Sort the set function's rows by what is shown | That loses an order which is defined, as in `ARRAY[first] \|\| array_agg(…)`, and does nothing for a pick by position. |
