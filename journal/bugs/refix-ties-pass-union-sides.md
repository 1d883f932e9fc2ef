# Shared ties went ahead of a union's sides

**Found by** a tester (a model) who read [the fix for repeated subqueries](core-total-counts-other-rows.md).

**How it showed.** Over a readable table without a key, a policy's `override UNION ALL default LIMIT 1` chose by value once the user added `count(*) OVER ()`.

**Cause.** The shared ties come before the identity, which alone held the sides' order. And a policy counted as repeated if its table was.

**Fix.** A keyless input with a union or a list gets no shared ties, and each policy is searched by itself. Two readers of a limit over such an input could then break ties differently, so it [has them again](refix-ties-still-wrong.md), after the number of the side.

**Test.** `TestARepeatedUnionOverATableWithoutAKeyHasItsSidesInTurn`.
