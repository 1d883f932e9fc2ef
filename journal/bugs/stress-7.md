# One anonymous visitor stalled the others

**Found by** a review of 5b3f869, by models.

**How it showed.** Eight visitors waited 7 s for a step while a ninth subscribed to costly queries.

**Cause.** Up to 64 connections of one context share a scope, which one goroutine drives under one bound on memory.

**Fix.** A visitor's own windows may take 100 ms and a 128th of `--max-user-mib` to open in a shared scope. Past that the work is abandoned, and the visitor moves to a scope of those who asked for exactly the same queries. A commit that takes a scope of strangers over 250 ms is abandoned too. All move from the position before it, and each applies it on the way. A scope for each visitor would multiply a public page's cost by 64.

A migration takes windows away before their successors' cost is known. So a scope of strangers first notes what each has. Once the migration has had 250 ms of work, each visitor's new windows get 4 ms more. One who needs more goes back to what it had and moves, and the others carry on. With 250 ms for each window, a tester (a model) held a stranger up for 3.3 s with 40 queries, and for 6.7 s with 15 visitors. One run of that script now gave 0.3 and 0.8 s. Moving all of them before each migration was rejected, since every public page would pay for it.

**Cost.** A move computes the visitor's windows again, so the third is to a scope of its own, for good. Visitors with a costly query in common share it only if their other queries are the same too.

Strangers still wait those 250 ms, and then for their own windows. At a migration they also wait for each costly visitor's 4 ms, and until its window next looks at the clock. Visitors of modest cost may then move too, if they are many. A connection that is amid a refresh at that moment is told to resume.

**Test.** `engine`'s `TestAVisitorsCostlyQueryRunsApartFromStrangers`, `TestVisitorsPartAfterACostlyCommit`, `TestAVisitorsFirstCostlyCommitHoldsUpNoStranger`, `TestAVisitorsCostlyMigrationHoldsUpNoStranger`, `TestAVisitorsManyQueriesShareOneAllowanceAtAMigration` and `TestACostlyVisitorThatIsAmidACommandAtAMigrationIsToldToResume`.

**A move could take a subscribe past the refresh before it,** so that a visitor who had signed in got a first result as a visitor. A move now leaves subscribes alone while a refresh waits: `TestAMoveTakesNoSubscribePastARefresh`.
