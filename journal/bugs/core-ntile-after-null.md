# `ntile` was NULL for a partition whose first argument was

**Found by** a tester (a model) of the core.

**Cause.** It read only the first row's argument. PostgreSQL reads on until one is not NULL, and counts from there.

**Fix.** So does Fanlight, at no cost. `TestNtileCountsFromItsFirstArgumentThatIsNotNull` shows it.
