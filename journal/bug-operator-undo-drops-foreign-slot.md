# Nodes and `setup --undo` drop the application's slots

**Found by** a tester of the operator's tools, with slots named `fanlight_audit` and `fanlight_audit_2027`.

**Cause.** The undo took any slot with the prefix. Nodes took any idle one of the form for what a rename had left.

**Fix.** The undo asks for the whole form. The first setup notes the slots that are there, and nobody drops those. It costs nothing.

**What remains.** A later slot of that very form looks like a renamed database's, so the guide reserves it. Sparing those too would leave a slot that keeps log whenever a rename comes with a restore or an upgrade.

**Test.** `TestTheApplicationsSlotsOutlastNodesAndAnUndo`.
