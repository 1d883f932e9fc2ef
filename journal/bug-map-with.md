# Two hooks got the values of one `mapWith`

**How it showed.** Two components selected one expression with Drizzle, each with `mapWith(v => v * rate)` and its own rate. Both showed the first one's value. Found by a tester (a model) of the clients.

**Cause.** Queries shared a subscription, and its rows, if their functions had the same text. A function's identity cannot tell them apart, since each render makes a new one.

**Fix.** A row remembers its values and the functions that made it. A hook makes its rows again if its functions give something else, printed as JSON with the members of a `Set` or `Map`.
The former function runs before and after the new one. Without that, one that read the clock made a new result at each render, and an effect on the rows looped.

**Cost.** With a function that is written inside the component, each render converts all rows two or three times. Values that print alike or not at all, as functions do, count as the same. The client's messages for a broken protocol are shorter, to keep it under 15 kB.

**Test.** In `react.test.tsx`, "each hook converts its rows with its own mapWith, and keeps them while that gives the same".
