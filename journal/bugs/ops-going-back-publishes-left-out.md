# The setup of 0.2.0 publishes what a later one left out

**Found by** a tester of the operator's tools, who ran the old setup after the new one. It exited with 0, and a subscriber got a left-out card number.

**Cause.** The new setup moves the options into records. The old one put back functions that read the old, empty lists.

**Fix.** The old script is one transaction, and drops the view `fanlight.settings`. A view that depends on that one makes it fail, and its name, which the error quotes, says what to do. From now on the schema has an edition, and a setup refuses a later one.
Keeping the old lists current was considered, and would miss renamed tables.

**Cost.** The way back takes `setup --undo`, and so a new copy.

**Test.** `TestAnUpgradeInTheWrongOrderStopsAndChangesNothing`.
