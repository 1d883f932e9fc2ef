# Without a superuser, or beside another slot, nothing capped the slot

**How it showed.** The setup only warned, so the log could fill the disk while all nodes were down.

**Cause.** It may set `max_slot_wal_keep_size` only as a superuser, and the setting would also cut others' slots.

**Fix.** `fanlight setup` fails before it makes anything, and names the setting, unless it is given `--uncapped-slot`. Nodes never refuse for this, or
a lost slot would become an outage. The reader looks at the setting every 10 s. If it is lost later, `status` and the alert `FanlightSlotUncapped` say so,
unless the setup went on without it.

**Cost.** Such a server needs the setting or the flag.

**Test.** `TestASlotThatCannotBeCappedStopsTheSetup`, `TestALostCapIsReportedUnlessTheSetupAcceptedIt`, `TestAnUncappedSlotIsAProblem`.
