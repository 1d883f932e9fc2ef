# Beside a hidden key, `unnest` gave its elements sorted

**Found by** a tester (a model) of the core. `string_agg(s, ' > ')` over a view's array gave a route's stops by the alphabet.

**Cause.** All shown columns went before a hidden key, the element among them, and the element's number came after that key.

**Fix.** The number now goes ahead of the element, and the function's arguments ahead of that if the user may read them.

**Cost.** If they may not, the elements of rows that look alike take turns, each row's in its order. A hash of the array would keep them together, but hidden parts of it would then decide the order.

**Test.** `TestAFunctionsRowsKeepTheirOrderBesideAHiddenKey`.
