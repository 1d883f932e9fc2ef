# A listener that threw emptied its collection

**Found by** a tester of the clients (a model).

**Cause.** The `try` that catches a repeated key also covered `commit`, which throws its listeners' errors. The collection then had no rows until its result next changed.

**Fix.** Such an error becomes an uncaught one, as any other listener's does. There is no cost.

**Test.** "a collection outlasts a listener that throws".
