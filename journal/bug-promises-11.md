# promises-11: fault tests and promises were loosened after 4179e33

**Open in the tests.** No attempt was made, for lack of time.

**How it shows.** The checker's `MayReset` sees a query and a reason, and no position. So one change of the catalog excuses any number of resets at any time, and one restart of PostgreSQL excuses them for all of `TestAMixOfFaults`. That is how promises-2 went unseen.

**What is done.** The exceptions that fixes made untrue have left the docs, and those that remain are among the README's known issues. The fence's own tests require that a grave resets once.

**What is left.** A reset must be allowed only for a query that depends on a change, and only in that change's span.
