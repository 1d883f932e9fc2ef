# A stream's position went back at a resume

**Found by** a tester of the core, with the recorder (a model).

**How it showed.** With seed 490141697, a stream of edits was told 0/1C539EE0, and after its resume on another node 0/1C52D968. The rows were right.

**Cause.** Progress came every 400 ms, but an ID only every 900. So the last ID could be from before the last position, and a node that was a little behind began there.

**Fix.** Progress has an ID whenever its position is new. Repeating the ID's position would have cost no bytes, but a caller that waits for its write's position would wait twice as long.

**Cost.** Up to 2.5 IDs a second for a quiet stream, in place of 1.1.

**Test.** `TestEachPositionThatACallerIsToldIsInItsLastID`.
