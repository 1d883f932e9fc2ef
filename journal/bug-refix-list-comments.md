# Prose in a list of queries was taken for a retired query

**Found by** a tester (a model) of the gateway's fixes. It is in no release.

A comment such as "with their addresses; oldest first" under `@roles` kept a node from starting. Under a misplaced `@roles` it opened the query to visitors.
The cause was the first fix of [gate-commented-query-lends-roles](bug-gate-commented-query-lends-roles.md), whose pattern matched prose. That entry has the fix and its tests.
