# Malformed intervals were read otherwise on PostgreSQL 15

**Found by** a tester (a model), who noted two and no more. A generated test then found about 4,600 in 150,000 texts on 15, and none on 18.

**How it showed.** `'12 at'` and `'1.5 mm'` were read, where 15 gives `22007`. `'S m 1'` gave `22007`, where 15 gives a second.

**Cause.** Fanlight reads intervals as 17 and later do. Older releases pass over a unit without a number, and do not know the words of dates. A pattern refused some of those texts, but only once Fanlight's own reading had failed.

**Fix.** Before 17, a text with such a word is refused with `0A000`, whatever Fanlight would make of it. The fields themselves are looked at, and the pattern is gone. Well-formed texts, and those with an unknown word, are as before.

**Test.** `TestMalformedIntervalsAreReadAsTheReleaseReadsThem`. It ran on 15 and 18, and no server of 16 was at hand.
