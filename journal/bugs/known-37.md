# Vector distances had the digits of one build of pgvector

**Found by** a review of the documents, by models.

**How it showed.** On any build but GCC's for x86-64 with fused products, distances differed in their last digits, and so could the order of near ties.

**Cause.** pgvector lets the compiler reorder its sums. Fanlight had one order.

**Fix.** The reader asks the server for 324 distances, and the catalog holds their digests. Package `vectorsum` finds the order that gives them, among those that compilers use, and adds in it.
If none does, the sizes concerned get `0A000`. Refusing every other build was the first plan, and would have closed pgvector on ARM.

We built the loops of pgvector 0.8.1 twelve ways, with GCC 12 and Clang 14 for x86-64 and aarch64, the latter under QEMU. Each gave 3,306 pairs of 1 to 1,600 dimensions in three measures.
No distance differed. Ten builds had every size answered. GCC's, tuned for Zen 3 or Neoverse N1, had sizes above 3 that are no multiple of 64 refused. The whole path ran only on the build for x86-64.

**Cost.** One more round trip for each description of a database that has pgvector.

**Test.** `TestDistancesHaveTheDigitsOfTheDatabasesBuild`, `TestOnlyTheSizesThatABuildAddsInAnUnknownWayAreRefused` and `TestTheCatalogTellsTheBuildOfPGVector`.

**What failed.** The first draft called the functions by name in SQL. The owner of their schema could have swapped it between the check and the call, and so run code as the nodes' role. They are now called by OID.
The first sample also took two builds for others, until it had four dimensions, and a tail's order had to fit the main loop's sample too.

**Geometries.** A distance in the plane is one root of two squares, so a compiler has three ways to compute it. The reader samples 32 with the vectors', and the catalog names the way unless it is the plain one. Any other gets `0A000`.
The first sample gave the same 32 results for two ways, which the test showed. It costs the load of PostGIS, 20 to 30 ms in three runs, on each connection that describes settings.
`TestADistanceBetweenGeometriesHasTheDigitsOfTheDatabasesBuild` has models of the three, and `TestTheCatalogTellsTheBuildOfPostGIS` the way through the catalog. No PostGIS for ARM was at hand.

**Open.** Where the nodes' role may not call the functions, the build is taken to be GCC's for x86-64. Distances on the earth are not sampled. They depend on the C library and on each fused product of a long
algorithm, so another build could only be refused, and that would end `ST_Distance` on ARM.

We tried whether sampling could work. One build of PostGIS on one x86-64 machine gave 192 of 50,000 other distances once glibc was told not to use fused products.
So the digits depend on the code that the C library picks at each start, on the node too. Only its own `sin` and `cos` give them, and a node on another processor cannot run those.
A sample would need over a thousand pairs to see that, and could then only refuse. `TestADistanceOnEarthHasTheDigitsOfTheDatabasesBuild` shows the simplest case, with a model of such a build.

**Mostly closed** in 0.4.0. What nodes cannot verify is refused until the operator accepts it: see [server-libraries](../server-libraries.md).

**Open again,** for a library that differs only where it is not sampled. Another developer (a model) checked the argument: a function of 64 bits cannot be compared whole, and PostgreSQL does not tell which code its library picked.
Only to refuse `sin` and `exp` everywhere would be sound. No such pair of libraries is known. `TestALibraryThatDiffersOnlyForHugeArgumentsHasAnotherDigest` has a model of one, and is expected to fail.
