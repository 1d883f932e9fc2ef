# A view's cast in a join's key quotes a hidden row

**Found by** a tester (a model) of the planner's fixes. Earlier releases have it too. **It is open.**

**How it shows.** `22P02` quotes a hidden value, where PostgreSQL gives no rows.

| the view | cause, by reading |
|---|---|
| `docs LEFT JOIN blocks … LEFT JOIN kinds ON kinds.id = val::int WHERE blocks.org IS NULL` | `mayQuoteWithheld` exempts join keys, and that join does not wait for the condition that hides the row. |
| `docs CROSS JOIN admins, generate_series(1, val::int) WHERE who = auth.uid()` | A lateral item waits only for those that an equality of columns links. |

**To try.** Have an item that can fail on a withheld column wait for all earlier items and their conditions.

**Test.** Its script in `e2e/open`.
