# A patch reached a select that it did not name

**How it showed.** A menu with the same SQL and other keys got a row of the wrong shape. Found by a tester of the clients (a model).

**Cause.** Patches were matched by text and parameters.

**Fix.** They are matched by the rows' shape too.

**Cost.** None.

**Test.** "a patch spares a select…" in `clients/js/test/mutate.test.tsx`.
