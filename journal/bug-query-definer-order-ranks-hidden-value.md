# An order in a definer's function ranked hidden values

A tester of queries and functions found it. `OFFSET n` gave names by their hidden keys, and an aggregate by their salaries.

**Cause.** A scalar function disclosed nothing, and an aggregate took its arguments for shown.

**Fix.** `bind/shown.go` follows a result back to the values that reach it. Rows tie by those, then by a hash of the other needed secrets, and then by the key. Cost: a sort where the key's order was free.

**Test.** `TestOrderInsideADefinersFunctionRanksNothingHidden` and `TestListThatAFunctionTakesApartIsInNoHiddenOrder`.

**What failed or is left.** The tracing stops at a function such as `jsonb_array_elements`. Refusing there would have refused everyday functions. The hash ranks nothing, but it has no secret, so one who knows the body can test guesses against the order. That part stays open.
