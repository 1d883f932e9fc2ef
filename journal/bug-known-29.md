# Hidden rows decide some verdicts on limits

**Found by** a review of the documents, by models. **It is open.** No fix was built: each below was weighed from the code.

**How it shows.** Plans compete by what they really cost, and hidden rows are part of that. A join of the same 200 visible rows was charged 193,132 bytes alone, and 451,241 among 60,000 hidden ones,
where another plan won. A user who tunes a second query to the limit can tell which did.

| verdict | fix | why not |
|---|---|---|
| the user's memory | Choose the plan by visible rows alone. | A small tenant of a large table would get the plan that reads all other tenants' rows, and then `53000`. |
| | Charge for the plan that holds least, whichever runs. | To know that, each plan must run to its end, also the one that lost because it reads millions of hidden rows. And so again as the window grows. |
| the time of a search | Use no sketches under a policy. | By [the measured times](search-sketches.md), a search of a few million rows would then get `54000`, where it is answered today. |
| `53000` | Leave a policy's cells out of the node's count. | They are real memory, so the node would die instead. |

What the first tells is that a range has many hidden rows, which a clock tells too, on PostgreSQL as well.

**Test.** `TestHiddenRowsDoNotMoveWhatAUserIsCharged` is expected to fail.
