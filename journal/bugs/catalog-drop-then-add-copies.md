# Dropping a column and then adding another had the table copied

**Found** by a tester. One unread column was dropped, and another added just after the look. 18 of 24 readers got the reset `copy`.

**Cause.** The second look forgot the first one's list of dropped names, so the decoder could not tell which columns a row's fields were.

**Fix.** Joining the two lists needs proof that no other column had such a name for a moment. So each look now proves its names for the whole doubt, from dead rows: a column that had another name has one too many under its number,
and a name that another had has one too many itself. A dropped column's own dead row may be cleared at any time, which had stopped an earlier attempt. It now counts only while a slot surely keeps it.
The decoder places those columns by name, and the rest by their number.

A migration that committed during the look at the last one also made the count of updates unknown, which reset all readers. The count now goes on to the latest version, and leaves out one.

**Cost.** A look at changed columns makes one more query, and two scans of an index for each column.

**Found on the way,** by reading: before version 18, a stored generated column could lose its expression, be logged, and be dropped beside a new one. Each later field then went to the wrong column. Such a table is now copied.

**Tests.** `TestTheDecoderGetsOnlyNamesThatOneColumnHasHad`, `TestARowIsPlacedRightlyOrNotAtAll`, `TestAMigrationDuringALookIsLeftToTheNext` and `TestAGeneratedColumnThatIsSentJustBeforeItGoesTakesNoOthersPlace`.
