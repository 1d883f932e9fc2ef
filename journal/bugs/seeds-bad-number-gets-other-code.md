# A number that is malformed and too large got another SQLSTATE

**Found by** a tester (a model), with fresh seeds of the differential test.

**How it showed.** `'3000000000.5'::int` gave `22P02`, and PostgreSQL `22003`, so a function ran another handler.

**Cause.** The parsers checked the whole form, and then the size. PostgreSQL reports the first fault from the left. The comparison with PostgreSQL excused every error of a number for that reason.

**Fix.** A malformed integer, float or numeric is out of range if its well-formed start is. The new test showed the same fault in floats, and the reverse in `numeric`, which read its exponent first.
`'32769x'::int2` stays `22P02`, since PostgreSQL 18 checks the last digit only after the form.

**Cost.** One regular expression for a text that fails anyway.

**Test.** `TestAgainstPostgres`: "glued numbers", and "input", which no longer excuses numbers.
