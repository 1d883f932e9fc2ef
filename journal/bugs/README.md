# The journal's bugs

Each entry has one bug's cause, and what was tried. [Known issues](../../docs/known-issues.md) lists those that are open.
`go run ./internal/lab/journalindex` writes this page.

- [activity](activity.md): A hook in an `Activity` that was shown again had old rows as `live`
- [address-moves-between-full-servers](address-moves-between-full-servers.md): An address that moves from a nearly full server to a full one goes unseen
- [admin-audit-log-holds-claims](admin-audit-log-holds-claims.md): The audit log held a refused token's audience
- [admin-audit-reader-ends-node](admin-audit-reader-ends-node.md): A node died when the reader of its output ended
- [admin-autoscaling-stops-most-nodes](admin-autoscaling-stops-most-nodes.md): Turning on autoscaling left one node
- [admin-backup-from-before-undo-drops-options](admin-backup-from-before-undo-drops-options.md): A return to before `setup --undo` dropped the later options
- [admin-check-passes-left-out-column](admin-check-passes-left-out-column.md): `check` passes a query that needs a left-out column
- [admin-copy-changes-options-of-original](admin-copy-changes-options-of-original.md): A restored copy's options were written into the original database
- [admin-detached-partition-shows-left-out-column](admin-detached-partition-shows-left-out-column.md): A left-out column comes back after a detach, a rename or a restore
- [admin-far-expiry-hides-from-inspect](admin-far-expiry-hides-from-inspect.md): A far expiry hid a node's connections from `inspect`
- [admin-foreign-disk-changes-options](admin-foreign-disk-changes-options.md): Another cluster's directory changed the setup's options
- [admin-foreign-disk-erases-remembered-options](admin-foreign-disk-erases-remembered-options.md): Another cluster's directory made nodes forget `--leave-out`
- [admin-foreign-disk-lifts-revocation](admin-foreign-disk-lifts-revocation.md): Another cluster's directory lifted a ban
- [admin-half-closed-socket-outlasts-revocation](admin-half-closed-socket-outlasts-revocation.md): Rows left a half-closed socket after a revocation
- [admin-haproxy-refuses-large-token](admin-haproxy-refuses-large-token.md): HAProxy's file refused a large token
- [admin-later-revoke-drops-newer-too](admin-later-revoke-drops-newer-too.md): A plain revocation lifted a ban
- [admin-nginx-logs-parameters](admin-nginx-logs-parameters.md): nginx logged a query's parameters while a node was down
- [admin-restore-shows-left-out-column](admin-restore-shows-left-out-column.md): A restore serves the left-out column of a renamed table
- [admin-revoke-needs-database-after-restart](admin-revoke-needs-database-after-restart.md): A node that restarted while the database was down could not revoke
- [admin-stalled-audit-reader-stops-node](admin-stalled-audit-reader-stops-node.md): A stalled reader of its output stopped a node
- [admin-status-blames-tls](admin-status-blames-tls.md): `status` blamed TLS for a server that was shutting down
- [admin-upgrade-ignores-accepted-math](admin-upgrade-ignores-accepted-math.md): An upgraded node trusts a catalog that 0.3.0 has stripped
- [admin-upgraded-node-strands-the-rest](admin-upgraded-node-strands-the-rest.md): An upgraded node stranded the nodes that came up later
- [again-last-write-vouches-for-lost-one](again-last-write-vouches-for-lost-one.md): A write that was under way answered for one that a failover had lost
- [again-reconnect-amid-copy-stops-outbox](again-reconnect-amid-copy-stops-outbox.md): After a new connection, the outbox waited for another table's copy
- [all-fetch](all-fetch.md): One lost disk starts a new history, just after the other nodes have fetched (open)
- [app-database-vacuum-full-resets](app-database-vacuum-full-resets.md): VACUUM FULL of the database reset readers
- [app-owner-search-path-refuses-all](app-owner-search-path-refuses-all.md): `setup` and `check` pass, and nodes refuse every query
- [app-standin-custom-settings](app-standin-custom-settings.md): The stand-in dropped SET FROM CURRENT, and forgot custom settings
- [app-standin-pgbench-init](app-standin-pgbench-init.md): PostgreSQL 18's `pgbench -i` failed on the stand-in
- [app-standin-second-grant-inherits](app-standin-second-grant-inherits.md): On the stand-in, a second GRANT undid INHERIT FALSE
- [background-tab](background-tab.md): A background tab showed rows a minute old as live
- [backlog-silence](backlog-silence.md): Nodes fell silent as a backlog ended
- [backup-lacks-sender](backup-lacks-sender.md): A backup can lack a WAL sender for a moment
- [balancer-chooses-paused-node](balancer-chooses-paused-node.md): With no node ready, HAProxy's example chose a paused one
- [behind-node-keeps-lease](behind-node-keeps-lease.md): A node that was far behind kept the lease
- [browser-attempts](browser-attempts.md): A browser stayed stale for 48 s behind a balancer
- [bulk-updates-pass-memory](bulk-updates-pass-memory.md): A run of bulk updates took a small node past its memory
- [cached-token](cached-token.md): A client gave up when its application's cache outlived a token
- [calendar-shuffled](calendar-shuffled.md): Some calendars are shuffled, though their order tells nothing
- [carried-order](carried-order.md): A subquery's order was lost in window functions and in UNION ALL
- [catalog-drop-then-add-copies](catalog-drop-then-add-copies.md): Dropping a column and then adding another had the table copied
- [catalog-dropped-tenant-resets-others](catalog-dropped-tenant-resets-others.md): A dropped table reset the readers of its namesakes
- [catalog-extension-view-late-reset](catalog-extension-view-late-reset.md): A view that joined an extension was reset later
- [catalog-extension-view-uncovers-table](catalog-extension-view-uncovers-table.md): A view that joined an extension uncovered a table
- [catalog-handler-misses-passing-grant](catalog-handler-misses-passing-grant.md): A handler missed a brief grant
- [catalog-handler-misses-passing-table](catalog-handler-misses-passing-table.md): A handler missed a table that came and went
- [catalog-heir-leaves-unseen](catalog-heir-leaves-unseen.md): An heir left unnoticed
- [catalog-other-roles-grants-reset](catalog-other-roles-grants-reset.md): A grant to another role reset subscribers
- [catalog-partition-not-null-ahead](catalog-partition-not-null-ahead.md): A partition's NOT NULL was trusted too early
- [catalog-passing-database-owner](catalog-passing-database-owner.md): A brief owner of the database went unnoticed
- [catalog-renamed-schema-hides-unseen](catalog-renamed-schema-hides-unseen.md): A schema that was briefly on the path went unnoticed
- [catalog-replaced-extension-function](catalog-replaced-extension-function.md): A replaced function of an extension was answered as shipped
- [catalog-result-type-swapped-back](catalog-result-type-swapped-back.md): Fields of a result swapped names and back
- [catalog-second-namesake-unseen](catalog-second-namesake-unseen.md): A second sequence of one name went unnoticed
- [catalog-two-settings-cancel-out](catalog-two-settings-cancel-out.md): Two first settings cancelled out
- [catalog-virtual-column-copies](catalog-virtual-column-copies.md): A new virtual column had its table copied
- [checks-without-text](checks-without-text.md): A migration killed nodes that served a query with a computed parameter
- [chore-before-fence](chore-before-fence.md): A node crashed as it opened a stream of whole commits
- [claim-not-jsonb](claim-not-jsonb.md): One claim that jsonb cannot hold hid all the others
- [client-giving-up-leaves-rows](client-giving-up-leaves-rows.md): Giving up left the rows of earlier claims
- [client-idle-tab-saves-after-sign-out](client-idle-tab-saves-after-sign-out.md): An idle tab saved rows after a sign-out
- [client-late-marks](client-late-marks.md): The TypeScript client told of stale results late
- [client-patch-outlives-claims](client-patch-outlives-claims.md): One tenant's guessed row showed in another's result
- [client-preload-in-another-zone](client-preload-in-another-zone.md): A preload with a Date was not found in another zone
- [client-preload-shown-to-next-user](client-preload-shown-to-next-user.md): One user's preload showed to the next
- [client-quick-worker-never-catches-up](client-quick-worker-never-catches-up.md): A quick worker never caught up
- [client-reload-loses-last-save](client-reload-loses-last-save.md): The last save before a reload was never written
- [client-saved-rows-replace-preload](client-saved-rows-replace-preload.md): Older saved rows replaced preloaded ones
- [client-tenant-switch-in-outage](client-tenant-switch-in-outage.md): One tenant's rows stayed under another's token
- [client-unchanged-row-is-new-object](client-unchanged-row-is-new-object.md): Unchanged rows became new objects
- [clients-after-of-lost-write-never-loads](clients-after-of-lost-write-never-loads.md): A query with a lost write's position never loaded
- [clients-closed-query-holds-up-writes](clients-closed-query-holds-up-writes.md): A closed query held up every write
- [clients-closing-tabs-lose-saved-rows](clients-closing-tabs-lose-saved-rows.md): Tabs that closed together could leave no saved rows
- [clients-copy-keeps-guess-on-show](clients-copy-keeps-guess-on-show.md): A guess stayed while a migration held up another result
- [clients-failed-write-stays-on-show](clients-failed-write-stays-on-show.md): `keepPrevious` kept a failed write's guess
- [clients-go-hung-token-blocks-set-token](clients-go-hung-token-blocks-set-token.md): A hung `RefreshToken` kept the Go client offline
- [clients-go-worker-drowns-in-empty-items](clients-go-worker-drowns-in-empty-items.md): A slow worker fell ever further behind a quiet query
- [clients-keep-previous-crosses-tenants](clients-keep-previous-crosses-tenants.md): `keepPrevious` kept one tenant's rows under another's token
- [clients-kysely-hook-shows-half-transaction](clients-kysely-hook-shows-half-transaction.md): A hook of Kysely showed half a transaction
- [clients-kysely-pages-repeat-rows](clients-kysely-pages-repeat-rows.md): An endless list of Kysely repeated a row
- [clients-kysely-schema-cannot-resume](clients-kysely-schema-cannot-resume.md): A query with `withSchema` could not use rows at hand
- [clients-late-token-resets-worker](clients-late-token-resets-worker.md): A late token made a worker miss transactions
- [clients-lost-write-reported-as-done](clients-lost-write-reported-as-done.md): A wait resolved for a write that a failover lost
- [clients-lost-write-same-history](clients-lost-write-same-history.md): A write that a failover lost stayed on show if the history went on
- [clients-mapwith-keeps-old-values](clients-mapwith-keeps-old-values.md): An inline `mapWith` that read a store kept its old values
- [clients-migration-forgets-closed-queries](clients-migration-forgets-closed-queries.md): A migration took closed queries out of the store for good
- [clients-mounting-after-refresh-drops-patch](clients-mounting-after-refresh-drops-patch.md): A new query dropped the patches after a harmless refresh
- [clients-new-loop-ignores-set-token](clients-new-loop-ignores-set-token.md): A worker's new loop ignored the token that was set
- [clients-old-preload-hides-later-rows](clients-old-preload-hides-later-rows.md): A hook without an answer kept an old preload on show for the others
- [clients-old-tab-restores-revoked-row](clients-old-tab-restores-revoked-row.md): A disconnected tab that closed a query brought a revoked row back
- [clients-orm-parameter-differs-from-pg](clients-orm-parameter-differs-from-pg.md): Some parameters found other rows than under `pg`
- [clients-own-limit-erases-offline-screens](clients-own-limit-erases-offline-screens.md): A recursion that went too deep erased all closed queries
- [clients-pages-keep-cuts-of-old-order](clients-pages-keep-cuts-of-old-order.md): An endless list repeated rows after a change of collation
- [clients-pages-stay-failed-after-migration](clients-pages-stay-failed-after-migration.md): An endless list stayed failed after a label was renamed
- [clients-patch-hits-other-query](clients-patch-hits-other-query.md): A patch reached a select that it did not name
- [clients-plain-refresh-drops-patches](clients-plain-refresh-drops-patches.md): A plain refresh dropped all patches
- [clients-prefetched-preload-undoes-write](clients-prefetched-preload-undoes-write.md): A prefetched preload showed rows from before an awaited write
- [clients-quick-failover-keeps-guess](clients-quick-failover-keeps-guess.md): After a quick failover, a lost write stayed on show
- [clients-released-clients-rows-outlast-giving-up](clients-released-clients-rows-outlast-giving-up.md): An earlier client's rows outlasted a refused token
- [clients-reload-loses-large-save](clients-reload-loses-large-save.md): A large last save before a reload was lost
- [clients-respaced-named-query-resets](clients-respaced-named-query-resets.md): A new line break in a named query made a worker miss transactions
- [clients-scrolled-list-does-not-open-offline](clients-scrolled-list-does-not-open-offline.md): A list that was scrolled far did not open offline
- [clients-settled-add-returns](clients-settled-add-returns.md): A patch went on after its `mutate` had resolved
- [clients-tenant-round-trip-erases-screens](clients-tenant-round-trip-erases-screens.md): A visit to another tenant erased the first one's closed queries
- [clients-typed-json-parameter-finds-other-rows](clients-typed-json-parameter-finds-other-rows.md): A generated function took an array for JSON, and found other rows
- [clients-withdrawn-key-locks-clients-out](clients-withdrawn-key-locks-clients-out.md): After a key was withdrawn, its users never asked for new tokens
- [clients-write-reported-lost-too-soon](clients-write-reported-lost-too-soon.md): A write to a new primary could be reported as lost
- [cluster-1](cluster-1.md): A row of over 8 MiB made the stand-in's log unreadable
- [cluster-10](cluster-10.md): The file of a huge transaction stayed open
- [cluster-11](cluster-11.md): A new node that was first up threw the history away
- [cluster-12](cluster-12.md): The simulation failed about one seed in 200
- [cluster-13](cluster-13.md): A takeover made every other node erase its tables
- [cluster-2](cluster-2.md): One row that PostgreSQL cannot print failed the first copy of all tables
- [cluster-3](cluster-3.md): `now()` stayed in the future after the database's clock was set back
- [cluster-4](cluster-4.md): A counter beside a large value filled memory
- [cluster-5](cluster-5.md): A reader whose disk stalled kept the lease
- [cluster-6](cluster-6.md): A node outran its own history, and reset clients that never left
- [cluster-7](cluster-7.md): A reader that got no log kept the lease
- [cluster-8](cluster-8.md): Idle connections stopped a node
- [cluster-9](cluster-9.md): One large value took ten times its size
- [collection-waits-for-write](collection-waits-for-write.md): A slow write kept revoked rows in a collection
- [column-conversions](column-conversions.md): Hooks got the values of another Drizzle schema
- [copies-share-role](copies-share-role.md): Two restored copies got the same engine role
- [copy-cold-reads-pass-ulimit](copy-cold-reads-pass-ulimit.md): The stacks of the log's reads passed a ulimit
- [copy-detached-partition-shows-left-out-column](copy-detached-partition-shows-left-out-column.md): A detached partition's left-out column reaches the disks
- [copy-left-out-values-stay-on-quiet-node](copy-left-out-values-stay-on-quiet-node.md): A left-out column's values stay on a quiet node
- [copy-load-in-batches-keeps-guesses](copy-load-in-batches-keeps-guesses.md): A load in batches filled a node with guesses
- [copy-locked-view-brings-unread-column](copy-locked-view-brings-unread-column.md): A locked view brings a new column to the disks
- [copy-patch-holds-wide-rows](copy-patch-holds-wide-rows.md): One commit of wide rows killed a node, and again at its restart
- [copy-patch-reads-wide-rows-again](copy-patch-reads-wide-rows-again.md): A patch read wide rows over and over
- [copy-restarts](copy-restarts.md): A table's copy never ended while a job refilled another
- [copy-rolled-back-updates-fill-memory](copy-rolled-back-updates-fill-memory.md): Updates that were rolled back filled a node
- [copy-runs-late-expression](copy-runs-late-expression.md): A copy ran the function of an index that was made after its check
- [copy-staged-delete-spells-out-default](copy-staged-delete-spells-out-default.md): A large delete after a column with a long default killed a node
- [copy-status-hides-wait-for-vacuum](copy-status-hides-wait-for-vacuum.md): `status` did not say that a copy waited for a vacuum
- [copy-unread-column-updates-fill-memory](copy-unread-column-updates-fill-memory.md): Updates of a column that nodes do not hold filled a node
- [core-distant-readers-pass-lease-round](core-distant-readers-pass-lease-round.md): Healthy readers handed over when the database was far away
- [core-edited-policy-goes-unseen](core-edited-policy-goes-unseen.md): A policy that was edited in its catalog went unseen
- [core-first-event-sends-revoked-rows](core-first-event-sends-revoked-rows.md): A stream's first event brought a row that had been revoked
- [core-heir-by-two-paths-doubles-rows](core-heir-by-two-paths-doubles-rows.md): A table that inherits by two paths gave each row twice
- [core-history-cut-at-small-load](core-history-cut-at-small-load.md): A few large transactions cut the history of a node with memory to spare
- [core-index-wait-never-ends](core-index-wait-never-ends.md): A subscription waited for good for an index that large commits kept cutting short
- [core-keyless-aggregates-pair-wrong-rows](core-keyless-aggregates-pair-wrong-rows.md): Lists over a table without a key did not pair up
- [core-left-joined-loop-panics](core-left-joined-loop-panics.md): A looping set function under `LEFT JOIN LATERAL` gave `XX000`
- [core-locked-empty-partition-resets](core-locked-empty-partition-resets.md): A new empty partition resets its parent's readers if it is locked (open)
- [core-long-name-in-function-refused](core-long-name-in-function-refused.md): A table that a function names with over 63 bytes is not published
- [core-lookup-by-id-quotes-hidden-row](core-lookup-by-id-quotes-hidden-row.md): A function of one row in a view's `FROM` ran before its `WHERE`
- [core-ntile-after-null](core-ntile-after-null.md): `ntile` was NULL for a partition whose first argument was
- [core-resume-amid-copy-blames-query](core-resume-amid-copy-blames-query.md): A passing refusal was a 400
- [core-stream-position-goes-back](core-stream-position-goes-back.md): A stream's position went back at a resume
- [core-total-counts-other-rows](core-total-counts-other-rows.md): A subquery that a plan computes twice chose other rows each time
- [core-union-all-fallback-wins](core-union-all-fallback-wins.md): A default beat an override in `UNION ALL … LIMIT 1`
- [core-unnest-after-view-loses-order](core-unnest-after-view-loses-order.md): Beside a hidden key, `unnest` gave its elements sorted
- [core-with-read-twice-mixes-rows](core-with-read-twice-mixes-rows.md): Two readers of one `WITH` query saw different rows
- [core2-doubling-stars-stall-reader](core2-doubling-stars-stall-reader.md): A chain of stars stalls the reader
- [core2-execute-with-rollup](core2-execute-with-rollup.md): A report with `ROLLUP` and `%L` was refused needlessly
- [core2-lists-of-one-with-do-not-pair](core2-lists-of-one-with-do-not-pair.md): Two lists of one `WITH` query came in different orders
- [core2-select-into-tears-row](core2-select-into-tears-row.md): `SELECT INTO` in a loop took its values from different rows
- [core2-sign-in-with-helper-brings-hash](core2-sign-in-with-helper-brings-hash.md): A function that writes through a helper brings what it reads
- [core2-write-refuses-readable-function](core2-write-refuses-readable-function.md): A write that cannot run refuses a readable function
- [crash-after-new-column-copies](crash-after-new-column-copies.md): A crash just after a new column had its table copied
- [decoded-twice](decoded-twice.md): A takeover decoded a huge transaction twice
- [default-tenant](default-tenant.md): A setting's default became every subscriber's tenant
- [deferred-after-reset](deferred-after-reset.md): A subscription ignored every migration after a resume that was reset
- [definer-size](definer-size.md): A huge stored text could tell of a definer's withheld rows
- [design-1](design-1.md): Plans relied on a unique index at commits before it was made
- [design-2](design-2.md): A refresh was judged by a plan that a migration had replaced
- [design-3](design-3.md): One user's catch-up built a gigabyte of indexes over the log
- [design-4](design-4.md): One user's refreshes kept every newcomer waiting
- [design-5](design-5.md): Any request from a user with many routes stopped the shard
- [design-6](design-6.md): A child's row was taken for the padding of an outer join
- [design-benched-standby-resets-roles](design-benched-standby-resets-roles.md): A standby that had not watched took over
- [design-function-column-shows-in-error](design-function-column-shows-in-error.md): An error revealed what a definer's result masks
- [design-generated-column-shows-in-error](design-generated-column-shows-in-error.md): An error revealed the column behind a generated one
- [design-survey-starves-heartbeats](design-survey-starves-heartbeats.md): A reload on a full server starved the heartbeats
- [dev-start-cut](dev-start-cut.md): `dev --dir` never started again after its first start was cut short
- [dev-urls](dev-urls.md): dev refused URLs that setup takes
- [device-idle-client-never-repeats](device-idle-client-never-repeats.md): An outbox with no subscription never repeated a write that a failover had lost
- [device-kotlin-next-client-misses-writes](device-kotlin-next-client-misses-writes.md): In Kotlin, the client after a closed one missed its last writes
- [device-long-literal-stops-outbox](device-long-literal-stops-outbox.md): A long escaped literal made `applyOnce` throw, which stopped that user's outbox
- [device-next-users-sign-out-drops-kept-write](device-next-users-sign-out-drops-kept-write.md): A sign-out erased a write that a failover had lost, and that the last sign-out had kept
- [device-zone-loss-drops-confirmed-write](device-zone-loss-drops-confirmed-write.md): A failover that kept the history's name lost confirmed writes with no word
- [disk-batched-load-passes-memory](disk-batched-load-passes-memory.md): A load in small transactions ended the node
- [disk-bulk-updates-copy-large-values](disk-bulk-updates-copy-large-values.md): Thirty updates of 40 MiB took 800
- [disk-cold-reads-never-freed](disk-cold-reads-never-freed.md): Rows that were read from the disk stayed in memory
- [disk-default-column-stops-restart](disk-default-column-stops-restart.md): After a new column with a default, no node could start
- [disk-drop-then-large-load-ends-nodes](disk-drop-then-large-load-ends-nodes.md): A dropped table and then a large transaction ended all nodes
- [disk-keyless-new-column-resets](disk-keyless-new-column-resets.md): A new column of a table without a key had it copied
- [disk-many-cores-pass-limit](disk-many-cores-pass-limit.md): On many busy cores, a node died under `ulimit -d`
- [disk-many-partitions-stay-in-memory](disk-many-partitions-stay-in-memory.md): Many small partitions never went to disk
- [disk-ordered-partitions-load-whole-table](disk-ordered-partitions-load-whole-table.md): An ordered search of partitions ended the node
- [disk-queries-multiply-disk](disk-queries-multiply-disk.md): A visitor's queries multiplied the directory
- [disk-search-loads-whole-table](disk-search-loads-whole-table.md): One search of a large table ended the node
- [disk-sort-loads-whole-table](disk-sort-loads-whole-table.md): A sort without an index ended the node
- [disk-truncate-during-index-hangs-user](disk-truncate-during-index-hangs-user.md): A TRUNCATE during an index's build hung a user's queries
- [disk-truncated-rows-stay-on-disk](disk-truncated-rows-stay-on-disk.md): An emptied table's rows stayed on the disk
- [disk-visitor-waits-for-index](disk-visitor-waits-for-index.md): One visitor's wait for an index held up others
- [disk-wide-commits-copy-large-values](disk-wide-commits-copy-large-values.md): Updates of a small table with a few large values ended the node
- [disk-wide-keys-pass-budget](disk-wide-keys-pass-budget.md): With a long key, indexes took three times the budget
- [drizzle](drizzle.md): Under Drizzle, a Date selected the wrong day, and a subquery as a field threw
- [dropped-login-settings](dropped-login-settings.md): A proxy dropped the login's settings
- [dump-by-other-role](dump-by-other-role.md): A backup role's dump fails on Fanlight's schema
- [earlier-1](earlier-1.md): Revoking a built-in function from PUBLIC stopped every table
- [earlier-2](earlier-2.md): Without a superuser, or beside another slot, nothing capped the slot
- [earlier-3](earlier-3.md): A hidden row that a node cannot handle failed other users' queries
- [earlier-4-casts-from-text](earlier-4-casts-from-text.md): An application's cast from text ran inside the description
- [earlier-4-first-temporary-table](earlier-4-first-temporary-table.md): A session's first temporary table reset readers of its namesake
- [earlier-4-grant-meets-identity](earlier-4-grant-meets-identity.md): A GRANT failed when it met the reader's ALTER TABLE
- [earlier-4-reset-inside-doubt](earlier-4-reset-inside-doubt.md): A resume that was due a reset lost its subscriptions inside a doubt
- [earlier-4-restart-after-kill](earlier-4-restart-after-kill.md): A node that was started at once after a kill exited
- [earlier-4-slow-first-contact](earlier-4-slow-first-contact.md): A new node stopped if the database was slow
- [earlier-4-source-casts](earlier-4-source-casts.md): The application's casts from text ran in the source's SQL
- [earlier-4-spared-row](earlier-4-spared-row.md): A probe spared a row on which a helper fails
- [earlier-4-strict-null](earlier-4-strict-null.md): NULL met a domain, a collation or a later cast in another way than in PostgreSQL
- [earlier-4](earlier-4.md): earlier-4: faults that were found in work that was never released
- [early-token-never-shown](early-token-never-shown.md): A token from a clock that is ahead can outlast a revocation
- [edge-1](edge-1.md): A refresh kept an expired token's rows coming
- [edge-10](edge-10.md): edge-10: both clients gave up while they held a good token
- [edge-11](edge-11.md): edge-11: an old first result was called live in TypeScript
- [edge-12](edge-12.md): edge-12: a withdrawn key went on working, and a published one was refused for good
- [edge-13](edge-13.md): A stale mark earned a whole result from before a revocation
- [edge-14](edge-14.md): edge-14: the Go client went back to the former user
- [edge-15](edge-15.md): edge-15: `waitFor` resolved while a result lacked the write
- [edge-16](edge-16.md): edge-16: some tokens that must be refused were accepted, and a failed start printed passwords
- [edge-2](edge-2.md): Streams at `/live` took all of a node's files
- [edge-3](edge-3.md): Parameters filled a node's memory
- [edge-4](edge-4.md): Output filled a node's memory
- [edge-5](edge-5.md): On a slow link a large result never arrived
- [edge-6](edge-6.md): Merged steps and resumes of one user stalled the others
- [edge-7](edge-7.md): A client never resumed over a slow uplink
- [edge-8](edge-8.md): edge-8: Kysely's dates selected the wrong day, and `bytea` was no Buffer
- [edge-9](edge-9.md): edge-9: `keepPrevious` showed the former user's rows
- [edge2-kotlin-discard-erases-unnamed-writes](edge2-kotlin-discard-erases-unnamed-writes.md): In Kotlin, a named client's sign-out erased an unnamed one's writes
- [edge2-kotlin-repeats-write-after-days](edge2-kotlin-repeats-write-after-days.md): After a fix, Kotlin sent a write again a week later
- [edge2-kotlin-waiting-write-passes-repeats](edge2-kotlin-waiting-write-passes-repeats.md): After a fix, a waiting write in Kotlin passed one that a failover had lost
- [edge2-new-node-first-after-restore-lifts-revocation](edge2-new-node-first-after-restore-lifts-revocation.md): A node took its own cluster for another after a restore
- [edge2-old-tab-write-passes-new-one](edge2-old-tab-write-passes-new-one.md): An old tab's write passed an earlier one of a new tab
- [edge2-rollback-undoes-autoscaling](edge2-rollback-undoes-autoscaling.md): After a fix, a rollback undid the autoscaler's work
- [edge2-tanstack-refresh-rejects-good-write](edge2-tanstack-refresh-rejects-good-write.md): A token's refresh made a collection report a good write as failed
- [edge2-tanstack-write-keeps-revoked-row](edge2-tanstack-write-keeps-revoked-row.md): A collection kept a revoked row while a write to it was under way
- [edge2-token-far-ahead-outlives-revocation](edge2-token-far-ahead-outlives-revocation.md): A token whose `iat` was far ahead outlived its revocation
- [edge2-two-foreign-disks-vouch-for-each-other](edge2-two-foreign-disks-vouch-for-each-other.md): Two foreign directories vouched for each other
- [edge2-upgrade-holds-saved-writes](edge2-upgrade-holds-saved-writes.md): After a fix, an upgrade held saved writes back
- [edge2-write-due-again-does-not-show](edge2-write-due-again-does-not-show.md): A write that was due again after a failover did not show
- [error-ranks-hidden-key](error-ranks-hidden-key.md): Errors listed a view's rows in the order of its hidden key
- [expired-token-erases-saved-rows](expired-token-erases-saved-rows.md): An expired token erased the saved rows, and a hanging request hid them
- [extension-off-path](extension-off-path.md): `citext` compared by case on Supabase
- [extras-key](extras-key.md): Two hooks got the keys of one `findMany`
- [failed-sync](failed-sync.md): After a failed sync, the stand-in confirmed commits that a power cut lost
- [fence-first-copy-stale-function](fence-first-copy-stale-function.md): A function that was replaced during the first copy kept its old body
- [fence-search-skips-split-commit](fence-search-skips-split-commit.md): A search of the log missed a commit that began on an earlier page
- [fence-stale-function-body](fence-stale-function-body.md): A replaced function kept its old body
- [fence-write-passes-ending-policy](fence-write-passes-ending-policy.md): A write passed a migration that was logged and had not ended
- [field-adopted-write-shows-over-later-one](field-adopted-write-shows-over-later-one.md): An adopted write showed over a later one
- [field-clock-step-calls-write-lost](field-clock-step-calls-write-lost.md): A committed write was called lost after the clock was put forward
- [field-cut-off-result-never-arrives](field-cut-off-result-never-arrives.md): A result that was cut off never arrived, if a few rows changed
- [field-dead-spare-bars-its-node](field-dead-spare-bars-its-node.md): A dead spare link kept a client from its only healthy node
- [field-discard-erases-other-databases-writes](field-discard-erases-other-databases-writes.md): A sign-out erased another database's saved writes
- [field-discarded-client-outlives-sign-out](field-discarded-client-outlives-sign-out.md): Clients that React threw away connected, and sent after a sign-out
- [field-early-save-drops-kept-queries](field-early-save-drops-kept-queries.md): A save replaced kept rows before they had loaded again
- [field-frozen-tab-stops-outbox](field-frozen-tab-stops-outbox.md): A tab that was frozen while it sent stopped the outbox
- [field-idle-frozen-tab-hangs-write](field-idle-frozen-tab-hangs-write.md): An idle frozen tab hung the other tabs' writes
- [field-inner-rollback-keeps-half](field-inner-rollback-keeps-half.md): A savepoint called `nested` kept half of a transaction under `applyOnce`
- [field-keep-offline-is-forgotten](field-keep-offline-is-forgotten.md): A `keep` that was called offline was forgotten at a restart
- [field-kept-query-ends-first-in-silence](field-kept-query-ends-first-in-silence.md): At the user's limit, a kept query went first and in silence
- [field-late-callback-ends-server](field-late-callback-ends-server.md): A late statement with a callback ended the application's server
- [field-patch-with-parameters-does-not-show](field-patch-with-parameters-does-not-show.md): A waiting write was missing where its patch read the parameters
- [field-photos-freeze-each-start](field-photos-freeze-each-start.md): Waiting photos froze a page at each start
- [field-refusal-in-full-store-stops-outbox](field-refusal-in-full-store-stops-outbox.md): A refusal in a full store stopped the outbox
- [field-refused-write-stays-in-total](field-refused-write-stays-in-total.md): A refused write stayed in a total
- [field-second-opinion-blocks-browser](field-second-opinion-blocks-browser.md): A second opinion held up a browser's failover for 15 s
- [field-zoned-date-is-written-hours-off](field-zoned-date-is-written-hours-off.md): An offline write stored a time that was hours off
- [final-sigma](final-sigma.md): A sigma was taken for final where PostgreSQL does not
- [flaky-1](flaky-1.md): flaky-1: an old first result was handed over as live
- [flaky-10](flaky-10.md): flaky-10: smaller faults of the suite
- [flaky-2](flaky-2.md): flaky-2: the clients handed over late steps with no mark
- [flaky-3](flaky-3.md): flaky-3: `TestTheDashboardInABrowser` failed one run in three
- [flaky-4](flaky-4.md): flaky-4: a test of refreshes raced the refresh
- [flaky-5](flaky-5.md): flaky-5: a test of shared steps had to move 40 MiB in 10 s
- [flaky-6](flaky-6.md): A test raced the end of a table's read
- [flaky-7](flaky-7.md): Two tests of the source raced the product
- [flaky-8](flaky-8.md): flaky-8: the checker's rule for stale marks depended on the scheduler
- [flaky-9](flaky-9.md): flaky-9: CI starved its own tests
- [flaky-early-eviction](flaky-early-eviction.md): A test's first node evicted one that was still being set up
- [flaky-fast-machine](flaky-fast-machine.md): A fast machine finished a query that a test took for too costly
- [flaky-full-server](flaky-full-server.md): The test of a full server could not log in itself
- [flaky-idle-session](flaky-idle-session.md): A heartbeat failed on a session that the server had ended as idle
- [flaky-long-read](flaky-long-read.md): A test's read outlasted the server's patience
- [flaky-pebble-heap](flaky-pebble-heap.md): A test of memory failed in half of all runs
- [flaky-running-sender](flaky-running-sender.md): A test could not read the state of a running sender
- [flaky-scribe-outruns-shelf](flaky-scribe-outruns-shelf.md): A test's large transaction came from the physical log, unpacked
- [flaky-socket-dir](flaky-socket-dir.md): A test needed a temporary directory that every account may write in
- [flaky-timed-totals](flaky-timed-totals.md): The test of cost failed on a starved machine
- [flaky-word-in-both-logs](flaky-word-in-both-logs.md): A test's network lost the wrong log
- [full-server-meets-reload](full-server-meets-reload.md): A reload on a full server, or a renewed authority, stopped all delivery
- [gate-check-ignores-annotations](gate-check-ignores-annotations.md): `check` ignored roles and names
- [gate-column-names-fill-memory](gate-column-names-fill-memory.md): Headings of empty results filled a node
- [gate-comment-inside-keywords](gate-comment-inside-keywords.md): A comment inside `NOT IN` was a syntax error
- [gate-commented-query-lends-roles](gate-commented-query-lends-roles.md): A query that was commented out lent its roles to the next
- [gate-compressed-requests-stall-node](gate-compressed-requests-stall-node.md): One user's compressed requests made others late
- [gate-explain-named-query](gate-explain-named-query.md): `explain` gave a syntax error for a query's name
- [gate-half-closed-request](gate-half-closed-request.md): A caller that closed its half got XX000
- [gate-nested-rows-kill-node](gate-nested-rows-kill-node.md): A query of 156 bytes printed as 6 GB
- [gate-padded-requests-end-streams](gate-padded-requests-end-streams.md): A visitor's padded requests ended another's stream
- [gate-printing-stalls-node](gate-printing-stalls-node.md): Printing one user's results made others late
- [gate-query-replaces-bad-bytes](gate-query-replaces-bad-bytes.md): POST /query answered for other text than was sent
- [gate-raised-sql-limit](gate-raised-sql-limit.md): `--max-sql-bytes` could not raise the limit
- [gate-refused-queries-stall-node](gate-refused-queries-stall-node.md): One user's refused queries made others late
- [gate-short-parameters-kill-node](gate-short-parameters-kill-node.md): Short parameters were parsed to gigabytes
- [gate-slow-reader-refuses-others](gate-slow-reader-refuses-others.md): One slow reader kept others from their results
- [gate-stranger-outstays-sign-in](gate-stranger-outstays-sign-in.md): A stranger outstayed the time to sign in
- [gate-swapped-list-goes-unseen](gate-swapped-list-goes-unseen.md): A list of the same size and time was never loaded
- [gate-unread-pongs-fill-memory](gate-unread-pongs-fill-memory.md): Unread pongs took memory without bound
- [generated-drift](generated-drift.md): A generated column had other values than those stored
- [generated-refused](generated-refused.md): An ordinary generated column was refused
- [generated-scan](generated-scan.md): A stalled node's comparison held up a migration
- [gentle-cycle-leaves-waiters](gentle-cycle-leaves-waiters.md): A gentle cycle left two kinds of waiter waiting
- [go-late-marks](go-late-marks.md): The Go client announced stale marks late
- [go-lost-position](go-lost-position.md): The Go client waited for a position that a failover had lost
- [group-keys](group-keys.md): A key of GROUP BY matches other expressions than in PostgreSQL
- [grown-query](grown-query.md): A query that had outgrown the limits on a start cost its connection steps
- [half-lost](half-lost.md): The slot stands still when half of the nodes are lost
- [haproxy-refuses-when-all-are-late](haproxy-refuses-when-all-are-late.md): HAProxy's example refused everyone when all nodes were late
- [heavy-bystander-waits-in-memory-line](heavy-bystander-waits-in-memory-line.md): A large edit waited behind another commit's crowd
- [heavy-cold-resumes-kill-survivor](heavy-cold-resumes-kill-survivor.md): The users of a lost node killed the one that they resumed on
- [heavy-crowded-client-marks-late](heavy-crowded-client-marks-late.md): In a Go program with thousands of clients, `stale` came late
- [heavy-gone-users-keep-node-unready](heavy-gone-users-keep-node-unready.md): A node computed results for users who had gone
- [heavy-late-resumes-leave-node-ready](heavy-late-resumes-leave-node-ready.md): A node stayed ready while most of its users waited for their resumes
- [heavy-policy-change-kills-node](heavy-policy-change-kills-node.md): A changed policy over a table on the disk killed the node
- [heavy-wide-commit-kills-node](heavy-wide-commit-kills-node.md): One commit that reached 10,000 users killed the node
- [hidden-stale](hidden-stale.md): A hidden page's listeners hear of a stale mark late
- [history-column-grant-resets-for-any-column](history-column-grant-resets-for-any-column.md): Under grants on columns, any column's change resets a query
- [history-ninth-connection-at-roles-limit](history-ninth-connection-at-roles-limit.md): A refusal at the role's limit opened a ninth connection
- [history-returning-node-ends-forgiven-user](history-returning-node-ends-forgiven-user.md): A node that had missed an undo refused a good token for good
- [history-revoke-succeeds-on-one-starting-node](history-revoke-succeeds-on-one-starting-node.md): A starting node confirmed a revocation that no peer had
- [history-two-unused-columns-copy-table](history-two-unused-columns-copy-table.md): A column that is dropped and added again has its table copied
- [history-vacuum-full-after-column-copies-table](history-vacuum-full-after-column-copies-table.md): `VACUUM FULL` after a dropped column copies the table
- [idle-node-keeps-dropped-table](idle-node-keeps-dropped-table.md): An idle node kept a dropped table on its disk
- [index-hides-materialized-view](index-hides-materialized-view.md): An index does not hide a materialized view
- [index-waits-for-copy](index-waits-for-copy.md): An index that is built concurrently waits for a copy
- [initcap-words](initcap-words.md): `initcap` found other words than PostgreSQL
- [insert-during-copy-kills-node](insert-during-copy-kills-node.md): Wide rows that were inserted during a copy killed a node
- [join-alias-row](join-alias-row.md): The whole row of a join's alias
- [jwks-start](jwks-start.md): A node could not restart while its key server was down
- [keeper-dropped-column-stays-on-disk](keeper-dropped-column-stays-on-disk.md): A dropped column's values stayed on the nodes' disks
- [keeper-going-back-serves-left-out-column](keeper-going-back-serves-left-out-column.md): A node of 0.3.0 served a left-out column
- [keeper-left-out-returns](keeper-left-out-returns.md): Left-out tables and columns were served after a restore or `pg_upgrade`
- [keeper-naming-issuer-lifts-revocation](keeper-naming-issuer-lifts-revocation.md): Giving the issuer its name lifted revocations
- [keeper-new-secret-lifts-revocations](keeper-new-secret-lifts-revocations.md): A node that could not open the lease's revocations served without them
- [keeper-old-node-ignores-pointer](keeper-old-node-ignores-pointer.md): An earlier release confirmed a revocation that it could not read
- [keeper-rejecting-cut-confirms-revocation](keeper-rejecting-cut-confirms-revocation.md): `revoke` succeeded behind a firewall that rejects
- [keeper-restore-before-rename-serves-left-out](keeper-restore-before-rename-serves-left-out.md): A restore served a column that both the dump and the present options left out
- [key-rotation](key-rotation.md): A new key's tokens were turned away while it was being fetched
- [known-1](known-1.md): Updates fail after a key is dropped, and an index build then costs a copy of all tables
- [known-10](known-10.md): A dump from under an earlier release does not restore with `--clean`
- [known-15](known-15.md): An index resets a table's readers if another table is locked
- [known-16](known-16.md): REINDEX CONCURRENTLY copied a table again if its identity was a plain index
- [known-20](known-20.md): After a long scroll, the visible rows stayed loading
- [known-22](known-22.md): A former primary stays live for 11 s after a listed standby is promoted
- [known-23](known-23.md): A former primary stays live while its successor refuses the login
- [known-24-reload](known-24-reload.md): Two reloads within a second can hide a setting
- [known-24](known-24.md): A reload that is undone can have failed a query unseen
- [known-25](known-25.md): Another role's trigger runs as the superuser who reruns the setup
- [known-26](known-26.md): Withdrawn keys were trusted for as long as the key server failed
- [known-27](known-27.md): A denied body gave no error where nothing needs its value
- [known-28](known-28.md): Fresh seeds of the differential tests still gave differences
- [known-29](known-29.md): Hidden rows decide some verdicts on limits
- [known-30](known-30.md): An error quoted a view's constant
- [known-31](known-31.md): One tenant's preload showed under another's token
- [known-32](known-32.md): A restore publishes tables that were left out
- [known-33](known-33.md): The sizes of compressed packets told of a result's text
- [known-34](known-34.md): An insert of a cold row's key went unnoticed
- [known-35](known-35.md): The stand-in took damage to its last commit for a torn write
- [known-36](known-36.md): Edits to the server's word lists went unseen
- [known-37](known-37.md): Vector distances had the digits of one build of pgvector
- [known-38](known-38.md): A library that tells no release, or a later one, was taken on trust
- [known-39](known-39.md): A query that loaded during a write counted it twice
- [known-41](known-41.md): After a wait, the stand-in stored another value or found another partner
- [known-42](known-42.md): Deleted rows stayed on the nodes' disks with no bound
- [known-43](known-43.md): One large transaction, or a first grant, ended every node
- [known-44](known-44.md): Nothing bounded the sum of a node's memory
- [known-45](known-45.md): Over cold rows, no run at 20,000 commits a second had caught up
- [known-46](known-46.md): A row of many MiB took many times that in a save or a merge
- [known-47](known-47.md): A long transfer of a checkpoint started again without end
- [known-48](known-48.md): A busy new table without a key leaves its readers stale
- [known-49](known-49.md): A table that keeps being rewritten or locked is never copied
- [known-5](known-5.md): `CREATE INDEX CONCURRENTLY` waits for a copy
- [known-50](known-50.md): Two nodes that are paused amid their logins keep everyone from reading
- [known-51](known-51.md): A node could not start after a merge had filled its disk
- [known-52](known-52.md): A damaged image counted as a copy until it was read
- [known-53](known-53.md): An edited built-in stops the reader, and `status` does not say why
- [known-54](known-54.md): Late nodes passed `/readyz` after a migration
- [known-55](known-55.md): A hot row, or a new tenant, holds up others
- [known-56](known-56.md): One visitor held up 63 others
- [known-57](known-57.md): Under load, a failover takes longer than the manual said
- [known-58](known-58.md): A parallel dump under another name can fail behind the reader
- [known-59](known-59.md): A new history starts although no disk was lost (open)
- [known-6](known-6.md): A former primary that nodes have no address for keeps the slot
- [known-60](known-60.md): A failover just after the primary's restart copies all tables
- [known-61](known-61.md): A slow shutdown needs `fanlight follow`
- [known-62](known-62.md): A harmless change just before a restart or a failover reset its table's readers
- [known-63](known-63.md): Empty partitions that were made in quick succession reset their parent's readers
- [known-64](known-64.md): Another schema's function or type reset the users of its name
- [known-65](known-65.md): A slow key server delayed a new key by a failed fetch
- [known-66](known-66.md): An effect could loop on an inline `mapWith`
- [known-7](known-7.md): A table that had a left-out name between two looks is published
- [known-8](known-8.md): A dump with grants fails on a server without the nodes' role
- [known-9](known-9.md): A part of a dump takes one more option where Fanlight is not
- [known-check-passes](known-check-passes.md): Before the setup, `check` passes tables that its login will not serve
- [known-copy-starves](known-copy-starves.md): Vacuums kept a large table from being copied
- [known-differential-rest](known-differential-rest.md): Fresh seeds of the differential tests still differ now and then
- [known-former-primary-live](known-former-primary-live.md): A former primary stays live beside a successor that nodes cannot reach
- [known-idle-cost](known-idle-cost.md): An idle cluster logged in every few seconds again
- [known-intervals-on-15](known-intervals-on-15.md): Malformed intervals were read otherwise on PostgreSQL 15
- [known-left-out-column](known-left-out-column.md): A renamed left-out column is held again after a first copy
- [known-outbox-after-failover](known-outbox-after-failover.md): A confirmed write that a failover lost was gone with no word
- [known-preload-zone](known-preload-zone.md): A preload with a `Date` could have other rows than the live query
- [known-result-never-arrives](known-result-never-arrives.md): In Go and Kotlin, a large result may never arrive over a breaking link (open)
- [known-revocation-forgotten](known-revocation-forgotten.md): Revocations were lost with all disks
- [known-revocation-late](known-revocation-late.md): Rows went out after a revocation, and an early token signed in again
- [known-role-limit-stall](known-role-limit-stall.md): The reader stalled when its role's limit refused it
- [known-saved-rows-lack-write](known-saved-rows-lack-write.md): After a crash, saved rows lacked a write that had left the outbox
- [known-slot-hint-bits](known-slot-hint-bits.md): The setup warns of a fault that nodes cannot cause
- [known-slow-shutdown](known-slow-shutdown.md): A fast shutdown can wait for a silent connection
- [known-unpaired-lists](known-unpaired-lists.md): Two unordered lists did not pair
- [kotlin-sign-out-misses-writes](kotlin-sign-out-misses-writes.md): A sign-out in Kotlin overlooked unsent writes
- [kotlin-writes-lost-at-close](kotlin-writes-lost-at-close.md): Kotlin writes that were made just before a close were lost
- [kysely-plugins](kysely-plugins.md): Keys inside JSON missed Kysely's CamelCasePlugin
- [labels-run-together](labels-run-together.md): Labels that run together count as shown
- [large-commit-stalls-nodes](large-commit-stalls-nodes.md): A commit that goes to the disk makes all nodes stale
- [last-token-signs-in](last-token-signs-in.md): The last run's token signed in before the function had answered
- [late-client-keeps-failed-node](late-client-keeps-failed-node.md): A late client kept a failed node from exiting
- [late-marks](late-marks.md): Go clients marked results stale late on a starved machine
- [late-move](late-move.md): A client that was a minute late moved to another node, and was reset
- [late-origin](late-origin.md): An origin's commit time was taken for the database's
- [leave-out-after-upgrade](leave-out-after-upgrade.md): An upgrade kept publishing tables that `--leave-out` had missed
- [leave-out-on-stand-in](leave-out-on-stand-in.md): The stand-in ignored `--leave-out`
- [left-out-default-reaches-disks](left-out-default-reaches-disks.md): A left-out column's default and bounds reached the nodes' disks
- [libpq-options](libpq-options.md): URLs that psql takes were refused
- [limit-collecting-reader-loses-lease](limit-collecting-reader-loses-lease.md): A reader lost the lease during a garbage collection
- [limit-collections-mark-results-stale](limit-collections-mark-results-stale.md): Garbage collections mark results stale on busy nodes (open)
- [limit-draining-node-sheds-into-reset](limit-draining-node-sheds-into-reset.md): A late node sent clients away into a reset
- [limit-exit-waits-for-gate](limit-exit-waits-for-gate.md): A stopping node waited a minute for its queue of handshakes
- [limit-hot-row-marks-bystanders-stale](limit-hot-row-marks-bystanders-stale.md): A hot row marked idle users' results stale
- [limit-impatient-queries-never-end](limit-impatient-queries-never-end.md): A crowd of impatient callers of `POST /query` was never answered
- [limit-restarted-node-stays-empty](limit-restarted-node-stays-empty.md): A restarted node stayed empty beside overloaded ones
- [limit-resume-expires-in-queue](limit-resume-expires-in-queue.md): Resumes that came in time expired in the node's queue
- [limit-rolling-restart-swamps-one-node](limit-rolling-restart-swamps-one-node.md): A rolling restart swamped the node that had just restarted
- [limit-second-dials-take-all-files](limit-second-dials-take-all-files.md): Second dials took all open files in a storm
- [limit-slow-resume-brakes-node](limit-slow-resume-brakes-node.md): One slow client's resume slowed a node's log
- [limit-starved-node-keeps-its-share](limit-starved-node-keeps-its-share.md): A starved node kept most of its users
- [limit-starved-reader-keeps-log](limit-starved-reader-keeps-log.md): A reader that lacked cores kept the lease
- [lingering-limit](lingering-limit.md): Unmounted hooks took the subscriptions of those on show
- [link-go-after-is-dropped](link-go-after-is-dropped.md): A query was answered before its `after`, once results had been stale
- [link-go-busy-worker-loses-changes](link-go-busy-worker-loses-changes.md): A busy worker was ended as idle, and lost transactions
- [link-go-clock-step-calls-write-lost](link-go-clock-step-calls-write-lost.md): In Go, a step of the wall clock called a committed write lost
- [link-go-tenant-switch-keeps-rows](link-go-tenant-switch-keeps-rows.md): In Go, another tenant's token left the last one's rows during an outage
- [link-proxy-slow-link-never-live](link-proxy-slow-link-never-live.md): Behind a proxy, a large result on a slow link reloaded for ever
- [link-slow-uplink-never-subscribes](link-slow-uplink-never-subscribes.md): A query that took over a minute to send never loaded
- [link-svelte-async-render-connects](link-svelte-async-render-connects.md): A render of Svelte that awaited opened a connection on the server
- [link-svelte-derived-sees-half-transaction](link-svelte-derived-sees-half-transaction.md): Svelte's `derived` saw half of a transaction
- [link-svelte-pages-start-again](link-svelte-pages-start-again.md): An endless list in Svelte dropped back to its first page
- [link-tanstack-error-leaves-revoked-row](link-tanstack-error-leaves-revoked-row.md): A query over a collection kept a revoked row
- [link-tanstack-listener-empties-collection](link-tanstack-listener-empties-collection.md): A listener that threw emptied its collection
- [link-tanstack-misses-microseconds](link-tanstack-misses-microseconds.md): Queries over a collection missed a change of microseconds
- [link-vue-3-4-render-connects](link-vue-3-4-render-connects.md): With Vue 3.4, a server's render opened a connection
- [link-vue-changed-ref-keeps-old-query](link-vue-changed-ref-keeps-old-query.md): Vue kept the old query when a parameter was changed in place
- [link-vue-failed-query-keeps-last-user](link-vue-failed-query-keeps-last-user.md): In Vue, a query's function that threw left the last user's rows live
- [link-vue-store-connects-on-server](link-vue-store-connects-on-server.md): A store of Vue that was made before a server's render opened a connection
- [link-vue-suspense-never-loads](link-vue-suspense-never-loads.md): Under Vue's Suspense, a setup that waited for its rows hung
- [link-watch-warns-of-second-param](link-watch-warns-of-second-param.md): watch warned that only the last of two parameters counts
- [list-places-rank](list-places-rank.md): Some lists ranked a hidden column
- [listed-name-moves](listed-name-moves.md): A listed standby's name moves to a promoted server
- [live-refused](live-refused.md): `/live` never answered a query that its node refused
- [load-cascade-misses-migration](load-cascade-misses-migration.md): On the stand-in, a cascade that waited for a migration went by the old keys
- [load-create-table-as-takes-no-snapshot](load-create-table-as-takes-no-snapshot.md): On the stand-in, copying and then emptying a table lost a row
- [load-empty-partition-meets-takeover](load-empty-partition-meets-takeover.md): One empty partition reset its parent's readers if the reader changed just after
- [load-silent-connection-stalls-cluster](load-silent-connection-stalls-cluster.md): One silent connection stops all results
- [load-silent-connection-stalls-first-copy](load-silent-connection-stalls-first-copy.md): One silent connection stops the first copy
- [load-silent-connection-stops-slot](load-silent-connection-stops-slot.md): One silent connection stops the slot
- [load-slow-peer-holds-new-node](load-slow-peer-holds-new-node.md): A new node stays with a slow peer
- [load-stand-in-fails-where-postgres-waits](load-stand-in-fails-where-postgres-waits.md): The stand-in failed statements that PostgreSQL lets wait
- [loosened-tests](loosened-tests.md): Tests that had been loosened
- [lost-column-default](lost-column-default.md): Old rows could keep a default that the database had lost
- [many-waits-freeze-client](many-waits-freeze-client.md): Many waits at once froze both clients
- [map-with](map-with.md): Hooks got wrong values from Drizzle's `mapWith`
- [marked-pem](marked-pem.md): A byte order mark spoilt certificates, keys and key sets
- [merge-migration-panic](merge-migration-panic.md): A merging connection crashed its node at a migration
- [merge-span-skips-undone](merge-span-skips-undone.md): A merged span started after changes that no position had covered
- [merged-reset-names-no-span](merged-reset-names-no-span.md): A merged step with only a first result named no span
- [mixed-doubts](mixed-doubts.md): A node of an earlier commit misread a newer reader's doubts
- [native-busy-listener-stays-live](native-busy-listener-stays-live.md): In Kotlin, results stayed live while a listener was busy
- [native-closed-client-saves-after-sign-out](native-closed-client-saves-after-sign-out.md): In Kotlin, a closed client saved its rows after the next one's sign-out
- [native-closed-link-leaks-thread](native-closed-link-leaks-thread.md): In Kotlin, each link that a node closed left a thread
- [native-closed-queries-fail-open-one](native-closed-queries-fail-open-one.md): In Kotlin, closed queries failed an open one
- [native-discard-erases-other-databases-writes](native-discard-erases-other-databases-writes.md): In Kotlin too, a sign-out erased another database's writes
- [native-error-in-write-stops-outbox](native-error-in-write-stops-outbox.md): In Kotlin, one write could stop the outbox
- [native-far-idle-result-flaps](native-far-idle-result-flaps.md): In Kotlin, an idle result flapped at a round trip of 0.9 s
- [native-giving-up-leaves-rows](native-giving-up-leaves-rows.md): In Kotlin and Go, a revoked user's rows stayed
- [native-go-dead-spare-bars-its-node](native-go-dead-spare-bars-its-node.md): In Go, a dead spare link kept the client from its node
- [native-go-slow-tls-never-loads](native-go-slow-tls-never-loads.md): In Go, a result never loaded over slow TLS
- [native-large-stream-never-resumes](native-large-stream-never-resumes.md): A large stream of `/live` never resumed
- [native-new-query-shows-last-tenant](native-new-query-shows-last-tenant.md): In Kotlin, a new query showed the last tenant's rows as live
- [native-shared-okhttp-stops-at-64](native-shared-okhttp-stops-at-64.md): In Kotlin, the 65th client of one OkHttpClient never loaded
- [native-slow-link-never-loads](native-slow-link-never-loads.md): In Kotlin, a result never loaded at 64 kbit/s
- [native-slow-stream-is-ended](native-slow-stream-is-ended.md): A slow caller of `/live` was ended as idle
- [native-write-leaves-before-rows-have-it](native-write-leaves-before-rows-have-it.md): In Kotlin, a write left the outbox before the rows had it
- [native-zoned-time-is-no-parameter](native-zoned-time-is-no-parameter.md): In Kotlin, a ZonedDateTime was no parameter
- [negated-class](negated-class.md): `[\W_]` and `[\s\S]` were refused
- [node-log-damage](node-log-damage.md): Damage to a node's log before its checkpoint discarded a usable copy
- [null-elements](null-elements.md): A NULL in an array of Drizzle's read as 0, or ended the subscription
- [old-error](old-error.md): A hook that mounted got an error that no longer held
- [old-pages](old-pages.md): useLivePages rendered old rows as live
- [once-inner-commit-saves-half](once-inner-commit-saves-half.md): A transaction inside `applyOnce` committed the key with half a write
- [one-more-column-copies-table](one-more-column-copies-table.md): One more column has its table copied
- [opaque-modifiers](opaque-modifiers.md): The modifier of a type that nodes only hold was ignored
- [operator-check-passes-failing-constant](operator-check-passes-failing-constant.md): `check` passed a query that fails for everyone
- [operator-editor-files-fail-check](operator-editor-files-fail-check.md): An editor's lock file failed the list of queries
- [operator-foreign-timeline-never-ready](operator-foreign-timeline-never-ready.md): A node with another cluster's directory ignores its peers' word on the primary
- [operator-moved-address-refuses-login](operator-moved-address-refuses-login.md): The address moves to a server that refuses the login, and the old one stays live
- [operator-nodes-trigger-fails-restore](operator-nodes-trigger-fails-restore.md): Nodes make their trigger during a restore, which then fails
- [operator-old-dump-voids-left-out](operator-old-dump-voids-left-out.md): A dump from under 4179e33, restored with `--create`, voids the options
- [operator-old-node-loses-its-directory](operator-old-node-loses-its-directory.md): An upgraded peer's checkpoint destroyed an old node's own
- [operator-other-publication-hides-partition](operator-other-publication-hides-partition.md): An edit of the other publication loses a partition's writes
- [operator-primary-full-disk-starts-history](operator-primary-full-disk-starts-history.md): A primary that is short of disk for seconds starts a new history
- [operator-restore-leaves-out-others](operator-restore-leaves-out-others.md): A restore leaves out tables that no pattern matched
- [operator-restore-options](operator-restore-options.md): The wrong options hold after a restore that makes the database anew
- [operator-schema-restore-meets-reader](operator-schema-restore-meets-reader.md): The reader fails a restore of one schema through psql
- [operator-setup-goes-to-former-primary](operator-setup-goes-to-former-primary.md): With several hosts, the setup changes a former primary and reports success
- [operator-slow-standby-promoted-unseen](operator-slow-standby-promoted-unseen.md): A listed standby behind a slow link is promoted unseen
- [operator-smart-shutdown-never-ends](operator-smart-shutdown-never-ends.md): Nodes keep the primary from a smart shutdown
- [operator-undo-drops-foreign-slot](operator-undo-drops-foreign-slot.md): Nodes and `setup --undo` drop the application's slots
- [operator-update-during-copy-kills-node](operator-update-during-copy-kills-node.md): An update during a table's copy killed a node
- [operator-upgrade-ends-subscriptions](operator-upgrade-ends-subscriptions.md): Amid a rolling upgrade, upgraded nodes end subscriptions with `0A000`
- [operator-upgrade-fails-a-dump](operator-upgrade-fails-a-dump.md): The upgrade's setup spoils a dump that is under way
- [operator-upgrade-resets-for-roles](operator-upgrade-resets-for-roles.md): An upgrade resets each role that has a membership or a setting
- [operator-vacuum-full-copies-table](operator-vacuum-full-copies-table.md): VACUUM FULL of the database copied tables that once got a default
- [operator-whole-restore-not-announced](operator-whole-restore-not-announced.md): A late client was not told of a restore of every disk
- [operator-wide-cold-rows-kill-node](operator-wide-cold-rows-kill-node.md): An update of wide rows among narrow ones killed a node
- [ops-early-node-spoils-directory](ops-early-node-spoils-directory.md): A node that started too early spoiled an earlier release's directory
- [ops-going-back-publishes-left-out](ops-going-back-publishes-left-out.md): The setup of 0.2.0 publishes what a later one left out
- [ops-listed-former-primary-keeps-slot](ops-listed-former-primary-keeps-slot.md): A listed former primary keeps its slot
- [ops-moved-address-goes-unnoticed](ops-moved-address-goes-unnoticed.md): The database's address moves, and the old server stays live
- [ops-restore-meets-publication](ops-restore-meets-publication.md): The reader fails a restore through psql
- [ops-restored-030-dump-is-served](ops-restored-030-dump-is-served.md): Nodes describe the database through an earlier release's functions
- [ops-setup-fails-a-dump](ops-setup-fails-a-dump.md): Running the setup again fails a dump
- [ops-stripped-catalog-outlasts-upgrade](ops-stripped-catalog-outlasts-upgrade.md): A stripped catalog outlasts the upgrade
- [ops-upgrade-before-setup](ops-upgrade-before-setup.md): Nodes that are upgraded before the setup look well until none can read
- [ops-upgrade-forgets-kept-queries](ops-upgrade-forgets-kept-queries.md): An upgrade of the client forgot its kept queries
- [ops-upgrade-hides-saved-rows-of-030](ops-upgrade-hides-saved-rows-of-030.md): Rows that 0.3.0 had saved did not open after an upgrade
- [ops-upgrade-keeps-old-description](ops-upgrade-keeps-old-description.md): An upgrade kept the old release's description
- [ops-upgrade-resets-everyone](ops-upgrade-resets-everyone.md): A rolling upgrade from 0.2.0 reset everyone
- [ops-upgraded-node-takes-oldest-minor](ops-upgraded-node-takes-oldest-minor.md): Amid an upgrade, a node took the server for its first minor release
- [ops-upgraded-stand-in-orders-differ](ops-upgraded-stand-in-orders-differ.md): After an upgrade on the stand-in, each node orders hidden rows in its own way
- [origin-port](origin-port.md): An allowed origin with its default port matched no page
- [other-issuer](other-issuer.md): A key set accepted another issuer's tokens
- [outside-cleared-storage-undoes-sign-out](outside-cleared-storage-undoes-sign-out.md): Clearing the site's storage undid a sign-out
- [outside-huge-pages-use-up-address-limit](outside-huge-pages-use-up-address-limit.md): A small node died under a large `ulimit -v`
- [outside-lost-column-starts-history](outside-lost-column-starts-history.md): A failover that loses an `ADD COLUMN` starts a new history
- [outside-lost-write-keeps-old-label](outside-lost-write-keeps-old-label.md): A row kept its old label after a failover
- [outside-reused-transaction-id-hides-migration](outside-reused-transaction-id-hides-migration.md): A transaction ID that was used again hid a migration
- [outside-sending-checkpoint-takes-all-files](outside-sending-checkpoint-takes-all-files.md): Sending a checkpoint took all open files
- [outside-stalled-key-connection](outside-stalled-key-connection.md): One silent connection kept a withdrawn key trusted
- [own-date](own-date.md): A Date from an application's own conversion selected other rows
- [own-place-ranks](own-place-ranks.md): A row's place among its own rows ranks a hidden column
- [owner-restore-locks-setup](owner-restore-locks-setup.md): After the owner restored a dump, no login could run or undo the setup
- [pages-1](pages-1.md): pages-1: Assign took another job than the one aimed at
- [pages-2](pages-2.md): pages-2: Start finished a job
- [pages-3](pages-3.md): pages-3: a stale page reported a write that did not happen
- [pages-4](pages-4.md): pages-4: the dashboard showed false figures after all nodes restarted
- [pages-5](pages-5.md): pages-5: a selected query was lost when its rank changed
- [pages-bulk](pages-bulk.md): One large commit ended a list of pages
- [pages-demo-and-dashboard](pages-demo-and-dashboard.md): Small faults of the demo and the dashboard
- [pages-sign-out-leaves-other-tab](pages-sign-out-leaves-other-tab.md): After a sign-out, another tab stayed live as that user
- [pages-technician-app](pages-technician-app.md): A double tap finished two jobs in the technician's app
- [panic-amid-takeovers](panic-amid-takeovers.md): A node panicked once amid takeovers
- [parallel-dump](parallel-dump.md): A parallel dump failed behind the reader
- [partial-restore](partial-restore.md): A part of a dump does not restore where Fanlight is not
- [passing-setting](passing-setting.md): A heartbeat inside a setting that came and went had the old answer
- [plain-view-leak](plain-view-leak.md): An error quoted a row that a plain view hides
- [pointer-into-array](pointer-into-array.md): A JSON pointer into an array found no claim
- [pool-merged-step-of-another-position](pool-merged-step-of-another-position.md): A merging client got the step of another position
- [pool-old-route-meets-new-type](pool-old-route-meets-new-type.md): A change of a column's type ended the node
- [pool-visitor-with-steady-cost-stalls-strangers](pool-visitor-with-steady-cost-stalls-strangers.md): One visitor's steady cost made others 10 s late
- [pool-visitors-share-one-memory-limit](pool-visitors-share-one-memory-limit.md): Visitors ended each other's queries
- [postgres-1](postgres-1.md): Maintenance of the catalogs hung or failed beside a node (postgres-1, 7 and 15)
- [postgres-10](postgres-10.md): Updates fail just after a table loses its key
- [postgres-11](postgres-11.md): A plain dump did not restore over the live database
- [postgres-12](postgres-12.md): A stalled node kept a migration waiting
- [postgres-13](postgres-13.md): An undone policy on an unlogged partitioned table was missed
- [postgres-14](postgres-14.md): Two built-in roles were modelled wrongly
- [postgres-15](postgres-15.md): postgres-15
- [postgres-16](postgres-16.md): An extension or a range type reset everyone
- [postgres-17](postgres-17.md): A short new period of a time zone was never learnt
- [postgres-18](postgres-18.md): A superuser's edits of built-in objects were not followed
- [postgres-19](postgres-19.md): More than 8 connections under an owner's login
- [postgres-2](postgres-2.md): A policy over a function's rows kept its old text
- [postgres-20](postgres-20.md): A table with a generated column was never copied again
- [postgres-21](postgres-21.md): Three settings stopped the reader
- [postgres-22](postgres-22.md): Rows were lost while a table was in the schema fanlight
- [postgres-3](postgres-3.md): A label that was first used and renamed in one span stayed in the rows
- [postgres-4](postgres-4.md): One row that PostgreSQL cannot print stopped every table
- [postgres-5](postgres-5.md): An undone setting was missed when an old grave was cleared
- [postgres-6](postgres-6.md): A restored copy under the database's name was never followed
- [postgres-7](postgres-7.md): postgres-7
- [postgres-8](postgres-8.md): REPLICA IDENTITY FULL was left behind, and failed updates for good
- [postgres-9](postgres-9.md): A replica of FOR ALL TABLES stopped
- [printed-aliases](printed-aliases.md): A whole row in a view had made-up names
- [printed-parameters](printed-parameters.md): A function's parameter was taken for a column, or for another parameter
- [process-crash-keeps-stamp](process-crash-keeps-stamp.md): The crash of one server process could hide a migration
- [promises-1](promises-1.md): A node that was short of CPU ended a cheap query for good
- [promises-10](promises-10.md): A cursor was signed for a later token than its rows
- [promises-11](promises-11.md): promises-11: fault tests and promises were loosened after 4179e33
- [promises-2](promises-2.md): An old grave reset its subscriptions again (promises-2 and 3)
- [promises-3](promises-3.md): promises-3
- [promises-4](promises-4.md): More than 8 connections under an owner's login
- [promises-5](promises-5.md): promises-5: a client that was held up showed old results before it said `stale`
- [promises-6](promises-6.md): A new subscription got a row that had been revoked before it was asked for
- [promises-7](promises-7.md): A refresh of unread claims reset a connection that had resumed with a stale result
- [promises-8](promises-8.md): Resets where nothing that the query depends on has changed
- [promises-9](promises-9.md): Lost nodes made the database keep log for 30 s
- [promoted-mid-query](promoted-mid-query.md): A node panicked in a failover
- [provider-tokens](provider-tokens.md): Common providers' tokens did not work as issued
- [public-capital-sub-passes-prefix](public-capital-sub-passes-prefix.md): A claim called `Sub` let one issuer sign for another's users
- [public-namesake-brings-unread-column](public-namesake-brings-unread-column.md): A column with a table's name brings all of that table
- [public-nested-comment-lets-commit-through](public-nested-comment-lets-commit-through.md): A comment within a comment let a `COMMIT` through `applyOnce`
- [public-nested-writer-claim-counts-nothing](public-nested-writer-claim-counts-nothing.md): A path in `writerClaims` counted no claim
- [public-revocation-misses-listed-role](public-revocation-misses-listed-role.md): A revocation missed a role in a token's list
- [public-revoked-device-keeps-rows](public-revoked-device-keeps-rows.md): A revoked device kept its rows
- [public-unreadable-write-stops-outbox](public-unreadable-write-stops-outbox.md): One write that the store could not read stopped the outbox
- [public-writing-cte-brings-unread-column](public-writing-cte-brings-unread-column.md): A write after `WITH` brings an unread column
- [purge-starves-fetch](purge-starves-fetch.md): Regular truncations kept a new node from joining
- [query-aggregates-pair-wrong-rows](query-aggregates-pair-wrong-rows.md): Two aggregates paired wrong rows
- [query-climb-runs-past-its-end](query-climb-runs-past-its-end.md): A bounded climb failed on a cycle
- [query-definer-argument-oracle](query-definer-argument-oracle.md): A failing argument told whether a hidden row exists
- [query-definer-order-ranks-hidden-value](query-definer-order-ranks-hidden-value.md): An order in a definer's function ranked hidden values
- [query-execute-table-not-reached](query-execute-table-not-reached.md): An `EXECUTE` is refused if another text names its table (open)
- [query-guarded-statement-runs-first](query-guarded-statement-runs-first.md): A statement behind a definer's guard ran first
- [query-half-of-definer-confirms-guess](query-half-of-definer-confirms-guess.md): An error told that half of a definer's condition holds
- [query-handler-misses-error](query-handler-misses-error.md): A handler missed the errors of aggregates and OFFSET
- [query-handler-misses-raised-class](query-handler-misses-raised-class.md): WHEN OTHERS missed an application's error of class 53
- [query-literal-brings-whole-table](query-literal-brings-whole-table.md): A view's plain literal brought a table's hidden columns to the nodes
- [query-loop-order-ranks-hidden-column](query-loop-order-ranks-hidden-column.md): A definer's loop ranked hidden salaries
- [query-masked-column-shows-in-error](query-masked-column-shows-in-error.md): An error revealed a masked value
- [query-nested-recursions-stall-planning](query-nested-recursions-stall-planning.md): Nested recursions stalled planning
- [query-numbering-drops-subquery-order](query-numbering-drops-subquery-order.md): A view that numbered an ordered subquery lost that order
- [query-one-rows-schedule-is-shuffled](query-one-rows-schedule-is-shuffled.md): A schedule that is made of one row was shuffled
- [query-raised-code-taken-for-overload](query-raised-code-taken-for-overload.md): A function's own 53000 left a subscriber without an answer
- [query-repeated-row-stalls-recursion](query-repeated-row-stalls-recursion.md): A recursion escaped the limit on time
- [query-respelled-literal-misses-rollup-key](query-respelled-literal-misses-rollup-key.md): A `ROLLUP` key with its literal spelled in another way gave a value for NULL
- [query-set-function-confirms-guess](query-set-function-confirms-guess.md): A set function's error confirmed a guess
- [query-set-function-order-ranks-hidden-value](query-set-function-order-ranks-hidden-value.md): Orders ranked what a view or a function computes from hidden values
- [query-unreached-branch-raises](query-unreached-branch-raises.md): A branch that is never reached raised its error
- [rare-errors](rare-errors.md): A few rare queries got another error than PostgreSQL's, or none
- [reader-large-migration-resets-policies](reader-large-migration-resets-policies.md): Under an owner's login, one large migration reset readers of tables with row security
- [reassigned-setup](reassigned-setup.md): After `REASSIGN OWNED`, the setup's errors led nowhere
- [receipt-outlives-savepoint](receipt-outlives-savepoint.md): A wait resolved for a write whose savepoint was rolled back
- [recheck-reload-drops-saved-rows](recheck-reload-drops-saved-rows.md): A reload just after a change left no saved rows
- [recheck-revoked-operator-stops-reader](recheck-revoked-operator-stops-reader.md): Revoking a built-in function stops the reader until the next setup
- [record-column-after-takeover](record-column-after-takeover.md): A new column reset readers after a dropped one and a takeover
- [record-column-comes-and-goes](record-column-comes-and-goes.md): A column that came and went had its table copied
- [record-distant-switchover](record-distant-switchover.md): A clean switchover is missed at a round trip of 80 ms
- [record-dropped-namesake](record-dropped-namesake.md): Dropping another schema's table reset this one's readers
- [record-open-grant-resets](record-open-grant-resets.md): An open GRANT reset its role at other roles' changes
- [record-reset-reaches-back](record-reset-reaches-back.md): After a takeover, a reset covers steps from long before its migration (open)
- [record-revoked-role-resets-again](record-revoked-role-resets-again.md): A revoked membership reset its role again
- [record-switchover-after-migration](record-switchover-after-migration.md): A clean switchover is missed while the stream is being opened
- [record-takeover-after-large-commit](record-takeover-after-large-commit.md): A takeover after a large transaction takes 8 s
- [record-takeover-after-late-log](record-takeover-after-late-log.md): A takeover after a late log takes 6 s
- [record-two-changes-copy-table](record-two-changes-copy-table.md): Two harmless changes in one look have their table copied (open)
- [record-work-mem-in-outage](record-work-mem-in-outage.md): A harmless change during an outage or a takeover reset subscribers
- [refix-audit-resets-everyone](refix-audit-resets-everyone.md): The periodic comparison reset everyone for a temporary table
- [refix-backfill-makes-everyone-stale](refix-backfill-makes-everyone-stale.md): A backfill in a migration made everyone stale
- [refix-bulk-update-rewrites-table](refix-bulk-update-rewrites-table.md): An update of 40,000 rows rewrote a table of 1.5 million
- [refix-busy-server-taken-for-another](refix-busy-server-taken-for-another.md): A server that is full of short sessions is taken for another
- [refix-bytes-count-twice](refix-bytes-count-twice.md): A result of 16 MB of `bytea` was refused
- [refix-cast-in-join-key-quotes-hidden-row](refix-cast-in-join-key-quotes-hidden-row.md): A view's cast in a join's key quoted a hidden row
- [refix-closed-streams-hold-quota](refix-closed-streams-hold-quota.md): Closed streams went on counting as connections
- [refix-closing-tab-restores-revoked-row](refix-closing-tab-restores-revoked-row.md): A disconnected tab's last save brought a revoked row back
- [refix-concurrent-index-starves-copy](refix-concurrent-index-starves-copy.md): Concurrent index builds keep a table from being copied
- [refix-definer-loop-keeps-masked-rows](refix-definer-loop-keeps-masked-rows.md): A definer's loop kept a masked value on show
- [refix-deleted-conf-file-goes-unseen](refix-deleted-conf-file-goes-unseen.md): A setting in a file that was deleted again went unseen
- [refix-dropped-call-computes-unread-argument](refix-dropped-call-computes-unread-argument.md): A call that is folded away made an unread argument fail
- [refix-dropped-name-leaves-out-others](refix-dropped-name-leaves-out-others.md): A drop under a pattern leaves the next unrelated table out
- [refix-event-trigger-fails-setup](refix-event-trigger-fails-setup.md): An owner's setup fails beside an ordinary event trigger
- [refix-failing-store-ends-process](refix-failing-store-ends-process.md): A store that threw at once ended a Node.js process
- [refix-fallible-where-quotes-hidden-row](refix-fallible-where-quotes-hidden-row.md): A join's key quoted a hidden row if the hiding `WHERE` could fail too
- [refix-guess-crosses-tenants](refix-guess-crosses-tenants.md): A guess passed to the next tenant after an outage
- [refix-index-budget-refuses-join](refix-index-budget-refuses-join.md): A narrow table's fifth automatic index was refused
- [refix-interrupted-restore-fails-setup](refix-interrupted-restore-fails-setup.md): After an interrupted restore, the setup fails with 42P10
- [refix-large-result-erases-offline-screens](refix-large-result-erases-offline-screens.md): One large result erased all closed queries
- [refix-list-comments](refix-list-comments.md): Prose passed for a query that was commented out
- [refix-long-migration-ends-subscriptions](refix-long-migration-ends-subscriptions.md): One long migration ends all subscriptions of its table
- [refix-lookup-order-ranks-hidden-column](refix-lookup-order-ranks-hidden-column.md): Anonymous reviews come in their authors' order
- [refix-new-key-refused-for-good](refix-new-key-refused-for-good.md): A backdated token of a new key was refused for good
- [refix-new-tables-taken-for-left-out](refix-new-tables-taken-for-left-out.md): Everyday new tables are taken for left-out ones
- [refix-offline-tenant-switch-shows-nothing](refix-offline-tenant-switch-shows-nothing.md): Offline, another token showed none of its saved rows
- [refix-old-preload-hides-converted-rows](refix-old-preload-hides-converted-rows.md): An old preload hid later rows that a hook had converted
- [refix-open-migration-resets-everyone](refix-open-migration-resets-everyone.md): An open migration reset everyone
- [refix-page-of-view-over-private-table](refix-page-of-view-over-private-table.md): A page of a view that joins an ungranted table reads the whole join
- [refix-pages-and-views-refused](refix-pages-and-views-refused.md): The fixes for ties and hidden rows refused some queries
- [refix-partitions-times-list-kill-node](refix-partitions-times-list-kill-node.md): A list of keys over many partitions ended the node
- [refix-preload-goes-back-on-lagging-node](refix-preload-goes-back-on-lagging-node.md): A page went from preloaded rows back to older live ones
- [refix-psql-taken-for-restore](refix-psql-taken-for-restore.md): An ordinary psql statement is taken for a restore, and nothing is published meanwhile
- [refix-refresh-hides-guess](refix-refresh-hides-guess.md): A write just after a refresh showed no patch
- [refix-refresh-turns-keep-previous-off](refix-refresh-turns-keep-previous-off.md): A refresh with another claim turned `keepPrevious` off
- [refix-regclass-as-text-fails](refix-regclass-as-text-fails.md): `regclass::text` compared by the oid on the stand-in
- [refix-remounted-hook-loses-guess](refix-remounted-hook-loses-guess.md): A hook that mounted during a write lacked its patch
- [refix-rewrites-multiply-disk](refix-rewrites-multiply-disk.md): Each rewrite left a copy of its table on the disk
- [refix-safe-write-reported-lost](refix-safe-write-reported-lost.md): A wait failed for a write that the new primary had
- [refix-saved-rows-blank-preloaded-page](refix-saved-rows-blank-preloaded-page.md): One hook's saved rows sent a preload's other hooks to `loading`
- [refix-settled-swap-repeats-row](refix-settled-swap-repeats-row.md): A settled patch that sorts repeated a row
- [refix-setup-fails-running-restore](refix-setup-fails-running-restore.md): A setup during a restore through psql fails that restore
- [refix-simultaneous-undo-fails](refix-simultaneous-undo-fails.md): Two undos at once under one login fail
- [refix-slow-commit-resets-bystanders](refix-slow-commit-resets-bystanders.md): A harmless migration with a slow COMMIT reset bystanders
- [refix-sort-passes-refuse-query](refix-sort-passes-refuse-query.md): A sort with a long list of keys was refused
- [refix-stall-gives-up-sound-stream](refix-stall-gives-up-sound-stream.md): The reader gives up a sound stream while a synchronous standby is down
- [refix-stall-resets-policies](refix-stall-resets-policies.md): A synchronous standby that is down resets the readers of tables with row security
- [refix-standin-locked-join-with-view-refused](refix-standin-locked-join-with-view-refused.md): A locking join with a view was refused after a wait
- [refix-stats-function-fails-planner](refix-stats-function-fails-planner.md): A function of a list over a subquery without `FROM` failed the planner
- [refix-ties-pass-union-sides](refix-ties-pass-union-sides.md): Shared ties went ahead of a union's sides
- [refix-ties-still-wrong](refix-ties-still-wrong.md): More orders that a hidden key upsets
- [refix-twin-ranks-hidden-column](refix-twin-ranks-hidden-column.md): Shared ties ranked a column that one copy shows for one row
- [refix-upgrade-resets-named-queries](refix-upgrade-resets-named-queries.md): An upgrade reset the subscribers of named queries
- [refix-view-pages-refused-again](refix-view-pages-refused-again.md): Pages of views over tables with policies read the whole join
- [refix-views-and-definers-lose-probes](refix-views-and-definers-lose-probes.md): The seals cost everyday queries their probes
- [refix-watch-holds-standby-shutdown](refix-watch-holds-standby-shutdown.md): The reader keeps a listed standby from a smart shutdown
- [refix-window-columns-mix-rows](refix-window-columns-mix-rows.md): Two readers of a window's columns mixed rows
- [refresh-after-policy](refresh-after-policy.md): A refresh ended a stale result after a policy that reads no claim
- [refresh-resets](refresh-resets.md): `auth.jwt() @> '{…}'` made every refresh a reset
- [refused-at-restore](refused-at-restore.md): A restore during a migration went unannounced, or stranded a subscription
- [refusing-host](refusing-host.md): A listed host that refuses the login hides the primary after it
- [regex-classes](regex-classes.md): Everyday text ended live queries with `\s`, `\w` or `\y`
- [reload-counts-unreadable-namesake](reload-counts-unreadable-namesake.md): A restart reset the readers of a table whose namesake they could not read
- [renamed-left-out](renamed-left-out.md): A renamed table that was left out got published
- [reopen-panic](reopen-panic.md): A node crashed as it went back to its own tables
- [reopen-passes-lease](reopen-passes-lease.md): A takeover amid a migration with a backfill passed the lease round the cluster
- [repair-fails-edit](repair-fails-edit.md): The repair of a publication fails the operator's next edit of it
- [replaced-key](replaced-key.md): A key that was replaced under its `kid` was refused for 5 minutes
- [replicated-write-called-lost](replicated-write-called-lost.md): Nodes on a logical replica called every write lost
- [report-closed-tab-keeps-revoked-rows](report-closed-tab-keeps-revoked-rows.md): A revoked row that a closed tab saved stayed on the device
- [report-dropped-partition-resets-again](report-dropped-partition-resets-again.md): A dropped partition reset its parent's readers again
- [report-kept-queries-fail-open-one](report-kept-queries-fail-open-one.md): Closed queries failed the open one
- [report-lost-write-stays-on-show](report-lost-write-stays-on-show.md): A write that a failover lost stayed on show
- [report-settled-patch-stays](report-settled-patch-stays.md): A settled patch kept a deleted row on show
- [restart-drops-indexes-on-disk](restart-drops-indexes-on-disk.md): A restart dropped the automatic indexes on the disk
- [restart-strands-earlier-nodes](restart-strands-earlier-nodes.md): A restart amid an upgrade left the nodes of 0.3.0 behind
- [restore-across-releases](restore-across-releases.md): A dump from an earlier release does not restore with `--clean`
- [restore-data-only](restore-data-only.md): A dump of data alone could not be restored
- [restore-grant-race](restore-grant-race.md): Nodes made a plain restore fail among its grants
- [restore-no-acl](restore-no-acl.md): A restore without privileges stopped the cluster
- [restore-takes-back-options](restore-takes-back-options.md): A restore takes back a newer `--leave-out` or `--setting`
- [restore-without-engine-role](restore-without-engine-role.md): A dump does not restore on a server that lacks the engine's role
- [result-after-expiry](result-after-expiry.md): A slow client got a result after its token had expired
- [retry-in-outage](retry-in-outage.md): One hook's retry took the error from the others in an outage
- [revoked-while-database-down](revoked-while-database-down.md): A node can miss a revocation that neither its disk nor the database shows it
- [role-claim](role-claim.md): Policies read no role in a token that names none
- [rollup-alias-meets-quoted-value](rollup-alias-meets-quoted-value.md): A quoted value that equalled a literal of a `ROLLUP` key gave other rows
- [same-node-name](same-node-name.md): A node with the reader's name waited without a word
- [saved-rows-of-another-database](saved-rows-of-another-database.md): Saved rows showed under another cluster
- [saved-rows-under-earlier-claims](saved-rows-under-earlier-claims.md): A revoked row stays in rows that were saved under earlier claims (open)
- [saved-rows-under-earlier-urls](saved-rows-under-earlier-urls.md): Revoked rows stayed saved under an earlier list of URLs
- [scalar-name](scalar-name.md): A scalar subquery with * had no name
- [screen](screen.md): Seventeen faults of the demo and the dashboard
- [seeds-array-cast-fails-setup](seeds-array-cast-fails-setup.md): An implicit cast from `integer[]` fails the setup
- [seeds-bad-number-gets-other-code](seeds-bad-number-gets-other-code.md): A number that is malformed and too large got another SQLSTATE
- [seeds-condition-passes-guard](seeds-condition-passes-guard.md): A caller's condition passed a function's guard
- [seeds-descending-order-reverses-rows](seeds-descending-order-reverses-rows.md): A descending order reversed a function's rows
- [seeds-foreach-into-array-variable](seeds-foreach-into-array-variable.md): FOREACH into an array gave a value
- [seeds-loop-mixes-its-rounds](seeds-loop-mixes-its-rounds.md): A loop mixed its rounds
- [seeds-loop-raises-without-round](seeds-loop-raises-without-round.md): A loop without rounds raised its body's error
- [seeds-needless-collation-conflict](seeds-needless-collation-conflict.md): Some comparisons of citext and of rows gave 42P22
- [seeds-result-cast-is-not-folded](seeds-result-cast-is-not-folded.md): A constant that is too long for a function's result gave NULL
- [seeds-set-function-loses-order](seeds-set-function-loses-order.md): A set function in a select list lost its order
- [seeds-set-function-runs-before-join](seeds-set-function-runs-before-join.md): A view's set function ran before its join
- [seeds-set-function-runs-before-where](seeds-set-function-runs-before-where.md): A walk through JSON failed at its first leaf
- [seeds-stem-keeps-double-letter](seeds-stem-keeps-double-letter.md): On PostgreSQL 18, a few words got another stem
- [seeds-unreached-query-shows-secret](seeds-unreached-query-shows-secret.md): A query behind a false guard ran, and quoted hidden data
- [seeds-unreached-rows-raise](seeds-unreached-rows-raise.md): A branch that was not taken raised its error
- [seeds-varchar-taken-for-text](seeds-varchar-taken-for-text.md): A varchar under a nondeterministic collation picked overloads as text
- [seeds-view-for-others-shows-secret](seeds-view-for-others-shows-secret.md): A view for administrators ran its subquery for anyone
- [set-aside-tables-hold-up-fetch](set-aside-tables-hold-up-fetch.md): Tables that were set aside kept a node from a new history
- [set-function-reads-all](set-function-reads-all.md): Everyday set functions read all their rows, and a guard still depended on the caller
- [setting-after-schema](setting-after-schema.md): The setup committed the schema before `--setting`
- [setting-comment](setting-comment.md): Other line ends or a note undid `--setting`
- [setting-without-comments](setting-without-comments.md): A restore without comments lost `--setting`
- [share-area-test-stalls-newcomers](share-area-test-stalls-newcomers.md): One test of a point in an area held a core for 13 s
- [share-cramped-sort-keeps-revoked-row](share-cramped-sort-keeps-revoked-row.md): A sort that kept only its first rows sent a row whose share was deleted
- [share-execute-quotes-value-twice](share-execute-quotes-value-twice.md): EXECUTE took a value that was quoted twice for two values
- [share-tiny-floats-stall-newcomers](share-tiny-floats-stall-newcomers.md): One cast of a long array held a core for 15 s
- [share-voucher-limit-tells-value](share-voucher-limit-tells-value.md): A stale vouched cell was charged to its user
- [share-voucher-outlives-its-parent](share-voucher-outlives-its-parent.md): A vouched cell outlived its parent
- [silent-first-host](silent-first-host.md): Nodes never followed a promoted standby if the first host died silently
- [silent-seize](silent-seize.md): Nodes on an earlier release's setup waited in silence
- [slot-after-takeover](slot-after-takeover.md): The slot stood still for seconds after a takeover
- [slot-holder-never-named](slot-holder-never-named.md): The transaction that endangers the slot was not named
- [slot-on-former-primary](slot-on-former-primary.md): After a switchover, the old slot kept log and stopped VACUUM
- [slow-dial](slow-dial.md): Followers kept hanging up on a new reader
- [slow-reader](slow-reader.md): A reader with a slow link kept the lease
- [slow-recovery](slow-recovery.md): Clients stayed stale for minutes on saturated cores
- [sort-holds-all-rows](sort-holds-all-rows.md): The first three rows of a large table were refused
- [sorted-rows](sorted-rows.md): Sorting a result's rows in place spoilt later results
- [spec-backdated-token-of-new-key-refused](spec-backdated-token-of-new-key-refused.md): A backdated token of a new key was refused for good
- [spec-key-proxy-404-stops-restart](spec-key-proxy-404-stops-restart.md): A proxy's 404 for the key server stopped a restart
- [spec-key-set-token-never-expires](spec-key-set-token-never-expires.md): A key set's token without `exp` never expired
- [spec-otlp-header-is-logged](spec-otlp-header-is-logged.md): A malformed OTLP header was logged with its credential
- [spec-reused-alias-brings-token](spec-reused-alias-brings-token.md): An alias that is used twice brings a whole table
- [spec-rollback-stops-second-node](spec-rollback-stops-second-node.md): A rollback of the chart can stop a second node (open)
- [spec-slot-snapshot-fails-copy](spec-slot-snapshot-fails-copy.md): A slot's snapshot failed the first copy
- [spec-tidscan-off-multiplies-copy](spec-tidscan-off-multiplies-copy.md): With `enable_tidscan` off, a copy read its table once for each range
- [spec-write-in-with-brings-token](spec-write-in-with-brings-token.md): A write inside `WITH` puts every session's token on the disks
- [sql-1](sql-1.md): A deep chain of operators killed the node
- [sql-10](sql-10.md): A public table gave 42501 for a policy that PostgreSQL drops
- [sql-11](sql-11.md): `CASE` and other fences did not guard
- [sql-12](sql-12.md): A policy's error quoted a value
- [sql-13](sql-13.md): Wrong values in edge cases
- [sql-14](sql-14.md): Rows came where PostgreSQL fails
- [sql-2](sql-2.md): The limit on computed values told of hidden rows
- [sql-3](sql-3.md): A guard in a column that nothing reads was skipped
- [sql-4](sql-4.md): Errors told of rows behind a barrier view or a definer's function
- [sql-5](sql-5.md): A row stayed visible for up to a second past its policy's deadline
- [sql-6-ranges](sql-6-ranges.md): One long key was copied for each of a scan's ranges
- [sql-6](sql-6.md): A short list of numerics printed as gigabytes
- [sql-7](sql-7.md): Planning, or one call, ran far past the limit
- [sql-8](sql-8.md): The order of rows ranked a column that the user may not read
- [sql-9](sql-9.md): Text was ordered and folded by Fanlight's tables
- [sql-small-differences](sql-small-differences.md): Small differences from PostgreSQL's SQL
- [stalled-commits-keep-lease](stalled-commits-keep-lease.md): A reader whose commits do not pass keeps its lease
- [standby-wants-tls](standby-wants-tls.md): A node stopped if it started during an outage, beside a standby that wants TLS
- [standin-1](standin-1.md): One statement ended the stand-in for good
- [standin-10](standin-10.md): One wrong bit erased the commits after it
- [standin-11](standin-11.md): Gaps in the stand-in's privileges
- [standin-12](standin-12.md): Statements that differed from PostgreSQL on the stand-in
- [standin-2](standin-2.md): Stored definitions lost their parentheses
- [standin-3](standin-3.md): A migration changed what a view or a policy meant
- [standin-4](standin-4.md): A table's owner read every table of the stand-in
- [standin-5](standin-5.md): The stand-in lost updates and missed conflicts
- [standin-6](standin-6.md): Constraints that were declared did not hold
- [standin-7](standin-7.md): A generated column was not computed on write
- [standin-8](standin-8.md): A sequence's restart took effect though it was rolled back
- [standin-9](standin-9.md): A long cascade overflowed the stand-in's stack
- [standin-advice](standin-advice.md): The stand-in's advice for a damaged log destroyed commits
- [standin-cascade-conflict](standin-cascade-conflict.md): A cascade under REPEATABLE READ was reported as a violation
- [standin-constraint-index](standin-constraint-index.md): The stand-in dropped a unique constraint's index
- [standin-effects](standin-effects.md): On the stand-in, a statement's effects were lost or came in another order
- [standin-key-share](standin-key-share.md): On the stand-in, FOR KEY SHARE failed after an update that kept the keys
- [standin-late-record](standin-late-record.md): Under REPEATABLE READ, a delete from a table without a key could fail at its commit
- [standin-migrations](standin-migrations.md): On the stand-in, a migration skipped a check or lost a column
- [standin-mutable-index](standin-mutable-index.md): The stand-in took indexes that are not immutable
- [standin-reruns](standin-reruns.md): On the stand-in, a volatile function missed a commit that its statement waited for
- [standin-search-path](standin-search-path.md): The stand-in dropped a search path, and emptied another table
- [standin-shared-locks](standin-shared-locks.md): On the stand-in, SKIP LOCKED left out rows that others only shared
- [standin-shared-sequence](standin-shared-sequence.md): The stand-in gave a stored sequence value again
- [standin-small-differences](standin-small-differences.md): Small differences of the stand-in's locks and migrations
- [standin-unchecked](standin-unchecked.md): The stand-in checked more, or less, than PostgreSQL
- [standin-upserts](standin-upserts.md): On the stand-in, an upsert lost its row or changed another
- [standin-volatile](standin-volatile.md): On the stand-in, a volatile function missed its statement's rows
- [standin-waits](standin-waits.md): On the stand-in, a statement that met another transaction gave a wrong answer
- [starved-runner-panics](starved-runner-panics.md): A starved node crashed as it started a subscription that had waited
- [stray-rollback-repeats-write](stray-rollback-repeats-write.md): A `ROLLBACK` with no `BEGIN` had its write sent again and again
- [stress-1](stress-1.md): One commit for many users took a node out of memory
- [stress-10](stress-10.md): Overload that outlasted the history reset clients that never left
- [stress-11](stress-11.md): Nodes kept dying in a log whose table was gone
- [stress-2](stress-2.md): A storm of costly queries never ended
- [stress-3](stress-3.md): One user's `ORDER BY` kept twelve times the table
- [stress-4](stress-4.md): A bulk update ended live queries on a node that was half full
- [stress-5](stress-5.md): Each migration kept a copy of the whole catalog
- [stress-6](stress-6.md): A node was ready while all of its users were a minute late
- [stress-7](stress-7.md): One anonymous visitor stalled the others
- [stress-8](stress-8.md): First results passed the node's limit on unsent output
- [stress-9](stress-9.md): Plans counted towards no limit
- [suite-add-and-drop-column](suite-add-and-drop-column.md): A test of migrations raced the reader's look
- [suite-cold-rows](suite-cold-rows.md): The long test of cold rows was off, and failed when it was on
- [suite-dropped-table](suite-dropped-table.md): A test looked for four digits that can occur by chance
- [suite-restore-hang](suite-restore-hang.md): A test of restores hung once
- [suite-snapshot-race](suite-snapshot-race.md): The race detector caught connections that part writing to one snapshot
- [swap-keeps-copys-role](swap-keeps-copys-role.md): A copy that took over the name kept the copy's role
- [test-server-takes-anothers-answer](test-server-takes-anothers-answer.md): A test took another server for its own
- [tester-list-ranks-hidden-column](tester-list-ranks-hidden-column.md): A list in a view ranked a hidden column
- [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md): Tests that failed now and then
- [tools-on-standby](tools-on-standby.md): The tools stopped at a standby that the URL listed first
- [totals-by-catalog](totals-by-catalog.md): Resuming users added up a whole table at each catalog
- [traceless-left-out](traceless-left-out.md): A left-out table that leaves no trace gets published
- [transcript-not-compared](transcript-not-compared.md): A transcribed commit might never be compared
- [trial-chart-admin-tls-fails-probes](trial-chart-admin-tls-fails-probes.md): With TLS on the admin port, the chart's probes failed
- [trial-chart-misreads-values](trial-chart-misreads-values.md): The chart misread an empty value, a list and zero
- [trial-claim-path-ignored](trial-claim-path-ignored.md): A claim's path in another spelling found nothing, in silence
- [trial-declarations-do-not-compile](trial-declarations-do-not-compile.md): The package's types failed without `skipLibCheck`
- [trial-image-lacks-locale](trial-image-lacks-locale.md): The image had no locales
- [trial-printed-address-refused](trial-printed-address-refused.md): An address is refused in the form that PostgreSQL prints
- [trial-revoke-takes-unknown-issuer](trial-revoke-takes-unknown-issuer.md): `revoke` took a misspelt issuer
- [trial-slow-plan-refuses-execute](trial-slow-plan-refuses-execute.md): A query that took long to plan lost its EXECUTE
- [trial-status-blames-login](trial-status-blames-login.md): `status` blamed the login for a dropped schema
- [trial-test-cluster-loads-demo](trial-test-cluster-loads-demo.md): `startFanlight({ db })` failed, or left the demo's tables in that database
- [trial-zones-replace-all-nodes](trial-zones-replace-all-nodes.md): Giving zones to a release replaced all its nodes at once
- [two-readers-of-one-socket](two-readers-of-one-socket.md): A node could crash when its connection for the log failed early
- [two-servers](two-servers.md): Nodes mixed up two servers that take writes
- [two-truncations-reset-readers](two-truncations-reset-readers.md): Two truncations in one look reset their table's readers
- [type-names](type-names.md): Types that a node holds as text reached clients under internal names
- [ucs-basic](ucs-basic.md): `ucs_basic` was taken for `"C"`
- [unaliased-function-hides-call](unaliased-function-hides-call.md): `SELECT unnest.fn FROM unnest(…)` was refused in a definer's function
- [unanswered-refresh](unanswered-refresh.md): A refresh that was never answered cost a reset
- [undo-beside-copy](undo-beside-copy.md): The setup could not be undone beside a restored copy
- [undo-drops-tables](undo-drops-tables.md): Undoing the setup dropped the application's tables
- [undo-keeps-login](undo-keeps-login.md): After two databases swapped names, undoing the setup left a login
- [undo-without-schema](undo-without-schema.md): `setup --undo` left the slot or the role once the schema was gone
- [ungrouped-column](ungrouped-column.md): A column that cannot matter did not have to be grouped
- [unread-sort-key](unread-sort-key.md): A sort key that nothing reads raised no error
- [upgrade-old-server](upgrade-old-server.md): Nodes followed the server from before an upgrade
- [upgrade-on-15-resets](upgrade-on-15-resets.md): On PostgreSQL 15, a rolling upgrade from 0.2.0 resets a subscriber (open)
- [upstream-1](upstream-1.md): A replication origin switched off the guard against migrations
- [upstream-10](upstream-10.md): A promoted standby's configuration was never read
- [upstream-11](upstream-11.md): `after` missed a commit under `synchronous_commit = off`
- [upstream-12](upstream-12.md): The first copy showed a commit that waited for its standby
- [upstream-13](upstream-13.md): A renamed database kept its old slot
- [upstream-14](upstream-14.md): Some inputs were read by the rules of another release
- [upstream-2](upstream-2.md): Older minor releases of PostgreSQL sent an enum's old label
- [upstream-3](upstream-3.md): The heartbeat cancelled long queries on a hot standby
- [upstream-4](upstream-4.md): The first copy never ended on a busy database
- [upstream-5](upstream-5.md): A login that sets its role could not fail over
- [upstream-6](upstream-6.md): Under an owner's login, any large migration on the server reset everyone
- [upstream-7](upstream-7.md): One session's name kept every node from reading
- [upstream-8](upstream-8.md): A role named fanlight_… lost its memberships
- [upstream-9](upstream-9.md): A node served another database than its `--db`
- [user-1](user-1.md): A node on a restored copy joined the original's cluster
- [user-10](user-10.md): A frozen database still had a reader
- [user-11](user-11.md): user-11: a key that was mended with `chown` was never read
- [user-12](user-12.md): The setup printed a URL that nodes could not use
- [user-13](user-13.md): user-13: an empty variable stood for the working directory
- [user-2](user-2.md): A node erased the stand-in's database
- [user-3](user-3.md): Nodes of two releases accepted each other
- [user-4](user-4.md): --leave-out silently left tables in
- [user-5](user-5.md): A table that was left out stayed on every disk
- [user-6](user-6.md): Replacing the database password could stop the whole cluster
- [user-7](user-7.md): A node with a wrong login was ready
- [user-8](user-8.md): An upgraded stand-in ignored its functions' domains
- [user-9](user-9.md): A renamed database kept its old slot
- [visiting-partition](visiting-partition.md): A partition's visit to another parent was missed
- [vouched-child-computed-on](vouched-child-computed-on.md): A query's expressions ran on a child that was hidden with its parent
- [wait-after-failover](wait-after-failover.md): After a failover, `waitFor` ended before the write showed
- [wal-open-setting-takes-dead-rows-place](wal-open-setting-takes-dead-rows-place.md): An open transaction's setting took a dead row's place
- [wal-rollback-hides-undone-setting](wal-rollback-hides-undone-setting.md): A rollback hid a setting that came and went
- [wal-rolled-back-message-starts-history](wal-rolled-back-message-starts-history.md): Any login could have all tables copied
- [wal-small-document-fills-memory](wal-small-document-fills-memory.md): One small JSON document filled the reader's memory
- [wal-temporary-table-hides-passing-type](wal-temporary-table-hides-passing-type.md): A temporary table's dead rows hid a type that came and went
- [wal-temporary-tables-leak-memory](wal-temporary-tables-leak-memory.md): Each temporary table stayed in the reader's memory
- [watch-gives-up-beside-dead-node](watch-gives-up-beside-dead-node.md): `watch` gave up on a slow node because another was dead
- [watch-gives-up-on-node-that-answers](watch-gives-up-on-node-that-answers.md): `fanlight watch` gave up on a node that had answered
- [whole-claims](whole-claims.md): Computing with the whole claims made each refresh a reset
- [windows-1](windows-1.md): A function's `SET` clause opened a table to the user's other queries
- [windows-10](windows-10.md): A unique index that is finer than `=` was taken to mean one row
- [windows-11](windows-11.md): A comparison with a shifted `now()` failed on a row near either end of time
- [windows-2](windows-2.md): A helper's guard dropped an error amid a commit, and then missed a revocation
- [windows-3](windows-3.md): A window kept a plan that relied on a dropped unique index
- [windows-4](windows-4.md): Ties in a window function followed the plan
- [windows-5](windows-5.md): Shared totals counted rows twice where the ranges of one probe overlapped
- [windows-6](windows-6.md): After an error amid a commit, a shared total was never dropped
- [windows-7](windows-7.md): Shared totals ran a user's expressions on hidden rows
- [windows-8](windows-8.md): A condition that tells equal keys apart went below a window or a group
- [windows-9](windows-9.md): `FILTER` did not guard an aggregate's argument
- [withheld-log-resets](withheld-log-resets.md): An open migration resets its dependents if the physical log cannot be read
- [write-leaves-its-transaction](write-leaves-its-transaction.md): An offline write committed twice, or by half
- [zone-cut-off-node-confirms-revocation](zone-cut-off-node-confirms-revocation.md): A node that was cut off confirmed a revocation by itself
- [zone-cut-off-nodes-take-turns-first](zone-cut-off-nodes-take-turns-first.md): Nodes without the database took their turns first
- [zone-dead-connection-keeps-its-place](zone-dead-connection-keeps-its-place.md): A dead connection kept its place for 15 s
- [zone-deposed-reader-ignores-successor](zone-deposed-reader-ignores-successor.md): A reader without the database ignored its successor
- [zone-far-nodes-keep-all-places](zone-far-nodes-keep-all-places.md): Far nodes without a route kept all places at the database
- [zone-first-node-up-ignores-revocation](zone-first-node-up-ignores-revocation.md): The first node up served a revoked token
- [zone-majority-without-log-deposes-reader](zone-majority-without-log-deposes-reader.md): Nodes without the log deposed a working reader
- [zone-minority-starves-first-copy](zone-minority-starves-first-copy.md): Two sides of a cut kept restarting the first copy
- [zone-refusal-opens-ninth-connection](zone-refusal-opens-ninth-connection.md): Nodes that could not hear each other had nine connections
- [zone-restarted-standby-resets-roles](zone-restarted-standby-resets-roles.md): A rolling restart reset the readers of row security
- [zone-young-standby-pauses-failover](zone-young-standby-pauses-failover.md): A failover to a young standby paused updates for 13 s
