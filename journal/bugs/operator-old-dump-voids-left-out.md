# A dump from under 4179e33, restored with `--create`, voids the options

**Found by** a tester of the operator's tools. After the guide's steps a left-out table was served, though the node's disk and the role's comment had the options.

**Cause.** The setup first removes what that release installed. It then found nothing of Fanlight's, and noted itself as a first setup, which voids all that is remembered.

**Fix.** The removal says that there was a setup, so this one counts as an upgrade, as it does from the later releases.

**Cost.** None was found.

**Test.** `TestOptionsOutlastADumpOfTheReleaseWithEventTriggers`.
