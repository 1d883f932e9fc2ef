# A query's expressions ran on a child that was hidden with its parent

**How it showed.** One commit makes a task private and adds a note to it. A user who had joined the two ran an expression that is costly only if the note's amount passes a guess.
The step took 989 ms if it did, and under 1 ms if not. No row or error was sent, but a clock could read any value of the note. No release has this.

**Cause.** A [voucher](../vouchers.md) stands for the child's policy only while its parent is visible. A join refreshed its right cells before it pulled its left side, so the task still vouched.

**Fix.** A join pulls its left side first. A row that goes is taken back with the right rows that it had, and a cell that has lost all its left rows is closed without a refresh. So no operator further up meets such a pair either.

**Cost.** If a commit changes both sides of a group, its left rows are looked up once more.

**Test.** `TestAChildThatComesAsItsParentGoesIsNotComputedOn` and `TestALeftRowGoesWithTheRightRowsThatItHad`.
