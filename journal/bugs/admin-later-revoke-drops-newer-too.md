# A plain revocation lifted a ban

**How it showed.** A tester (a model) of the operator's tools found it. A node that had missed `--newer-too` was given a plain `revoke` of the same claim. Once the nodes met, all took the user's new tokens.

**Cause.** The later entry won whole, and kept the ban only if its own node knew of it.

**Fix.** An entry dates the last revocation, ban and undo apart, and each merges by its maximum. The same mistake ran the other way: a node that had missed an undo brought the ban back. And a word from a clock that is behind could lose to an undo that its node had missed. Peers now answer with their entry, and the word is dated again if that contradicts it.

**Cost.** Entries may have the fields `banned_at` and `undone_at`.

**Test.** `TestOnlyALaterUndoLiftsABan` and `TestAWordOverrulesOneThatTheNodeHasMissed`.
