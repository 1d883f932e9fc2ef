# A query of 156 bytes printed as 6 GB

**How it showed.** `ROW()` nested 22 deep on 500 rows took a node of 1 GiB past 2 GiB. Found by a tester of the gateway (a model).

**Cause.** The limit on a result, and the encoder's choice of what to print at once, went by the stored size of cells. Each level of nesting doubles the quotes in the text. A `bytea`, a numeric's zeros and a column that is shown many times were undercounted too.

**Fix.** `Row.TextSize` and the quicker `TextBound` give the size of the text without printing it. The window, the encoder and the check for congestion use them. A connection also counts for its widest row, which it prints for itself, and is sent away if the node has no room for that. An error's message could quote a computed value of 16 MiB, and is cut at 4 KiB as it is sent.

**Cost.** A result may print as four times the limit. At first the 16 MiB bound the text itself, which [refused results that used to work](refix-bytes-count-twice.md). Each new window and each edit has its cells looked at once more.

**Test.** `TestLimitsGoByWhatAQueryBecomes`, `TestTheSizeOfAValuesTextIsKnownWithoutPrintingIt`, `TestLittleOfAStepIsEncodedAtOnceWhateverMakesItLarge`, `TestOneCommitCannotMakeEveryConnectionPrintAHugeRow`, `TestAnErrorThatQuotesAHugeValueIsCut`.

**What failed.** Adding the widest row to the stored rows counted a result of one row twice, and broke `TestAStepIsHeldOnceHoweverManySubscriptionsShareIt`. The larger of the two counts.
