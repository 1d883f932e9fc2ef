# A refused write stayed in a total

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** Two writes each added 1 while their screen was closed. The first was refused, and the second's answer was lost. The total then showed 2.

**Cause.** The rows that the second patch had met held the first guess. Only a screen that was open at the refusal took it out.

**Fix.** `Results.finishPatches` mends what later patches met, for every query, with the function that open screens use.

**Weighed.** Computing `before` anew from the node's rows of that time loses an earlier write that has arrived since.

**Cost.** None.

**Test.** `clients/js/test/outbox-guesses.test.ts` compares two tabs' screens with the node's rows and the listed writes in order, while screens close, tabs die, answers are lost, and writes are refused, discarded and adopted.
