# One table of all of PostgreSQL's catalogs

Topic: Testing and measuring

**Problem.** The fence concluded "unchanged" from five lists that were kept by hand: the probes, the versions, the descriptions, the scope and the doubt. What one of them lacked was a leak, and each round of testing found some.

## Design

| what is forgotten | what happens |
|---|---|
| A catalog | `TestEveryCatalogOfTheServerIsListed` fails. Each has versions, is written with one that has, or says why no answer depends on it. |
| That a description reads one of the last sort | `TestDescribingReadsNoInertCatalog` fails. |
| A probe | `TestEveryVersionHasAProbe` fails. |
| A search for rows that came and went | The package does not load, unless the catalog says why none is needed. |
| Some of a catalog's rows | They have a version all the same, which doubts everyone. Only a row that is spared by name has none. |
| A rule for a kind of change | It doubts everyone, and has everything described. |
| To judge a history | Its answer is `unknown`. |
| Anything else that lasts | A whole description every ten minutes finds it, resets everyone and counts in a metric. |

The statements of a tick and of a look are made from the table. Writing it showed cases that nothing had noticed: the columns of materialized views and foreign tables, the names of languages and templates,
the domains of `information_schema`, a renamed system view, and text search objects that came and went.

**Wrong guess.** The periodic description first retried behind a lock, as the first copy's does, and so kept its snapshot. Running the source's tests with one every 0.4 s showed that. It now gives up.

## What was not built

- **A whole description for every migration.** It would hold all commits for as long as that takes, and leave unread every policy that names a locked table. So kinds with a rule still narrow the scope, and the generated test compares the outcome with a whole description.
- **Stopping under `invariants` when the periodic comparison finds a difference.** It only logs and counts one.
- **A proof that a probe covers all rows of its catalog.** A tick cannot afford to read them all. The next look or comparison finds the rest.

## The generated test

It draws migrations from `testdata/migrations.txt`, many with their undoing. After each transaction a new login asks PostgreSQL 46 queries. Any that was served and whose answer ever differed must be in doubt at the next look,
a bystander must not be, and the catalog must equal a whole description. Some looks are a new reader's, or follow a failover. It holds no commit between its moments, and compares no delivered rows.

Its two usual seeds fail if updates are not counted, if dead rows are ignored, or if names are not described again. Twelve more seeds of 40 looks found nothing on PostgreSQL 18.
