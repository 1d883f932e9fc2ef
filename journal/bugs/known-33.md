# The sizes of compressed packets told of a result's text

**How it showed.** Someone who writes into a user's result and sees its packets' sizes can guess other text in it. The attack was not run. Found by a model that read the journal and the manual against the promises.

**Cause.** Rows of different authors shared one window of DEFLATE, by default.

**Fix.** A node compresses its output only under `--compress`. It still takes compressed requests.

**Cost.** By default a first load of 4,400 rows takes 201 kB in place of 61.

**Wrong turns.** Compressing row by row was weighed and not built: one row can hold both a stranger's text and a secret.

**Test.** `TestNoBatchIsCompressedUnlessTheOperatorAsks`.
