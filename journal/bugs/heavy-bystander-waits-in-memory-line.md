# A large edit waited behind another commit's crowd

**Found by** a tester at the brief's sizes (a model).

**How it showed.** While 1,500 users took 25 s over a wide commit, an edit that added 100 KB to another user's result waited 17 s.

**Cause.** Work past `CostlyBytes` joins one line, oldest first. Only work of another kind may pass, and a commit's work had none.

**Fix.** A commit's work has its position as its kind. A kind now passes while it has at most an eighth of the line, where only its first did, so a document with several readers passes too. The tester's script now has no delay.

**Cost.** None was seen: the wide commit took 27 s. Those that pass keep their order, so the line still holds at most twice its room.

**Tests.** `TestALargeEditPassesAnotherCommitsCrowdInTheLineForMemory` and `TestWorkOfARareKindPassesAFullLine`.
