# A replaced function of an extension was answered as shipped

**Found** by a tester. A policy let a row through.

**Cause.** Membership alone chose the nodes' own code.

**Fix.** `catalog.Decode` compares each member's definition with `shipped.txt`. One that differs is refused, as are the operators, casts, orders and shipped functions that call it.

**Test.** `TestWhatRestsOnAnAlteredFunctionOfAnExtensionIsRefused`.

**Left.** In a version that was not recorded, a function also counts if the installing transaction wrote it last.

**Functions that no query names** were missed by the first fix: a type's input, output, modifier and subscript functions, and those behind `citext`'s casts. The fence now finds them by OID, and counts their type or cast as edited.
A table that may hold such a type is not followed, since the log has the output function's text, and is copied again once the function is restored. `fanlight check` does not see this, as it does not see edited built-ins.
`TestWhatRestsOnAnAlteredFunctionOfATypeIsRefused` shows it.
