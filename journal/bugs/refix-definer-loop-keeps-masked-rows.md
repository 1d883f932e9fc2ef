# A definer's loop kept a masked value on show

**Found by** a tester (a model) of the planner's fixes. It is in no release.

**How it showed.** A `FOR` loop over a query with a subquery in a column kept the old row beside the new one when that subquery changed. Random runs also made the node panic.

**Cause.** The first fix of hidden orders added keys for ties after the group's subqueries had been computed. So the group ran one itself, and took a row back by its new value.

**Fix.** The rewrite of ties in f8f356bf, made before the report was read, computes them with the other inputs. The tester's script and random run both pass with it.

**Test.** The case `definer-loop-follows-its-subquery`, which has the script's function.
