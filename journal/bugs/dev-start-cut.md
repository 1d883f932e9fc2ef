# `dev --dir` never started again after its first start was cut short

**How it showed.** After a power cut, each start failed on an empty `secrets.json`. After Ctrl-C while the demo was seeded, each failed on tables that were half there. Found by a tester (a model) of the operator's tools.

**Cause.** That file was not synced, and the demo was loaded statement by statement.

**Fix.** The file is written synchronously, and an empty one counts as none. The demo is loaded in one transaction. The benchmark's large sizes are loaded as before.

**Cost.** One more sync at a first start.

**Test.** `TestSecretsThatAPowerCutLeftEmptyAreMadeAgain`, and `TestAWholeLoadThatIsCutShortLeavesNothingInTheWay`.
