# Trying the upgrade to 0.3.0

## The problem

The changelog's steps had been put together from each change's own note, and nobody had taken them. The one rolling test used no option of the setup and no client of 0.2.0.

A model took the steps with the real programs, on PostgreSQL 18 and 15: three nodes of ea833c5, 100 transactions/s, five `watch` commands of that release, two left-out tables, a mapped setting,
a policy on a setting's default, materialized views, a generated column and 121 partitions. No row was lost. Each subscription got one reset, when the reader was replaced.

## What it found

| Finding | Fix |
|---|---|
| The steps had the setup before the check. The setup acts at once, so a materialized view of a left-out table reached the nodes' disks, and an undecided setting ended a subscription. | The check comes first, since it needs no setup. The steps say that a given list replaces the old one. |
| Even with `--fixed-setting`, an upgraded node refused that setting with `0A000` until the reader was upgraded too. A reader of 0.2.0 drops the catalog's fields that it does not know. | See below. |
| A node of 0.2.0 with an empty directory fetched an upgraded peer's checkpoint again and again, and neither log said why. | The peer refuses, and logs the remedy. |
| The stand-in's format was still 1, though its catalog had gained fields, such as the marks on definitions that are refused. Nothing kept 0.2.0 from opening the directory and dropping them. | Format 2. The slots file, which every release reads first, is rewritten at the first start. |
| The benchmark's link was still version 1, though its calls had changed. | Version 2. |
| The setup of 0.2.0, run after the new one without flags, finds no options, and a reader of 0.2.0 then published the left-out tables. | Only the changelog says so. Going back needs no setup, and new nodes refuse that state. |

## Carrying fixed settings through an old reader

| Option | Verdict |
|---|---|
| Upgrade the reader first | Lost. Its standby takes over, and that is still old. |
| Refuse with a time to retry while the reader is old | Lost. Those subscriptions would have no rows for the whole upgrade. |
| Serve any default while the reader is old, as 0.2.0 did | Lost. A new node would keep the leak that the flag closes. |
| List each one under `settings` too, as the key `fixed NAME` | Chosen. 0.2.0 passes that map on whole, and `catalog.Decode` restores the list. |

Eleven more queries, on whole rows, extensions' types, collations and partitions, had the same outcome on a new node under an old reader as on 0.2.0. Four of those were refusals in both.

## The formats

| Format | 0.2.0 | 0.3.0 | What 0.2.0 does with the new one |
|---|--:|--:|---|
| A node's checkpoint | 2 | 3 | It stops, and names both numbers. |
| The peer protocol | 3 | 4 | New nodes speak 3 with it, but send it no checkpoint and no edit of the catalog. |
| The stand-in's directory | 1 | 2 | It stops, and names both numbers. |
| The benchmark's link | 1 | 2 | The proofs differ, so the two sides do not pair up. |
| The catalog document | 2 | 2 | It ignores the new fields. A higher number would stop the old reader at the new setup. |
| The client protocol, the lease | 2, 3 | 2, 3 | Its clients work. A new client with a `storage` needs new nodes. |

`TestAnUpgradeByTheChangelogsSteps` and `TestAnUpgradeOfTheStandInAndItsNodes` repeat the upgrade with that release's own Go and TypeScript clients.
