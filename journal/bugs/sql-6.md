# A short list of numerics printed as gigabytes

**How it showed.** `('{' || repeat('0e-16000,', 100000) || '1}')::numeric[]` passed 2 GiB once it was printed. An ICU sort key of a long text of ligatures did too.

**Cause.** Such a numeric takes a few bytes, and prints as 16,000. Lists counted only the bytes.

**Fix.** Whatever makes an array or a record counts a numeric at its printed size, so no printer needs a bound of its own. An ICU key ends at 16 MiB plus eight times its text. `bug-sql-6-ranges.md` has the other half.

**Test.** `TestCostlyCallsAreRefused` and `TestICUKeyIsBounded`.
