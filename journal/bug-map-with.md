# Two hooks got the values of one `mapWith`

**How it showed.** Two components selected one expression with Drizzle, each with `mapWith(v => v * rate)` and its own rate. Both showed the first one's value. Found by a tester (a model) of the clients.

**Cause.** Queries shared a subscription, and its rows, if their functions had the same text. A function's identity cannot tell them apart, since each render makes a new one.

**Fix.** A row remembers its values, and each hook makes its own row of them, once. It takes a later render's functions if they give something else, printed as JSON with the members of a `Set` or `Map`.
The former function runs before and after the new one. Without that, one that read the clock made a new result at each render, and an effect on the rows looped.

**Cost.** Each hook converts and holds its own rows of a select that has an expression. With a function that is written inside the component, each render converts all rows two or three times. The client's messages for a broken protocol are shorter, to keep it under 15 kB.

**Open.** A hook keeps its former function if a later render's gives values that print alike or not at all, as functions and private fields do. JavaScript cannot compare what two functions close over,
and taking every render's function is what looped.

**Test.** In `react.test.tsx`, "each hook converts its rows with its own mapWith, and keeps them while that gives the same" and "each hook has its own values that have no JSON form, and keeps a row that has not changed". "known bug map-with" is expected to fail.
