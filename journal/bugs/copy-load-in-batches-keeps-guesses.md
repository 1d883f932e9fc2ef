# A load in batches filled a node with guesses

**Found by** a tester of the tables (a model), on real nodes.

**How it showed.** Batches of 80 MB went to a table that was partly on disk and had one subscriber. Each left 33 MiB alive, and a node of 800 MiB died at the 15th.

**Cause.** The forecast keeps guessed changes until a commit lists them. One that patches its table lists none, and the next batch kept the forecast from idling. Its bound was a number of guesses.

**Fix.** A commit that reshapes a table ends that table's forecast, and all forecasts together hold at most 64 MiB of rows.

**Cost.** A larger transaction is routed by its rows, and not by groups, unless half of it was guessed.

**Test.** `TestGuessesAtWideRowsAreBoundedAndEndWhenTheirTableIsReshaped`.
