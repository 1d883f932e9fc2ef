# Results on a link that keeps breaking, and queries for a day

Topic: Clients and sign-in

## A result that is cut off

A result comes in one batch, and a client applies all of a batch or none. On a link of 100 kB/s that was lost every 6 s, a first result of 1 MB never arrived.

| option | outcome |
|---|---|
| Ask for the rest, from a row on and as of the cursor's position | Exact, however the rows change. But a connection has one position, so the node would have to take one subscription back in time beside the others. Not built. |
| Resume with an empty cursor and a summary of what arrived | It needs no change in nodes. But a bad cursor resets every subscription of the connection, so the others would lose their replay. |
| Let a subscribe carry that summary | Chosen. The node already makes [patches](offline.md#patches), and the engine knows nothing of it. |

The rows that arrived never show. They are only something for a patch to refer to, and its digest proves the whole. A patch that is cut off in turn lacks its recipe, so the client [guesses where its rows go](bugs/field-cut-off-result-never-arrives.md), and the node looks for pieces at every offset.

An older node closes for good at a field that it does not know, and a load balancer may lead to one at any connection. So such a subscribe waits one round trip for the pong's flag. No other request waits.

That 1 MB now arrives after 4 connections, which carried 1,045 and 1,096 KiB in two runs. A reset that is cut off goes on in the same way.

**The cost.** Patches and SHA-256 moved into the main bundle, from 20.9 to 22.2 kB with gzip. Loading them on demand was rejected, since the link is failing just then.

**What is left.** If most pieces change between two connections, and those alone are too much for one, the result still never arrives. The Go and Kotlin clients have no patches, and [start over](bugs/known-result-never-arrives.md).

## `client.keep`

Of 30 jobs that were opened in the morning, 17 opened offline, since 16 closed queries are kept.

An open subscription would pin a query, and so would a handle with `close`. Both end with the page. A technician who restarts the app while online would lose the day's details 10 seconds later, unless that screen happened to run again. So a pin is a time, saved under the same claims as the rows. Nothing has to release it.

A pinned query is a closed query that is exempt from the count. A screen takes its rows over at once, with no second subscription.

The pin was at first a field of the saved result. That lost it in three ways. A run that has heard no node saves no snapshot, so a `keep` with no network resolved and was gone at the next start.
A query with no rows yet had nowhere to be saved. And the last tab to save replaces the whole snapshot. Saving the snapshot offline would have mended only the first, and could put old rows over another tab's.
So each pin is an entry of its own, written at the call, and a start asks for every pinned query that has no rows.

## Rare cases, as of 0.4.0

- Only a token with the same `iss`, `sub` and role keeps earlier output coming. Without a `sub`, it must have the same claims, apart from `exp`, `iat`, `nbf` and `jti`.
