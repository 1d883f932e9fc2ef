# The stand-in ignored `--leave-out`

**Found by** a tester (a model) of the operator's tools.

**How it showed.** `setup --leave-out` said that the stand-in was ready, and the table was still served and on the nodes' disks.

**Cause.** The stand-in needs no setup, so the command returned before it used the list.

**Fix.** The setup refuses the flag by name there. The stand-in has no publications, and its log carries every table.

**Cost.** A script that gives the flag to both kinds of database must drop it for the stand-in.

**Test.** `TestTheStandInRefusesToLeaveTablesOut`.
