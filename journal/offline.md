# Opening offline, and catching up cheaply

Topic: Clients and sign-in

## The problem

An application that was reopened with no signal was empty. Past the history, one changed row of 4,400 cost 214 kB, as
much as a first load, and nothing was compressed. An adopter's trial would have put the technicians' app on another product.

## Saved rows

**Closed queries stay subscribed.** An application opens its queries screen by screen, but a connection has one
position. The options for a saved query that nobody has asked for yet:

| option | outcome |
|---|---|
| Show it later, at its own old position | Two queries on one page could show half a transaction (P6). It cannot be replayed either, since resumes come only with the hello. |
| Drop it when the position moves | Only the last screen opens offline. |
| Resume it with the rest, and hand its id over when it is asked for | Chosen. It also takes revoked rows off the disk for screens that nobody opens. |

The cost is up to 16 more subscriptions for such a client. The hand-over showed a hole in the hooks: a new view took
its subscription's result at once, which until then was always `loading`. Kept rows can be ahead of those on show, so it now waits for the next publication.

**One value for each user.** An entry for each query would write less, but needs transactions, which `AsyncStorage` lacks, and two
tabs would delete each other's parts. So a change rewrites all, at most once a second and a tenth of the time. A position that brought no change
goes in a small second entry, which names the first by its checksum.

**Whose rows they are.** The key is a SHA-256 of the claims. `JSON.parse` rounds 9007199254740993, which would have
joined two tenants, so numbers are kept as text. Remembering the last user, for a token function that fails offline, was
rejected: the next person at that browser would see the rows. A token that is set proves nothing about the rows in memory. They are saved under it only after
a node's accept and then a progress record. That assumes what the protocol promises: no progress comes between an accept and the resets that it causes.

**Signing out beside another tab.** Erasing alone is undone by that tab's next save. So a sign-out changes an era in the store, which each
save reads before and after it writes. A client notes the era as it starts. At first it did so with its first load, so a tab whose token was
on its way during a sign-out saved that user's rows afterwards. A tab that has never been served does not save at all, or closing it would bring back a row that another tab had seen revoked.

**The bundle.** The client has only calls to an optional keeper: 0.23 kB with gzip. The rest, 3.8 kB, is in `@fanlight/client/offline`.

## Patches

The node has forgotten the old result, so the client must describe it. For 4,400 rows:

| option | up | down, for one changed row | |
|---|---|---|---|
| A digest only | 16 B | everything | computed |
| A 4-byte hash of each row | 17.6 kB | one row | computed. An unchanged result is not "almost nothing". |
| A digest, then hashes on request | 16 B or 17.6 kB | one row | computed. The step would wait a round trip inside the node, with all that follows it. |
| Pieces cut by content | 1 kB | about two pieces | computed. A change is likelier to fall in a long piece. |
| 256 equal pieces, sought at every offset | 1 kB | one piece, 18 rows | built |

Measured in Chromium, both ways with the handshake, for a result of 201 kB: 2.5 kB unchanged, 2.8 kB for one row, 14 kB
for 44 rows spread evenly, and 62 kB for all. The weakness is many scattered changes: from about 250 on, most pieces are sent, and only compression helps.

Piece hashes have 32 bits, so a wrong match is expected in at most about one patch of 1,700 (10,000 offsets by 256 pieces, with every row new). The
128-bit digest catches it, and the client then asks for everything, by the path that it had for a step that does not fit. The node compares a
summary only with the authorised result, so a forged one learns nothing. The patch is made in the spool's goroutine, and takes 0.54 ms where
the whole reset takes 0.25 ms (`BenchmarkReset`, two short columns).

The summary is an optional last field of a resume, which a node of 0.2.0 refuses. Asking first would cost each reopening a round trip, and
hiding it in the cursor would have turned replays on old nodes into resets. `storage` is new, so no existing program breaks. Only a stale client
sends one: after a failover it would be wasted.

## Compression

A format of our own needs an inflater in the bundle, because `DecompressionStream` is asynchronous and React Native lacks it. `permessage-deflate` needs no client code, and
helps clients that are already deployed. Its price is that browsers then compress their requests, so the node unpacks input, up to the same limits and at the same rate.
With no context takeover a connection holds no state for it. Small batches are not compressed, and large ones go through the spool, so the engine pays only for a copy.

| level | bytes, of 201,293 | time |
|---|---|---|
| 1 | 62,169 | 0.65 ms |
| 3, chosen | 59,541 | 0.71 ms |
| 5 | 59,115 | 1.1 ms |
| 7 | 56,772 | 2.6 ms |
| 9 | 54,796 | 10 ms |

As with compressed HTTP, someone who can both write into a user's result and watch the sizes of that user's packets may guess at other text within the same 32 KiB.
Tokens are never in a node's output.

## The client's time

One run each in Node.js 20 on a busy machine, with a store in memory. The rows have four columns.

| result | save | load | summary | applying a patch |
|---|---|---|---|---|
| 4,400 rows, 0.2 MB | 4 ms | 4 ms | 16 ms | 22 ms |
| 10,000 rows, 1.3 MB | 10 ms | 15 ms | 18 ms | 42 ms |
| 10,000 rows, 15 MB | 93 ms | 107 ms | 89 ms | 376 ms |

## A wrong guess

The browser test first waited twice the history, and got a replay where it expected a reset. A node allows 5 seconds more than `--history`.

## Review

Four tabs shared one store and a real node for 45 s, with three sets of claims, 1,133 calls of `setToken`, 32 sign-outs and 59 patches at random moments.
None of 1,558 saves held another's row, and no new subscription was given one.

## Not done

The Go client has no storage, patches or compression. A storm of browsers with large results was not measured with compression.

## The bytes of a catch-up

*From [the manual](../docs/reference/typescript.md), as it stood at commit fe19db2b.*

These are the bytes in both directions, handshake included, until Chromium has caught up past the history. The result is 4,400 rows, which are 201 kB
without compression, and the nodes have [`--compress`](../docs/operations/security.md#compression). `TestAnAppOpensOfflineAndCatchesUpPastTheHistory` in `clients` logs them.

| While away | Bytes |
|---|---|
| Nothing saved, as at a first load | 61,000 |
| No row changed | 2,500 |
| One row changed | 2,800 |
| 44 rows changed, evenly spread | 14,000 |
| All rows changed | 62,000 |

## Rare cases, as of 0.4.0

- Once a step has patched 16 MiB of results, the rest are sent whole.
- The four sets of claims and URLs that were saved last keep their rows. A save erases what its user saved from the same cluster under other URLs, or [over a day ago under other claims](bugs/saved-rows-under-earlier-claims.md).
- A query of `client.keep` is lost if the last save came from a tab that never had it, or amid its migration. At a limit it goes last, with the event `unsaved`.
- If a save fails, the one before it is erased too. A connection waits at most 3 seconds for the saved rows.
