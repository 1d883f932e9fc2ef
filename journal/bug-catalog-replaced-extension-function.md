# A replaced function of an extension was answered as shipped

**Found** by a tester. A policy let a row through.

**Cause.** Membership alone chose the nodes' own code.

**Fix.** `catalog.Decode` compares each member's definition with `shipped.txt`. One that differs is refused, as are the operators, casts, orders and shipped functions that call it.

**Test.** `TestWhatRestsOnAnAlteredFunctionOfAnExtensionIsRefused`.

**Left.** In a version that was not recorded, a function also counts if the installing transaction wrote it last. Replaced input and output functions, and those behind `citext`'s casts, are not refused.
