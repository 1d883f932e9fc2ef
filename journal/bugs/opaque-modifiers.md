# The modifier of a type that nodes only hold was ignored

**Found by** following a lead from work that never landed. Of its five queries, the four with `RANGE` offsets or a cast to `bit(2)` are refused here. The fifth was wrong, and so were its kin.

**How it showed.** A function that returns a table's rows gave `101` for a `bit(2)` field, where PostgreSQL gives `22026`. A `timetz` kept its fraction in a domain, a `%TYPE` variable or a field of `timetz(0)`, where PostgreSQL rounds it.

**Cause.** The catalog described no modifier for such a type, so every conversion to it looked like none.

**Fix.** `timetz`, `bit` and `varbit` and their arrays are described with their modifiers. `coerce`, which every such conversion passes, refuses a value that the modifier would change or reject. One that has it already is not checked.

**What was weighed.** Without the catalog, only a value's origin could show that it fits. That would have refused every `timetz` from a view or a union, also where no modifier exists.

**Cost.** The description of those columns changes at the upgrade. In a rolling upgrade from ea833c5 and one from b3c56ee2, their reader was reset once and had the right rows.

**Test.** `modifiers.sql` in `TestAnswersOnPostgres`.

## The types of extensions

The first fix left out `vector(3)` and `geometry(Point, 4326)`, whose modifiers applied only in a cast that named them. A vector of another size gave a row where PostgreSQL gives `22000`, and a point without an SRID did not get the modifier's.
We had held back because the upgrade would reset those columns' readers. A wrong answer costs more.

**Fix.** The catalog describes the modifier of every type. A cast that names one now gives it to its type too, so casts, domains, variables and fields all pass one check, and the casts' own is gone.
A `vector` gets pgvector's error. A `halfvec`, a `sparsevec` or a shape passes if it fits already, which its text or the header of its EWKB shows. Any other value is refused, as is each of a type that we do not know.

**Why describing it was not enough.** PostgreSQL compares modifiers in `RETURN QUERY` and in a recursive query. With modifiers on columns alone, a function that returns `…::vector(2)` for such a field would have got a false `42804`.
For the same reason a cast to plain `vector` must drop the modifier, which it had kept, and a cast to `bit(2)` must give it.

**Weighed, and not built.** Giving a point the modifier's SRID, as PostGIS does. A cast had refused that already, and the remedy is one `ST_SetSRID`.

**Cost.** In a rolling upgrade of three nodes from 0.3.0, a reader of a `vector(3)` and a `geometry(Point, 4326)` was reset once. A reader of the same table's key was not, and no table was copied.
A query over a domain with a vector of another size ended with `0A000` on a node of 0.3.0. A function that takes its vectors from another function now counts as one that can fail, which may change its plan.

**Test.** `installed/modifiers.sql` in `TestAnswersWithInstalledExtensions`.
