# Sending a checkpoint took all open files

**Found** by a tester of unusual machines. With 1,331 files and a limit of 1,024, the node served no new client, and its peer never joined.

**Cause.** Each file was opened first, so that a merge could remove it.

**Fix.** A transfer holds names, puts their removal off, and opens one at a time.

**Cost.** None.

**Test.** `TestATransferOpensOneFileAtATime`.
