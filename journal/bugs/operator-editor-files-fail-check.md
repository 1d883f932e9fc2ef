# An editor's lock file failed the list of queries

**Found by** a tester of the operator's tools (a model), as a lead.

**How it showed.** With Emacs's `.#q.sql` or macOS's `._q.sql` in the directory, `fanlight check` failed. By reading, `types --verify` called a file with a byte order mark out of date.

**Cause.** Every name that ends in `.sql` counted as a script. `--verify` did not use the common reader of text files.

**Fix.** The one loader passes over those two prefixes, and `--verify` reads through `textfile`.

**Cost.** None. Other hidden files still count, as they did.

**Test.** `TestReadPassesOverWhatToolsLeaveBesideAFile`, and the test of `fanlight types` in `clients`.
