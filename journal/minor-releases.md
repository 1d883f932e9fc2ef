# Following each release of PostgreSQL as it is

Topic: Following PostgreSQL

**The problem.** Answers were modelled by major release, and only the setup had an upper bound. After `pg_upgrade` to 19, nodes said that all was well and gave
18's stems and cases. Debian's 15.20 numbered the words after one of 2,047 bytes otherwise than 15.18, so the README's test command failed there.

**What was read.** The notes of 18.7 and 18.6 whole, and the subject of each commit to the parser, the rewriter, the types, text search and the supported extensions from 15.14, 16.10, 17.6
and 18.0 to November 2026. Two of the changes below were in no note of November, so reading only those would have missed them.

| change | first in | what Fanlight does |
|---|---|---|
| A word of 2,047 bytes counts, in documents, queries, headlines and input. | 15.20, 16.16, 17.12, 18.7 | Follows. Values from the log are read with the longer bound. |
| `right(text, -2147483648)` is empty. | the same | Follows. |
| A final sigma needs a letter before it, under `PG_UNICODE_FAST`. | 18.6 | Follows. It had only the new rule. |
| An escaped character counts as the first of a set in `SIMILAR TO`. | 15.15, 16.11, 17.7 | Follows. It had only the new rule. |
| `ON CONFLICT DO UPDATE` checks the policies before the user's condition. | November | The stand-in had the same leak, and now has the new order. Nodes run no writes. |
| Making JSON needs `EXECUTE` on a type's cast. | November | Was refused already, for a restricted cast and for the application's own. A test now says so. |
| `to_char` with `V`, an operator's jsonpath with a variable, a wrong weight, a word too long only in lower case, long options of a headline, `ltree` beyond ASCII, an outer aggregate over a `WITH` query | 2026 | Were refused already. |
| A leaky function over a `CASE` operand is no longer moved below a policy. | November | Nothing: no condition that can fail sees a hidden row, whatever `LEAKPROOF` says. |
| `output_plugin_libraries` can forbid `pgoutput`. | August | The setup names it, if its login may read the setting. |
| A new slot's snapshot could set wrong hint bits. | November | The setup warns. |
| The function 4551 is new, and serves only `pg_upgrade`. | November | Lists it for every release, so a call is refused. It may be missing, since that depends on which release ran `initdb`. |
| Wrong plans: pruning, join removal, `Memoize`, index scans. An overflow in comparing an `ltree` with one 14,654 labels deeper. | 2026 | Gives the mended answer. The old ones depend on the plan, and the last is no order. |

**Options.**

- *Refuse the inputs on which releases differ.* That needs no release in the catalog. But one row with such a word would end every search over its table.
- *Put the minor release beside the major one.* Every quarterly upgrade would then reset every subscriber.
- *Sample the server.* That would follow a vendor's backport too. But a sample runs built-in functions that a superuser may have restricted, and `check` would need it as well. No such backport is known.
- *Chosen: a table of fixes* (`catalog/fixes.go`). The catalog has the minor release, and a plan looks up each fix that bears on it, as it does a name. An upgrade that
  crosses a fix resets only those plans. It also has a table copied again if nodes compute a stored column of it that the fix bears on, since its old rows keep their old values.

**Cost.** On a server without a fix, `explain` shows that in the function's name. The setup's edition rose, since it describes the minor release. The warning does not refuse, since
18.6 is the newest 18 that some distributions have, and the race was not reproduced.

**A wrong guess.** `TestADeniedBodyFailsNoViewOrTableThatIsDropped` looked like a change of privileges in 15.20. It fails on 15.18 and 16.14 too. A backtrace showed `eqsel` under
`set_baserel_size_estimates`: 15 estimates a view's or a policy's condition although `WHERE false` drops it. That is an error on a value that no row needs. The test now requires Fanlight's empty result
on every release, and compares those two queries with 17 and later.

**For February 2027.** The stable branches already change `ntile` with a varying argument, positions that wrap in a phrase, `SIMILAR TO` with a set beyond ASCII, and `trim_array` at the least bound.
They were not compared, since no release has them. CI installs Debian's newest 15, which will bring them.

**Tests.** `TestFixesOfMinorReleasesAreFollowed` has the server judge the side that it is on. `pgtest.RestartAs` patches the number in a copy of the server's program, for
`TestAMinorUpgradeResetsOnlyThoseWhoseAnswersItChanges`, `TestAnUnknownMajorReleaseIsNotFollowed` and the setup's warning.

## Rare cases, as of 0.4.0

- A fault of PostgreSQL that only some of its plans have is not followed. Nor is its overflow, before August 2026, in comparing an `ltree` with one that is over 14,653 labels deeper.
- `internal/sql/resolve/builtin.txt` lists all that each release has built in. To add a release, run that package's test on it with `-record`, and raise `resolve.Newest`. A minor release that changes an answer gets a line in `internal/sql/catalog/fixes.go`.
