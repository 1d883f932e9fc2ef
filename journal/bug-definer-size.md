# A huge stored text can tell of a definer's withheld rows

**How it shows.** A `SECURITY DEFINER` set function has a condition such as `replace(note, 'a', name) = 'b'`, whose result passes 16 MiB for a row that it withholds. `… WHERE id = 2 AND card > $1` on its result then gives `54000` or no rows, by that row's `card`. A user who can store such a text can find the value.

**Cause.** Calls that fail only on size [do not seal a function](bug-set-function-reads-all.md) if their operands are stored columns, so the caller's conditions decide whether the call runs.

**What failed.** Sealing for operands that are not stored columns closed the way through arguments only. Sealing for every such call makes everyday functions read all their rows.

**Open.** Sealing for such calls everywhere but in the result's columns was not tried.

**Test.** `planner`'s `TestAStoredValueThatIsTooLargeTellsNothingOfWithheldRows` is expected to fail.
