# NULL met a domain, a collation or a later cast in another way than in PostgreSQL

**How it showed.** A `STRICT` SQL function that casts its NULL argument to a `NOT NULL` domain gave NULL for `23502`. `<` without a collation failed although one side was NULL. `NULLIF` lost the collation of its second operand. A view's operator became ambiguous once a cast was added.

**Cause.** PostgreSQL expands a strict function whose body is strict throughout, and takes a cast to a domain for strict. The others were slips.

**Fix.** The binder notes whether a body is strict and reads each argument, and then lets NULL through. A stored operator is chosen again without the application's casts.

A `UNION ALL` whose rows break two constraints of a domain may report either. That is open in PostgreSQL too, and was left.

**Test.** `constants.sql` in `TestAnswers`, and the case `postgres-view-outlives-new-cast`.
