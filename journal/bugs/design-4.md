# One user's refreshes kept every newcomer waiting

**How it showed.** 60 connections of one user refreshed their tokens in a loop. Another user's first result did not come in 30 s.

**Cause.** Turns went strictly by priority, and only the last had a share. Each refresh made a new runner, which began afresh above new subscriptions.

**Fix.** Resumes, new subscriptions and long work each go first at one turn in eight. The time worked is kept by user, in a table by hash, and a user who is 100 ms over a quarter of a core has the last priority.
A new scope learns its user from its first command, so its first 2 ms are not demoted. Visitors without a `sub` have no such account, or all would sink with one.

**Cost.** While the cores are full, live work can lose three turns in eight, where it lost one.

**Tests.** `TestEveryPriorityGetsAShareOfTheTurns`, `TestAUsersRepeatedWorkSinksToTheLastPriority`.
