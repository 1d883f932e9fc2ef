# The manual: rules in the pages, cases in the journal

Topic: Foundations

*All before [the cut that landed](#the-cut-that-landed) is from commit 1015f4a9, which never did.*

## The problem

At commit a37bd5b3 the pages under `docs/` had 59,500 words, by `wc -w`. Each fix had added its exception where it applied, so the pages were exact, and a rare case weighed as much as the main path.
The PostgreSQL guide had 6,385 words, of which the way to a live query was about 300.

## The trial

A model that had not seen the code followed the guide from a fresh clone to a live result on PostgreSQL 18, with other ports. It then tried to follow one commit through the code with only the architecture page.
It did not follow the React guide, which only its test runs.

Every command of the guide worked as written. When the restart after `ALTER SYSTEM` was left out on purpose, the setup's error said what to do. These things were missing:

| What stopped the reader | Fix |
|---|---|
| The guide never said where the command `fanlight` comes from, or what `$OWNER_URL` is. | It starts with both. |
| Step 4 takes the terminal, and step 5 needs a variable that is set only there. | It says to open a second one. |
| Nothing said what step 4 should print, or that it takes some seconds. | It does. |
| At the end a replication slot stayed on the server, and unfiltered rows in the clone's `data`. | It says how to clean up. |
| The architecture page named no function, and no file. Its diagram has a stage `log`, and the code has two logs. The fence, `member` and the engine, which every commit passes, were not on the commit's way. The reader had to list folders and search for callers. | A table follows one `UPDATE` through ten functions. A test checks that the files exist. |

## The options

| Option | Verdict |
|---|---|
| Shorter sentences | Lost. The pages were already so dense that a newcomer could not read some of them. |
| Delete the rare cases | Lost. Each is true, and whoever meets one needs its remedy. |
| An appendix of cases under `docs/` | Lost. It is as long, and each fix would still have to keep it current. |
| State the rule, and link to the cases in the journal | Chosen. The entry that explains a rule is where its cases make sense. |

The cases were moved word for word, each under a line that names their commit. The price is that they can go out of date, as any entry can.
A script then listed each old sentence that was in neither place, and each was compared with its replacement. That found about ten facts that the rewrite had dropped, which were put back.

## The result

| Pages | Words before | After |
|---|--:|--:|
| The PostgreSQL guide, the cluster and the guarantees, now eleven pages | 13,467 | 7,371 |
| SQL and limits, now four pages | 6,077 | 3,534 |
| The TypeScript client | 3,839 | 2,730 |
| Architecture | 3,189 | 1,698 |
| All of `docs/` | 59,545 | 42,134 |

The aim of 25,000 words was missed. What is left is mostly for look-up: the protocol, from which a client must be writable, the lists of functions, flags, metrics and the benchmark's fields, the runbook's alerts, and tested samples.
Cutting those would have met the number and made the manual worse.

## A second cut, for 0.3.0

The pages went from 40,711 words to 35,657, before that release's last features added theirs. Tables that repeated `--help` or `/metrics` went, and so did measured figures outside the performance page.
The aim is still missed, for the same reason.

## The cut that landed

At commit fe19db2b the pages had 69,084 words, by `cat $(find docs -name '*.md') | wc -w`, and the aim was 30,000. They now have about 56,000, with a new page of recipes.

The method is the one above. A script replaced ranges of lines by a shorter rule, and appended the old lines to the entry that explains them, word for word.
So those words moved and were not deleted. Two kinds went: mechanisms that only a maintainer needs, such as the scheduler's priorities and the tests of each promise, and rare cases of a rule that the page still states.

| Page | Before | After |
|---|--:|--:|
| The PostgreSQL guide | 8,041 | 5,150 |
| SQL | 6,808 | 4,950 |
| The cluster | 4,613 | 2,750 |
| Architecture | 3,717 | 2,050 |
| Guarantees | 3,099 | 1,800 |
| The protocol | 5,973 | 5,750 |
| The TypeScript client | 5,233 | 4,800 |

The last two hardly shrank. Three libraries are written from the protocol's page, and the client's is tested samples and the rules of its calls.

One cut was taken back. The remedies for a refused generated column had gone to the journal, but a user of PostgreSQL 17 meets them with an ordinary schema, so they are in the guide again.

The aim is missed by 26,000 words. Reaching it would mean moving flags, limits and formats into entries that nobody keeps current. It would take a smaller product, or a reference that is generated from the code.

The changelog had three sections that were headed by commits. Giving them numbers such as 0.1.1 lost, because those binaries print the earlier number. They are now that release's updates.

## The rewrite for 0.4.0

The section above guessed that only a smaller product could have a shorter manual. That was wrong. Moving lines had left each remaining sentence as it was, with all its clauses.
This time each page was read whole and written again, and only its samples and the tables of formats were copied.

| By `wc -w` over `docs/` | Before | After |
|---|--:|--:|
| All pages | 56,770 | 33,600 |
| The same, without code samples and the bars of tables | 49,099 | 28,100 |
| The protocol | 5,759 | 3,950 |
| The PostgreSQL guide | 5,234 | 2,650 |
| SQL | 4,938 | 2,300 |
| The TypeScript client | 4,838 | 3,200 |
| The cluster | 2,747 | 1,200 |
| A node's flags and metrics | 2,375 | 900 |

Of the 23,000 words that went, about 4,300 moved to 46 entries, under the heading "Rare cases, as of 0.4.0". The rest were of these kinds:

- What the product says itself. `--help` describes each flag, `/metrics` each metric, and a refusal names what it refuses. So the pages list what is refused, and no longer also what works.
- PostgreSQL's own rules, such as how policies combine, which the pages had restated.
- The same fact on several pages. What a failure does stood in the guarantees, the cluster's page, the runbook and the protocol.
- Timers and thresholds that nobody can set or act on.

Tables whose cells held paragraphs became lists of sentences. A script then listed each name in backquotes, and each figure with a unit, that was in neither the new pages, the journal nor `--help`.
That found about twenty formats and steps to put back, such as the fields of `check --json` and of the outbox. It cannot find a lost reason, which only reading did.
Running about thirty of the listed refusals showed that some were out of date: `format` with `%I`, three functions of `citext`, and `\m`, `\M` and `\Y` in a regular expression all work.

The aim of 30,000 by `wc -w` is still missed, by 3,600. What is left is the protocol, from which three libraries are written, the promises, the known issues, the list of functions, and samples that tests run.
A test of each page's length was left out, because it would fail the change that documents a fix.
