# promises-11: fault tests and promises were loosened after 4179e33

**Found by** a review of 5b3f869, by models.

**How it showed.** The checker's rule for resets saw a query and a reason, and no position. So one change of the catalog excused any number of resets at any time, and one restart of PostgreSQL excused them for all of `TestAMixOfFaults`. That is how promises-2 went unseen.

**Fix.** A test notes each cause with its reason, its table and the positions around it, and `checker.Tab` lets it reset each subscription once. The checker, the viewers, the witnesses and the wide test all use that. A reset before the cause fails, and so does one of a subscription that had a result after it. No rule uses a clock.

A new reader may start before a reset that the old one gave, and doubt the same change. So the tests watch the lease's term and the slot, and a takeover explains one repeat of a reset that the slot had not passed. The known issues are allowed by name: `Lingers` for the graves that promises-2 lists, `restart` for promises-8, and under an owner's login one `roles` for each outage or takeover for upstream-6.

Five ways to forbid a table were allowed to reset everyone, and never did. They no longer may.

**What stays wide.** A copy has no upper position, since the reader may put it off. The benchmark's audit knows no causes, and excuses the steps before any reset or error of class 42.

**Test.** `TestEachResetNeedsACauseOfItsOwn`, `TestPlantedFaultsAreFound` and `TestPlantedLeaksAndGapsAreFound`.
