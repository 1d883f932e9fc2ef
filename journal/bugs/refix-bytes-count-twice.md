# A result of 16 MB of `bytea` was refused

**Found by** the outside check of [edge-5](edge-5.md), run after the round's first fixes.

**How it showed.** "At 300 kB/s nothing arrived", every time. The subscription had got `54000`, which the check does not print.

**Cause.** [The fix of nested rows](gate-nested-rows-kill-node.md) held a result's text against the limit, and `bytea` doubles in print.

**Fix.** `countedSize` goes by the stored size, as the released versions do, unless the text is over four times that.

**Cost.** A result can print as 64 MiB. The gateway's budgets count the text, as before.

**Wrong guesses.** The slow link was blamed, and then compression, which had been turned off. The two rates of the check also differ in the size of their results.

**Test.** `TestAResultOfBytesIsNotMeasuredByItsHexDigits`.
