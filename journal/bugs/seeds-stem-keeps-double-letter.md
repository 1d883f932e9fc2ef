# On PostgreSQL 18, a few words got another stem

**Found by** a tester (a model), with fresh seeds of the comparison of built-ins.

**How it showed.** `to_tsvector('english', 'Anness')` gave `ann`, and PostgreSQL `an`.

**Cause.** The rule that keeps the double letter of "added" applied to any stem of two letters, also where `-ness` or `-ful` had taken the second.

**Fix.** It applies only before `-ed` and `-ing`. It costs nothing.

**Test.** `TestAgainstPostgres`, "short stems", tries each vowel and double letter with 18 suffixes.
