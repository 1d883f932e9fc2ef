# Hooks got wrong values from Drizzle's `mapWith`

**How it showed.** Testers (models) of the clients found these:

- Two components selected one expression, each with `mapWith(v => v * rate)` and its own rate. Both showed the first one's value.
- After a first fix, `mapWith(v => v.reverse())` gave the list unreversed, since it ran twice on one array.
- `mapWith(id => users.find(…).name)` ended a hook for good when one commit added a user and a row of theirs.

**Cause.** Queries shared a subscription, and its rows, if their functions had the same text. A function's identity cannot tell them apart, since each render makes a new one. The subscription converted every row with the render that had opened it.

**Fix.** For a select with an expression, hooks share only the text, and each makes its own rows. Every run of a conversion gets a value that is parsed anew. One that throws fails only its hook, for as long as it does.
A hook takes a later render's functions if one gives something else. `differs.ts` compares the values member by member.
The former function runs before and after the new one. Without that, one that read the clock made a new result at each render, and an effect on the rows looped.

**Cost.** Each hook converts and holds its own rows of such a select. With a function that is written inside the component, each render parses and converts its column two or three times. Some of the client's messages are shorter, to keep it under 15 kB.

**Values that cannot be compared.** The first comparison printed both values as JSON, so closures, private fields, symbols and cycles all looked alike, and the page kept an outdated value.
That stayed open because JavaScript cannot compare what two functions close over: a hook must keep the former or take every render's, and the latter had looped. But only one of the two is wrong in silence.
So a new function or instance of a class now counts as different, and plain data, Dates, Sets, Maps and instances that exist already are compared. A random part no longer hides a change beside it.
A stable wrapper that calls the latest function was rejected, since it leaves memoized children with the old values.

**Instances of a class.** Counting each as different made an everyday use loop: an inline `mapWith` that makes a `Decimal`, with an effect on the rows that sets state. And a subclass of `Date` was compared only by its time, so it kept an outdated field. Found by a tester (a model).

| option | why not, or why |
|---|---|
| Compare `toString` or `toJSON` | A private field need not show in either. |
| Keep the rows once a loop is seen | The state that the effect sets may be just what the function reads. |
| Compare the properties, unless a class's text shows signs of private state | Built first. A class that files its instances elsewhere, as by `register(this)`, passed for public and kept outdated values. No reading of a text can rule that out. |
| Compare only classes that are known to show all their state | Chosen. |

Known are `Date` and the client's own with microseconds, `Set`, `Map`, `URL`, `RegExp`, typed arrays, `Buffer`, Temporal's, and those with the marks of decimal.js, big.js, bignumber.js or Day.js. A subclass of one is not.
With the four real libraries, equal values kept their rows and other values were noticed. Temporal was not tried.

**A change of class threw in the render,** as from an array to a `Set`: the two prototypes were compared member by member, which called `size` on one. Classes are now compared by identity, and a value whose getter throws counts as different. Found by a tester (a model), and tested in `differs.test.ts`.

**What remains.** An inline function that makes functions or instances of any other class gives new rows at each render, and an effect on them that sets state loops, which React reports. `useCallback` or a function outside the component ends both.
Known values count as data, so what a program attaches to one by its identity, as in a `WeakMap`, is not compared.

**Test.** In `react.test.tsx`, those with `mapWith` in their names, and "each hook has its own values that have no JSON form, and keeps a row that has not changed".
