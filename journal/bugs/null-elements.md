# A NULL in an array of Drizzle's read as 0, or ended the subscription

**How it showed.** `'{NULL,2027-01-02}'` under `date().array()` ended a subscription with a TypeError. Under `numeric({ mode: "number" }).array()` the NULL was `0`. Found by a tester (a model) of the clients.

**Cause.** Drizzle gives each element to its column's conversion, with no check for NULL. Through `pg` these types come as text, and it makes `"NULL"` or `NaN` of the element.

**Fix.** The array that Drizzle gets has a `map` that leaves NULLs, at any depth, in selects and in the top rows of relational queries. Rows under `with` come as JSON, and are converted as through `pg`.

**Cost.** The value is `null`, which is right, and not what Drizzle gives through `pg`. For the size, see `bug-old-error.md`.

**Test.** "a NULL in one of Drizzle's arrays stays null" in `clients/js/test/cluster/orm.test.ts`.
