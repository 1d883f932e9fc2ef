# After the owner restored a dump, no login could run or undo the setup

**How it showed.** A tester (a model) of the operator's tools found it. A superuser had run the setup, and the database's owner restored a dump with `--no-owner`. The superuser was sent to the owner, who may not replicate, and whose `--undo` failed at `DROP ROLE`.

**Cause.** A superuser must not run what another role's schema holds, and undoing took the role's removal for granted.

**Fix.** Undoing leaves a role that its login may not drop, with a warning. The superuser's refusal names that step, after which its setup works.

**Cost.** None.

**Test.** `TestAnOwnerUndoesTheSetupInADumpThatItRestored`.
