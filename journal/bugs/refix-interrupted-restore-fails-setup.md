# After an interrupted restore, the setup fails with 42P10

**Found by** a tester of restores. A `--clean` restore stopped while it loaded data. Nodes stayed stale, and the setup named no remedy.

**Cause.** A restore makes the control table's key late. The setup found the table, and so did not make the key, which its first insert needs.

**Fix.** The setup adds a missing key. Beside a restore that is still at work it refuses by name, since that would fail to add its own.
Nodes do not add it: the application's tables have neither their keys nor their policies at that point, so stale is right until an operator has looked.

**Looked for elsewhere.** I cut a plain dump short at about 110 of its 460 statements, and ran the setup after each. It completed the schema, with its options, except among the drops and creations of functions,
while `mark_restart_point` is missing. There it says that the schema is not its own, and to drop it, which is the remedy.

**Not fixed.** `status` said "0 KiB of log unconfirmed" meanwhile, since no node was reading.

**Test.** `TestASetupCompletesWhatARestoreHasLeftUnfinished`.
