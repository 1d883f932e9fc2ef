# Vouchers and short lists: fewer cells for a policy

Topic: Latency and load

[`helpdesk`'s profile](helpdesk.md) was flat, at about 1 µs for each row looked at. So we looked for cells that need not exist.

## A parent was looked up again for each child

The usual policy of a child is `EXISTS (SELECT FROM parent WHERE id = parent_id)`, and the usual query comes to the child from that parent.
A page of 15 conversations kept 105 cells. Three or four for each row only found again the conversation that the page had just read, and ran its policy again.

The planner now notes which scan each column comes from. If a scan has the condition `child.parent_id = parent.id`, and the policy's `EXISTS` reads the parent's table with the same rights, that row is a *voucher*.
What it proves goes ahead of the policy in an `OR`: `true`, or a plain rest such as `NOT private`. The page keeps 58 cells.

| option | verdict |
|---|---|
| Rewrite the query before it is planned | No. Another join order reads the child first, and the user's conditions would then meet hidden rows. |
| Take the policy out of the plan | No. A window survives a migration if its plan is the same, and may later move to an alternative of the old plan, which would have the old policy. The plan would also lack tables that its alternatives need. |
| **`proof OR policy`, where the join order is known** | The policy stays in the plan and is never reached. The gate is built from the rest. |
| Also in a subquery that the parent's own scan runs | No. A scan keeps the cells of rows that have left it, and those would go on reading the children of a hidden parent. |
| Also through a `SECURITY DEFINER` function | Not possible. It reads with other rights, so a visible row proves nothing of it. `issue_board` has that form. |

One case is new. If one commit hides a parent and writes a child, the voucher no longer holds, and its cell must not be refreshed.
A join did that at first, and we took it for harmless, since no result had the child. [It was not](bugs/vouched-child-computed-on.md). Nor may [a trace](bugs/share-voucher-outlives-its-parent.md) leave such a cell behind.

## A cell for each row that might be shared

A policy such as `EXISTS (SELECT FROM shares WHERE doc_id = id AND user_id = me())` made a cell, and then a trace, for each row that nothing else let through.
A search of a large account made thousands, for a user with a few shares. That was 58% of its time.

| option | verdict |
|---|---|
| Lookouts for scans without an order | Not built. Such a scan judges a changed row's old version again, and a lookout cannot say what it would have answered. It also costs a seek for each row. |
| One more plan, with a list, for the contest | Not built. A rival wins only if it is twice as cheap, and each plan adds to every contest. |
| **Try the list once 16 cells have gathered** | It may look at 8 rows for each cell made, and is tried again at four times the cells. So a failed try costs about what the cells did. A list that outgrows its bound fourfold is given up. |

**Our first version made commits dearer.** Opening `tabs` by the plan that reads a whole account became so cheap that the narrower plan no longer won. Its commits then looked at 93,000 rows in place of 49,000.
The traces' bytes had been what foretold that work. A miss in a list now counts 6 towards a plan's cost. With a lookout's 16, the search moved to a walk through all messages, and its commits looked at 82,000 rows in place of 3,200.
So the choice of a plan is sensitive to a constant, and what it really lacks is the rate of changes in a plan's ranges.

## A ninth plan

With vouchers, one generated query of [the test of cost](../docs/internals/cost-test.md) had nine plans in place of eight. The rivals share one allowance, so a plan at a quarter of the cost no longer finished in time,
and a window kept 267 KB in place of 93. It had been within a few per cent of that before. A favourite that holds over 192 KiB, and costs more than usual, now has rivals with six shares in place of four.
Over ten schemas, the checks that fail went from 46 without vouchers, lists and this to 35 with them, and those of bytes from 18 to 11.

## What failed

A plan that had won 16 contests in a row got thinner rivals, up to the most that it had won with. `issue_board` looked at 7% fewer rows for each move, and `helpdesk` at 12% more, in one run each.
Which plan wins varies that much between runs, so we dropped it.

## Tests

`TestRandomChildrenOfVisibleParents` and `TestRandomScansOfSharedRows` compare windows with the plain executor, which knows neither. We planted 11 bugs, such as a voucher with other rights and a list that begins amid a batch.
Three passed at first. In one of those tests an unqualified column had named the wrong table.
