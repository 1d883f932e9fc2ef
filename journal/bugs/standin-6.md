# Constraints that were declared did not hold

**How it showed.** A constraint that was dropped and added under one name was not checked. A rewrite of a parent's key left orphans, and a cascade put a `bigint` in an `int` column.

**Cause.** A constraint counted as proven if the table had one of its name, and an action's parameters had the child's types.

**Fix.** Each step of `ddl` names the constraints to check. A rewrite checks all that are valid, and the keys that refer to its columns. The catalog records `NOT VALID`. A cascade's new values have the parent's types.

**Cost.** A rewrite of a key scans the tables that refer to it.

**Test.** `TestScripts/constraints.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18.
