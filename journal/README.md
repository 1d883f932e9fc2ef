# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one won. [Bugs](bugs/README.md) have entries of their own.
Entries describe the code of their time. [The manual](../README.md#documentation) describes today's.

An entry starts with its title, and then a line such as `Topic: The cluster`. `go run ./internal/lab/journalindex` writes this page.

## Clients and sign-in

- [claim-paths](claim-paths.md): One way to name a claim
- [client-staleness](client-staleness.md): How a client knows that it is stale
- [demo-and-example](demo-and-example.md): The demo's pages, and an example that is installed
- [framework-bindings](framework-bindings.md): Bindings for other frameworks, and a fake client
- [kotlin](kotlin.md): The Kotlin client
- [live-edits](live-edits.md): Edits over server-sent events, and how they resume
- [merge](merge.md): Every commit as a step, or merged steps
- [named-queries](named-queries.md): Named queries, roles and types
- [offline](offline.md): Opening offline, and catching up cheaply
- [outbox](outbox.md): The outbox: writes that wait for a signal
- [poor-link](poor-link.md): Results on a link that keeps breaking, and queries for a day
- [receipts](receipts.md): Receipts: whether the database still has a write
- [revocations-in-the-lease](revocations-in-the-lease.md): Revocations in the lease
- [revoking](revoking.md): Revoking a user's tokens
- [typescript-client](typescript-client.md): The TypeScript client
- [watching-one-user](watching-one-user.md): The audit log, inspect and spans
- [writes-servers-workers](writes-servers-workers.md): Optimistic writes, server rendering and workers

## Following PostgreSQL

- [a-dammed-stream](a-dammed-stream.md): The burst after a bulk update: the fence, and not the pool
- [census](census.md): Passing commits without reading the catalog
- [database-events](database-events.md): Measuring the database's everyday events
- [doubts](doubts.md): Holding back only what a change of the catalog touches
- [failover-slots](failover-slots.md): A failover that copies nothing
- [fence-pace](fence-pace.md): Fewer and cheaper ticks
- [first-copy](first-copy.md): A first copy that always ends
- [following-from-outside](following-from-outside.md): Following PostgreSQL's catalog from outside
- [harmless-migrations](harmless-migrations.md): Telling a harmless migration from one that was undone
- [holding-columns](holding-columns.md): Holding only the columns that something may read
- [huge-transactions](huge-transactions.md): A transaction of any size
- [large-catalogs](large-catalogs.md): Reading and logging only what a migration changed
- [large-transactions](large-transactions.md): Getting a large transaction to every node
- [looks-in-stages](looks-in-stages.md): A look in five round trips
- [lost-slot](lost-slot.md): Warning before the slot is lost
- [minor-releases](minor-releases.md): Following each release of PostgreSQL as it is
- [partitions](partitions.md): Reading a partitioned table as one
- [path-of-a-commit](path-of-a-commit.md): From a commit to the engine
- [publishing](publishing.md): What gets published, and how tables are copied
- [reading-the-log](reading-the-log.md): Reading PostgreSQL's log quickly
- [reloads](reloads.md): A reload that resets only those whom a setting could concern
- [retracing](retracing.md): A new reader searches the log that it missed
- [rewritten-tables](rewritten-tables.md): Rows that change without being logged
- [role-changes](role-changes.md): Changes to roles on PostgreSQL
- [sender-headroom](sender-headroom.md): Giving PostgreSQL's sender room
- [server-libraries](server-libraries.md): The server's libraries: verified, or refused
- [splitting-source](splitting-source.md): Taking the connections out of `source`
- [steering-the-window](steering-the-window.md): A window that follows a distant sender
- [the-gate](the-gate.md): The gate as a state machine
- [the-trail](the-trail.md): Following the catalogs' rows through the physical log
- [the-witness](the-witness.md): A witness of the physical log
- [transcribing-the-log](transcribing-the-log.md): Decoding rows from the physical log
- [waiting-tables](waiting-tables.md): Tables that wait to be published
- [without-a-witness](without-a-witness.md): Commits beside open transactions, without the physical log

## Foundations

- [baseline](baseline.md): The baseline
- [manual](manual.md): The manual: rules in the pages, cases in the journal
- [postgres-review](postgres-review.md): A review against PostgreSQL
- [research](research.md): Research: what we took and what we left
- [three-interfaces](three-interfaces.md): Three interfaces: reading tables, a job, and rebuilding a subscription

## Latency and load

- [a-waiting-crowd](a-waiting-crowd.md): A waiting crowd takes nothing from those who are served
- [after-a-bulk-update](after-a-bulk-update.md): Where the time goes after a bulk update
- [catching-up](catching-up.md): Why a late node caught up slowly
- [cheaper-marking](cheaper-marking.md): Cheaper marking
- [cohorts](cohorts.md): Computing several visits, and then writing them all
- [collector](collector.md): The garbage collector sets the p99
- [cost-of-following](cost-of-following.md): What a node's CPU goes on
- [costly-input](costly-input.md): Bounding what a query costs
- [drafting-ahead](drafting-ahead.md): Drafting a large commit while it is open
- [fair-shares](fair-shares.md): Fair shares of the cores, and work that has begun
- [forecast](forecast.md): Grouping a large transaction for routing while it is open
- [helpdesk](helpdesk.md): Where a deep application's time goes
- [inboxes](inboxes.md): Routing fills inboxes, and one pool drains them
- [lanes](lanes.md): Rear lanes: a wide commit or a hot row holds up only those whom it reaches
- [late-readers](late-readers.md): A late reader looks each route up once
- [less-garbage](less-garbage.md): Less garbage, and cheaper visits
- [marking-in-turns](marking-in-turns.md): A collector that marks in turns
- [monitor-thread](monitor-thread.md): A tenth of a node's CPU was Go's monitor thread
- [one-costly-connection](one-costly-connection.md): One connection must not stall a node
- [other-applications](other-applications.md): What slowed the other applications
- [p99-after-the-witness](p99-after-the-witness.md): The p99 after the witness
- [query-costs](query-costs.md): What each query costs
- [scheduling](scheduling.md): Shards, runners and crews
- [series](series.md): A burst to a hot row is routed once
- [seven-applications](seven-applications.md): Seven applications at full size
- [slice-after-lanes](slice-after-lanes.md): The main job after lanes, early heartbeats and the image
- [slowest-per-cent](slowest-per-cent.md): Where the slowest per cent comes from
- [socket-writes](socket-writes.md): Who writes to a client's socket
- [staged-commit](staged-commit.md): What is left of a large transaction at its commit
- [the-burst](the-burst.md): The burst after a wide commit waits for PostgreSQL
- [timers-and-short-cuts](timers-and-short-cuts.md): One timer for parked sockets, and the decoder's short cuts
- [visits](visits.md): What a visit costs
- [vouchers](vouchers.md): Vouchers and short lists: fewer cells for a policy
- [waiting-for-memory](waiting-for-memory.md): Waiting for memory
- [where-the-heap-is](where-the-heap-is.md): Where the heap is, and what a collection costs

## SQL and plans

- [collations](collations.md): Ordering text as the database does
- [compact-plans](compact-plans.md): Compact plans for long PL/pgSQL helpers
- [derived-columns](derived-columns.md): Derived columns, and other plans that read too much
- [eight-applications](eight-applications.md): Eight more applications
- [eleven-applications](eleven-applications.md): Eleven more applications, scored before any fix
- [extension-types](extension-types.md): Ranges, and the types of extensions
- [function-bodies](function-bodies.md): Running function bodies exactly
- [hidden-orders](hidden-orders.md): Hidden rows tie by a keyed hash
- [literals](literals.md): Literals become parameters
- [loops-and-handlers](loops-and-handlers.md): PL/pgSQL's loops and EXCEPTION blocks
- [materialized-views](materialized-views.md): Materialized views
- [planner](planner.md): The planner: one pass down, with no projections and no statistics
- [plans-by-cost](plans-by-cost.md): Plans by cost: measure them instead of estimating
- [recursion](recursion.md): Keeping WITH RECURSIVE live
- [recursive-functions](recursive-functions.md): Functions that call themselves
- [resolving-names](resolving-names.md): What a name resolves to
- [search-and-paths](search-and-paths.md): Text search and JSON paths
- [search-sketches](search-sketches.md): An index for searches that has one entry for a row
- [settings](settings.md): Settings
- [surveys](surveys.md): Surveys: a fair trial for every plan, now and then
- [values](values.md): How values are held
- [viewport](viewport.md): A map's viewport, and points in areas

## Tables and windows

- [archive](archive.md): Running `archive`
- [automatic-indexes](automatic-indexes.md): Choosing and building indexes without statistics
- [cold-rows-under-load](cold-rows-under-load.md): Cold rows under load
- [cold-writes](cold-writes.md): Following writes to cold rows
- [commits-beyond-memory](commits-beyond-memory.md): Commits beyond memory
- [image-as-checkpoint](image-as-checkpoint.md): The image as the checkpoint
- [indexes-on-disk](indexes-on-disk.md): Building an index on the disk
- [inheritance](inheritance.md): Inheritance between a user's windows
- [lookouts](lookouts.md): Keeping nothing for other tenants' rows
- [partial-tables](partial-tables.md): Tables larger than memory
- [patching-tables](patching-tables.md): A large commit patches its table
- [places](places.md): Work needs a place before it begins
- [rebuilding](rebuilding.md): Opening everyone's windows again
- [shared-work](shared-work.md): Work that is done once for a node
- [store-layout](store-layout.md): How the store holds versions
- [unread-columns](unread-columns.md): Columns that a query does not read
- [what-windows-keep](what-windows-keep.md): Keeping only what a result needs
- [windows](windows.md): How windows are kept current

## Testing and measuring

- [all-catalogs](all-catalogs.md): One table of all of PostgreSQL's catalogs
- [audit](audit.md): How the audit knows the right answer
- [cheaper-suite](cheaper-suite.md): A cheaper suite, and tests for a change
- [cluster-simulation](cluster-simulation.md): The cluster's simulation
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of leaks and wrong answers cost the main job
- [differential-test](differential-test.md): Judging the judge
- [earlier-measurements](earlier-measurements.md): Measurements of earlier builds
- [fault-checker](fault-checker.md): Checking the promises from outside
- [fault-tests](fault-tests.md): Which test checks which promise
- [leads-of-clients](leads-of-clients.md): The testers' leads on the clients
- [leads-of-queries](leads-of-queries.md): The testers' leads on queries and values
- [leads-of-tables](leads-of-tables.md): Leads on the tables, the engine and the cluster
- [left-to-do](left-to-do.md): What is left to do on correctness
- [load-generator](load-generator.md): The load generator
- [logins-that-get-no-answer](logins-that-get-no-answer.md): Results go stale if new connections fail while open ones work
- [one-queue](one-queue.md): One queue for all tests
- [peak-on-many-machines](peak-on-many-machines.md): The peak and its faults on many machines
- [peers](peers.md): Comparing with Zero and with polling
- [plan-audit](plan-audit.md): A check of each finished plan
- [probing-for-flaky-tests](probing-for-flaky-tests.md): Probing for tests that fail by chance
- [testers-after-d8a877a4](testers-after-d8a877a4.md): What new testers found in the work after d8a877a4, and in its fixes
- [tests-that-assumed-one-log](tests-that-assumed-one-log.md): Tests that assumed one log
- [where-the-time-goes](where-the-time-goes.md): Where the time goes at the peak
- [work-brought-over](work-brought-over.md): Building on the work that followed d8a877a4

## The cluster

- [a-strained-reader](a-strained-reader.md): A strained reader keeps its lease
- [cluster-log](cluster-log.md): The chain, the relay and checkpoints
- [cluster-membership](cluster-membership.md): Who reads the log, and how nodes find each other
- [early-heartbeats](early-heartbeats.md): First results without waiting for the next heartbeat
- [files-in-a-storm](files-in-a-storm.md): Open files in a storm
- [grants](grants.md): The receiver grants moves, and shares rest
- [handing-over](handing-over.md): Handing a stopping node's clients over
- [handshakes-yield](handshakes-yield.md): Why storms made connected users late
- [helm-chart](helm-chart.md): A Helm chart in place of the manifest
- [idle-cluster](idle-cluster.md): A quiet idle cluster
- [leaving-a-lost-node](leaving-a-lost-node.md): Leaving a lost node at once
- [losing-a-node](losing-a-node.md): Losing a node sooner and more quietly
- [operating-a-fleet](operating-a-fleet.md): Seeing a cluster, and changing it while it runs
- [relay-shape](relay-shape.md): The shape of the relay
- [shares-by-spare-cores](shares-by-spare-cores.md): Shares that follow spare cores
- [storms](storms.md): Storms, and sending load where there is room
- [takeover](takeover.md): Shortening a takeover
- [warm-standby](warm-standby.md): A warm standby within eight connections
- [who-is-kin](who-is-kin.md): Whose notes are on a disk
- [zones](zones.md): Placing the lease, the standby and the relays

## The stand-in

- [stand-in-log](stand-in-log.md): The stand-in's log and its stream
- [stand-in-transactions](stand-in-transactions.md): Transactions on the stand-in
