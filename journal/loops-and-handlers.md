# PL/pgSQL's loops and EXCEPTION blocks

Topic: SQL and plans

## The problem

A body becomes [one expression](function-bodies.md), so that its subqueries can supply a scan's keys. Loops and handlers have no place in a `CASE`. An interpreter would
have made every helper with `EXCEPTION WHEN OTHERS THEN RETURN false` opaque, and that is the commonest form of them.

## Handlers

PostgreSQL does not roll back variables, so a handler must know which statement failed. Each statement that may fail is therefore tried by itself:
`CASE WHEN its error is handled THEN handler ELSE the rest END`. The rest is unchanged, and still gives probes. Those are guarded, since a probe must not raise an error that would have been caught.

A cell that fails is closed, and nothing then says when it would succeed. Catching its error would have left the answer stale.

| option | verdict |
|---|---|
| Carry errors as rows through every operator | Exact and cheap, and doubles each operator. Not built. |
| Refuse a handler around a subquery that may fail | A cast of a claim may fail, so nearly all would be refused. |
| **Watch the failed subquery's tables whole, and try again** | Chosen. It is dear only while something fails. |

An error in a cell that is already live still rebuilds the user's windows, and the attempt then catches it at the start. We had assumed that such an error always reached
the top. A probe's guard could already swallow it, so it now sticks to the pass.

## Loops

| option | verdict |
|---|---|
| Unroll | Only for constant ranges. |
| A recursion with a row for each round | It keeps a cell for each round, also of a loop that reads no table. |
| **An expression that repeats a `Let`** | Chosen. Its subqueries are ordinary cells, so running it again reads nothing. |

Two kinds of loop do better than that. One whose rounds are independent becomes a join or an `EXISTS`. One that [climbs a tree](recursion.md) becomes a recursion.

## Wrong guesses

- A function's result is converted after its blocks have ended, so no handler catches that.
- A loop that read no row of its subplan was computed ahead, like any argument. Two nested loops in a `CASE` arm that was never taken then ran until the test timed out.
- Copying a loop into each place that reads its variables passed the planner's budget with two levels and two handlers. Inner loops, and those that read a row, are now computed once.
- The parser's output has no block's variables, and drops the variable of `RETURN NEXT r`. Both come from the tokens.
- PostgreSQL itself is not steady: `owner = me()` with a NULL owner and a bad claim was caught on the first call in a statement, and gave NULL once an earlier call had failed. We give the first answer.
- Our messages are not PostgreSQL's word for word, so `SQLERRM` in a result is refused, once a query gets there.

## What a tester found

A tester (a model) drew helper functions from grammars of policies, and compared about 8,000 with PostgreSQL 18. Two faults showed rows that PostgreSQL hides:

- **A `FOR` that climbs took the wrong way out.** The climb tests its goal first, so running out of rounds was no longer the last case, and was tested by a number that the state never has.
  That needs another exit before the goal, with another result than the end has. Four of 2,040 functions differed.
- **A handler saw the old `FOUND`.** PostgreSQL sets it once the query of a `SELECT INTO` has run, before `STRICT` and the conversions. Only a failure of the query itself leaves it alone. Four of 1,260 differed.

After the fixes, 1,140 climbs, 1,320 bodies with handlers and 1,200 recursive walks agreed. `loops.sql` and `exceptions.sql` among the planner's answers have the cases.

## Rare cases, as of 0.4.0

- While a handler catches the error of a subquery, every change to that subquery's tables runs it again. A handler may catch the absence of an object only if the body spells its name plainly.
