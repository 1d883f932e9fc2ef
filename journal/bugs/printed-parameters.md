# A function's parameter was taken for a column, or for another parameter

**How it showed.** A policy called `member(org)`, whose `BEGIN ATOMIC` body had `FROM member WHERE org = $1`. A member of any organisation got the rows of all. With an `OUT` parameter before the inputs, `$2` read the first input. A parameter with no name beside `RETURNS TABLE` gave `42601`. Found by a tester (a model) of the core, on 15 and 18.

**Cause.** PostgreSQL runs such a body from its tree, and nodes read what it prints. It prints a parameter as `function.name`, here `member.org = member.org`. It takes the name from among all parameters by the input's number, and prints a missing one as `""`.

**Fix.** Parameters get the names that they are printed with. Where the text has two meanings, the call is refused with `0A000`: a name that is both a parameter and a column of a table with the function's name, two parameters that print alike, or an `OUT` parameter of a row type before an input.

**Cost.** Those rare functions are refused until they are renamed or their body is quoted. None of them was answered rightly if it read that parameter.

**Test.** `TestAnswersOnPostgres/parameters.sql` in `internal/follow/source`.
