# `[\W_]` and `[\s\S]` were refused

**How it showed.** `regexp_replace(s, '[\W_]+', '-', 'g')`, a usual way to make a slug, got `0A000`, and the manual did not list it as refused. Found by a tester (a model) of the fixes.

**Cause.** A negated class has no form inside Go's brackets.

**Fix.** Its ranges are written out. `\Y` is rare and stays refused, as the manual now says.

**Cost.** None measured. Only patterns that were refused do more work.

**Test.** `TestPatternsAnswerForEverydayText`.
