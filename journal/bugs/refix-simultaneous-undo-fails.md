# Two undos at once under one login fail

**Found by** a tester of [the fix of known-32](known-32.md), which caused it. Two of four `setup --undo` in different databases failed with `tuple concurrently updated`.

**Cause.** A login's copy of the options is one row of `pg_db_role_setting` for all its databases, and `ALTER ROLE … SET` takes no lock on it.
Setups and readers write it too. One that had read it before another's commit, and wrote after it, also put back the other's old copy.

**Fix.** The one piece of SQL that writes the copy first claims the row, by setting something else in it, and then reads it again. One that loses the race
fails as for a lock, which the setup, the undo and the reader all try again.

**What would not have worked.** An advisory lock holds in one database only. A lock on the role takes `COMMENT ON ROLE`, which a login may not run on itself. Trying again alone would have left the lost copy.

**Cost.** Three writes of that row in place of one, at each change of options. A printed script says to try again.

**Test.** `TestOneLoginUndoesTwoSetupsAtOnce`. No test has the lost copy, whose window is between two statements of one block.
