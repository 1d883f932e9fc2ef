# Unmounted hooks took the subscriptions of those on show

**How it showed.** A virtual list of 30 rows, each with a hook, was dragged for a second. All 30 visible rows then had `54000` for good, though the connection held nothing else by then. Found by a tester (a model) of the clients.

**Cause.** A subscription outlives its last component by a second, and counts towards the node's limits meanwhile.

**Fix.** If a query that was asked beside such subscriptions gets `54000` as its answer, they are all closed, and it is asked once more. That holds for any limit, whatever the node's flags.

**Cost.** A query that passes a limit by itself may be asked twice, so its error can take twice as long. For the size, see `bug-old-error.md`.

**Test.** "a query that passes a limit beside unmounted ones takes their place, once" in `clients/js/test/react.test.tsx`.
