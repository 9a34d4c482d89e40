# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code at the time that it was written, and "the previous release" is the one before that.
The [manual](../README.md#documentation) describes the product today.

## Bugs

Each bug that was found in `99148f8` or later has a file in `bugs/`, with [an index by family of causes](bugs/README.md). The README lists [the open ones](../README.md#known-issues). The files in [`tests/`](tests) record model-run attempts to break changes and fixes.

- [Bugs that the unreleased work had found](fixes-from-unreleased-work.md)
- [The leads of cluster version 5](leads-of-version-5.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [Variants of the scripts that showed the bugs](variants-of-the-scripts.md)
- [Contradictions between documents](contradictions.md)
- [Loosened checks of the simulator](restored-simulator-checks.md)
- [Loosened checks on real processes](restored-checks.md)
- [A second reading of the changed tests](tests/second-reading-of-changed-tests.md)
- [The result of each lead](leads.md)

## Replication

- [What we take from PacificA and OpenSearch, and where we differ](prior-art.md)
- [One state machine for the node and the simulator](one-data-plane.md)
- [One round, and a quarantine for discarded entries](one-round.md)
- [At-most-once forwarding](at-most-once-forwarding.md)
- [A joining copy gets its primary's request history](request-history-transfer.md)
- [Atomic groups](atomic-groups.md)
- [Term lineage](term-lineage.md)
- [Log copies](log-copies.md)
- [Log copies for slow members](log-copies-for-slow-members.md)
- [Detecting old disks](old-disk-detection.md)
- [Where a replica resumes](catch-up-position.md)
- [Planned handoffs without the controller majority](planned-handoff.md)
- [Raising `min_in_sync_copies`](raised-minimum.md)
- [One bad link](link-relay.md)
- [The mesh between nodes](transport.md)
- [Deleting an index in two steps](index-deletion.md)
- [A complete list of indices for patterns](index-list-freshness.md)
- [The cluster version](cluster-version.md)
- [A cluster runs at two versions only](two-cluster-versions.md)
- [Cluster version 6, and what its fixes cost](version-6.md)
- [Messages that wait leave their frames](frame-references.md)

## Control plane

- [Failure detection and promotion](failure-detection.md)
- [Failure detection from evidence](evidence-based-detection.md)
- [Slow machines](slow-machines.md)
- [A stable reaction to slow nodes](stable-slow-node-handling.md)
- [Churn in the control plane](control-plane-churn.md)
- [Promotions without a node that is down](false-isolation.md)
- [A cheap leader change](leader-change.md), and [its early election with six controllers](early-election-with-six-controllers.md)
- [Flapping nodes](flapping-nodes.md)
- [Placement](placement.md)
- [Placement by free space](placement-by-free-space.md)
- [Placement by load, without returns](placement-by-load.md)
- [One allocator for disk space](disk-space.md)
- [Lost racks](lost-racks.md)
- [Two racks as an invariant](two-racks.md)
- [A request carries what was checked](checked-requests.md)
- [Batching control-plane changes](control-plane-batching.md)
- [Node sessions with the leader](control-plane-sessions.md)
- [Sending the state to 1,000 nodes](state-distribution.md)
- [TLS handshake storms](handshake-storms.md)
- [Controller recovery on hashicorp/raft](controller-recovery.md)
- [A floor for controllers](controller-floor.md)
- [Six controllers in three zones](six-controllers.md)
- [Recovering the control plane](control-plane-recovery.md)

## Storage

- [The write-ahead log](log-design.md)
- [A log that proves its own last batch](one-sync.md)
- [Lost log segments, and erasure on every node](log-loss-and-erasure.md)
- [Partitions: the storage engine, expiry by file and stored filters](partitions.md)
- [The storage engine of `c95852f`](engine.md)
- [One engine](one-engine.md)
- [Full nodes](full-nodes.md), [their review](tests/review-of-full-nodes.md) and [their port](full-nodes-port.md)
- [Rebuilds that send only what is missing](rebuilds.md)
- [Lookups beyond the memory budget](key-filters.md)
- [The engine's budgets: memory, disk space and written bytes](engine-budgets.md)
- [The row cache, threads for reads, and the batch gate at low load](row-cache.md)
- [The retention clock, and when a primary closes and expires partitions](retention-clock.md)
- [The expiry watermark](expiry-watermark.md)
- [Time marks](time-marks.md)
- [Storage and rebuild faults](storage-faults.md)
- [One definition of a full disk](full-disk.md)
- [The cost and cancellation of `verify`](verify.md)

## Backups and the change feed

- [Snapshots and restores](backup.md)
- [Backup transfers at the real size](backup-transfers.md)
- [Ordering, scheduling and reporting backups](backup-control.md)
- [Restores in the simulator, and the ages of restored documents](simulated-restores.md)
- [The change feed and scroll](change-feed.md)
- [The change feed on 3,000 shards, and after a restore](feed-at-scale.md)

## API, clients and operations

- [Matching OpenSearch, and not answering from a stale index list](opensearch-compatibility.md)
- [The HTTP server's cost](http-server.md)
- [Merging a partial update](update-merge.md)
- [Filters, sorts and aggregations, and the plan for secondary indexes](queries.md)
- [Secondary indexes without a log entry, and one read for each node](secondary-indexes.md)
- [Reading dates and numbers as OpenSearch does](date-and-number-parsing.md)
- [Memory and time of searches](search-limits.md)
- [Large documents in searches](large-documents-in-searches.md)
- [Bounds on what one request costs a node](request-bounds.md)
- [Wrong results and exhausted resources in the HTTP layer](request-faults.md)
- [Requests during concurrent changes](concurrent-changes.md)
- [Gateways](gateway.md)
- [Grants in a gateway's certificate](gateway-grants.md)
- [Import, export and real clients](import-export.md)
- [Sliced exports from OpenSearch](sliced-export.md)
- [How `compare` proves its coverage](migration-coverage.md)
- [Aliases and write blocks](aliases.md)
- [Resolving a name, and refusing by it](name-resolution.md)
- [The primary merges salvaged records](record-merge.md)
- [The primary decides each imported line once](imports-decided-once.md)
- [The standby site](standby.md)
- [The standby's move, tail and aliases](standby-procedures.md)
- [Merging users by stamps](user-stamps.md)
- [Authentication and TLS](security.md)
- [Credentials for 20,000 scanners](scanner-credentials.md)
- [Revoked users, passwords and the log of changes](revoked-logins.md)
- [Configuration, monitoring and the runbook](operations.md)
- [Kubernetes manifests without Kubernetes](kubernetes.md)
- [Health is never reported as better than it is](health-faults.md)
- [One classification of what a shard serves](shard-classification.md)

## CPU and overload

- [Batching and thread wake-ups in the node](batching.md)
- [One event loop on several cores](stripes.md)
- [The CPU time of the main job](cpu-time.md)
- [A trace of one write](write-path-trace.md)
- [Polling instead of waking for each packet](polling.md) (since removed)
- [How many threads a node runs](thread-count.md)
- [A smaller node](smaller-node.md)
- [The cost of reads, and the missed targets](read-cost.md)
- [Pages of long histories](history-pages.md), [lookups in cold partitions](cold-reads.md) and [memory beyond the budget](memory-budget.md)
- [One scheduler with fair shares](fair-scheduler.md)
- [A lower limit must keep the throughput](limit-experiments.md)
- [A limit from the base latency](base-latency.md)
- [Where the goodput goes under overload](cost-of-overload.md)
- [Where requests wait beside a hot shard](hot-shard-trace.md)
- [One queue for new connections](connection-admission.md)
- [Flow control: wait before refusing](flow-control.md)
- [Overload, bulk pacing and false verdicts](overload.md)
- [Overload that outlasts its cause](metastable-overload.md)
- [Turns for client requests: false evictions, and the time to a 429](client-turns.md)
- [Live latency beside backlog uploads and rebuilds](background-load.md)
- [Background work and the bulk window](background-work.md)

## Measurements

- [Measurement method](measurement-method.md)
- [The baseline](baseline.md)
- [The benchmarks of 0.5.0](final-benchmarks.md), and [those before it](benchmarks-before-0.5.0.md)
- [Twenty machines](twenty-machines.md) and [the rate that one sustains](sustained-rate.md), on unreleased code
- [The slice as one scenario](slice-scenario.md)
- [Where the time goes](where-the-time-goes.md)
- [Reusing a log segment without a refill](segment-reuse.md)
- [Pacing background work by the latency of writes](background-pacing.md)
- [The bytes that a write costs, and a catch-up that finishes](disk-bytes.md)
- [A driver for separate machines](machines-driver.md)
- [Each feature through each interface](feature-timings.md)
- [Thirty minutes and 100 million documents per node](sustained-load.md)
- [Valkey, etcd, and peers of equal size](peer-comparison.md)
- [Running on 150 and 250 machines](full-scale.md)
- [Rack faults and latency on 30 machines](thirty-machines.md)
- [Measuring failures with 150 nodes on one machine](failure-scenarios.md)
- [Where the wait in a rack loss goes](rack-crash.md)
- [Missed scenario figures: profiles, rooflines and alternatives](scenario-misses.md)
- [Earlier runs of the scenarios](scenario-earlier-runs.md)
- [Earlier runs of the rack, maintenance and gray-failure scenarios](rack-loss-earlier-runs.md)

## Checking

- [Design of the model and the simulator](simulator-design.md)
- [Bugs found by the model and the simulator](bugs-found-by-simulation.md)
- [Injecting disk faults, and tests that run side by side](fault-injection.md)
- [Restoring the tests that were loosened](strict-tests.md)
- [The duration of `go test ./...`](test-suite-duration.md)
- [Bugs found by faults on real processes](bugs-found-by-chaos.md)

## Independent checks and reviews (model-labelled)

- Tests before cluster version 6, of [the API](tests/api-before-version-6.md), [the procedures](tests/procedures-before-version-6.md) and [replication](tests/replication-before-version-6.md)
- Tests of its fixes, with second readings: [imports](tests/imports-and-migration-at-version-6.md), [the standby](tests/standby-and-users-at-version-6.md), [disks](tests/disks-and-limits-at-version-6.md), [the fixes of their finds](tests/follow-up-fixes-at-version-6.md), [racks](tests/racks-and-requests-at-version-6.md) and [searches](tests/aliases-and-searches-at-version-6.md)
- [A second reading of cluster version 5](tests/second-reading-of-version-5.md)
- [A second reading of the last changes to checks](tests/second-reading-of-the-last-checks.md)
- [A test of log copies](tests/log-copies.md)
- [A test of log copies for slow members](tests/log-copies-for-slow-members.md)
- [A test of searches by fields](tests/queries.md)
- [A test of secondary indexes](tests/secondary-indexes.md)
- [A test of grants on searches](tests/search-grants.md)
- [A test of searches in large documents, of a tail's users, and of alias fences](tests/searches-tails-and-fences.md)
- [A test of encoded request histories, unchecked links and repeated log reads](tests/histories-links-and-log-reads.md)
- [A test of the search path under the race detector, and a second reading of the changed tests](tests/search-races-and-changed-tests.md)
- [A test of the write path](tests/the-write-path.md)
- [A test of the busy event loop and of the evidence of isolation](tests/event-loop-and-isolation.md)
- [A test of the status, the upgrade and the engine's port](tests/status-and-upgrade.md)
- [A test of placement and scheduling](tests/placement-and-scheduling.md)
- [A test of the term lineage, the floor and retention](tests/lineage-and-retention.md)
- [A test of two slow copies, and of the relocation of log copies](tests/control-plane-churn.md)
- [A test of recovery beside log copies, and of full disks](tests/recovery-and-full-disks.md)
- [A test of the proofs about unmarked writes, and of abandoned snapshot runs](tests/unmarked-writes-and-abandoned-runs.md)
- [A test of full disks in a mixed cluster, and of three last fixes](tests/full-disks-in-a-mixed-cluster.md)
- [The reproduction scripts that checked nothing, a 409 and a 500](tests/repro-scripts.md)
- [Seeds of cluster version 5](seeds-of-version-5.md)
- [A test of resumable rebuilds and of the early election](tests/rebuilds.md)
- [A test of aliases, write blocks and the migration](tests/aliases-and-migration.md)
- [A test of paged histories and of reads from the page cache](tests/pages-and-cached-reads.md)
- [A test of the disk allocator and of placement by load](tests/disk-space-and-placement.md)
- [A test of the standby site](tests/standby.md)
- [A test of the stripes, the admission of connections and the pacing of jobs](tests/speed-work.md)
- [A test of background work and flow control](tests/background-work-and-flow-control.md)
- [A test of the handling of slow nodes](tests/slow-node-handling.md)
- [A test of recovery, salvage and retention](tests/recovery.md)
- [Independent check](independent-check.md)
- [A newcomer's walkthrough](newcomer-walkthrough.md)
- [Review of changes to fault tests](tests/review-of-test-changes.md)
- [The tests on a busy machine](tests/busy-machine.md)
- [Review of the server changes](tests/review-of-server-changes.md)
- [Review of the fixes to access, the log, restores and tests](tests/review-of-access-and-log-fixes.md)
- [Review of backups](tests/review-of-backups.md)
- [Review of the engine and API fixes](tests/review-of-engine-and-api-fixes.md)
- [Review of the simplification](tests/review-of-simplification.md)
- [Review of the feed](tests/review-of-the-feed.md)
- [Review of slow nodes and background work](tests/review-of-slow-machines.md)
- [Checks on the finished code](final-checks.md)

## Figures of `c95852f`

- [Benchmarks](previous-release/benchmarks.md)
- [Efficiency](previous-release/efficiency.md)
- [Failure scenarios](previous-release/failure-scenarios.md)
- [Gray failures](previous-release/gray-failures.md)
- [Other figures](previous-release/other-figures.md)
- [Overload and rebuilds](previous-release/overload.md)
