# Under REPEATABLE READ, a delete from a table without a key could fail at its commit

**Found by** running `TestConstraintsHoldUnderRaces` some hundred times on busy cores.

**How it showed.** One commit failed with "an update or a delete names a row that does not exist", and was rolled back. PostgreSQL gives `40001` at the statement.

**Cause,** by reading. A commit notes its rows just after it is visible. An insert into a table without a key holds no lock, so a later delete of an equal row could note it first.
The insert then put its earlier position in that place, and a snapshot between the two missed the delete.

**Fix.** The latest position stands.

**Test.** `TestACommitThatIsRecordedLateHidesNoLaterOne`. The race is too rare for repeated runs to show that this was its only cause.
