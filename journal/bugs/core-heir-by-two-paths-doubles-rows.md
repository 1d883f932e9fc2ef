# A table that inherits by two paths gave each row twice

**Found by** a tester (a model) of the core, with random migrations.

**How it showed.** `vans` inherited from `assets`, and then also through a new `vehicles`. `sum(cost)` over `assets` doubled.

**Cause.** `rowsOf` looked for a child in its queue, from which visited tables had gone.

**Fix.** It keeps a set of the tables that it has listed. No cost. The other walks of children only test for something, or see partitions, which have one parent.

**Test.** `tables.sql` in `TestAnswersOnPostgres`.
