# One anonymous visitor stalled the others

**How it showed.** Eight visitors waited 7 s for a step while a ninth subscribed to costly queries.

**Cause.** Up to 64 connections of one context share a scope, which one goroutine drives under one bound on memory.

**Fix.** A visitor's own windows may take 100 ms and a 128th of `--max-user-mib` to open in a shared scope. Past that the work is abandoned, and the visitor moves to a scope of those who asked for exactly the same queries. All move so after a commit that took their scope 250 ms. A scope for each visitor would multiply a public page's cost by 64.

**Cost.** A move computes the visitor's windows again, so the third is to a scope of its own, for good. Visitors with a costly query in common share it only if their other queries are the same too.

**What remains.** A query that is cheap to open and costly at a commit holds up its scope for that one commit, and can again from a new connection.

**Test.** `engine`'s `TestAVisitorsCostlyQueryRunsApartFromStrangers` and `TestVisitorsPartAfterACostlyCommit`.

`TestAVisitorsFirstCostlyCommitHoldsUpNoStranger` shows what remains, and is expected to fail.

**A move could take a subscribe past the refresh before it,** so that a visitor who had signed in got a first result as a visitor. A move now leaves subscribes alone while a refresh waits: `TestAMoveTakesNoSubscribePastARefresh`.
