# Surveys: a fair trial for every plan, now and then

Topic: SQL and plans

## The problem

After [vouchers and short lists](vouchers.md), `school` signed users in 67% slower and moved them 36% slower. We suspected lists that were tried and given up. That was wrong.
`BenchmarkWorkload` put all of it on one query, `to_do`, whose opening went from 0.3 to 5.2 ms. It now ran its first plan, which reads the assignments of the whole school.

`-workload-trials 20` gives every plan's cost. That first plan had a mean of 19,400, and the fourth 6,500. We take it that the lists had made the first just cheap enough to stop losing.
[A contest](plans-by-cost.md) shares four allowances, each half of the favourite's cost, among the plans that have never won, and down to a twelfth of the cost once the favourite keeps winning.
So among six rivals, one must be 3 times cheaper to be found at first, and 72 times later. A plan that was never found stays unproven. `gradebook` had been stuck like that all along, at 85,600 against 41,300.

| option | verdict |
|---|---|
| A higher cost for a list's miss | Not built. It would tip this query back, and the next one over. |
| Prefer a policy's keys in the first plan | Not built. Which keys are fewer depends on the data, and `gradebook` has another cause. |
| Larger shares in every contest | Not built. Every costly start would pay, and [contests were once half of all opening](helpdesk.md). |
| **Now and then, let every rival spend 70% of the favourite's cost** | The price is spread over all starts of the query. |

A survey comes after the window is computed, and changes only what later starts begin with. The first is held at the 32nd costly start, so a query that is opened a few times never has one.
Our first version held it at about the 8th, and [the test of cost](../docs/internals/cost-test.md) rightly failed: that is too dear for a query with ten users. Later gaps go by cost, so the large tenants, who cost most, are surveyed most. They double while nothing is found, until surveys can take 0.8% of the starts' work.

**One win was not enough.** In one run a rare label won a survey for `issue_board`'s `by_label_id`. Its users then went back and forth between two plans, at 13,700 rows an opening in place of 4,900.
So the next three costly starts try the winner too, and it must win all of them.

## Results

`BenchmarkWorkload` with 2,000 users, with a figure for each run. These are counts, since times on those cores varied by half.

| rows looked at | 85b8a624, before vouchers | d8a877a4 | with surveys |
|---|--:|--:|--:|
| `school`, a sign-in | 3,141 | 4,064 | 2,904 and 2,895 |
| `school`, a move | 2,006 | 2,535 | 1,525 and 1,521 |
| `issue_board`, a move | | 1,739 and 1,853 | 1,725 and 1,816 |
| `helpdesk`, a move | | 930 | 904 and 911 |
| `auction`, a sign-in | | 2,225 | 2,247 twice |

`school`'s allocations for a move went from 2,289 to 3,034 to 1,435. The rows for a commit moved by under 3% in all four.
The start that holds a survey takes up to 8 times as long. That is at most one in 32 starts, and with ten rivals soon one in 1,280.

## Tests

`TestRandomQueriesThatAreOftenOpenedFindTheirBestPlans` fails without surveys. Its first form failed on 10 queries in 300 seeds, since it took a plan's final cost for what it needs: a plan may pass that on its way.
