# A listed former primary keeps its slot

**Found by** a tester of the operator's tools. `status` said that all was well.

**Cause.** A slot with the stream's own name was spared, in case a tool for failovers keeps it.

**Fix.** One that has not passed the start of the present timeline is dropped. If that cannot be asked, `status` names the slot.

**Cost.** A tool's copy that has not moved since the promotion is dropped once.

**Test.** `TestAFormerPrimarysSlotIsToldFromACopyByItsPosition`.
