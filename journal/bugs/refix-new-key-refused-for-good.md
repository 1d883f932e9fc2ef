# A backdated token of a new key was refused for good

**Found by** a tester (a model) of the fixes. It is in no release.

**Cause.** [An earlier fix](clients-withdrawn-key-locks-clients-out.md), whose file tells how.

**Fix.** The latest fetch must have been for its key.

**Test.** `TestEachBearerOfAWithdrawnKeyHearsSoAtOnce`. Its second withdrawn key went, since that now needs a fetch of its own.
