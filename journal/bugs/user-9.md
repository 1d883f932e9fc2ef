# A renamed database kept its old slot

**How it showed.** After `ALTER DATABASE shop RENAME TO store`, `fanlight_shop_1` stayed beside `fanlight_store_2` and kept log.

**Cause.** Only slots with the present name's prefix were dropped.

**Fix.** The reader also drops this database's idle `pgoutput` slots that are named as a cluster's.

**Test.** `TestARenameLeavesNoSlotBehind`.
