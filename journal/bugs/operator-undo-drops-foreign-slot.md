# Nodes and `setup --undo` drop the application's slots

**Found by** a tester of the operator's tools, with slots named `fanlight_audit` and `fanlight_audit_2027`.

**Cause.** The undo took any slot with the prefix. Nodes took any idle one of the form for what a rename had left.

**Fix.** The schema notes how the nodes' slots are named, under each name that the database has had. One condition, `own-slot.sql`, decides for nodes, standbys, the undo and the upgrade from 4179e33, which had the same mistake.
A first fix noted the application's slots at the first setup instead, and so missed later ones.

**Cost.** An earlier release and a dropped schema have no notes. If no slot has the present name then, the setup takes all of the form for Fanlight's, since a renamed database's would otherwise keep log.
Under a database's name that is not plain, any eight hexadecimal digits count as its hash.

**Tests.** `TestTheApplicationsSlotsOutlastNodesAndAnUndo`, `TestARenameLeavesNoSlotBehind`. Two tests of the undo made slots under names that no node would give, and now use the database's.
