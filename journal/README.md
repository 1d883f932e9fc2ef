# The journal

Each entry records one decision or one bug: the problem, the options with their numbers, what failed, and why one won.
Entries describe the code of their time. [The manual](../README.md#documentation) describes today's, and
[known issues](../README.md#known-issues) lists the bugs that are open.

To add an entry, write `NAME.md` or `bug-NAME.md`, and add one line under its topic here.

## Decisions

### Foundations

- [research](research.md): Research: what we took and what we left
- [baseline](baseline.md): The baseline
- [three-interfaces](three-interfaces.md): Three interfaces: reading tables, a job, and rebuilding a subscription
- [postgres-review](postgres-review.md): A review against PostgreSQL

### Following PostgreSQL

- [reading-the-log](reading-the-log.md): Reading PostgreSQL's log quickly
- [sender-headroom](sender-headroom.md): Giving PostgreSQL's sender room
- [publishing](publishing.md): What gets published, and how tables are copied
- [waiting-tables](waiting-tables.md): Tables that wait to be published
- [failover-slots](failover-slots.md): A failover that copies nothing
- [reloads](reloads.md): A reload that resets only those whom a setting could concern
- [database-events](database-events.md): Measuring the database's everyday events
- [splitting-source](splitting-source.md): Taking the connections out of `source`
- [following-from-outside](following-from-outside.md): Following PostgreSQL's catalog from outside
- [partitions](partitions.md): Reading a partitioned table as one
- [harmless-migrations](harmless-migrations.md): Telling a harmless migration from one that was undone
- [fence-pace](fence-pace.md): Fewer and cheaper ticks
- [census](census.md): Passing commits without reading the catalog
- [path-of-a-commit](path-of-a-commit.md): From a commit to the engine
- [doubts](doubts.md): Holding back only what a change of the catalog touches
- [role-changes](role-changes.md): Changes to roles on PostgreSQL
- [rewritten-tables](rewritten-tables.md): Rows that change without being logged
- [large-transactions](large-transactions.md): Getting a large transaction to every node
- [huge-transactions](huge-transactions.md): A transaction of any size

### The cluster

- [cluster-membership](cluster-membership.md): Who reads the log, and how nodes find each other
- [cluster-log](cluster-log.md): The chain, the relay and checkpoints
- [relay-shape](relay-shape.md): The shape of the relay
- [early-heartbeats](early-heartbeats.md): First results without waiting for the next heartbeat
- [takeover](takeover.md): Shortening a takeover
- [operating-a-fleet](operating-a-fleet.md): Seeing a cluster, and changing it while it runs
- [handing-over](handing-over.md): Handing a stopping node's clients over
- [handshakes-yield](handshakes-yield.md): Why storms made connected users late
- [storms](storms.md): Storms, and sending load where there is room

### SQL and plans

- [values](values.md): How values are held
- [collations](collations.md): Ordering text as the database does
- [settings](settings.md): Settings
- [resolving-names](resolving-names.md): What a name resolves to
- [function-bodies](function-bodies.md): Running function bodies exactly
- [planner](planner.md): The planner: one pass down, with no projections and no statistics
- [plans-by-cost](plans-by-cost.md): Plans by cost: measure them instead of estimating
- [recursion](recursion.md): Keeping WITH RECURSIVE live
- [loops-and-handlers](loops-and-handlers.md): PL/pgSQL's loops and EXCEPTION blocks
- [extension-types](extension-types.md): Ranges, and the types of extensions
- [eight-applications](eight-applications.md): Eight more applications
- [search-and-paths](search-and-paths.md): Text search and JSON paths
- [search-sketches](search-sketches.md): An index for searches that has one entry for a row
- [derived-columns](derived-columns.md): Derived columns, and other plans that read too much

### Tables and windows

- [store-layout](store-layout.md): How the store holds versions
- [partial-tables](partial-tables.md): Tables larger than memory
- [image-as-checkpoint](image-as-checkpoint.md): A checkpoint that moves on by the rows that changed
- [automatic-indexes](automatic-indexes.md): Choosing and building indexes without statistics
- [windows](windows.md): How windows are kept current
- [inheritance](inheritance.md): Inheritance between a user's windows
- [what-windows-keep](what-windows-keep.md): Keeping only what a result needs
- [unread-columns](unread-columns.md): Columns that a query does not read
- [shared-work](shared-work.md): Work that is done once for a node

### Latency and load

- [scheduling](scheduling.md): Shards, runners and crews
- [lanes](lanes.md): A wide commit or a hot row holds up only those whom it reaches
- [forecast](forecast.md): Grouping a large transaction for routing while it is open
- [inboxes](inboxes.md): Routing fills inboxes, and one pool drains them, in place of lanes and crews
- [slice-after-lanes](slice-after-lanes.md): The main job after lanes, early heartbeats and the image
- [socket-writes](socket-writes.md): Who writes to a client's socket
- [collector](collector.md): The garbage collector sets the p99
- [where-the-heap-is](where-the-heap-is.md): Where the heap is, and what a collection costs
- [visits](visits.md): What a visit costs, and why some wide commits are slower
- [monitor-thread](monitor-thread.md): A tenth of a node's CPU was Go's monitor thread
- [cost-of-following](cost-of-following.md): What a node's CPU goes on
- [waiting-for-memory](waiting-for-memory.md): Waiting for memory
- [query-costs](query-costs.md): What each query costs
- [costly-input](costly-input.md): Bounding what a query costs
- [one-costly-connection](one-costly-connection.md): One connection must not stall a node

### Clients and sign-in

- [client-staleness](client-staleness.md): How a client knows that it is stale
- [merge](merge.md): Every commit as a step, or merged steps
- [offline](offline.md): Opening offline, and catching up cheaply
- [writes-servers-workers](writes-servers-workers.md): Optimistic writes, server rendering and workers
- [named-queries](named-queries.md): Named queries, roles and types
- [typescript-client](typescript-client.md): The TypeScript client

### The stand-in

- [stand-in-log](stand-in-log.md): The stand-in's log and its stream
- [stand-in-transactions](stand-in-transactions.md): Transactions on the stand-in

### Testing and measuring

- [audit](audit.md): How the audit knows the right answer
- [differential-test](differential-test.md): Judging the judge
- [fault-checker](fault-checker.md): Checking the promises from outside
- [cluster-simulation](cluster-simulation.md): The cluster's simulation
- [load-generator](load-generator.md): The load generator
- [peers](peers.md): Comparing with Zero and with polling
- [one-queue](one-queue.md): One queue for all tests
- [all-catalogs](all-catalogs.md): One table of all of PostgreSQL's catalogs
- [earlier-measurements](earlier-measurements.md): Measurements of earlier builds
- [leads-of-queries](leads-of-queries.md): The testers' leads on queries and values
- [leads-of-tables](leads-of-tables.md): Leads on the tables, the engine and the cluster
- [logins-that-get-no-answer](logins-that-get-no-answer.md): Results go stale if new connections fail while open ones work
- [plan-audit](plan-audit.md): A check of each finished plan
- [leads-of-clients](leads-of-clients.md): The testers' leads on the clients

## Bugs

### Following PostgreSQL

- [chore-before-fence](bug-chore-before-fence.md): A node crashed as it opened a stream of whole commits
- [copy-restarts](bug-copy-restarts.md): A table's copy never ended while a job refilled another
- [default-tenant](bug-default-tenant.md): A setting's default became every subscriber's tenant
- [dropped-login-settings](bug-dropped-login-settings.md): A proxy dropped the login's settings
- [earlier-1](bug-earlier-1.md): Revoking a built-in function from PUBLIC stopped every table
- [earlier-4](bug-earlier-4.md): Faults that were found in work that was never released
- [earlier-4-casts-from-text](bug-earlier-4-casts-from-text.md): An application's cast from text ran inside the description
- [earlier-4-first-temporary-table](bug-earlier-4-first-temporary-table.md): A session's first temporary table reset readers of its namesake
- [earlier-4-grant-meets-identity](bug-earlier-4-grant-meets-identity.md): A GRANT failed when it met the reader's ALTER TABLE
- [earlier-4-source-casts](bug-earlier-4-source-casts.md): The application's casts from text ran in the source's SQL
- [generated-drift](bug-generated-drift.md): A generated column had other values than those stored
- [generated-refused](bug-generated-refused.md): An ordinary generated column was refused
- [generated-scan](bug-generated-scan.md): A stalled node's comparison held up a migration
- [known-15](bug-known-15.md): An index resets a table's readers if another table is locked
- [index-waits-for-copy](bug-index-waits-for-copy.md): An index that is built concurrently waits for a copy
- [late-origin](bug-late-origin.md): An origin's commit time was taken for the database's
- [lost-column-default](bug-lost-column-default.md): Old rows could keep a default that the database had lost
- [passing-setting](bug-passing-setting.md): A heartbeat inside a setting that came and went had the old answer
- [postgres-1](bug-postgres-1.md): Maintenance of the catalogs hung or failed beside a node
- [postgres-2](bug-postgres-2.md): A policy over a function's rows kept its old text
- [postgres-3](bug-postgres-3.md): A label that was first used and renamed in one span stayed in the rows
- [postgres-4](bug-postgres-4.md): One row that PostgreSQL cannot print stopped every table
- [postgres-5](bug-postgres-5.md): An undone setting was missed when an old grave was cleared
- [postgres-7](bug-postgres-7.md): See postgres-1
- [postgres-8](bug-postgres-8.md): REPLICA IDENTITY FULL was left behind, and failed updates for good
- [postgres-9](bug-postgres-9.md): A replica of FOR ALL TABLES stopped
- [postgres-10](bug-postgres-10.md): Updates fail just after a table loses its key
- [postgres-12](bug-postgres-12.md): A stalled node kept a migration waiting
- [postgres-13](bug-postgres-13.md): An undone policy on an unlogged partitioned table was missed
- [postgres-14](bug-postgres-14.md): Two built-in roles were modelled wrongly
- [postgres-15](bug-postgres-15.md): See postgres-1
- [postgres-16](bug-postgres-16.md): An extension or a range type reset everyone
- [postgres-17](bug-postgres-17.md): A short new period of a time zone was never learnt
- [postgres-18](bug-postgres-18.md): A superuser's edits of built-in objects were not followed
- [postgres-19](bug-postgres-19.md): More than 8 connections under an owner's login
- [postgres-20](bug-postgres-20.md): A table with a generated column was never copied again
- [postgres-21](bug-postgres-21.md): Three settings stopped the reader
- [postgres-22](bug-postgres-22.md): Rows were lost while a table was in the schema fanlight
- [promises-2](bug-promises-2.md): An old grave reset its subscriptions again
- [promises-3](bug-promises-3.md): See promises-2
- [promises-8](bug-promises-8.md): Resets where nothing that the query depends on has changed
- [upstream-1](bug-upstream-1.md): A replication origin switched off the guard against migrations
- [upstream-2](bug-upstream-2.md): Older minor releases of PostgreSQL sent an enum's old label
- [upstream-3](bug-upstream-3.md): The heartbeat cancelled long queries on a hot standby
- [upstream-4](bug-upstream-4.md): The first copy never ended on a busy database
- [upstream-5](bug-upstream-5.md): A login that sets its role could not fail over
- [upstream-6](bug-upstream-6.md): Under an owner's login, any large migration on the server reset everyone
- [upstream-7](bug-upstream-7.md): One session's name kept every node from reading
- [upstream-8](bug-upstream-8.md): A role named fanlight_… lost its memberships
- [upstream-9](bug-upstream-9.md): A node served another database than its `--db`
- [upstream-10](bug-upstream-10.md): A promoted standby's configuration was never read
- [upstream-11](bug-upstream-11.md): `after` missed a commit under `synchronous_commit = off`
- [upstream-12](bug-upstream-12.md): The first copy showed a commit that waited for its standby
- [upstream-13](bug-upstream-13.md): A renamed database kept its old slot
- [visiting-partition](bug-visiting-partition.md): A partition's visit to another parent was missed

### The cluster and failover

- [all-fetch](bug-all-fetch.md): One lost disk starts a new history, just after the other nodes have fetched
- [backlog-silence](bug-backlog-silence.md): Nodes fell silent as a backlog ended
- [behind-node-keeps-lease](bug-behind-node-keeps-lease.md): A node that was far behind kept the lease
- [cluster-2](bug-cluster-2.md): One row that PostgreSQL cannot print failed the first copy of all tables
- [cluster-3](bug-cluster-3.md): `now()` stayed in the future after the database's clock was set back
- [cluster-4](bug-cluster-4.md): A counter beside a large value filled memory
- [cluster-5](bug-cluster-5.md): A reader whose disk stalled kept the lease
- [cluster-6](bug-cluster-6.md): A node outran its own history, and reset clients that never left
- [cluster-7](bug-cluster-7.md): A reader that got no log kept the lease
- [cluster-8](bug-cluster-8.md): Idle connections stopped a node
- [cluster-9](bug-cluster-9.md): One large value took ten times its size
- [cluster-10](bug-cluster-10.md): The file of a huge transaction stayed open
- [cluster-11](bug-cluster-11.md): A new node that was first up threw the history away
- [cluster-13](bug-cluster-13.md): A takeover made every other node erase its tables
- [decoded-twice](bug-decoded-twice.md): A takeover decoded a huge transaction twice
- [earlier-4-restart-after-kill](bug-earlier-4-restart-after-kill.md): A node that was started at once after a kill exited
- [earlier-4-slow-first-contact](bug-earlier-4-slow-first-contact.md): A new node stopped if the database was slow
- [half-lost](bug-half-lost.md): The slot stands still when half of the nodes are lost
- [mixed-doubts](bug-mixed-doubts.md): A node of an earlier commit misread a newer reader's doubts
- [promises-4](bug-promises-4.md): More than 8 connections under an owner's login
- [promises-9](bug-promises-9.md): Lost nodes made the database keep log for 30 s
- [promoted-mid-query](bug-promoted-mid-query.md): A node panicked in a failover
- [purge-starves-fetch](bug-purge-starves-fetch.md): Regular truncations kept a new node from joining
- [refusing-host](bug-refusing-host.md): A listed host that refuses the login hides the primary after it
- [reopen-panic](bug-reopen-panic.md): A node crashed as it went back to its own tables
- [reopen-passes-lease](bug-reopen-passes-lease.md): A takeover amid a migration with a backfill passed the lease round the cluster
- [same-node-name](bug-same-node-name.md): A node with the reader's name waited without a word
- [silent-first-host](bug-silent-first-host.md): Nodes never followed a promoted standby if the first host died silently
- [slot-on-former-primary](bug-slot-on-former-primary.md): After a switchover, the old slot kept log and stopped VACUUM
- [traceless-left-out](bug-traceless-left-out.md): A left-out table that leaves no trace gets published
- [slow-dial](bug-slow-dial.md): Followers kept hanging up on a new reader
- [slow-reader](bug-slow-reader.md): A reader with a slow link kept the lease
- [standby-wants-tls](bug-standby-wants-tls.md): A node stopped if it started during an outage, beside a standby that wants TLS
- [tools-on-standby](bug-tools-on-standby.md): The tools stopped at a standby that the URL listed first
- [two-servers](bug-two-servers.md): Nodes mixed up two servers that take writes
- [user-1](bug-user-1.md): A node on a restored copy joined the original's cluster
- [user-3](bug-user-3.md): Nodes of two releases accepted each other
- [user-6](bug-user-6.md): Replacing the database password could stop the whole cluster
- [user-7](bug-user-7.md): A node with a wrong login was ready
- [user-9](bug-user-9.md): A renamed database kept its old slot
- [user-10](bug-user-10.md): A frozen database still had a reader
- [user-13](bug-user-13.md): An empty variable stood for the working directory

### Windows, memory and load

- [checks-without-text](bug-checks-without-text.md): A migration killed nodes that served a query with a computed parameter
- [deferred-after-reset](bug-deferred-after-reset.md): A subscription ignored every migration after a resume that was reset
- [design-1](bug-design-1.md): Plans relied on a unique index at commits before it was made
- [design-2](bug-design-2.md): A refresh was judged by a plan that a migration had replaced
- [design-3](bug-design-3.md): One user's catch-up built a gigabyte of indexes over the log
- [design-4](bug-design-4.md): One user's refreshes kept every newcomer waiting
- [design-5](bug-design-5.md): Any request from a user with many routes stopped the shard
- [design-6](bug-design-6.md): A child's row was taken for the padding of an outer join
- [earlier-4-reset-inside-doubt](bug-earlier-4-reset-inside-doubt.md): A resume that was due a reset lost its subscriptions inside a doubt
- [grown-query](bug-grown-query.md): A query that had outgrown the limits on a start cost its connection steps
- [promises-1](bug-promises-1.md): A node that was short of CPU ended a cheap query for good
- [slow-recovery](bug-slow-recovery.md): Clients stayed stale for minutes on saturated cores
- [stress-1](bug-stress-1.md): One commit for many users took a node out of memory
- [stress-2](bug-stress-2.md): A storm of costly queries never ended
- [stress-3](bug-stress-3.md): One user's `ORDER BY` kept twelve times the table
- [stress-4](bug-stress-4.md): A bulk update ended live queries on a node that was half full
- [stress-5](bug-stress-5.md): Each migration kept a copy of the whole catalog
- [stress-6](bug-stress-6.md): A node was ready while all of its users were a minute late
- [stress-7](bug-stress-7.md): One anonymous visitor stalled the others
- [stress-8](bug-stress-8.md): First results passed the node's limit on unsent output
- [stress-9](bug-stress-9.md): Plans counted towards no limit
- [stress-10](bug-stress-10.md): Overload that outlasted the history reset clients that never left
- [stress-11](bug-stress-11.md): Nodes kept dying in a log whose table was gone
- [totals-by-catalog](bug-totals-by-catalog.md): Resuming users added up a whole table at each catalog
- [windows-1](bug-windows-1.md): A function's `SET` clause opened a table to the user's other queries
- [windows-2](bug-windows-2.md): A helper's guard dropped an error amid a commit, and then missed a revocation
- [windows-3](bug-windows-3.md): A window kept a plan that relied on a dropped unique index
- [windows-4](bug-windows-4.md): Ties in a window function followed the plan
- [windows-5](bug-windows-5.md): Shared totals counted rows twice where the ranges of one probe overlapped
- [windows-6](bug-windows-6.md): After an error amid a commit, a shared total was never dropped
- [windows-7](bug-windows-7.md): Shared totals ran a user's expressions on hidden rows
- [windows-8](bug-windows-8.md): A condition that tells equal keys apart went below a window or a group
- [windows-9](bug-windows-9.md): `FILTER` did not guard an aggregate's argument
- [windows-10](bug-windows-10.md): A unique index that is finer than `=` was taken to mean one row
- [windows-11](bug-windows-11.md): A comparison with a shifted `now()` failed on a row near either end of time

### SQL and policies

- [carried-order](bug-carried-order.md): A subquery's order was lost in window functions and in UNION ALL
- [definer-size](bug-definer-size.md): A huge stored text could tell of a definer's withheld rows
- [earlier-3](bug-earlier-3.md): A hidden row that a node cannot handle failed other users' queries
- [earlier-4-spared-row](bug-earlier-4-spared-row.md): A probe spared a row on which a helper fails
- [earlier-4-strict-null](bug-earlier-4-strict-null.md): NULL met a domain, a collation or a later cast in another way than in PostgreSQL
- [extension-off-path](bug-extension-off-path.md): `citext` compared by case on Supabase
- [final-sigma](bug-final-sigma.md): A sigma was taken for final where PostgreSQL does not
- [group-keys](bug-group-keys.md): A key of GROUP BY matches other expressions than in PostgreSQL
- [initcap-words](bug-initcap-words.md): `initcap` found other words than PostgreSQL
- [join-alias-row](bug-join-alias-row.md): The whole row of a join's alias
- [negated-class](bug-negated-class.md): `[\W_]` and `[\s\S]` were refused
- [plain-view-leak](bug-plain-view-leak.md): An error quoted a row that a plain view hides
- [printed-aliases](bug-printed-aliases.md): A whole row in a view had made-up names
- [printed-parameters](bug-printed-parameters.md): A function's parameter was taken for a column, or for another parameter
- [regex-classes](bug-regex-classes.md): Everyday text ended live queries with `\s`, `\w` or `\y`
- [scalar-name](bug-scalar-name.md): A scalar subquery with * had no name
- [set-function-reads-all](bug-set-function-reads-all.md): Everyday set functions read all their rows, and a guard still depended on the caller
- [sql-1](bug-sql-1.md): A deep chain of operators killed the node
- [sql-2](bug-sql-2.md): The limit on computed values told of hidden rows
- [sql-3](bug-sql-3.md): A guard in a column that nothing reads was skipped
- [sql-4](bug-sql-4.md): Errors told of rows behind a barrier view or a definer's function
- [sql-5](bug-sql-5.md): A row stayed visible for up to a second past its policy's deadline
- [sql-6](bug-sql-6.md): A short list of numerics printed as gigabytes
- [sql-6-ranges](bug-sql-6-ranges.md): One long key was copied for each of a scan's ranges
- [sql-7](bug-sql-7.md): Planning, or one call, ran far past the limit
- [sql-8](bug-sql-8.md): The order of rows ranked a column that the user may not read
- [sql-9](bug-sql-9.md): Text was ordered and folded by Fanlight's tables
- [sql-10](bug-sql-10.md): A public table gave 42501 for a policy that PostgreSQL drops
- [sql-11](bug-sql-11.md): `CASE` and other fences did not guard
- [sql-12](bug-sql-12.md): A policy's error quoted a value
- [sql-13](bug-sql-13.md): Wrong values in edge cases
- [sql-14](bug-sql-14.md): Rows came where PostgreSQL fails
- [sql-small-differences](bug-sql-small-differences.md): Small differences from PostgreSQL's SQL
- [ucs-basic](bug-ucs-basic.md): `ucs_basic` was taken for `"C"`
- [ungrouped-column](bug-ungrouped-column.md): A column that cannot matter did not have to be grouped
- [unread-sort-key](bug-unread-sort-key.md): A sort key that nothing reads raised no error
- [upstream-14](bug-upstream-14.md): Some inputs were read by the rules of another release

### Sign-in and the gateway

- [claim-not-jsonb](bug-claim-not-jsonb.md): One claim that jsonb cannot hold hid all the others
- [edge-1](bug-edge-1.md): A refresh kept an expired token's rows coming
- [edge-2](bug-edge-2.md): Streams at `/live` took all of a node's files
- [edge-3](bug-edge-3.md): Parameters filled a node's memory
- [edge-4](bug-edge-4.md): Output filled a node's memory
- [edge-5](bug-edge-5.md): On a slow link a large result never arrived
- [edge-6](bug-edge-6.md): Merged steps and resumes of one user stalled the others
- [edge-12](bug-edge-12.md): A withdrawn key went on working, and a published one was refused for good
- [edge-13](bug-edge-13.md): A stale mark earned a whole result from before a revocation
- [edge-16](bug-edge-16.md): Some tokens that must be refused were accepted, and a failed start printed passwords
- [jwks-start](bug-jwks-start.md): A node could not restart while its key server was down
- [key-rotation](bug-key-rotation.md): A new key's tokens were turned away while it was being fetched
- [live-refused](bug-live-refused.md): `/live` never answered a query that its node refused
- [marked-pem](bug-marked-pem.md): A byte order mark spoilt certificates, keys and key sets
- [merge-migration-panic](bug-merge-migration-panic.md): A merging connection crashed its node at a migration
- [origin-port](bug-origin-port.md): An allowed origin with its default port matched no page
- [other-issuer](bug-other-issuer.md): A key set accepted another issuer's tokens
- [pointer-into-array](bug-pointer-into-array.md): A JSON pointer into an array found no claim
- [promises-6](bug-promises-6.md): A new subscription got a row that had been revoked before it was asked for
- [promises-7](bug-promises-7.md): A refresh of unread claims reset a connection that had resumed with a stale result
- [promises-10](bug-promises-10.md): A cursor was signed for a later token than its rows
- [provider-tokens](bug-provider-tokens.md): Common providers' tokens did not work as issued
- [refresh-after-policy](bug-refresh-after-policy.md): A refresh ended a stale result after a policy that reads no claim
- [refresh-resets](bug-refresh-resets.md): `auth.jwt() @> '{…}'` made every refresh a reset
- [replaced-key](bug-replaced-key.md): A key that was replaced under its `kid` was refused for 5 minutes
- [result-after-expiry](bug-result-after-expiry.md): A slow client got a result after its token had expired
- [role-claim](bug-role-claim.md): Policies read no role in a token that names none
- [user-11](bug-user-11.md): A key that was mended with `chown` was never read
- [whole-claims](bug-whole-claims.md): Computing with the whole claims made each refresh a reset

### Clients

- [activity](bug-activity.md): A hook in an `Activity` that was shown again had old rows as `live`
- [background-tab](bug-background-tab.md): A background tab showed rows a minute old as live
- [browser-attempts](bug-browser-attempts.md): A browser stayed stale for 48 s behind a balancer
- [cached-token](bug-cached-token.md): A client gave up when its application's cache outlived a token
- [column-conversions](bug-column-conversions.md): Hooks got the values of another Drizzle schema
- [drizzle](bug-drizzle.md): Under Drizzle, a Date selected the wrong day, and a subquery as a field threw
- [edge-7](bug-edge-7.md): A client never resumed over a slow uplink
- [edge-8](bug-edge-8.md): Kysely's dates selected the wrong day, and `bytea` was no Buffer
- [edge-9](bug-edge-9.md): `keepPrevious` showed the former user's rows
- [edge-10](bug-edge-10.md): Both clients gave up while they held a good token
- [edge-11](bug-edge-11.md): An old first result was called live in TypeScript
- [edge-14](bug-edge-14.md): The Go client went back to the former user
- [edge-15](bug-edge-15.md): `waitFor` resolved while a result lacked the write
- [extras-key](bug-extras-key.md): Two hooks got the keys of one `findMany`
- [hidden-stale](bug-hidden-stale.md): A hidden page's listeners hear of a stale mark late
- [kysely-plugins](bug-kysely-plugins.md): Keys inside JSON missed Kysely's CamelCasePlugin
- [late-marks](bug-late-marks.md): Go clients marked results stale late on a starved machine
- [late-move](bug-late-move.md): A client that was a minute late moved to another node, and was reset
- [lingering-limit](bug-lingering-limit.md): Unmounted hooks took the subscriptions of those on show
- [known-20](bug-known-20.md): After a long scroll, the visible rows stay loading
- [map-with](bug-map-with.md): Hooks got wrong values from Drizzle's `mapWith`
- [null-elements](bug-null-elements.md): A NULL in an array of Drizzle's read as 0, or ended the subscription
- [old-error](bug-old-error.md): A hook that mounted got an error that no longer held
- [old-pages](bug-old-pages.md): useLivePages rendered old rows as live
- [own-date](bug-own-date.md): A Date from an application's own conversion selected other rows
- [pages-bulk](bug-pages-bulk.md): One large commit ended a list of pages
- [promises-5](bug-promises-5.md): A client that was held up showed old results before it said `stale`
- [retry-in-outage](bug-retry-in-outage.md): One hook's retry took the error from the others in an outage
- [sorted-rows](bug-sorted-rows.md): Sorting a result's rows in place spoilt later results
- [type-names](bug-type-names.md): Types that a node holds as text reached clients under internal names
- [unanswered-refresh](bug-unanswered-refresh.md): A refresh that was never answered cost a reset
- [wait-after-failover](bug-wait-after-failover.md): After a failover, `waitFor` ended before the write showed

### The demo and the dashboard

- [pages-1](bug-pages-1.md): Assign took another job than the one aimed at
- [pages-2](bug-pages-2.md): Start finished a job
- [pages-3](bug-pages-3.md): A stale page reported a write that did not happen
- [pages-4](bug-pages-4.md): The dashboard showed false figures after all nodes restarted
- [pages-5](bug-pages-5.md): A selected query was lost when its rank changed

### Tests

- [cluster-12](bug-cluster-12.md): The simulation failed about one seed in 200
- [flaky-1](bug-flaky-1.md): An old first result was handed over as live
- [flaky-2](bug-flaky-2.md): The clients handed over late steps with no mark
- [flaky-3](bug-flaky-3.md): `TestTheDashboardInABrowser` failed one run in three
- [flaky-4](bug-flaky-4.md): A test of refreshes raced the refresh
- [flaky-5](bug-flaky-5.md): A test of shared steps had to move 40 MiB in 10 s
- [flaky-6](bug-flaky-6.md): A test raced the end of a table's read
- [flaky-7](bug-flaky-7.md): Two tests of the source raced the product
- [flaky-8](bug-flaky-8.md): The checker's rule for stale marks depended on the scheduler
- [flaky-9](bug-flaky-9.md): CI starved its own tests
- [flaky-10](bug-flaky-10.md): Smaller faults of the suite
- [flaky-early-eviction](bug-flaky-early-eviction.md): A test's first node evicted one that was still being set up
- [flaky-fast-machine](bug-flaky-fast-machine.md): A fast machine finished a query that a test took for too costly
- [flaky-long-read](bug-flaky-long-read.md): A test's read outlasted the server's patience
- [flaky-running-sender](bug-flaky-running-sender.md): A test could not read the state of a running sender
- [flaky-socket-dir](bug-flaky-socket-dir.md): A test needed a temporary directory that every account may write in
- [flaky-timed-totals](bug-flaky-timed-totals.md): The test of cost failed on a starved machine
- [promises-11](bug-promises-11.md): Fault tests and promises were loosened after 4179e33

### The stand-in

- [cluster-1](bug-cluster-1.md): A row of over 8 MiB made the stand-in's log unreadable
- [failed-sync](bug-failed-sync.md): After a failed sync, the stand-in confirmed commits that a power cut lost
- [leave-out-on-stand-in](bug-leave-out-on-stand-in.md): The stand-in ignored `--leave-out`
- [standin-1](bug-standin-1.md): One statement ended the stand-in for good
- [standin-2](bug-standin-2.md): Stored definitions lost their parentheses
- [standin-3](bug-standin-3.md): A migration changed what a view or a policy meant
- [standin-4](bug-standin-4.md): A table's owner read every table of the stand-in
- [standin-5](bug-standin-5.md): The stand-in lost updates and missed conflicts
- [standin-6](bug-standin-6.md): Constraints that were declared did not hold
- [standin-7](bug-standin-7.md): A generated column was not computed on write
- [standin-8](bug-standin-8.md): A sequence's restart took effect though it was rolled back
- [standin-9](bug-standin-9.md): A long cascade overflowed the stand-in's stack
- [standin-10](bug-standin-10.md): One wrong bit erased the commits after it
- [standin-11](bug-standin-11.md): Gaps in the stand-in's privileges
- [standin-12](bug-standin-12.md): Statements that differed from PostgreSQL on the stand-in
- [standin-advice](bug-standin-advice.md): The stand-in's advice for a damaged log destroyed commits
- [standin-cascade-conflict](bug-standin-cascade-conflict.md): A cascade under REPEATABLE READ was reported as a violation
- [standin-constraint-index](bug-standin-constraint-index.md): The stand-in dropped a unique constraint's index
- [standin-effects](bug-standin-effects.md): On the stand-in, a statement's effects were lost or came in another order
- [standin-key-share](bug-standin-key-share.md): On the stand-in, FOR KEY SHARE failed after an update that kept the keys
- [standin-migrations](bug-standin-migrations.md): On the stand-in, a migration skipped a check or lost a column
- [standin-mutable-index](bug-standin-mutable-index.md): The stand-in took indexes that are not immutable
- [standin-reruns](bug-standin-reruns.md): On the stand-in, a volatile function missed a commit that its statement waited for
- [standin-search-path](bug-standin-search-path.md): The stand-in dropped a search path, and emptied another table
- [standin-shared-locks](bug-standin-shared-locks.md): On the stand-in, SKIP LOCKED left out rows that others only shared
- [standin-shared-sequence](bug-standin-shared-sequence.md): The stand-in gave a stored sequence value again
- [standin-small-differences](bug-standin-small-differences.md): Small differences of the stand-in's locks and migrations
- [standin-unchecked](bug-standin-unchecked.md): The stand-in checked more, or less, than PostgreSQL
- [standin-upserts](bug-standin-upserts.md): On the stand-in, an upsert lost its row or changed another
- [standin-volatile](bug-standin-volatile.md): On the stand-in, a volatile function missed its statement's rows
- [standin-waits](bug-standin-waits.md): On the stand-in, a statement that met another transaction gave a wrong answer
- [user-2](bug-user-2.md): A node erased the stand-in's database
- [user-8](bug-user-8.md): An upgraded stand-in ignored its functions' domains

### Setup, dumps, restores and upgrades

- [copies-share-role](bug-copies-share-role.md): Two restored copies got the same engine role
- [dev-start-cut](bug-dev-start-cut.md): `dev --dir` never started again after its first start was cut short
- [dev-urls](bug-dev-urls.md): dev refused URLs that setup takes
- [dump-by-other-role](bug-dump-by-other-role.md): A backup role's dump fails on Fanlight's schema
- [earlier-2](bug-earlier-2.md): Without a superuser, or beside another slot, nothing capped the slot
- [leave-out-after-upgrade](bug-leave-out-after-upgrade.md): An upgrade kept publishing tables that `--leave-out` had missed
- [libpq-options](bug-libpq-options.md): URLs that psql takes were refused
- [merge-span-skips-undone](bug-merge-span-skips-undone.md): A merged span started after changes that no position had covered
- [owner-restore-locks-setup](bug-owner-restore-locks-setup.md): After the owner restored a dump, no login could run or undo the setup
- [parallel-dump](bug-parallel-dump.md): A parallel dump failed behind the reader
- [partial-restore](bug-partial-restore.md): A part of a dump does not restore where Fanlight is not
- [postgres-6](bug-postgres-6.md): A restored copy under the database's name was never followed
- [postgres-11](bug-postgres-11.md): A plain dump did not restore over the live database
- [reassigned-setup](bug-reassigned-setup.md): After `REASSIGN OWNED`, the setup's errors led nowhere
- [refused-at-restore](bug-refused-at-restore.md): A restore during a migration went unannounced, or stranded a subscription
- [renamed-left-out](bug-renamed-left-out.md): A renamed table that was left out got published
- [restore-across-releases](bug-restore-across-releases.md): A dump from an earlier release does not restore with `--clean`
- [restore-data-only](bug-restore-data-only.md): A dump of data alone could not be restored
- [restore-grant-race](bug-restore-grant-race.md): Nodes made a plain restore fail among its grants
- [restore-no-acl](bug-restore-no-acl.md): A restore without privileges stopped the cluster
- [restore-takes-back-options](bug-restore-takes-back-options.md): A restore takes back a newer `--leave-out` or `--setting`
- [restore-without-engine-role](bug-restore-without-engine-role.md): A dump does not restore on a server that lacks the engine's role
- [setting-after-schema](bug-setting-after-schema.md): The setup committed the schema before `--setting`
- [setting-comment](bug-setting-comment.md): Other line ends or a note undid `--setting`
- [setting-without-comments](bug-setting-without-comments.md): A restore without comments lost `--setting`
- [silent-seize](bug-silent-seize.md): Nodes on an earlier release's setup waited in silence
- [swap-keeps-copys-role](bug-swap-keeps-copys-role.md): A copy that took over the name kept the copy's role
- [undo-beside-copy](bug-undo-beside-copy.md): The setup could not be undone beside a restored copy
- [undo-drops-tables](bug-undo-drops-tables.md): Undoing the setup dropped the application's tables
- [undo-keeps-login](bug-undo-keeps-login.md): After two databases swapped names, undoing the setup left a login
- [undo-without-schema](bug-undo-without-schema.md): `setup --undo` left the slot or the role once the schema was gone
- [upgrade-old-server](bug-upgrade-old-server.md): Nodes followed the server from before an upgrade
- [user-4](bug-user-4.md): --leave-out silently left tables in
- [user-5](bug-user-5.md): A table that was left out stayed on every disk
- [user-12](bug-user-12.md): The setup printed a URL that nodes could not use

## Bugs found before 0.3.0

These are in the order of their ids. One that starts with `refix` was found by trying to break another's fix. [What is left to do](left-to-do.md) has the unfinished work and the leads.

- [address-moves-between-full-servers](bug-address-moves-between-full-servers.md): An address that moves from a nearly full server to a full one goes unseen
- [app-database-vacuum-full-resets](bug-app-database-vacuum-full-resets.md): VACUUM FULL of the database reset readers
- [app-owner-search-path-refuses-all](bug-app-owner-search-path-refuses-all.md): `setup` and `check` pass, and nodes refuse every query
- [app-standin-custom-settings](bug-app-standin-custom-settings.md): The stand-in dropped SET FROM CURRENT, and forgot custom settings
- [app-standin-pgbench-init](bug-app-standin-pgbench-init.md): PostgreSQL 18's `pgbench -i` failed on the stand-in
- [app-standin-second-grant-inherits](bug-app-standin-second-grant-inherits.md): On the stand-in, a second GRANT undid INHERIT FALSE
- [balancer-chooses-paused-node](bug-balancer-chooses-paused-node.md): With no node ready, HAProxy's example chose a paused one
- [bulk-updates-pass-memory](bug-bulk-updates-pass-memory.md): A run of bulk updates took a small node past its memory
- [catalog-drop-then-add-copies](bug-catalog-drop-then-add-copies.md): Columns that go and come have their table copied (open)
- [catalog-dropped-tenant-resets-others](bug-catalog-dropped-tenant-resets-others.md): A dropped table reset the readers of its namesakes
- [catalog-extension-view-late-reset](bug-catalog-extension-view-late-reset.md): A view that joined an extension was reset later
- [catalog-extension-view-uncovers-table](bug-catalog-extension-view-uncovers-table.md): A view that joined an extension uncovered a table
- [catalog-handler-misses-passing-grant](bug-catalog-handler-misses-passing-grant.md): A handler missed a brief grant
- [catalog-heir-leaves-unseen](bug-catalog-heir-leaves-unseen.md): An heir left unnoticed
- [catalog-other-roles-grants-reset](bug-catalog-other-roles-grants-reset.md): A grant to another role reset subscribers
- [catalog-partition-not-null-ahead](bug-catalog-partition-not-null-ahead.md): A partition's NOT NULL was trusted too early
- [catalog-passing-database-owner](bug-catalog-passing-database-owner.md): A brief owner of the database went unnoticed
- [catalog-renamed-schema-hides-unseen](bug-catalog-renamed-schema-hides-unseen.md): A schema that was briefly on the path went unnoticed
- [catalog-replaced-extension-function](bug-catalog-replaced-extension-function.md): A replaced function of an extension was answered as shipped
- [catalog-result-type-swapped-back](bug-catalog-result-type-swapped-back.md): Fields of a result swapped names and back
- [catalog-second-namesake-unseen](bug-catalog-second-namesake-unseen.md): A second sequence of one name went unnoticed
- [catalog-two-settings-cancel-out](bug-catalog-two-settings-cancel-out.md): Two first settings cancelled out
- [catalog-virtual-column-copies](bug-catalog-virtual-column-copies.md): A new virtual column had its table copied
- [client-giving-up-leaves-rows](bug-client-giving-up-leaves-rows.md): Giving up left the rows of earlier claims
- [client-idle-tab-saves-after-sign-out](bug-client-idle-tab-saves-after-sign-out.md): An idle tab saved rows after a sign-out
- [client-late-marks](bug-client-late-marks.md): The TypeScript client told of stale results late
- [client-patch-outlives-claims](bug-client-patch-outlives-claims.md): One tenant's guessed row showed in another's result
- [client-preload-in-another-zone](bug-client-preload-in-another-zone.md): A preload with a Date was not found in another zone
- [client-preload-shown-to-next-user](bug-client-preload-shown-to-next-user.md): One user's preload showed to the next
- [client-quick-worker-never-catches-up](bug-client-quick-worker-never-catches-up.md): A quick worker never caught up
- [client-reload-loses-last-save](bug-client-reload-loses-last-save.md): The last save before a reload was never written
- [client-saved-rows-replace-preload](bug-client-saved-rows-replace-preload.md): Older saved rows replaced preloaded ones
- [client-tenant-switch-in-outage](bug-client-tenant-switch-in-outage.md): One tenant's rows stayed under another's token
- [client-unchanged-row-is-new-object](bug-client-unchanged-row-is-new-object.md): Unchanged rows became new objects
- [clients-after-of-lost-write-never-loads](bug-clients-after-of-lost-write-never-loads.md): A query with a lost write's position never loaded
- [clients-closed-query-holds-up-writes](bug-clients-closed-query-holds-up-writes.md): A closed query held up every write
- [clients-closing-tabs-lose-saved-rows](bug-clients-closing-tabs-lose-saved-rows.md): Tabs that closed together could leave no saved rows
- [clients-copy-keeps-guess-on-show](bug-clients-copy-keeps-guess-on-show.md): A guess stayed while a migration held up another result
- [clients-failed-write-stays-on-show](bug-clients-failed-write-stays-on-show.md): `keepPrevious` kept a failed write's guess
- [clients-go-hung-token-blocks-set-token](bug-clients-go-hung-token-blocks-set-token.md): A hung `RefreshToken` kept the Go client offline
- [clients-go-worker-drowns-in-empty-items](bug-clients-go-worker-drowns-in-empty-items.md): A slow worker fell ever further behind a quiet query
- [clients-keep-previous-crosses-tenants](bug-clients-keep-previous-crosses-tenants.md): `keepPrevious` kept one tenant's rows under another's token
- [clients-kysely-hook-shows-half-transaction](bug-clients-kysely-hook-shows-half-transaction.md): A hook of Kysely showed half a transaction
- [clients-kysely-pages-repeat-rows](bug-clients-kysely-pages-repeat-rows.md): An endless list of Kysely repeated a row
- [clients-kysely-schema-cannot-resume](bug-clients-kysely-schema-cannot-resume.md): A query with `withSchema` could not use rows at hand
- [clients-late-token-resets-worker](bug-clients-late-token-resets-worker.md): A late token made a worker miss transactions
- [clients-lost-write-reported-as-done](bug-clients-lost-write-reported-as-done.md): A wait resolves for a write that a failover lost (open)
- [clients-lost-write-same-history](bug-clients-lost-write-same-history.md): A write that a failover lost stayed on show if the history went on
- [clients-mapwith-keeps-old-values](bug-clients-mapwith-keeps-old-values.md): An inline `mapWith` that read a store kept its old values
- [clients-migration-forgets-closed-queries](bug-clients-migration-forgets-closed-queries.md): A migration took closed queries out of the store for good
- [clients-mounting-after-refresh-drops-patch](bug-clients-mounting-after-refresh-drops-patch.md): A new query dropped the patches after a harmless refresh
- [clients-new-loop-ignores-set-token](bug-clients-new-loop-ignores-set-token.md): A worker's new loop ignored the token that was set
- [clients-old-preload-hides-later-rows](bug-clients-old-preload-hides-later-rows.md): A hook without an answer kept an old preload on show for the others
- [clients-old-tab-restores-revoked-row](bug-clients-old-tab-restores-revoked-row.md): A disconnected tab that closed a query brought a revoked row back
- [clients-orm-parameter-differs-from-pg](bug-clients-orm-parameter-differs-from-pg.md): Some parameters found other rows than under `pg`
- [clients-own-limit-erases-offline-screens](bug-clients-own-limit-erases-offline-screens.md): A recursion that went too deep erased all closed queries
- [clients-pages-keep-cuts-of-old-order](bug-clients-pages-keep-cuts-of-old-order.md): An endless list repeated rows after a change of collation
- [clients-pages-stay-failed-after-migration](bug-clients-pages-stay-failed-after-migration.md): An endless list stayed failed after a label was renamed
- [clients-patch-hits-other-query](bug-clients-patch-hits-other-query.md): A patch reached a select that it did not name
- [clients-plain-refresh-drops-patches](bug-clients-plain-refresh-drops-patches.md): A plain refresh dropped all patches
- [clients-prefetched-preload-undoes-write](bug-clients-prefetched-preload-undoes-write.md): A prefetched preload showed rows from before an awaited write
- [clients-quick-failover-keeps-guess](bug-clients-quick-failover-keeps-guess.md): After a quick failover, a lost write stayed on show
- [clients-released-clients-rows-outlast-giving-up](bug-clients-released-clients-rows-outlast-giving-up.md): An earlier client's rows outlasted a refused token
- [clients-reload-loses-large-save](bug-clients-reload-loses-large-save.md): A large last save before a reload was lost
- [clients-respaced-named-query-resets](bug-clients-respaced-named-query-resets.md): A new line break in a named query made a worker miss transactions
- [clients-scrolled-list-does-not-open-offline](bug-clients-scrolled-list-does-not-open-offline.md): A list that was scrolled far did not open offline
- [clients-settled-add-returns](bug-clients-settled-add-returns.md): A patch went on after its `mutate` had resolved
- [clients-tenant-round-trip-erases-screens](bug-clients-tenant-round-trip-erases-screens.md): A visit to another tenant erased the first one's closed queries
- [clients-typed-json-parameter-finds-other-rows](bug-clients-typed-json-parameter-finds-other-rows.md): A generated function took an array for JSON, and found other rows
- [clients-withdrawn-key-locks-clients-out](bug-clients-withdrawn-key-locks-clients-out.md): After a key was withdrawn, its users never asked for new tokens
- [clients-write-reported-lost-too-soon](bug-clients-write-reported-lost-too-soon.md): A write to a new primary could be reported as lost
- [core-distant-readers-pass-lease-round](bug-core-distant-readers-pass-lease-round.md): Healthy readers handed over when the database was far away
- [core-heir-by-two-paths-doubles-rows](bug-core-heir-by-two-paths-doubles-rows.md): A table that inherits by two paths gave each row twice
- [core-history-cut-at-small-load](bug-core-history-cut-at-small-load.md): A few large transactions cut the history of a node with memory to spare
- [core-keyless-aggregates-pair-wrong-rows](bug-core-keyless-aggregates-pair-wrong-rows.md): Lists over a table without a key did not pair up
- [core-left-joined-loop-panics](bug-core-left-joined-loop-panics.md): A looping set function under `LEFT JOIN LATERAL` gave `XX000`
- [core-locked-empty-partition-resets](bug-core-locked-empty-partition-resets.md): A new empty partition resets its parent's readers if it is locked (open)
- [core-long-name-in-function-refused](bug-core-long-name-in-function-refused.md): A table that a function names with over 63 bytes is not published
- [core-lookup-by-id-quotes-hidden-row](bug-core-lookup-by-id-quotes-hidden-row.md): A function of one row in a view's `FROM` ran before its `WHERE`
- [core-ntile-after-null](bug-core-ntile-after-null.md): `ntile` was NULL for a partition whose first argument was
- [core-total-counts-other-rows](bug-core-total-counts-other-rows.md): A subquery that a plan computes twice chose other rows each time
- [core-union-all-fallback-wins](bug-core-union-all-fallback-wins.md): A default beat an override in `UNION ALL … LIMIT 1`
- [core-unnest-after-view-loses-order](bug-core-unnest-after-view-loses-order.md): Beside a hidden key, `unnest` gave its elements sorted
- [core-with-read-twice-mixes-rows](bug-core-with-read-twice-mixes-rows.md): Two readers of one `WITH` query saw different rows
- [crash-after-new-column-copies](bug-crash-after-new-column-copies.md): A crash just after a new column had its table copied
- [design-function-column-shows-in-error](bug-design-function-column-shows-in-error.md): An error revealed what a definer's result masks
- [design-generated-column-shows-in-error](bug-design-generated-column-shows-in-error.md): An error revealed the column behind a generated one
- [disk-batched-load-passes-memory](bug-disk-batched-load-passes-memory.md): A load in small transactions ended the node
- [disk-bulk-updates-copy-large-values](bug-disk-bulk-updates-copy-large-values.md): Thirty updates of 40 MiB took 800
- [disk-cold-reads-never-freed](bug-disk-cold-reads-never-freed.md): Rows that were read from the disk stayed in memory
- [disk-default-column-stops-restart](bug-disk-default-column-stops-restart.md): After a new column with a default, no node could start
- [disk-drop-then-large-load-ends-nodes](bug-disk-drop-then-large-load-ends-nodes.md): A dropped table and then a large transaction ended all nodes
- [disk-keyless-new-column-resets](bug-disk-keyless-new-column-resets.md): A new column of a table without a key had it copied
- [disk-many-cores-pass-limit](bug-disk-many-cores-pass-limit.md): On many busy cores, a node died under `ulimit -d`
- [disk-many-partitions-stay-in-memory](bug-disk-many-partitions-stay-in-memory.md): Many small partitions never went to disk
- [disk-ordered-partitions-load-whole-table](bug-disk-ordered-partitions-load-whole-table.md): An ordered search of partitions ended the node
- [disk-queries-multiply-disk](bug-disk-queries-multiply-disk.md): A visitor's queries multiplied the directory
- [disk-search-loads-whole-table](bug-disk-search-loads-whole-table.md): One search of a large table ended the node
- [disk-sort-loads-whole-table](bug-disk-sort-loads-whole-table.md): A sort without an index ended the node
- [disk-truncate-during-index-hangs-user](bug-disk-truncate-during-index-hangs-user.md): A TRUNCATE during an index's build hung a user's queries
- [disk-truncated-rows-stay-on-disk](bug-disk-truncated-rows-stay-on-disk.md): An emptied table's rows stayed on the disk
- [disk-visitor-waits-for-index](bug-disk-visitor-waits-for-index.md): One visitor's wait for an index held up others
- [disk-wide-commits-copy-large-values](bug-disk-wide-commits-copy-large-values.md): Updates of a small table with a few large values ended the node
- [disk-wide-keys-pass-budget](bug-disk-wide-keys-pass-budget.md): With a long key, indexes took three times the budget
- [fence-first-copy-stale-function](bug-fence-first-copy-stale-function.md): A function that was replaced during the first copy kept its old body
- [fence-stale-function-body](bug-fence-stale-function-body.md): A replaced function kept its old body
- [fence-write-passes-ending-policy](bug-fence-write-passes-ending-policy.md): A write passed a migration that was logged and had not ended
- [flaky-pebble-heap](bug-flaky-pebble-heap.md): A test of memory failed in half of all runs
- [gate-check-ignores-annotations](bug-gate-check-ignores-annotations.md): `check` ignored roles and names
- [gate-column-names-fill-memory](bug-gate-column-names-fill-memory.md): Headings of empty results filled a node
- [gate-comment-inside-keywords](bug-gate-comment-inside-keywords.md): A comment inside `NOT IN` was a syntax error
- [gate-commented-query-lends-roles](bug-gate-commented-query-lends-roles.md): A query that was commented out lent its roles to the next
- [gate-compressed-requests-stall-node](bug-gate-compressed-requests-stall-node.md): One user's compressed requests made others late
- [gate-explain-named-query](bug-gate-explain-named-query.md): `explain` gave a syntax error for a query's name
- [gate-half-closed-request](bug-gate-half-closed-request.md): A caller that closed its half got XX000
- [gate-nested-rows-kill-node](bug-gate-nested-rows-kill-node.md): A query of 156 bytes printed as 6 GB
- [gate-padded-requests-end-streams](bug-gate-padded-requests-end-streams.md): A visitor's padded requests ended another's stream
- [gate-printing-stalls-node](bug-gate-printing-stalls-node.md): Printing one user's results made others late
- [gate-query-replaces-bad-bytes](bug-gate-query-replaces-bad-bytes.md): POST /query answered for other text than was sent
- [gate-raised-sql-limit](bug-gate-raised-sql-limit.md): `--max-sql-bytes` could not raise the limit
- [gate-refused-queries-stall-node](bug-gate-refused-queries-stall-node.md): One user's refused queries made others late
- [gate-short-parameters-kill-node](bug-gate-short-parameters-kill-node.md): Short parameters were parsed to gigabytes
- [gate-slow-reader-refuses-others](bug-gate-slow-reader-refuses-others.md): One slow reader kept others from their results
- [gate-stranger-outstays-sign-in](bug-gate-stranger-outstays-sign-in.md): A stranger outstayed the time to sign in
- [gate-swapped-list-goes-unseen](bug-gate-swapped-list-goes-unseen.md): A list of the same size and time was never loaded
- [gate-unread-pongs-fill-memory](bug-gate-unread-pongs-fill-memory.md): Unread pongs took memory without bound
- [go-late-marks](bug-go-late-marks.md): The Go client announced stale marks late
- [go-lost-position](bug-go-lost-position.md): The Go client waited for a position that a failover had lost
- [haproxy-refuses-when-all-are-late](bug-haproxy-refuses-when-all-are-late.md): HAProxy's example refused everyone when all nodes were late
- [insert-during-copy-kills-node](bug-insert-during-copy-kills-node.md): Wide rows that were inserted during a copy killed a node
- [known-1](bug-known-1.md): Updates fail after a key is dropped, and an index build then costs a copy of all tables
- [known-5](bug-known-5.md): `CREATE INDEX CONCURRENTLY` waits for a copy
- [known-6](bug-known-6.md): A former primary that nodes have no address for keeps the slot
- [known-7](bug-known-7.md): A table that had a left-out name between two looks is published
- [known-8](bug-known-8.md): A dump with grants fails on a server without the nodes' role
- [known-9](bug-known-9.md): A part of a dump takes one more option where Fanlight is not
- [known-10](bug-known-10.md): A dump from under an earlier release does not restore with `--clean`
- [known-16](bug-known-16.md): REINDEX CONCURRENTLY copied a table again if its identity was a plain index
- [known-22](bug-known-22.md): A former primary stays live for 11 s after a listed standby is promoted
- [known-23](bug-known-23.md): A former primary stays live while its successor refuses the login
- [known-24](bug-known-24.md): A reload that is undone can have failed a query unseen
- [known-25](bug-known-25.md): Another role's trigger runs as the superuser who reruns the setup
- [known-26](bug-known-26.md): Withdrawn keys were trusted for as long as the key server failed
- [known-27](bug-known-27.md): A denied body gave no error where nothing needs its value
- [known-28](bug-known-28.md): Fresh seeds of the differential tests still gave differences
- [known-29](bug-known-29.md): Hidden rows decide some verdicts on limits
- [known-30](bug-known-30.md): An error quoted a view's constant
- [known-31](bug-known-31.md): One tenant's preload showed under another's token
- [known-32](bug-known-32.md): A restore publishes tables that were left out
- [known-33](bug-known-33.md): The sizes of compressed packets told of a result's text
- [known-34](bug-known-34.md): An insert of a cold row's key went unnoticed
- [known-35](bug-known-35.md): The stand-in took damage to its last commit for a torn write
- [known-36](bug-known-36.md): Edits to the server's word lists went unseen
- [known-37](bug-known-37.md): Vector distances had the digits of one build of pgvector
- [known-38](bug-known-38.md): A library that tells no release, or a later one, was taken on trust
- [known-39](bug-known-39.md): A query that loaded during a write counted it twice
- [known-41](bug-known-41.md): After a wait, the stand-in stored another value or found another partner
- [known-42](bug-known-42.md): Deleted rows stayed on the nodes' disks with no bound
- [known-43](bug-known-43.md): One large transaction, or a first grant, ended every node
- [known-44](bug-known-44.md): Nothing bounded the sum of a node's memory
- [known-45](bug-known-45.md): Over cold rows, no run at 20,000 commits a second had caught up
- [known-46](bug-known-46.md): A row of many MiB took many times that in a save or a merge
- [known-47](bug-known-47.md): A long transfer of a checkpoint started again without end
- [known-48](bug-known-48.md): A busy new table without a key leaves its readers stale
- [known-49](bug-known-49.md): A table that keeps being rewritten or locked is never copied
- [known-50](bug-known-50.md): Two nodes that are paused amid their logins keep everyone from reading
- [known-51](bug-known-51.md): A node could not start after a merge had filled its disk
- [known-52](bug-known-52.md): A damaged image counted as a copy until it was read
- [known-53](bug-known-53.md): An edited built-in stops the reader, and `status` does not say why
- [known-54](bug-known-54.md): Late nodes passed `/readyz` after a migration
- [known-55](bug-known-55.md): A hot row, or a new tenant, holds up others
- [known-56](bug-known-56.md): One visitor held up 63 others
- [known-57](bug-known-57.md): Under load, a failover takes longer than the manual said
- [known-58](bug-known-58.md): A parallel dump under another name can fail behind the reader
- [known-59](bug-known-59.md): A new history starts although no disk was lost (open)
- [known-60](bug-known-60.md): A failover just after the primary's restart copies all tables
- [known-61](bug-known-61.md): A slow shutdown needs `fanlight follow`
- [known-62](bug-known-62.md): A harmless change just before a restart or a failover resets its table's readers (open)
- [known-63](bug-known-63.md): Empty partitions that are made in quick succession reset their parent's readers (open)
- [known-64](bug-known-64.md): Another schema's function or type resets the users of its name (open)
- [known-65](bug-known-65.md): A slow key server delayed a new key by a failed fetch
- [known-66](bug-known-66.md): An effect could loop on an inline `mapWith`
- [listed-name-moves](bug-listed-name-moves.md): A listed standby's name moves to a promoted server
- [load-cascade-misses-migration](bug-load-cascade-misses-migration.md): On the stand-in, a cascade that waited for a migration went by the old keys
- [load-create-table-as-takes-no-snapshot](bug-load-create-table-as-takes-no-snapshot.md): On the stand-in, copying and then emptying a table lost a row
- [load-silent-connection-stalls-cluster](bug-load-silent-connection-stalls-cluster.md): One silent connection stops all results
- [load-silent-connection-stalls-first-copy](bug-load-silent-connection-stalls-first-copy.md): One silent connection stops the first copy
- [load-silent-connection-stops-slot](bug-load-silent-connection-stops-slot.md): One silent connection stops the slot
- [load-slow-peer-holds-new-node](bug-load-slow-peer-holds-new-node.md): A new node stays with a slow peer
- [load-stand-in-fails-where-postgres-waits](bug-load-stand-in-fails-where-postgres-waits.md): The stand-in failed statements that PostgreSQL lets wait
- [merged-reset-names-no-span](bug-merged-reset-names-no-span.md): A merged step with only a first result named no span
- [node-log-damage](bug-node-log-damage.md): Damage to a node's log before its checkpoint discarded a usable copy
- [opaque-modifiers](bug-opaque-modifiers.md): The modifier of a type that nodes only hold was ignored
- [operator-check-passes-failing-constant](bug-operator-check-passes-failing-constant.md): `check` passed a query that fails for everyone
- [operator-editor-files-fail-check](bug-operator-editor-files-fail-check.md): An editor's lock file failed the list of queries
- [operator-foreign-timeline-never-ready](bug-operator-foreign-timeline-never-ready.md): A node with another cluster's directory ignores its peers' word on the primary
- [operator-moved-address-refuses-login](bug-operator-moved-address-refuses-login.md): The address moves to a server that refuses the login, and the old one stays live
- [operator-nodes-trigger-fails-restore](bug-operator-nodes-trigger-fails-restore.md): Nodes make their trigger during a restore, which then fails
- [operator-old-dump-voids-left-out](bug-operator-old-dump-voids-left-out.md): A dump from under 4179e33, restored with `--create`, voids the options
- [operator-old-node-loses-its-directory](bug-operator-old-node-loses-its-directory.md): An upgraded peer's checkpoint destroyed an old node's own
- [operator-other-publication-hides-partition](bug-operator-other-publication-hides-partition.md): An edit of the other publication loses a partition's writes
- [operator-primary-full-disk-starts-history](bug-operator-primary-full-disk-starts-history.md): A primary that is short of disk for seconds starts a new history
- [operator-restore-leaves-out-others](bug-operator-restore-leaves-out-others.md): A restore leaves out tables that no pattern matched
- [operator-restore-options](bug-operator-restore-options.md): The wrong options hold after a restore that makes the database anew
- [operator-schema-restore-meets-reader](bug-operator-schema-restore-meets-reader.md): The reader fails a restore of one schema through psql
- [operator-setup-goes-to-former-primary](bug-operator-setup-goes-to-former-primary.md): With several hosts, the setup changes a former primary and reports success
- [operator-slow-standby-promoted-unseen](bug-operator-slow-standby-promoted-unseen.md): A listed standby behind a slow link is promoted unseen
- [operator-smart-shutdown-never-ends](bug-operator-smart-shutdown-never-ends.md): Nodes keep the primary from a smart shutdown
- [operator-undo-drops-foreign-slot](bug-operator-undo-drops-foreign-slot.md): Nodes and `setup --undo` drop the application's slots
- [operator-update-during-copy-kills-node](bug-operator-update-during-copy-kills-node.md): An update during a table's copy killed a node
- [operator-upgrade-ends-subscriptions](bug-operator-upgrade-ends-subscriptions.md): Amid a rolling upgrade, upgraded nodes end subscriptions with `0A000`
- [operator-upgrade-fails-a-dump](bug-operator-upgrade-fails-a-dump.md): The upgrade's setup spoils a dump that is under way
- [operator-upgrade-resets-for-roles](bug-operator-upgrade-resets-for-roles.md): An upgrade resets each role that has a membership or a setting
- [operator-vacuum-full-copies-table](bug-operator-vacuum-full-copies-table.md): VACUUM FULL of the database copies tables that once got a default
- [operator-whole-restore-not-announced](bug-operator-whole-restore-not-announced.md): A late client was not told of a restore of every disk
- [operator-wide-cold-rows-kill-node](bug-operator-wide-cold-rows-kill-node.md): An update of wide rows among narrow ones killed a node
- [ops-going-back-publishes-left-out](bug-ops-going-back-publishes-left-out.md): The setup of 0.2.0 publishes what a later one left out
- [ops-listed-former-primary-keeps-slot](bug-ops-listed-former-primary-keeps-slot.md): A listed former primary keeps its slot
- [ops-moved-address-goes-unnoticed](bug-ops-moved-address-goes-unnoticed.md): The database's address moves, and the old server stays live
- [ops-restore-meets-publication](bug-ops-restore-meets-publication.md): The reader fails a restore through psql
- [ops-setup-fails-a-dump](bug-ops-setup-fails-a-dump.md): Running the setup again fails a dump
- [ops-upgrade-before-setup](bug-ops-upgrade-before-setup.md): Nodes that are upgraded before the setup look well until none can read
- [ops-upgrade-keeps-old-description](bug-ops-upgrade-keeps-old-description.md): An upgrade kept the old release's description
- [ops-upgrade-resets-everyone](bug-ops-upgrade-resets-everyone.md): A rolling upgrade from 0.2.0 reset everyone
- [outside-cleared-storage-undoes-sign-out](bug-outside-cleared-storage-undoes-sign-out.md): Clearing the site's storage undid a sign-out
- [outside-huge-pages-use-up-address-limit](bug-outside-huge-pages-use-up-address-limit.md): A small node died under a large `ulimit -v`
- [outside-lost-column-starts-history](bug-outside-lost-column-starts-history.md): A failover that loses an `ADD COLUMN` starts a new history
- [outside-lost-write-keeps-old-label](bug-outside-lost-write-keeps-old-label.md): A row kept its old label after a failover
- [outside-reused-transaction-id-hides-migration](bug-outside-reused-transaction-id-hides-migration.md): A transaction ID that was used again hid a migration
- [outside-sending-checkpoint-takes-all-files](bug-outside-sending-checkpoint-takes-all-files.md): Sending a checkpoint took all open files
- [outside-stalled-key-connection](bug-outside-stalled-key-connection.md): One silent connection kept a withdrawn key trusted
- [pool-merged-step-of-another-position](bug-pool-merged-step-of-another-position.md): A merging client got the step of another position
- [pool-old-route-meets-new-type](bug-pool-old-route-meets-new-type.md): A change of a column's type ended the node
- [pool-visitor-with-steady-cost-stalls-strangers](bug-pool-visitor-with-steady-cost-stalls-strangers.md): One visitor's steady cost made others 10 s late
- [pool-visitors-share-one-memory-limit](bug-pool-visitors-share-one-memory-limit.md): Visitors ended each other's queries
- [process-crash-keeps-stamp](bug-process-crash-keeps-stamp.md): The crash of one server process could hide a migration
- [query-aggregates-pair-wrong-rows](bug-query-aggregates-pair-wrong-rows.md): Two aggregates paired wrong rows
- [query-climb-runs-past-its-end](bug-query-climb-runs-past-its-end.md): A bounded climb failed on a cycle
- [query-definer-argument-oracle](bug-query-definer-argument-oracle.md): A failing argument told whether a hidden row exists
- [query-definer-order-ranks-hidden-value](bug-query-definer-order-ranks-hidden-value.md): An order in a definer's function ranked hidden values
- [query-guarded-statement-runs-first](bug-query-guarded-statement-runs-first.md): A statement behind a definer's guard ran first
- [query-half-of-definer-confirms-guess](bug-query-half-of-definer-confirms-guess.md): An error told that half of a definer's condition holds
- [query-handler-misses-error](bug-query-handler-misses-error.md): A handler missed the errors of aggregates and OFFSET
- [query-handler-misses-raised-class](bug-query-handler-misses-raised-class.md): WHEN OTHERS missed an application's error of class 53
- [query-loop-order-ranks-hidden-column](bug-query-loop-order-ranks-hidden-column.md): A definer's loop ranked hidden salaries
- [query-masked-column-shows-in-error](bug-query-masked-column-shows-in-error.md): An error revealed a masked value
- [query-nested-recursions-stall-planning](bug-query-nested-recursions-stall-planning.md): Nested recursions stalled planning
- [query-raised-code-taken-for-overload](bug-query-raised-code-taken-for-overload.md): A function's own 53000 left a subscriber without an answer
- [query-repeated-row-stalls-recursion](bug-query-repeated-row-stalls-recursion.md): A recursion escaped the limit on time
- [query-set-function-confirms-guess](bug-query-set-function-confirms-guess.md): A set function's error confirmed a guess
- [query-set-function-order-ranks-hidden-value](bug-query-set-function-order-ranks-hidden-value.md): Orders ranked what a view or a function computes from hidden values
- [query-unreached-branch-raises](bug-query-unreached-branch-raises.md): A branch that is never reached raised its error
- [reader-large-migration-resets-policies](bug-reader-large-migration-resets-policies.md): Under an owner's login, one large migration reset readers of tables with row security
- [record-column-after-takeover](bug-record-column-after-takeover.md): A new column reset readers after a dropped one and a takeover
- [record-column-comes-and-goes](bug-record-column-comes-and-goes.md): A column that came and went had its table copied
- [record-distant-switchover](bug-record-distant-switchover.md): A clean switchover is missed at a round trip of 80 ms
- [record-dropped-namesake](bug-record-dropped-namesake.md): Dropping another schema's table reset this one's readers
- [record-open-grant-resets](bug-record-open-grant-resets.md): An open GRANT resets its role at other roles' changes (open)
- [record-reset-reaches-back](bug-record-reset-reaches-back.md): After a takeover, a reset covers steps from long before its migration (open)
- [record-revoked-role-resets-again](bug-record-revoked-role-resets-again.md): A revoked membership reset its role again
- [record-switchover-after-migration](bug-record-switchover-after-migration.md): A clean switchover is missed while the stream is being opened
- [record-takeover-after-large-commit](bug-record-takeover-after-large-commit.md): A takeover after a large transaction takes 8 s
- [record-takeover-after-late-log](bug-record-takeover-after-late-log.md): A takeover after a late log takes 6 s
- [record-work-mem-in-outage](bug-record-work-mem-in-outage.md): A harmless change during an outage or a takeover reset subscribers
- [refix-audit-resets-everyone](bug-refix-audit-resets-everyone.md): The periodic comparison reset everyone for a temporary table
- [refix-backfill-makes-everyone-stale](bug-refix-backfill-makes-everyone-stale.md): A backfill in a migration made everyone stale
- [refix-bulk-update-rewrites-table](bug-refix-bulk-update-rewrites-table.md): An update of 40,000 rows rewrote a table of 1.5 million
- [refix-busy-server-taken-for-another](bug-refix-busy-server-taken-for-another.md): A server that is full of short sessions is taken for another
- [refix-bytes-count-twice](bug-refix-bytes-count-twice.md): A result of 16 MB of `bytea` was refused
- [refix-cast-in-join-key-quotes-hidden-row](bug-refix-cast-in-join-key-quotes-hidden-row.md): A view's cast in a join's key quoted a hidden row
- [refix-closed-streams-hold-quota](bug-refix-closed-streams-hold-quota.md): Closed streams went on counting as connections
- [refix-closing-tab-restores-revoked-row](bug-refix-closing-tab-restores-revoked-row.md): A disconnected tab's last save brought a revoked row back
- [refix-concurrent-index-starves-copy](bug-refix-concurrent-index-starves-copy.md): Concurrent index builds keep a table from being copied
- [refix-definer-loop-keeps-masked-rows](bug-refix-definer-loop-keeps-masked-rows.md): A definer's loop kept a masked value on show
- [refix-deleted-conf-file-goes-unseen](bug-refix-deleted-conf-file-goes-unseen.md): A setting in a file that was deleted again went unseen
- [refix-dropped-call-computes-unread-argument](bug-refix-dropped-call-computes-unread-argument.md): A call that is folded away made an unread argument fail
- [refix-dropped-name-leaves-out-others](bug-refix-dropped-name-leaves-out-others.md): A drop under a pattern leaves the next unrelated table out
- [refix-event-trigger-fails-setup](bug-refix-event-trigger-fails-setup.md): An owner's setup fails beside an ordinary event trigger
- [refix-failing-store-ends-process](bug-refix-failing-store-ends-process.md): A store that threw at once ended a Node.js process
- [refix-fallible-where-quotes-hidden-row](bug-refix-fallible-where-quotes-hidden-row.md): A join's key quoted a hidden row if the hiding `WHERE` could fail too
- [refix-guess-crosses-tenants](bug-refix-guess-crosses-tenants.md): A guess passed to the next tenant after an outage
- [refix-index-budget-refuses-join](bug-refix-index-budget-refuses-join.md): A narrow table's fifth automatic index was refused
- [refix-interrupted-restore-fails-setup](bug-refix-interrupted-restore-fails-setup.md): After an interrupted restore, the setup fails with 42P10
- [refix-large-result-erases-offline-screens](bug-refix-large-result-erases-offline-screens.md): One large result erased all closed queries
- [refix-list-comments](bug-refix-list-comments.md): Prose passed for a query that was commented out
- [refix-long-migration-ends-subscriptions](bug-refix-long-migration-ends-subscriptions.md): One long migration ends all subscriptions of its table
- [refix-lookup-order-ranks-hidden-column](bug-refix-lookup-order-ranks-hidden-column.md): Anonymous reviews come in their authors' order
- [refix-new-key-refused-for-good](bug-refix-new-key-refused-for-good.md): A backdated token of a new key was refused for good
- [refix-new-tables-taken-for-left-out](bug-refix-new-tables-taken-for-left-out.md): Everyday new tables are taken for left-out ones
- [refix-offline-tenant-switch-shows-nothing](bug-refix-offline-tenant-switch-shows-nothing.md): Offline, another token showed none of its saved rows
- [refix-old-preload-hides-converted-rows](bug-refix-old-preload-hides-converted-rows.md): An old preload hid later rows that a hook had converted
- [refix-open-migration-resets-everyone](bug-refix-open-migration-resets-everyone.md): An open migration reset everyone
- [refix-page-of-view-over-private-table](bug-refix-page-of-view-over-private-table.md): A page of a view that joins an ungranted table reads the whole join
- [refix-pages-and-views-refused](bug-refix-pages-and-views-refused.md): The fixes for ties and hidden rows refused some queries
- [refix-partitions-times-list-kill-node](bug-refix-partitions-times-list-kill-node.md): A list of keys over many partitions ended the node
- [refix-preload-goes-back-on-lagging-node](bug-refix-preload-goes-back-on-lagging-node.md): A page went from preloaded rows back to older live ones
- [refix-psql-taken-for-restore](bug-refix-psql-taken-for-restore.md): An ordinary psql statement is taken for a restore, and nothing is published meanwhile
- [refix-refresh-hides-guess](bug-refix-refresh-hides-guess.md): A write just after a refresh showed no patch
- [refix-refresh-turns-keep-previous-off](bug-refix-refresh-turns-keep-previous-off.md): A refresh with another claim turned `keepPrevious` off
- [refix-regclass-as-text-fails](bug-refix-regclass-as-text-fails.md): `regclass::text` compared by the oid on the stand-in
- [refix-remounted-hook-loses-guess](bug-refix-remounted-hook-loses-guess.md): A hook that mounted during a write lacked its patch
- [refix-rewrites-multiply-disk](bug-refix-rewrites-multiply-disk.md): Each rewrite left a copy of its table on the disk
- [refix-safe-write-reported-lost](bug-refix-safe-write-reported-lost.md): A wait failed for a write that the new primary had
- [refix-saved-rows-blank-preloaded-page](bug-refix-saved-rows-blank-preloaded-page.md): One hook's saved rows sent a preload's other hooks to `loading`
- [refix-settled-swap-repeats-row](bug-refix-settled-swap-repeats-row.md): A settled patch that sorts repeated a row
- [refix-setup-fails-running-restore](bug-refix-setup-fails-running-restore.md): A setup during a restore through psql fails that restore
- [refix-simultaneous-undo-fails](bug-refix-simultaneous-undo-fails.md): Two undos at once under one login fail
- [refix-slow-commit-resets-bystanders](bug-refix-slow-commit-resets-bystanders.md): A harmless migration with a slow COMMIT reset bystanders
- [refix-sort-passes-refuse-query](bug-refix-sort-passes-refuse-query.md): A sort with a long list of keys was refused
- [refix-stall-gives-up-sound-stream](bug-refix-stall-gives-up-sound-stream.md): The reader gives up a sound stream while a synchronous standby is down
- [refix-stall-resets-policies](bug-refix-stall-resets-policies.md): A synchronous standby that is down resets the readers of tables with row security
- [refix-standin-locked-join-with-view-refused](bug-refix-standin-locked-join-with-view-refused.md): A locking join with a view was refused after a wait
- [refix-stats-function-fails-planner](bug-refix-stats-function-fails-planner.md): A function of a list over a subquery without `FROM` failed the planner
- [refix-ties-pass-union-sides](bug-refix-ties-pass-union-sides.md): Shared ties went ahead of a union's sides
- [refix-ties-still-wrong](bug-refix-ties-still-wrong.md): More orders that a hidden key upsets
- [refix-twin-ranks-hidden-column](bug-refix-twin-ranks-hidden-column.md): Shared ties ranked a column that one copy shows for one row
- [refix-upgrade-resets-named-queries](bug-refix-upgrade-resets-named-queries.md): An upgrade reset the subscribers of named queries
- [refix-view-pages-refused-again](bug-refix-view-pages-refused-again.md): Pages of views over tables with policies read the whole join
- [refix-views-and-definers-lose-probes](bug-refix-views-and-definers-lose-probes.md): The seals cost everyday queries their probes
- [refix-watch-holds-standby-shutdown](bug-refix-watch-holds-standby-shutdown.md): The reader keeps a listed standby from a smart shutdown
- [refix-window-columns-mix-rows](bug-refix-window-columns-mix-rows.md): Two readers of a window's columns mixed rows
- [repair-fails-edit](bug-repair-fails-edit.md): The repair of a publication fails the operator's next edit of it
- [report-closed-tab-keeps-revoked-rows](bug-report-closed-tab-keeps-revoked-rows.md): A revoked row that a closed tab saved stayed on the device
- [report-dropped-partition-resets-again](bug-report-dropped-partition-resets-again.md): A dropped partition reset its parent's readers again
- [report-kept-queries-fail-open-one](bug-report-kept-queries-fail-open-one.md): Closed queries failed the open one
- [report-lost-write-stays-on-show](bug-report-lost-write-stays-on-show.md): A write that a failover lost stayed on show
- [report-settled-patch-stays](bug-report-settled-patch-stays.md): A settled patch kept a deleted row on show
- [screen](bug-screen.md): Seventeen faults of the demo and the dashboard
- [seeds-array-cast-fails-setup](bug-seeds-array-cast-fails-setup.md): An implicit cast from `integer[]` fails the setup
- [seeds-bad-number-gets-other-code](bug-seeds-bad-number-gets-other-code.md): A number that is malformed and too large got another SQLSTATE
- [seeds-condition-passes-guard](bug-seeds-condition-passes-guard.md): A caller's condition passed a function's guard
- [seeds-descending-order-reverses-rows](bug-seeds-descending-order-reverses-rows.md): A descending order reversed a function's rows
- [seeds-foreach-into-array-variable](bug-seeds-foreach-into-array-variable.md): FOREACH into an array gave a value
- [seeds-loop-mixes-its-rounds](bug-seeds-loop-mixes-its-rounds.md): A loop mixed its rounds
- [seeds-loop-raises-without-round](bug-seeds-loop-raises-without-round.md): A loop without rounds raised its body's error
- [seeds-needless-collation-conflict](bug-seeds-needless-collation-conflict.md): Some comparisons of citext and of rows gave 42P22
- [seeds-result-cast-is-not-folded](bug-seeds-result-cast-is-not-folded.md): A constant that is too long for a function's result gave NULL
- [seeds-set-function-loses-order](bug-seeds-set-function-loses-order.md): A set function in a select list lost its order
- [seeds-set-function-runs-before-join](bug-seeds-set-function-runs-before-join.md): A view's set function ran before its join
- [seeds-set-function-runs-before-where](bug-seeds-set-function-runs-before-where.md): A walk through JSON failed at its first leaf
- [seeds-stem-keeps-double-letter](bug-seeds-stem-keeps-double-letter.md): On PostgreSQL 18, a few words got another stem
- [seeds-unreached-query-shows-secret](bug-seeds-unreached-query-shows-secret.md): A query behind a false guard ran, and quoted hidden data
- [seeds-unreached-rows-raise](bug-seeds-unreached-rows-raise.md): A branch that was not taken raised its error
- [seeds-varchar-taken-for-text](bug-seeds-varchar-taken-for-text.md): A varchar under a nondeterministic collation picked overloads as text
- [seeds-view-for-others-shows-secret](bug-seeds-view-for-others-shows-secret.md): A view for administrators ran its subquery for anyone
- [set-aside-tables-hold-up-fetch](bug-set-aside-tables-hold-up-fetch.md): Tables that were set aside kept a node from a new history
- [sort-holds-all-rows](bug-sort-holds-all-rows.md): The first three rows of a large table were refused
- [stalled-commits-keep-lease](bug-stalled-commits-keep-lease.md): A reader whose commits do not pass keeps its lease
- [standin-late-record](bug-standin-late-record.md): Under REPEATABLE READ, a delete from a table without a key could fail at its commit
- [suite-add-and-drop-column](bug-suite-add-and-drop-column.md): A test of migrations raced the reader's look
- [suite-cold-rows](bug-suite-cold-rows.md): The long test of cold rows was off, and failed when it was on
- [suite-dropped-table](bug-suite-dropped-table.md): A test looked for four digits that can occur by chance
- [suite-restore-hang](bug-suite-restore-hang.md): A test of restores hung once
- [suite-snapshot-race](bug-suite-snapshot-race.md): The race detector caught connections that part writing to one snapshot
- [tests-that-fail-now-and-then](bug-tests-that-fail-now-and-then.md): Tests that failed now and then
- [two-readers-of-one-socket](bug-two-readers-of-one-socket.md): A node could crash when its connection for the log failed early
- [upgrade-on-15-resets](bug-upgrade-on-15-resets.md): On PostgreSQL 15, a rolling upgrade from 0.2.0 resets a subscriber (open)
- [watch-gives-up-beside-dead-node](bug-watch-gives-up-beside-dead-node.md): `watch` gave up on a slow node because another was dead
- [withheld-log-resets](bug-withheld-log-resets.md): An open migration resets its dependents if the physical log cannot be read
