# A large stream of `/live` never resumed

**Found by** a tester (a model) of the clients and HTTP.

**How it showed.** Five results of 13 MB opened on an idle node. Each resume with its `Last-Event-ID` got `53000`.

**Cause.** Input counts fourfold until the next event, and all of a resume's held rows come before the first.

**Fix.** Each record of held rows counts as rows once it is decoded. The tester's stream resumes at the first try.

**What is left.** A resume that is due a reset gets all results in one step, which really takes over three times its size while it is decoded. By reading, a stream of this size still gets `53000` then, and has to start without its ID.

**Cost.** None.

**Test.** `TestAResumesRowsCountAsRowsAndNotAsInput`, for the account. `TestRowsThatFitOneByOneFitInOneReset` expects the rest to fail. No test of the suite resumes a stream of this size.
