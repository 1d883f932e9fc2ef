# The server's libraries: verified, or refused

Topic: Following PostgreSQL

**The problem.** Three known bugs had one cause: an answer rested on something of the server's that nodes took on trust.
[known-36](bugs/known-36.md) was a stop word added to a file that nobody could read, [known-37](bugs/known-37.md) the last digit of a distance, and [known-38](bugs/known-38.md) a later release's order of text.
Each entry had shown that no sample can prove the thing, and had stopped there, because refusing would end something everyday.
The second was wider than listed. With the server's glibc told not to use fused products, plain `sin`, `exp` and `power` differed in 27 of 27,000 values.

**The rule.** Nodes serve what they have verified, and refuse the rest with a command that accepts the risk. The list is one more option of the setup's, so restores keep it as they keep the others.
A plan asks for the list only where verification failed. So a change of it resets nobody else.

## Who compares

The reader could compare the server with itself, and log a verdict. That is wrong in a fleet with two kinds of processor, and a takeover would change the verdict.
So the catalog holds the server's digests, and each node compares them with its own when it first plans a function. That takes the node about 10 ms for each function, once.

A catalog without digests matches. It is the stand-in's, one that `check` made, or one of 0.3.0 until the first look. A sample that could not be taken is marked as such.

## What it costs

Twelve functions over 65,536 arguments, on PostgreSQL 18 and a busy machine, two runs each:

| digest | ms on the primary |
|---|--:|
| `sha256(array_send(array_agg(…)))` | 158 to 161 |
| `sha256(string_agg(float8send(…)))` | 143 to 145 |
| `sum(hashfloat8(…))`, chosen | 75 |

A sum or an exclusive or of the results' own bits would be cheaper still. But the differences are single last bits, so those would cancel about half the time.

A server keeps the library that it started with. So it is asked once for each start, beside the description, and a takeover reuses the catalog's digests.
The samples of extensions used to be taken at every migration, which cost 20 to 30 ms with PostGIS. Now they go with the word lists: at a reload, a whole description and the audit.

| step, in a new session, three runs | ms |
|---|--:|
| math, once for each start of the server: twelve functions | 79 to 87 |
| the same with the eight that came later, such as `sinh` | 95 to 129 |
| distances, with no extension | 6 to 7 |
| with pgvector | 17 to 18 |
| with PostGIS too | 68 to 74 |
| a takeover on the same server, or a migration of tables | 0 |

Earth distances differed in 192 of 50,000 under another processor's code, which seemed to need a huge sample of PostGIS. But that difference comes from `sin`, `cos` and `atan2`, whose digests are there anyway.
PostGIS's own 1,280 pairs need only find another algorithm or fused products.

## Keeping everyday queries

- **Managed services** give nobody a superuser, and let nobody edit the files. Nodes look for such a service's role at each description. Storing that at the setup would have carried the trust along to a server of one's own.
  The roles of RDS, Cloud SQL, Supabase, Neon and Instaclustr were confirmed in public sources. The others are a model's recollection. A wrong name costs a refusal with its remedy.
- **Ranks, `ST_DWithin` and whole powers** call the library, but a last digit nearly never shows in them. Under an unverified library each call tests that, and only a doubtful one fails.
  A rank is computed again with its logarithms two digits up and down. Powers of two are left alone there: a divisor of exactly 1 or 2 can meet a true tie between two `float4`, which any nudge would flip.
- **Points, cubes and `<@>`** were never sampled, though a compiler for ARM may fuse their products. Refusing would have closed them there, so nodes compute each of the three ways, as they did for geometries.
- **Sampled functions** had to belong to a superuser, or went unsampled and trusted. Now that this refuses, an owner with the rights of the setup's login will do, since it could run code as the nodes anyway.

## What failed

The first draft sent all calls at once. PostGIS reads `spatial_ref_sys` in a new session, so under a lock each of 1,280 calls would have waited out its 100 ms.
Now one call of each sample goes ahead, and a passing failure keeps the earlier digest of the same server.

## What is not shown

Equal digests are evidence and no proof: two libraries that differ in one result of a million would pass. No ARM machine and no later ICU was at hand, so those tests use models.
Classes of characters under a later library still follow Unicode 17 for the characters that it assigns.

**Tests.** `TestMathIsRefusedIfTheServerRoundsOtherwise`, `TestATakeoverKeepsTheSamplesOfTheSameServer`, `TestEachDifferingSampleRefusesWhatRestsOnIt`, `TestWhatNoLastDigitCanChangeIsServedUnderAnyLibrary`,
`TestASearchIsRefusedIfTheServersWordListWasEdited` and `TestALaterICUIsRefusedUnlessItIsAccepted`.

## Rare cases, as of 0.4.0

- Nodes know a managed service by a role that it makes: Aiven, Akamai, Alibaba Cloud, AlloyDB, Amazon RDS and Aurora, Azure, Cloud SQL, Crunchy Bridge, Databricks, DigitalOcean, EDB, Heroku, IBM Cloud, Instaclustr, Neon, Oracle Cloud, PlanetScale, Scaleway, Snowflake, Supabase, Tencent Cloud, Tiger Data, UpCloud, Vultr and Yandex Cloud. None was tried on the service.
- Distances are sampled too, at each reload or change of an extension, and every 10 minutes. For that the nodes' role must be allowed to execute them, and their owner must be a superuser or have the rights of the setup's login.
- `fanlight check` takes `--accept` too, but does not compare math, which depends on each node's machine.
- Under a later glibc or ICU, classes such as `\w` follow Unicode 17 for the characters that it assigns.
