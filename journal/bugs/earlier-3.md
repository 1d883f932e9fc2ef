# A hidden row that a node cannot handle failed other users' queries

**How it showed.** One tenant's unreadable value, such as JSON of over 100,000 levels, ended every tenant's queries on its column. That told them of a row that their policy hides.
Two keys that only their index keeps apart ended all queries on the table.

**Cause.** A table's faults were checked before a window was opened, for all users alike.

| Option | Against |
|---|---|
| Check for the value in each operator that compares, sorts, groups or sends | Many places, all on the hot path, and one that is missed gives a wrong row. |
| Filter such rows in the scan, after the policy | Probes and orders on the column would skip the row and raise nothing. |
| Plan the table anew while it has such a value, with the column behind a call that can fail | Chosen. |

**Fix** (`bind/fault.go`). The planner already keeps whatever can fail behind the policy, so this needed no new rule. While keys clash, the table is planned as one without a key.
If a policy needs the value, nobody can know who sees the row, and its queries fail.

**Cost.** The column gives no probes meanwhile, and its totals are not shared under a policy.

**Tests.** `TestAnUnreadableValueShowsOnlyToThoseWhoMayReadItsRow`, `TestAnUnreadableValueMayHelpToNameItsRow`, `TestKeysThatOnlyTheirIndexKeepsApartAreAnswered`.
