# Literals become parameters

Topic: SQL and plans

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

**Problem.** An application that writes its values into the text has a text for each user. Opening 5,000 such texts took 19 s of CPU, against 2.6 s for one.
Literals were already arguments of a plan, but each text was planned again, made its own alternatives, and learnt afresh which of them wins.

| option | why not, or why |
|---|---|
| Swap the values in a finished plan | The binder and the lowering read a literal's value in some forty places, and alternatives match arguments by value. One missed place gives a wrong plan. |
| Make every literal a parameter | JSON keys, intervals, search settings and `LIMIT 1` give better plans as literals. |
| Make parameters only of what a `WHERE` or `ON` compares a column with | Chosen. The planner never sees those values, so its plan holds for all of them. |

## How it works

`parse.LiftLiterals` gives the text with further parameters, for up to 64 plain integers and strings. The first text of a kind is planned by itself, as before.
At the second, the template is planned, and is used only if filling in the first text's literals gives the very plan, arguments, columns and checks that this had.
So an application that uses parameters never runs a template.

Any doubt has the text planned by itself: a type outside a short list, a literal that does not parse, or a check that fails. Errors are thus always the text's own.

**It assumes** that the listed types read a parameter as they read a literal. `TestWhichTextsShareATemplate` and `TestATemplateGivesGeneratedQueriesTheirOwnPlans` compare each filled
template with its text's own plan.
A review ran 39 kinds of text beside PostgreSQL 18, with domains, type modifiers, numbers out of range and `GROUP BY`, and found no filled template that differed.

## Gain

Each figure is the median of three means of 200 texts of `issue_board` with different UUIDs, on one core, through the engine's cache. We did not repeat the 5,000 on a whole node.

| ms for a text | before | before, with its alternatives | now, either way |
|---|---|---|---|
| `recent_issues` | 2.8 | 3.4 | 0.16 |
| `team_board` | 3.9 | 6.0 | 0.26 |
| `org_comments` | 4.7 | 16.5 | 0.21 |

A migration plans each kind of text twice, and parses each text once.

## Left out

- Negative and decimal numbers, strings with quotes or backslashes, patterns of `LIKE`, and arguments of functions stay in the text. Each length of an `IN` list is a kind of its own.
- A filled template still counts as a whole plan in the node's memory, though it takes far less.
