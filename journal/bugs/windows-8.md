# A condition that tells equal keys apart went below a window or a group

**How it showed.** A join on a `citext` key as `text` gave `count(*) OVER (PARTITION BY email)` as 1 for 3.

**Cause.** Any condition that read only the keys was pushed down, which is right only if it has one value for all equal keys.

**Fix.** A key may be compared directly. Any other use is pushed only if its type is known to have one form.

**Cost.** Such a condition no longer narrows the scan. PostgreSQL 18 itself pushes a plain `WHERE` of this kind below a window, and then counts fewer rows than SQL defines. So the generator uses joins.

**Test.** The case `postgres-condition-on-equal-keys`, and `TestEdgesAgainstPostgreSQL`.
