# Errors told of rows behind a barrier view or a definer's function

**How it showed.** (a) `card > $1 AND name = current_user::text::int::text` failed only if a withheld card was above the guess. (b) A caller's condition spared a row its function's guard, so `42501` came or not by the withheld value. (c) `n > 1` over `SELECT DISTINCT amount::int … WHERE who NOT IN (…)` quoted a withheld amount.

**Cause.** (a) A value without a literal was taken for the catalog's, and so for safe. (b) A definer's function had only a barrier, which harmless conditions pass. (c) The body's own cast was put into a condition that had already passed.

**Fix.** (a) Such a value is computed before any row behind the barrier is read, so its error says nothing. Keeping the equality outside instead would have cost `owner = auth.uid()` its probe. (b) No condition enters a definer's function whose body may fail. (c) A condition on a column that stands for a fallible expression stays outside. An argument such as `md5(now()::text)::date` was also taken to be unable to fail, and is now computed before the body. Shared totals ran any expression on the rows that a barrier view withholds by a claim, and now take only harmless ones there.

**Cost.** A definer's function that may fail computes all its rows, as in PostgreSQL. A value that fails now does so even if the view has no rows.

**Test.** `TestFailingValueTellsNothingOfWithheldRows`, `TestConditionPullsNoCastAheadOfBarrier`, `TestFailingTimeTellsNothingOfAFunctionsRows`, `TestOnlyHarmlessExpressionsRunOnWithheldRows`, `TestUnseenRowsLeaveNoTrace`.
