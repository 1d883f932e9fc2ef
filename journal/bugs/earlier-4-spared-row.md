# A probe spared a row on which a helper fails

**How it showed.** With `DECLARE share int := 100 % parts; BEGIN RETURN owner = 1; END`, a row of another owner with no parts raised nothing. PostgreSQL fails.

**Cause.** The probe on `owner` left out the rows on which a variable fails, unless a derived column could find them or a `RAISE` was at stake.

**Fix.** A variable that is a fallible expression of the row, and that no derived column covers, now takes the helper's probes away.

**Cost.** Such a helper reads the whole table.

**Test.** `TestProbeSparesNoRowOnWhichAHelperFails`.
