# The modifier of a type that nodes only hold was ignored

**Found by** following a lead from work that never landed. Of its five queries, the four with `RANGE` offsets or a cast to `bit(2)` are refused here. The fifth was wrong, and so were its kin.

**How it showed.** A function that returns a table's rows gave `101` for a `bit(2)` field, where PostgreSQL gives `22026`. A `timetz` kept its fraction in a domain, a `%TYPE` variable or a field of `timetz(0)`, where PostgreSQL rounds it.

**Cause.** The catalog described no modifier for such a type, so every conversion to it looked like none.

**Fix.** `timetz`, `bit` and `varbit` and their arrays are described with their modifiers. `coerce`, which every such conversion passes, refuses a value that the modifier would change or reject. One that has it already is not checked.

**What was weighed.** Without the catalog, only a value's origin could show that it fits. That would have refused every `timetz` from a view or a union, also where no modifier exists.

**Cost.** The description of those columns changes at the upgrade. In a rolling upgrade from ea833c5 and one from b3c56ee2, their reader was reset once and had the right rows.

**Test.** `modifiers.sql` in `TestAnswersOnPostgres`.

**Open.** The types of extensions, such as `vector(3)` and `geometry(Point, 4326)`. `TestADomainOverAVectorChecksItsSize` shows it. The same fix would reset every reader of such a column at the upgrade,
and give nodes of b3c56ee2 a description that their casts have never met. It would also make a function that takes its vectors from another function count as one that can fail, which changes its plan. That was not built.
A value that does not fit gives a row where PostgreSQL gives an error, and a point without an SRID does not get the modifier's.
