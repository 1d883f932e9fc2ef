# Queries over a collection missed a change of microseconds

**Found by** a tester of the clients (a model).

**Cause.** TanStack DB compares times by `getTime`, and drops an update that it finds equal.

**Fix.** A step with such a row writes all rows anew, which it cannot take for equal.

**Cost.** A pass over the collection's rows, for a step that changes a time within its millisecond.

**Test.** "a query over a collection follows a change of microseconds".
