# A huge stored text could tell of a definer's withheld rows

**How it showed.** A `SECURITY DEFINER` set function has a condition such as `replace(note, 'a', name) = 'b'`, whose result passes 16 MiB for a row that it withholds. `… WHERE id = 2 AND card > $1` on its result then gave `54000` or no rows, by that row's `card`. A user who can store such a text could find the value.

**Cause.** Calls that fail only on size [did not seal a function](set-function-reads-all.md) if their operands were stored columns, so the caller's conditions decided whether the call ran.

**Fix.** They seal it everywhere but in its result's columns, which are computed only for rows that it gives.

**What failed.** Sealing for operands that are not stored columns closed the way through arguments only.

**Cost.** A definer's function with such a call in a condition takes none of the caller's conditions. Nor does one with such a call in its result and a helper that can fail, such as `SELECT upper(title) || '!' … WHERE org IN (SELECT my_orgs())`, because the count that runs its guards holds the call too. Its own conditions still give probes. `TestEverydaySetFunctionKeepsTheCallersProbe` had that form, and now has its two halves apart. That is weaker, and no second model has checked it or the fix.

**Test.** `planner`'s `TestAStoredValueThatIsTooLargeTellsNothingOfWithheldRows`.
