# Hooks got wrong values from Drizzle's `mapWith`

**How it showed.** Testers (models) of the clients found these:

- Two components selected one expression, each with `mapWith(v => v * rate)` and its own rate. Both showed the first one's value.
- After a first fix, `mapWith(v => v.reverse())` gave the list unreversed, since it ran twice on one array.
- `mapWith(id => users.find(…).name)` ended a hook for good when one commit added a user and a row of theirs.

**Cause.** Queries shared a subscription, and its rows, if their functions had the same text. A function's identity cannot tell them apart, since each render makes a new one. The subscription converted every row with the render that had opened it.

**Fix.** For a select with an expression, hooks share only the text, and each makes its own rows. Every run of a conversion gets a value that is parsed anew. One that throws fails only its hook, for as long as it does.
A hook takes a later render's functions if one gives something else, printed as JSON with the members of a `Set` or `Map` and the text of what is no object.
The former function runs before and after the new one. Without that, one that read the clock made a new result at each render, and an effect on the rows looped.

**Cost.** Each hook converts and holds its own rows of such a select. With a function that is written inside the component, each render parses and converts its column two or three times. Some of the client's messages are shorter, to keep it under 15 kB.

**Open.** A hook keeps its former function if a later render's gives values that print alike or not at all, as closures and private fields do. No fix is possible: JavaScript cannot compare what two functions close over,
so a hook must either keep the former or take every render's, and that is what looped. A stable wrapper that calls the latest function would leave memoized children with the old values.

**Test.** In `react.test.tsx`, those with `mapWith` in their names, and "each hook has its own values that have no JSON form, and keeps a row that has not changed". "known bug map-with" is expected to fail.
