# An index for searches that has one entry for a row

Topic: SQL and plans

## The problem

A trial of 0.2.0 took 0.5 to 1.0 s for a rare term in `ILIKE '%…%'` over 200,000 rows. The target is 20 ms, for words and trigrams too.

## Options

| option | for | against |
|---|---|---|
| An inverted index, with an entry for each term of a row | A rare term costs only its rows, in a table of any size. | By estimate, 60 trigrams for each of 200,000 rows are 200 MB, nearly the whole budget for indexes, and 670 MB while they are sorted. A write edits up to 120 leaves. Its rows come in no order, so a common term under a limit needs another path, chosen by counts that include hidden rows. Not built. |
| A search as a probe | Writes would be routed by word. | A range is a conjunction of single values, in the store, the router and every window. Not built. |
| A sketch of each row, as the key of a derived index | One entry for a row, so history, budget, builds and writes are those that exist. `OR`, prefixes and "4 of these 11 trigrams" are tests of bits. | A search still tests every sketch. Long texts fill theirs. |

We built the third. It is a scan of keys and no look-up, so at 2 million rows it should take ten times as long and miss the target. That was not measured.

The first draft had the read start again from the rows that the sketches leave, and sort them. That needs a guess of how many there are, and a list of the rows already given.
Now the read keeps its path and its order, and only passes over slots in a bitmap. It makes that bitmap once it has proved long, so a common word under a limit never pays.

## Numbers

`BenchmarkRareSearch`, three runs on three cores of a busy machine. [The manual](../docs/reference/search.md#cost) has the table. The first search of each run is the same code without an index.
A build took 0.12 to 0.37 s, and up to 1.1 s beside other tests. `ILIKE` on 30 words is at the target, and in one run over it.

`%` first took 122 ms. We had asked only for 30% of the sought trigrams, and common ones such as `"  t"` nearly give that. A sketch's size tells how many trigrams its row has, and the
similarity is over both sides, so the true need is about 9 of 11. With that it took 15 ms.

Not measured: what a sketch adds to a write. The writer makes two for an update of a searched column, and none for other updates.

## What it assumes

Nodes differ in which indexes they have, and whether a read uses one depends on how many rows its ranges have, hidden ones too. So passing over a row must change no answer and no error.

| assumption | kept by | broken on purpose |
|---|---|---|
| A sketch never lacks a term that a match needs. | `TestSketchesSpareRowsAndChangeNoAnswer`, against the plain executor | It fails with stems in place of what they come from, with a prefix as a whole word, and with the bound by size on a shared sketch. |
| The search cannot fail on a row that is passed over. | A row that it may fail on has no sketch. Both sides are short, the call is tried on an empty text, and a pattern that ends in an escape needs nothing. | |
| No earlier conjunct can. | `TestWhichSearchesHaveSketches`, `TestSearchThatMayFailRulesNothingOut` | The second fails if a failed argument is ignored. |
| A row's sketch is cheap, though it is made for hidden rows and on the writer. | Cheap functions of at most 4 KiB, no stemming, four indexes for a table and one build at a time | |

What remains: a policy that fails on some row raises its error only if that row is judged, as with a probe.

## Limits and hidden rows

At first a row that was passed over counted towards no limit, though a visible one counts when it is judged. Hidden rows decide whether a read uses sketches, so they
moved the verdict: a search of 300 visible rows needed a limit of 302 rows alone, and of 258 among 2,700 hidden ones. The gap grows with the visible rows.

| option | verdict |
|---|---|
| Ask the policy of each row that is passed over, and count it | That reads each row, which is the cost that sketches save. |
| Count no row that a search rejects, with sketches or without | Exact, but only time would then bound such a scan. |
| Count those rows as spared, as totals do. If the sum may pass the limit, run again without sketches. | Chosen. `TestSketchesDoNotMoveALimit` failed before it. |

A commit has no exact second run. Its failure rebuilds all the user's windows, which hidden rows must not bring about, so under a policy a commit's reads use no sketches. They cost what they did in 0.2.0.
Nor does a read use them while its expressions hold over half of their limit on memory, since judging one more row could pass that.

Time is measured, so it cannot be made equal: a search that is too slow without sketches can pass with them. That tells what any clock does, that its ranges hold a 32nd of the table.
The error needs visible rows that alone take too long, so hidden rows can only turn it into the right answer. The one equal verdict would be to use no sketches under a policy, which gives up their gain.

## What a review found to hold

All of this ran on real nodes beside PostgreSQL 18 and 15, and gave no wrong answer.

- Live searches amid writes to 5,000 rows with text beyond ASCII, in `C`, glibc, ICU and built-in locales, while thresholds and the default configuration changed.
- Sixteen changes of settings, dictionaries and configurations under open subscriptions. Each query stayed right or was refused.
- 958 generated JSON paths on six documents. Another 42 were refused.
- An upgrade from 0.2.0 on 15, of one node and of two. A stored vector that differs from its expression stays refused.

On 18 alone, 50 conditions gave the same rows or error with and without 5,400 hidden rows, and 49 oversized calls each ended within 1.3 s, with the node under 220 MB.

## Next

- Searches from outside a view's barrier. Their hints give probes, and could give sketches.
- Routing writes by word. Each open search is tested on each write in its ranges.
- `ORDER BY … <->` alone, and `@>` on arrays and `jsonb`, whose elements could be terms.

## Rare cases, as of 0.4.0

- No index serves, under a policy, what a commit has to read again, as when a `LIMIT` runs short of rows, and a start that may pass a limit on work. So hidden rows cannot change how many rows count.
