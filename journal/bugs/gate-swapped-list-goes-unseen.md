# A list of the same size and time was never loaded

**How it showed.** A link was moved to a new list of allowed queries, as under Nix. A role that had lost a query kept it. Found by a tester of the gateway (a model).

**Cause.** A file was known by its path, size, mode and time.

**Fix.** Each look reads the files and compares their bytes, and those very bytes are parsed. Certificates and keys go the same way. A pipe is read only once.

**Cost.** A read of the files each second, and two copies of them in memory.

**Test.** `TestAListOfTheSameSizeAndTimeIsLoaded`.
