# Bugs by family of causes

Each entry has a bug's trigger, cause, fix and test. The grouping is model-labelled from the entries' titles, and lists each bug once. [Known issues](../../README.md#known-issues) lists the open ones.

## A guess whether two copies share a history

Recovery compared terms, lengths or timestamps, which two histories can share. [Term lineage](../term-lineage.md) identifies a history instead.

- [`discard-kept-copies` leaves a copy whose id the followed history has issued too](discard-keeps-copy-with-equal-id.md)
- [A recovery of diverged histories left different logs in sync](diverged-recovery-mixes-logs.md)
- [A cursor of lost entries was accepted after a second term](feed-misses-reused-seq-no.md)
- [An intact copy joined a longer history with other documents](intact-copy-joins-longer-history.md)
- [A restart after recover-cluster left a shard without a primary if no node had saved a failover](recovery-after-unsaved-failover.md)
- [recover-cluster followed an idle fork that still had a deleted index](recovery-counts-deleted-index.md)
- [recover-cluster replaced an intact member by an empty one](recovery-discards-member-of-earlier-term.md)
- [`recover-cluster` followed the history with fewer writes](recovery-follows-shorter-fork.md)
- [`recover-cluster` ignored a node that had once started without its mount](recovery-ignores-remounted-node.md)
- [`recover-cluster` missed writes to a restore that an old controller disk started again](recovery-ignores-written-restore-attempt.md)
- [recover-cluster did not detect a fork that had overtaken the original](recovery-misses-longer-fork.md)
- [`recover-cluster` missed a divergence that ended before its nodes saved their state](recovery-misses-short-divergence.md)
- [`recover-cluster` named discarded copies as diverged](recovery-names-discarded-copy.md)
- [`recover-cluster` refused after a restarted restore without later entries](recovery-names-idle-restored-copy.md)
- [`recover-cluster` took a restore's flushed no-op for a write](recovery-names-restarted-restore.md)
- [`recover-cluster` named the copies of a restarted restore as diverged](recovery-names-restored-partition.md)
- [A second `recover-cluster` asks for `--accept-data-loss`](second-recovery-asks-for-data-loss.md)
- [`recover-cluster` dropped the unmarked writes of a later term without asking](recovery-drops-unmarked-later-term.md)
- [recover-cluster preferred a diverged history](recovery-prefers-forked-history.md)
- [recover-cluster called moved copies missing](recovery-refuses-after-move.md)
- [A restore after undetected old disks made a feed consumer skip documents](restore-after-undetected-old-disks-skips-changes.md)
- [Salvage took a rejected history's copy for the followed one with the same id](salvage-confuses-equal-copy-ids.md)
- [Status omitted a kept copy whose id the followed history had issued too](status-omits-kept-copy.md)
- [An intact copy was replaced without an alarm once the new history was trimmed](trimmed-log-suppresses-alarm.md)
- [A recovery mixed two histories' logs if no node had saved the rejected history's state](undetected-fork-mixes-logs.md)
- [A node with an unsaved state joined a forked history with a different log](unsaved-node-joins-fork.md)

## Merging records outside the primary

Salvage and the manual's repair procedures decided in a client which of two versions was newer. [The primary merges records](../record-merge.md) now.

- [The deleted-index procedure dropped later writes](deleted-index-recovery-drops-newer.md)
- [After a recovery of diverged histories, an import could undo a write of the followed history](diverged-import-undoes-later-write.md)
- [The retention procedure overwrote a later write if the index had itself been restored](import-overwrites-in-restored-original.md)
- [A repeated import brought back deleted documents](import-recreates-deleted.md)
- [An import stored a key's second salvaged line](import-stores-second-salvaged-line.md)
- [The documented merge of daily indices keeps an older document, and reports success](merged-daily-indices-lose-documents.md)
- [After a recovery without the newest copy, its salvaged updates are rejected](missing-copy-import-rejects-updates.md)
- [The retention procedure kept a stale state](retention-recovery-keeps-older-state.md)
- [The shortened-retention procedure overwrote newer writes](retention-recovery-overwrites-newer.md)
- [salvage applied a write that never committed](salvage-applies-vanished-write.md)
- [The salvage procedure brought deleted documents back](salvage-beside-stale-copy.md)
- [The import counted a kept copy's later write as superseded](salvage-hides-lowered-version.md)
- [A late state blocked the import of the salvaged newer one](salvage-import-keeps-late-state.md)
- [The import of salvaged documents undid later writes](salvage-import-overwrites.md)
- [After a recovery, an import applied a deletion that had never committed](salvage-imports-replaced-entry.md)
- [`salvage` dropped acknowledged deletions](salvage-omits-deletions.md)
- [Salvage omitted one of two kept copies' conflicting writes](salvage-omits-second-kept-history.md)
- [The salvage of a diverged node omits its writes to keys that both histories changed](salvage-prefers-followed-copy.md)
- [`salvage` preferred a late, older version from the new history](salvage-prefers-late-older-version.md)
- [An import replaced a write that two diverged histories had both made](salvage-replaces-equal-write.md)
- [`salvage` revived documents from an unfinished rebuild, and expired ones](salvage-trusts-staged-tables.md)
- [A repeated import undid the operator's choice between two lines](salvaged-current-copy-undoes-forced-write.md)
- [A second salvaged file cannot replace the first one's older versions](second-salvage-import-is-rejected.md)
- [Separately salvaged copies bring back a document whose tombstone was purged](separate-salvage-revives-purged-deletion.md)
- [The wrong-deletes procedure altered documents](wrong-deletes-recovery-alters-documents.md)
- [The import of a change file dropped a write that followed a restore](changes-import-drops-write-after-restore.md)
- [The import of a tail's conflicts revived a deleted document](conflict-import-revives-deleted.md)
- [The import of a tail's conflicts undid a later void](conflict-import-undoes-void.md)
- [After eight refusals, a forced import sent a request that could undo a later write](forced-import-late-batch-after-eight-refusals.md)
- [An import through an alias stopped at its first conflict](import-through-alias-stops-at-conflict.md)
- [During an upgrade, `import --keep-existing` of salvaged lines replaced stored documents](keep-existing-replaces-on-released-primary.md)
- [`import --keep-existing` stored the oldest change of each key](keep-existing-stores-oldest-change.md)
- [The role `write` could lower a version through a merge](merge-lowers-version.md)
- [The migration dropped the document of a later daily index](migration-drops-later-daily-document.md)
- [The copy of a migration could not finish after a dual writer deleted a document](migration-stops-at-versioned-delete.md)
- [A standby forgot whether a client had set a version](pages-drop-version-type.md)
- [`--prefer-higher-version` stored salvaged lines over purged deletions](prefer-higher-version-revives-deletions.md)
- [The import's check for purged deletions was skipped silently](purge-check-skipped.md)
- [A late batch of `import --replace-existing` overwrote later writes](replace-existing-applies-late-batch.md)
- [The procedure for a shortened retention revived intended deletions](restore-import-revives-deletions.md)
- [The import of a restored index undid the repair of a version](restore-import-undoes-version-repair.md)
- [After a failover, the import of a restored index revived a deleted document](restored-import-revives-deletion-after-failover.md)
- [The import of a restored index undid a repair that the record did not show](restored-import-undoes-unflagged-repair.md)
- [The migration's rollback skipped a key whose version was repaired](rollback-drops-writes-after-version-repair.md)
- [Salvage of damaged copies revived deleted documents](salvage-of-damaged-copies-revives-deletions.md)
- [The tail deletes a document for which the promoted site has answered a create with 409](tail-deletes-refused-create.md)
- [A tail dropped a deletion with a higher version](tail-drops-higher-tombstone.md)
- [The tail merged nothing that was written 16 terms after the position](tail-false-conflicts-after-16-terms.md)
- [After an upgrade from 0.4.0, the tail listed false conflicts](tail-false-conflicts-after-upgrade.md)
- [The tail replaced an update that the promoted site had acknowledged as noop](tail-overwrites-noop-update.md)
- [The import of unproven writes undid a later deletion](unproven-import-revives-deletion.md)
- [An older copy's salvaged file, imported first, revived a purged deletion](purged-deletion-returns.md)
- [The import of a salvaged shard named live documents of other shards, and advised deleting them](import-names-live-documents-as-deleted.md)

## An old or outdated disk that looks current

A directory cannot tell by itself that it is an old image. See [detecting old disks](../old-disk-detection.md) and [the floor for controllers](../controller-floor.md).

- [A gateway of a clone writes to the original cluster](clone-gateway-writes-to-original.md)
- [A clone of a cluster took over a connection of the original](cloned-cluster-loses-writes.md)
- [A conflict right after `finalize-upgrade` was answered without commit records](conflict-before-first-commit-record.md)
- [A copy that crashed right after a commit truncated it without an alarm](crash-after-commit-suppresses-alarm.md)
- [A crash right after a node's start made its intact directory count as outdated](crash-before-first-save-strands-shards.md)
- [A node that crashed before saving a change accepted its loss](crashed-node-accepts-lost-change.md)
- [The current directory counted as outdated if an index was created while an image ran](current-directory-counts-as-outdated.md)
- [After a power cut, the image of a single controller leads a grown group](first-controller-image-after-power-cut.md)
- [An intact copy discarded its last batch without an alarm](intact-copy-truncated-without-alarm.md)
- [After recover-cluster, a leftover directory displaces the current one](leftover-admitted-after-recovery.md)
- [An outdated directory replaced a node that was down and had the same advertised address](leftover-serves-while-node-is-down.md)
- [A leftover directory displaced a node that had moved with its DNS name](leftover-with-same-advertised-address.md)
- [A node that crashed before its first save could not move](moved-before-first-save.md)
- [A node's only directory was refused after recover-cluster](moved-node-refused-after-recovery.md)
- [A moved node without replicated shards was refused after recover-cluster](moved-unreplicated-node-refused.md)
- [A leftover directory displaced a moved node at an election](node-copy-wins-election.md)
- [A disk from before recover-cluster becomes a voter](old-controller-after-recovery.md)
- [A disk from before recover-cluster blocks other controllers' restarts](old-controller-blocks-restarts.md)
- [One old controller disk loses a write after an automatic replacement](old-controller-disk-after-automatic-replacement.md)
- [One old controller disk loses a write after a change of voters](old-controller-disk-after-membership-change.md)
- [A controller's old disk never finds its new peers](old-disk-misses-new-peers.md)
- [The image of a single controller elects itself in a grown group](old-disk-of-first-controller.md)
- [recover-cluster on a clone stopped shards of the original](recovered-clone-stops-shards.md)
- [A moved node exited after an outage of the controllers](refusal-timeout-spans-outage.md)
- [A replaced node displaced its replacement during recover-cluster](replaced-node-in-recovery.md)
- [A replaced node took its name back while its replacement restarted](replaced-node-takes-name-back.md)
- [A restarted node accepts a control plane that has lost changes](restarted-node-accepts-lost-changes.md)
- [Two old controller disks lose an entry whose last holder cannot send it](two-old-controller-disks-lose-entry.md)
- [The image of a single controller led after a request from a new node](unreached-old-sole-voter-leads.md)
- [`recover-cluster` silently omitted every index if a node with an early state reported first](recovery-misses-late-nodes.md)
- [`recover-cluster` silently continued from disks that were 25 s behind](recovery-misses-old-disks.md)

## Deleting or emptying a copy that was still needed

A deletion or an operator's override relied on a state that omitted a copy.

- [`accept-data-loss` could skip the writes of a live log copy](accept-data-loss-skips-log-copy.md)
- [status advised accept-data-loss on a partial copy](advice-picks-worse-copy.md)
- [`--allow-empty-primary` emptied a shard beside a live, intact in-sync member](empty-primary-beside-intact-member.md)
- [`--allow-empty-primary` skipped the check for a more recent copy](empty-primary-ignores-later-copy.md)
- [A failed start deleted the manifests of intact copies](failed-start-deletes-manifests.md)
- [A paused node deleted a shard's last copy if that copy was already unlisted](kept-copy-deleted-after-pause.md)
- [An unlisted copy with lost writes was deleted while its primary ran release 0.4.0](unlisted-copy-deleted-under-previous-primary.md)
- [A returning node deleted the last copy of a shard](last-copy-deleted.md)
- [A returning node could still delete a shard's last copy](oversized-last-copy-deleted.md)
- [After `accept-data-loss` and a restart, `status` gave advice that could not work](restart-after-data-loss-misleads.md)

## An interrupted or repeated change of the control plane

A procedure of several steps did not expect a crash, a second caller or a retry between them.

- [A burst of administrative requests got 500 without any fault](admin-burst-gets-unknown-outcome.md)
- [One administrative request was applied twice](admin-request-applied-twice.md)
- [Two recover-cluster commands reset each other](concurrent-recover-cluster.md)
- [A controller that missed two moves does not recover](controller-misses-moves.md)
- [The deposed first leader of a recovered cluster never catches up](first-leader-never-catches-up.md)
- [A controller that crashes during init never elects a leader](interrupted-init-elects-no-leader.md)
- [The old host of a moved controller causes elections without end](moved-controller-original-restarts.md)
- [A restart during `add-controller` leaves no leader](power-cut-during-add-controller.md)
- [A promotion committed earlier entries through a controller that lacked it](promotion-commits-through-non-voter.md)
- [One lost response after a snapshot keeps a controller from appending](raft-append-after-snapshot.md)
- [Raft appends exceed the frame limit](raft-entry-exceeds-frame.md)
- [recover-cluster lost a raised min_in_sync_copies](recovery-loses-raised-minimum.md)
- [`recover-cluster` did not wait for a node that had just joined](recovery-omits-new-node.md)
- [`recover-cluster` refuses after a power cut during the creation of an index](recovery-refuses-after-creation.md)
- [recover-cluster undid an acknowledged change of users or settings](recovery-undoes-admin-change.md)
- [`remove-controller` and `add-controller` reported a failure for a change that was applied](repeated-controller-change-fails.md)
- [A repeated recover-cluster advised emptying the recovered controllers](repeated-recovery-advises-emptying.md)
- [A crash at the end of recover-cluster --accept-data-loss left a shard without a primary](restart-after-forced-recovery.md)
- [A crash at the end of recover-cluster left shards without a primary](restart-after-recovery.md)
- [Restarted controllers waited for an entry that its only holder could not send](stalled-controller-prevents-election.md)
- [A power cut during a controller's first start makes later starts panic](torn-first-controller-start.md)

## Damaged or missing files, and missing syncs

Data without a checksum, or a file whose absence looked like its end. See [the log's proof of its last batch](../one-sync.md).

- [A power loss removed the output of `syncset certs`](certs-not-durable.md)
- [`syncset changes` kept its cursor and lost its output](changes-output-not-durable.md)
- [A flipped bit in bbolt's pages makes a controller panic](controller-database-bit-flips.md)
- [A flipped bit in a snapshot's metadata makes a controller skip entries](controller-snapshot-index-flip.md)
- [A lowered snapshot index makes a controller apply entries twice](controller-snapshot-metadata-flips.md)
- [A power cut after a Raft compaction loses the snapshot](controller-snapshot-not-durable.md)
- [A leader's corrupt snapshot blocks a rebuild, and then causes a panic](corrupt-controller-snapshot.md)
- [A flipped bit in a large document blocked reads](corrupt-large-block-hang.md)
- [A damaged member kept its replacement from being added](damaged-member-blocks-addition.md)
- [A power loss removed a data directory whose parent was new](data-directory-parent-not-synced.md)
- [A flipped bit in the last log batch lost acknowledged writes](last-log-batch.md)
- [A node exited when it recycled a lost log file](lost-log-file-stops-node.md)
- [A lost or corrupt `log.range` hid a lost segment](lost-log-range.md)
- [A lost segment went unnoticed at cluster version 2](lost-segment-before-finalize.md)
- [A lost segment could hide a new copy's writes](lost-segment-of-new-copy.md)
- [A copy stayed damaged after its manifest was put back](restored-manifest-never-returns.md)
- [A truncated segment passed for intact without `log.synced`](truncated-segment-without-marker.md)
- [A read error on a redundant file failed every start](unreadable-file-prevents-start.md)
- [`verify` passed a table that a transfer rejected](verify-misses-table-padding.md)
- [A zeroed last batch was not detected if log.synced was lost too](zeroed-log-tail-without-marker.md)
- [A read of the log ended early when a segment was trimmed beside it](log-read-meets-trim.md)
- [A lost log segment emptied a copy that had just moved](lost-segment-empties-moved-copy.md)
- [A lost log segment emptied the copy of a new index](lost-segment-empties-new-index.md)
- [A restart during a repository outage lost a restore's position](restart-loses-restored-position.md)
- [One directory without an intact catalog fails the whole `salvage`](salvage-needs-catalog.md)
- [A misplaced table was served as the copy's own](swapped-table-is-served.md)
- [Two short bursts of read errors damage a copy, although all reads between them succeed](two-read-errors-damage-copy.md)

## Disk space with several owners

Flushes, transfers and reserves each counted free space by themselves. [One allocator](../disk-space.md) counts it now.

- [Buffered writes prevent expiry on a disk without a free block](buffered-writes-block-expiry-on-full-disk.md)
- [A backoff for damage delayed the move of an only copy off a full disk](damage-backoff-delays-full-disk-move.md)
- [A damaged copy kept the space that its replacement needed](damaged-copy-blocks-own-rebuild.md)
- [`finalize-upgrade` ended nodes whose disk had no free block](finalize-ends-nodes-with-full-disks.md)
- [`_forcemerge` failed for space that only the flush reserve held](flush-reserve-fails-force-merge.md)
- [A force merge waited for a removed copy on a full disk](force-merge-waits-for-full-copy.md)
- [Several shards gave up a full member for the same free space](full-disk-removal-reserves-no-space.md)
- [One full disk stopped the writes of all its shards until an operator acted](full-disk-stops-its-shards.md)
- [While a rack was down, a full disk's copies stayed beside their replacements](full-member-stays-while-rack-is-down.md)
- [A full node outside the in-sync set never expired its data](full-node-never-expires.md)
- [One full disk refused its shards' writes until the rebuild delay](full-replica-disk-refuses-writes.md)
- [Idle shards removed and added a full copy without end](idle-shards-readd-full-copy.md)
- [A disk without free inodes was reported as hung](inode-exhaustion-reported-as-hung-disk.md)
- [A new leader removed full members that had no replacement](new-leader-ignores-reserved-space.md)
- [Expiry freed nothing on a disk without a free block](no-free-block-prevents-expiry.md)
- [A rebuild fills the rest of a zone, which stops writes](rebuild-fills-the-rest-of-a-zone.md)
- [A late disk report returned copies to a node that had released them](late-disk-report-returns-copies.md)
- [A repeated `_forcemerge` failed for space that only the flush reserve held](repeated-force-merge-fails-for-reserve.md)
- [Repeated starts on a full disk used up the startup reserve](repeated-starts-exhaust-reserve.md)
- [The second start on a full disk failed](second-start-on-full-disk-fails.md)
- [A full node kept outdated copies of less than 1 MiB after an expiry](small-stale-copies-keep-disk-full.md)
- [Unlisted copies took the space of their own replacements](unlisted-copies-block-their-replacements.md)
- [Deleting an index on a full disk ended the nodes](state-growth-on-full-disk.md)
- [A node that could not flush its write buffers kept no startup reserve](unflushed-writes-leave-no-reserve.md)
- [Fast writes overran the watermark between two measurements](writes-overrun-the-watermark.md)
- [After a few seconds with a full disk, a shard cannot replace its log copy until the whole rebuild ends](full-disk-drops-log-copy-history.md)
- [A node could not start after its disk had filled during a bulk load](full-disk-start-fails.md)
- [The guarantees said that writes continue when a second rack is full](full-second-rack-stops-writes.md)
- [Without a free inode, the second restart failed](no-inodes-second-start-fails.md)
- [A flush with postings never fitted, and expiry could not free the disk](postings-flush-never-fits.md)
- [A reached quota was reported as a hung disk](quota-reported-as-hung-disk.md)
- [A node exited when it recycled a log segment at its quota](quota-stops-node-at-log-rename.md)
- [`syncset salvage` hangs and ignores SIGTERM once `$TMPDIR` is full](salvage-hangs-on-full-tmpdir.md)
- [At a quota, expiry frees no space and writes stay refused](expiry-does-not-free-quota.md)
- [The flush reserve omits postings, so expired tables stay on a full disk](flush-reserve-omits-postings.md)

## Placement and rebuilds

A rule for one copy overlooked racks, other moves or a node's earlier failures.

- [After a purged deletion, a rebuild sends the cleaned partitions again](cleaned-partitions-are-sent-again.md)
- [A copy trims the entries that it fetches from a log copy (open)](fetched-log-is-trimmed-before-promotion.md)
- [A restart during rebalancing put two copies in one rack](copies-share-rack.md)
- [The copies of a node in a crash loop were never rebuilt](crash-loop-prevents-rebuild.md)
- [A controller in a crash loop prevented every rebuild](elections-postpone-rebuild.md)
- [Removing a full member left both others in one rack](full-disk-removal-leaves-one-rack.md)
- [An isolated node's copies blocked all replacements](isolated-node-blocks-replacements.md)
- [Without a majority, the crash of a move's target stopped a green shard](move-target-blocks-green-shard.md)
- [Without a majority, the crash of a non-member stopped a healthy shard](non-member-blocks-healthy-shard.md)
- [The leader panicked after placing a busy shard](placement-of-busy-shard-panics.md)
- [A slow restore stopped the rebuild of live indices](restore-blocks-rebuilds.md)
- [A restore's replacement shared a rack without need](restore-replacement-shares-rack.md)
- [A returning node became primary without its postings, and searches that worked got 503](returning-node-fails-indexed-searches.md)
- [A returning node read every table that it kept](returning-node-reads-all-tables.md)
- [A second crash started rebuilds early, although the node had caught up](second-crash-starts-early-rebuild.md)
- [Removing a slow member left both others in one rack](slow-removal-leaves-one-rack.md)
- [A shard that refused writes waited behind rebalancing](urgent-rebuild-waits-for-moves.md)
- [An election ends the rebuild delay of a returning zone's remaining nodes](election-ends-rack-return-delay.md)
- [A node that has joined leads every new index of one shard](joined-node-leads-new-indices.md)
- [A failed log copy was replaced in the primary's rack](log-copy-replaced-in-primary-rack.md)
- [A shard got no log copy beside a member that was cut off from the leader](no-log-copy-beside-member-cut-off-from-leader.md)
- [A shard stayed in one rack until a rebuild ended](one-rack-acknowledgement.md)
- [A log copy on an isolated node was never replaced](pending-log-copy-on-isolated-node-stays.md)
- [A shard shrank to one rack while the leader held a working node down](readmission-delay-leaves-one-rack.md)
- [A rebuild released the log copy of a shard's second rack](rebuild-lands-in-promoted-primary-rack.md)
- [A log copy on a very slow disk is never replaced](slow-log-copy-is-not-replaced.md)
- [Writes stop for over 2 s when the two lost nodes are part of a majority of the nodes](two-racks-exceed-two-seconds.md)
- [Adding a secondary index moves primaries to a node that still builds an earlier one, and searches that worked get 503](added-index-hands-off-to-unbuilt-node.md)
- [A failover together with an election promotes the copies without postings, and they keep their role](election-promotes-unbuilt-node.md)

## Blaming the wrong node

A detector took its own isolation, a late observation or a busy link for the failure of another node. See [evidence-based detection](../evidence-based-detection.md).

- [After congestion, a partition made writes time out](congestion-delays-partition-failover.md)
- [A cut-off gateway turned short pauses of the leader into elections](cut-off-gateway-causes-elections.md)
- [Gateways that did not reach the leader delayed its verdict on failed nodes](cut-off-gateways-delay-node-verdicts.md)
- [A leader that was being cut off evicted a healthy rack](cut-off-leader-evicts-rack.md)
- [A survivor that was cut off from all nodes kept its role](cut-off-survivor-keeps-its-role.md)
- [After an election, dead nodes counted as cut off from the leader](election-counts-dead-nodes-as-cut-off.md)
- [An isolated rack took over whole in-sync sets](in-sync-set-moves-into-isolated-rack.md)
- [An isolated rack kept healthy nodes degraded](isolated-rack-blames-healthy-nodes.md)
- [A leader that was cut off with one rack moved the in-sync sets into it](leader-moves-in-sync-sets-into-its-rack.md)
- [A new gateway refused nodes that it could reach](new-gateway-refuses-reachable-nodes.md)
- [A replica's return made its healthy primary count as isolated](returning-replica-isolates-primary.md)
- [Uploads that saturated the links got healthy copies removed](saturated-link-removes-copies.md)
- [A leader that lost two racks in turn moved the in-sync sets into its own](staggered-partition-moves-in-sync-sets.md)
- [A node without a cluster state kept its primaries](stateless-node-keeps-primaries.md)
- [A leader kept a healthy zone down](leader-stays-across-zone-cut.md)
- [A flush with many postings counts as a stalled disk, and stops the writes of all indices](posting-flush-stops-all-writes.md)
- [A flush that writes postings counts as a hung disk](postings-flush-counts-as-hung-disk.md)
- [With two isolated nodes, the leader removes a shard's only healthy copy, and the shard stays unavailable](two-isolated-nodes-keep-the-shard.md)

## A component that is slow or hung, but alive

A disk or link failed only for some operations, so heartbeats still passed. See [the handling of slow nodes](../stable-slow-node-handling.md).

- [An unreachable leader handed over to a slow controller beside a healthy one](handover-prefers-slow-successor.md)
- [A hung flush on one node refused all writes](hung-flush-blocks-writes.md)
- [A hung disk was not noticed if the first read was large, or a scan](hung-large-read-never-fails-over.md)
- [A deposed leader with a hung disk still reported itself as the leader](hung-leader-reported-as-leader.md)
- [A node with a hung disk stopped following the cluster state when another node joined](join-blocks-hung-node.md)
- [A leader whose large packets were dropped stayed the leader](leader-dropping-large-packets-stays-leader.md)
- [A leader whose appends were lost stayed the leader](leader-without-commits-is-never-replaced.md)
- [A majority elects no leader if one voter missed promotions](majority-with-new-voters-elects-no-leader.md)
- [Polling filled the slow link of a gateway without a leader](polling-floods-slow-gateway.md)
- [A recovered node stayed excluded while all nodes were short of CPU time](cpu-shortage-prolongs-probation.md)
- [Recovered nodes could keep a slow node from being excluded](probation-blocks-slow-verdict.md)
- [A rebuild is never relayed around a link that drops large packets](rebuild-stalls-on-mtu-black-hole.md)
- [A replica with slow syncs never replaced a hung primary](seal-timeout-keeps-hung-primary.md)
- [With two hung disks among five nodes, a fifth of the writes kept failing](second-hung-disk-keeps-primaries.md)
- [The primaries on a second hung disk were never replaced](second-hung-disk-never-fails-over.md)
- [Several slow links were not replaced by relays](several-slow-links-are-not-relayed.md)
- [A shard held its requests without end over a very slow link to the leader](slow-barrier-holds-requests.md)
- [A controller with a slow disk lost every election after a handover](slow-controller-cannot-take-over.md)
- [One slow controller disk prevented every election](slow-controller-disk-prevents-election.md)
- [While a rack is down, writes keep waiting for a slow disk](slow-disk-beside-lost-rack.md)
- [A shard whose two complete copies stall waits at each stall (open)](both-complete-copies-stall.md)
- [A rebuild preferred the primary's rack to a slow node](rebuild-prefers-shared-rack.md)
- [The renewal of log copies exposes writes to a stalling disk (open)](log-copy-renewal-meets-stall.md)
- [Slow disks turn a controller's replacement into endless elections](slow-disks-block-controller-replacement.md)
- [A leader with a slow disk stayed the leader, unreported](slow-leader-disk-delays-failover.md)
- [A leader with a slow disk handed over to a controller that no node reached](slow-leader-hands-over-to-unreachable-controller.md)
- [A slow link was no longer replaced by a relay](slow-link-is-not-relayed.md)
- [A failover took 34 s with three faulty controllers](slow-voter-prolongs-election.md)
- [A leader whose sessions stalled won the election after its own handover](stalled-leader-wins-its-own-handover.md)
- [A node with a stalled disk is readmitted without its backoff](stalled-node-flaps.md)
- [Two controllers that dropped large packets exchanged the leadership](two-faulty-controllers-exchange-leadership.md)
- [Slow links of unequal rates were not replaced by relays](unequal-slow-links-are-not-relayed.md)
- [A leader that the nodes could not reach stayed the leader](unreachable-leader-is-never-replaced.md)
- [A disk whose reads fail got its primaries back at once](unreadable-disk-regains-primaries.md)
- [With slow controller disks, early elections split the vote repeatedly](early-elections-split-votes-on-slow-disks.md)
- [`remove-controller` of the leader never succeeds in an idle cluster while a follower is down](leadership-transfer-picks-dead-controller.md)
- [No connection can be opened while the first name server is silent](silent-name-server-blocks-dials.md)

## A request that outlives its timeout, or is retried

A pause or a retry separated a request from the state that it was meant for. See [at-most-once forwarding](../at-most-once-forwarding.md).

- [A create that was abandoned at a paused node brought back a deleted document](abandoned-create-returns.md)
- [An abandoned change was still applied if it was large or pipelined](abandoned-large-change-applied.md)
- [A restart during a bulk backlog gave 500 long before `timeout`](backlog-restart-gives-early-500.md)
- [Stored conflicts displaced entries from the request history](conflicts-displace-request-history.md)
- [A change with `Expect: 100-continue` was applied after a pause beyond its timeout](expect-continue-hides-pause.md)
- [A gateway could supply the result of another sender's retry](gateway-falsifies-retry.md)
- [A retried group answered an update from a key that had expired since](group-retry-after-expiry.md)
- [The retry of a group answered an item from a later state](group-retry-after-purge.md)
- [A pause during a TLS handshake refused a later request](handshake-pause-refuses-later-request.md)
- [Behind HAProxy, a paused node applied a write that its client had abandoned](haproxy-hides-disconnection.md)
- [Of two import lines with one id, the later could win](import-later-line-wins.md)
- [A failover of over a minute gave 500 to stored items of a large `_bulk`](long-failover-forgets-committed-bulk.md)
- [A large update that the primary only refused got 500](refused-large-update-gets-500.md)
- [An update that wrote nothing got 503 in an applied atomic group](retried-update-fails-in-applied-group.md)
- [A retried `_bulk` item was answered from later items of its own request](retry-reorders-bulk-items.md)
- [A truncated gzip body stored half of an atomic group](truncated-gzip-splits-group.md)
- [New writes got 500 after 0.1 s following a restart of the whole cluster](unknown-outcome-after-restart.md)
- [A write that waited in a paused node was sent after its timeout](waiting-write-sent-after-pause.md)
- [A write that waited for an unknown name was sent long after its client had disconnected](abandoned-write-waits-for-alias.md)
- [A write that creates its index gives up after 5 s, whatever its timeout](first-write-gives-up-after-five-seconds.md)
- [Removing an index gives the writes in flight an immediate 500, without any fault](index-removal-gives-early-500.md)
- [One node's restart gives the writes in flight an early 500 while a shard has a log copy](survivor-restart-gives-early-500.md)

## An acknowledged change that another process has not seen

A node or gateway acted on an old cluster state after a change of users, indices or versions.

- [A briefly paused gateway accepted a deleted user](briefly-paused-gateway-accepts-deleted-user.md)
- [A resumed node logged "exceeds its grants []"](closed-gateway-connection-loses-grants.md)
- [A node without a link to the controllers served a deleted user](cut-off-process-serves-deleted-user.md)
- [`GET /_nodes` listed no node after a partition, and opensearch-js clients stopped for good](empty-node-list-stops-clients.md)
- [finalize-upgrade succeeds while a gateway of the previous release is paused](finalize-ignores-paused-gateway.md)
- [finalize-upgrade missed a serving gateway that had no session with the leader](finalize-misses-gateway-after-leader-change.md)
- [A search of all indices through a gateway omitted indices](gateway-pattern-omits-indices.md)
- [Gateways refused healthy shards while the nodes reached no leader](gateway-refuses-healthy-shards.md)
- [An isolated gateway ignored a new `version_time_unit`](isolated-gateway-skips-version-check.md)
- [A gateway with limited grants could not acknowledge some alias changes](limited-gateway-cannot-acknowledge-alias.md)
- [An old gateway's lost host blocked the finalization for 135 s](lost-gateway-host-delays-finalize.md)
- [A paused node or gateway accepted the write of a deleted user](paused-node-serves-deleted-user.md)
- [A repository request panicked a node before its registration](repository-request-ends-unregistered-node.md)
- [A node accepted the replaced password after `users reset-admin` had ended](reset-admin-keeps-old-password.md)
- [Short pauses stopped a secure node that had no control plane](short-pauses-stop-secure-node.md)
- [A starting node held its clients](starting-node-holds-clients.md)
- [A deleted user received later documents in a streamed page](streamed-page-outlasts-revocation.md)
- [An index deletion answered `"acknowledged": false`](deletion-answers-unacknowledged.md)
- [A search through a moved alias was refused by the former index's mappings](field-search-uses-former-mapping.md)
- [After the deletion of one of an alias's two indices, an old state still refused its writes](remove-index-leaves-stale-400.md)
- [A repeated creation got its 400 before the template's alias was fenced](repeated-creation-skips-template-fence.md)
- [A write through an alias reached a recreated index that lacked the alias](stale-alias-writes-to-recreated-index.md)
- [A process with an old state answered 403 through an alias](stale-process-refuses-alias.md)
- [Without a controller majority, a refused item delayed or failed the valid items of its `_bulk`](refused-item-stalls-bulk.md)
- [A process with an old state searched by the former mappings](stale-mappings-answer-searches.md)

## Expiry and its clock

A primary expired documents by its own clock or its own view of the retention. See [time marks](../time-marks.md) and [the expiry watermark](../expiry-watermark.md).

- [A controller in a crash loop stopped all expiry](controller-crash-loop-stops-expiry.md)
- [Documents are deleted after an acknowledged `retention: null`](expiry-after-retention-removed.md)
- [Documents that were read after the removal of the retention vanished at a later failover](hidden-expiry-returns-after-failover.md)
- [A reconnected primary expired documents after the retention was removed](lagging-primary-expires-after-removal.md)
- [New documents of a restored index expired early after an election](restored-index-expires-early.md)
- [Documents outlive a shortened retention](shortened-retention-is-late.md)
- [No document expired while every barrier took over two failure timeouts](slow-barrier-stops-expiry.md)
- [A snapshot directly after a restore reset the age of every document](snapshot-after-restore-resets-ages.md)
- [A snapshot after the removal of a retention lost the documents' ages](snapshot-without-retention-loses-ages.md)
- [A deleted id stayed for up to twice `--tombstone-retention`](tombstone-outlives-retention.md)
- [Before `finalize-upgrade`, new documents of a restored index expired early](unfinalized-restore-expires-early.md)
- [Removing and setting the retention takes up to a minute from the ages of documents](retention-removal-resets-ages.md)
- [A snapshot that began before its retention was shortened said `SUCCESS`, and lacked half of the documents](snapshot-contains-later-mistake.md)

## Deleted bytes in a forgotten file or cache

An erasure covered the tables, but not every other holder of the bytes.

- [`_forcemerge` reported an erasure while `engine/corrupt` kept the document](erasure-ignores-quarantine.md)
- [An erased document stayed in `log/*.damaged`](erasure-ignores-saved-log-records.md)
- [A node that joined during an erasure kept the deleted document](erasure-misses-new-node.md)
- [The change feed returned a document after its erasure](feed-returns-erased-document.md)
- [`_forcemerge` failed a copy that was out of sync, and gave no reason](force-merge-fails-copy-without-reason.md)
- [`_forcemerge` hung beside a damaged copy](forcemerge-hangs-beside-damaged-copy.md)
- [`_forcemerge` stalled the log while it zeroed a segment](forcemerge-stalls-log.md)
- [Recycled log files kept deleted documents](recycled-log-keeps-deleted-bytes.md)
- [A reused log segment kept a deleted document](reused-segment-keeps-deleted-bytes.md)

## Memory or work outside a budget

The cost of a request was not proportional to the size that was charged for it. See [the bounds of requests](../request-bounds.md).

- [Bodies were read and parsed before the role was checked](body-parsed-before-authorization.md)
- [Disconnected writes held the whole request budget](disconnected-writes-hold-budget.md)
- [Disconnected writes to an unavailable shard held the request budget](disconnected-writes-to-unavailable-shard.md)
- [An accepted group blocked the feed with 413](feed-blocked-by-large-group.md)
- [A filter of exactly 4,096 bytes got 400](filter-at-limit-refused.md)
- [The metadata limit blocks a retention](full-metadata-blocks-retention.md)
- [A document that no node could return blocked the feed and the export](grown-document-blocks-feed.md)
- [A large atomic group blocked the feed at cluster version 2](large-group-blocks-feed-at-version-2.md)
- [A large mapping blocked every change of its index](large-mapping-freezes-index.md)
- [An accepted template refused every write to a new index](large-template-refuses-writes.md)
- [Small updates of large documents exceeded the memory budget](large-updates-exceed-budget.md)
- [With a small budget, the largest update starved](largest-update-starves.md)
- [A long scroll id in the URL got 431](long-scroll-id-in-url-gets-431.md)
- [A long URL got 431 while other requests held the budget](long-target-gets-431-under-load.md)
- [A source filter with thousands of wildcards ignored the timeout](many-source-wildcards-ignore-timeout.md)
- [Writes of 16 to 64 KiB were refused as large requests](medium-bodies-count-as-large.md)
- [Concurrent creations pass the metadata limit](metadata-limit-concurrent.md)
- [Steps below 1 KiB pass the metadata limit](metadata-limit-small-steps.md)
- [Slow readers of metadata stopped all writes](metadata-responses-exceed-budget.md)
- [Mixed requests for large documents exceeded the budget](mixed-requests-exceed-budget.md)
- [One document fails every search that reads it](one-document-fails-searches.md)
- [A long pattern list ignored the timeout](pattern-list-ignores-timeout.md)
- [Waiting requests kept uncharged pooled buffers](pooled-buffers-exceed-budget.md)
- [Long targets took memory outside their budget](refused-long-targets-exceed-budget.md)
- [The request histories of thousands of copies exceeded the memory budget](request-histories-exceed-budget.md)
- [Parsed arrays were not charged to the budget](request-parsing-oom.md)
- [A valid scroll request got 400 after it had waited for memory](scroll-400-under-memory-pressure.md)
- [Searches are slow after a bulk load with a small memory budget](searches-slow-after-bulk-load.md)
- [A forbidden request of 0.9 MB exhausted the memory](settings-expansion-oom.md)
- [The removal of a grant can be refused](shortened-shared-grants-refused.md)
- [Slow snapshots exceeded the memory budget](snapshots-exceed-memory-budget.md)
- [A source filter used a core for minutes](source-filter-never-times-out.md)
- [One get with `stored_fields=*` took gigabytes](stored-fields-expansion-oom.md)
- [The comparison of two templates ignored its timeout](template-patterns-ignore-timeout.md)
- [Two sources of 16 MiB from one shard were refused](two-largest-sources-refused.md)
- [An unsorted scroll reads the postings of all matches for each page](unsorted-scroll-rereads-postings.md)
- [A merge took 80 times the size of its update](update-merge-exceeds-budget.md)
- [Users within the documented limits exceeded the default budget](user-limit-exceeds-budget.md)
- [Users within the limits kept a new controller from joining](users-exceed-snapshot-frame.md)
- [A lookup of 500 documents gets 400 while recently written documents have small arrays](buffered-arrays-fail-lookups.md)
- [A restarted node takes two to three times its memory budget while it catches up on large documents](catch-up-exceeds-memory-budget.md)
- [A panic while parsing a stored document would have ended all of its copies](extractor-panic.md)
- [Twelve altered scroll ids of 5 KB crashed a node](forged-scroll-id-exhausts-memory.md)
- [A histogram with a long interval blocked large searches for two minutes](histogram-rounding-blocks-searches.md)
- [Date histograms exceeded the memory budget and their timeout](histograms-exceed-memory-budget.md)
- [One search blocked all large indexed searches for minutes](long-term-blocks-indexed-searches.md)
- [One search of under 1 MiB crashed every process that planned it](long-term-exhausts-memory.md)
- [Parsed mappings of earlier versions stayed in memory](mapping-cache-exceeds-budget.md)
- [One lookup in a secondary index makes an idle cluster refuse all writes for 5 s](one-search-refuses-writes.md)
- [A rebuild that has to derive many postings fails at every attempt](postings-rebuild-never-finishes.md)
- [One full disk made the memory of the healthy nodes grow without bound](retained-entries-pin-frames.md)
- [The failover of a saturated shard blocks its writes for 6 to 10 s, because each retry scans the whole request history](retries-scan-request-history.md)
- [With tens of thousands of shards, one node's restart stops the control plane for minutes, and the nodes exceed their memory budget](returning-node-stalls-leader.md)
- [A scroll of several routing values could not pass large documents](scroll-of-routing-values-stops-at-413.md)
- ["The ten oldest parcels in transit" times out once earlier parcels have changed their status](stale-postings-fail-searches.md)
- [Without a controller majority, one failed node made the healthy nodes grow without bound](stalled-writes-pin-frames.md)
- [Unlisting a few thousand copies blocks the event loop for seconds, and healthy nodes are declared stalled](unlisted-copies-block-event-loop.md)
- [A catch-up ignores `--recovery-rate` after a second failure, and stops the writes of shards that have two in-sync copies](urgent-catch-up-floods-replication.md)
- [A small search got 503 although all of its results had arrived](late-results-fail-small-search.md)

## Overload that sustains itself

A limit or a retry reacted to a symptom that it also caused. See [the fair scheduler](../fair-scheduler.md).

- [Wrong passwords locked the administrator out](administrator-lockout.md)
- [A backlog did not drain at 90% load if the latency was just above the target](backlog-stays-near-latency-target.md)
- [Timeouts of `_bulk` on an unavailable shard paced an overloaded node's new connections](bulk-timeouts-pace-connections.md)
- [Reconnecting TLS clients keep a small cluster down after a pause](cluster-pause.md)
- [One export through a gateway congested its link with repeated replies](gateway-read-retry-storm.md)
- [A probe delays requests for seconds if their base latency is high](probe-delays-slow-requests.md)
- [Clients with short timeouts lower the goodput of an overloaded cluster](short-timeouts-collapse-goodput.md)
- [Replication that always took over 25 ms held background jobs at 16 MiB/s](slow-replication-throttles-jobs.md)

## A repository's listing taken for the truth

The state of backups is split between Raft and the repository, whose answers can be stale, partial or wrong.

- [An abandoned start made a complete snapshot unrestorable](abandoned-start-hides-snapshot.md)
- [A crash at the start of a policy's run leaves a failed snapshot](crash-leaves-failed-snapshot.md)
- [One spurious 404 made a cleanup delete files of a running snapshot](bare-404-deletes-inherited-files.md)
- [A proxy's page made a cleanup delete the files of complete snapshots](cleanup-trusts-non-s3-listing.md)
- [A snapshot with a corrupt start record cannot be deleted by its listed name, and blocks all cleanups](corrupt-start-record-blocks-cleanup.md)
- [A deleted snapshot's files stayed in the repository](deleted-parent-files-stay.md)
- [Adopted files stayed after deletions from a full repository](deletion-in-full-repository-leaks-files.md)
- [The check for an emptied location was lost](empty-location-check-lost.md)
- [An interrupted repair kept the rows of the wrong snapshot](interrupted-repair-keeps-stale-rows.md)
- [A lost manifest left a snapshot `IN_PROGRESS` without end](lost-manifest-stalls-snapshot.md)
- [A missing mount listed no snapshots](missing-mount-lists-no-snapshots.md)
- [A read-only S3 repository registered with a misspelled `base_path`](misspelled-base-path-registers.md)
- [The files of an omitted index stayed in the repository](omitted-index-files-stay.md)
- [A resumed S3 read trusted the server to honour `Range`](range-read-ignores-status.md)
- [A refused snapshot kept its name](refused-snapshot-stays-listed.md)
- [A deleted snapshot returns after a change of the rate limit](repository-change-abandons-deletion.md)
- [A restore adopted a corrupt downloaded table](restore-adopts-corrupt-staged-table.md)
- [A first snapshot went under a missing mount](snapshot-under-missing-mount.md)
- [A deposed backup coordinator fails a healthy snapshot](stale-coordinator-fails-snapshot.md)
- [A replaced unreadable file did not repair earlier snapshots](unreadable-file-not-repaired.md)
- [One unreadable record of an old snapshot stops all new snapshots, and that snapshot cannot be deleted](unreadable-record-stops-backups.md)
- [A failover during a deletion removed both replacements of a damaged file](concurrent-cleanups-delete-both-replacements.md)

## A snapshot policy that deletes the wrong snapshot

The policy judged a snapshot by its age or its recorded state, instead of by whether it is needed and readable.

- [A policy's abandoned run was listed as `FAILED`](abandoned-policy-run-is-failed.md)
- [Snapshots stopped after a fast clock was corrected](clock-correction-stops-snapshots.md)
- [One wrong clock deleted snapshots](clock-step-deletes-snapshots.md)
- [A midnight policy skips a day where daylight saving time omits midnight (minor)](daylight-saving-skips-snapshot.md)
- [Deleting one failed snapshot clears the alert of another](failed-snapshot-alert-cleared.md)
- [A few wrong clocks could expire snapshots](few-clocks-confirm-wrong-time.md)
- [The snapshot that is kept after a data loss satisfies the read-back](kept-snapshot-satisfies-read-back.md)
- [A new policy deleted the snapshots of a deleted policy with its name](new-policy-deletes-snapshots-of-deleted-policy.md)
- [A snapshot without a deleted index replaced that index's last backup](omitted-index-loses-last-backup.md)
- [A policy deleted snapshots whose result was archived](policy-deletes-archived-snapshot.md)
- [After accept-data-loss, the policy deletes the only backup of the lost shard](policy-deletes-backup-of-lost-shard.md)
- [A policy deleted the last restorable snapshot from before a data loss](policy-deletes-last-good-before-loss.md)
- [A policy deleted the last restorable snapshot](policy-deletes-last-restorable.md)
- [A policy deleted a snapshot that had just been restored](policy-deletes-restored-snapshot.md)
- [A policy deletes the source of a restored index after a data loss](policy-deletes-source-of-restored-index.md)
- [A policy without conditions kept every failed snapshot](policy-keeps-failed-snapshots.md)
- [A policy still deleted the last restorable snapshot](policy-trusts-corrupt-metadata.md)
- [A policy's read-back blocked deletions](read-back-blocks-deletions.md)
- [A policy read back forever and deleted nothing](read-back-repeats-forever.md)
- [`max_count` kept the wrong snapshots under a wrong clock](wrong-clock-misorders-max-count.md)
- [A policy deleted the snapshot that a read-only cluster was restoring](policy-deletes-snapshot-of-remote-restore.md)

## One participant that holds up a snapshot or restore

A job of many nodes and repositories waited for, or failed with, a single one.

- [Concurrent restores ran one at a time](concurrent-restores-conflict.md)
- [A node that had finished its uploads could still fail the snapshot](finished-node-fails-snapshot.md)
- [A gateway's snapshot requests wait for a silent node until their timeout](gateway-snapshot-request-hangs.md)
- [A snapshot during a handoff recorded no history](handoff-snapshot-has-no-history.md)
- [A snapshot does not finish while its primaries keep restarting](handoffs-restart-upload.md)
- [A hung repository mount could end a node](hung-mount-exhausts-threads.md)
- [Deleting one index fails a running snapshot of several](index-deletion-fails-whole-snapshot.md)
- [A slow upload with large write buffers blocks a snapshot to another repository](large-write-buffers-serialize-uploads.md)
- [A restore waited far longer than a minute for a node without the repository](outage-during-download-delays-exclusion.md)
- [During an S3 outage, a running snapshot cannot be stopped](outage-prevents-snapshot-cancellation.md)
- [A repository's rates cannot be changed while a snapshot runs](overdue-backup-remedy-refused.md)
- [A second repository lifted the first one's rate limit](rate-limit-shared.md)
- [A restore waited for a replacement copy without showing its error](replacement-copy-hides-restore-error.md)
- [An S3 outage blocks snapshots to a healthy repository](repository-outage-blocks-other-repository.md)
- [A restart in the last phase of a shard's restore discards all its downloaded tables](restart-discards-downloaded-tables.md)
- [After a restart, a restore waited without end for a node without the repository](restart-prevents-restore-exclusion.md)
- [A running restore ignores an acknowledged change of its repository](restore-ignores-repository-change.md)
- [One node without S3 access kept half of a restore red, with "No problems."](restore-waits-for-one-node.md)
- [A restore stayed red on one node's small disk](restore-waits-for-small-disk.md)
- [A snapshot fails after 6 minutes without progress, instead of 30](short-outages-fail-snapshot.md)
- [One slow upload blocked a snapshot to another repository](slow-upload-blocks-other-repository.md)
- [One hung disk stops a restore for ever, and nothing names the node](hung-disk-stops-restore.md)

## Restored or upgraded metadata

A setting, user or file of another time or release was applied unchanged.

- [During an upgrade, `max_primary_term` was accepted and ignored](old-primary-ignores-max-primary-term.md)
- [The previous release restored users without their grants](previous-release-restores-users-without-grants.md)
- [A refused controller directory of version 1 changed](refused-controller-directory-changes.md)
- [A restore without replicas lowered the minimum of copies](restore-lowers-min-in-sync.md)
- [A template of cluster version 3 was restored into version 2](restored-template-needs-later-version.md)
- [A restored template overrode its replacement](restored-template-overrides-newer.md)
- [After an interrupted finalize-upgrade, status implies a rollback that no longer works](rollback-after-interrupted-finalize.md)
- [A rollback after a killed conversion damaged copies](rollback-during-conversion.md)
- [A second restore brought back revoked users](second-restore-returns-revoked-users.md)
- [A tail restored a deleted user, and ignored the users of an old site with old disks](tail-restores-deleted-user.md)
- [A second upgrade waits for removed controllers](second-upgrade-waits-for-removed-controllers.md)
- [The snapshot of a cluster at its metadata limit does not restore into an empty cluster](full-metadata-snapshot-not-restorable.md)
- [A restore gave an existing alias a write index](restore-sets-write-index.md)
- [A restore before `finalize-upgrade` installed records that a rollback could not read](rollback-after-restore-with-origins.md)

## The change feed and its consumers

One shard blocked the others, or a cursor or consumer missed a purge, an expiry or a restore. See [the change feed](../change-feed.md).

- [Merging two ranges removed expired scans from the bills](consumer-merge-drops-expired-scans.md)
- [One rejected document stopped the search consumer for good](consumer-stops-on-rejected-document.md)
- [The example consumer was stuck after a 413 of the search cluster](consumer-stuck-on-413.md)
- [The erasure's loop ended when the search cluster did not answer](erasure-ends-without-answer.md)
- [Erasing a customer left the documents in the search cluster's files](erasure-leaves-search-copy.md)
- [The `resume_cursor` of `expired` hid a purge](expired-resume-hides-purge.md)
- [An expiry was reported as `purged`](expiry-reported-as-purged.md)
- [The feed returned 503 while healthy shards had changes](feed-503-despite-healthy-changes.md)
- [The feed answered 500 instead of 410](feed-answers-500-instead-of-410.md)
- [One unreadable shard blocked the feed of the others](feed-blocked-by-one-shard.md)
- [Before finalization, a reread missed a purged deletion](feed-reread-misses-purge.md)
- [A first pass before finalization skipped restored documents](feed-skips-restored-documents.md)
- [Two unavailable shards stopped the first pass of all others](feed-stalls-on-two-windows.md)
- [Without a majority, a dead primary stopped the whole feed](feed-stalls-on-unreachable-shard.md)
- [The feed starved a shard with a large routing value](feed-starves-a-shard.md)
- [The feed skipped a serving shard whose node was listed as down](feed-starves-serving-shard-of-down-node.md)
- [A long poll of the feed with `filter_path` got 503](filtered-long-poll-gets-503.md)
- [A killed consumer's late request brought a deleted scan back to the search cluster](late-request-revives-search-copy.md)
- [A missing ingest pipeline made the consumer delete valid copies](missing-pipeline-deletes-search-copies.md)
- [The search consumer kept a deleted key](search-consumer-keeps-deleted-key.md)
- [A second restore removed expired scans from the bills](second-restore-unbills-expired-scans.md)
- [The example consumer kept rows of a restore that the feed never reported](two-restores-leave-refetched-rows.md)
- [`syncset changes` into `syncset import` lost changes at a stop](changes-into-pipe-skips-after-kill.md)
- [`syncset changes` saved a cursor past lines that the reader of its pipe never stored](changes-lose-lines-of-killed-reader.md)
- [The example consumer exited when its alias moved](consumer-exits-after-alias-move.md)
- [The example consumer billed only some shards of an alias's new index](consumer-skips-added-shards.md)
- [A late consumer of an alias's former index overwrote newer documents in the search cluster](consumer-overwrites-search-copy.md)
- [A reader that fails after the last line of `syncset changes` loses what it holds](changes-single-run-loses-read-lines.md)

## Commands and proxies that mishandle a failing server

A client kept a silent URL, or could not tell a slow answer from none.

- [`syncset changes` ignored `--retry-timeout` while one shard was down](changes-ignores-retry-timeout.md)
- [`syncset changes` needed shard 0 to start](changes-needs-shard-0.md)
- [`syncset changes` made no progress over a slow link](changes-never-progresses-on-slow-link.md)
- [An idle poll used up `--retry-timeout`](changes-no-retry-after-long-poll.md)
- [`syncset changes` left a healthy node for a hung one](changes-rotates-to-hung-node.md)
- [Commands that change something stopped at a silent first URL](changes-stop-at-silent-first-url.md)
- [Operator commands stopped at the first URL's 503](commands-stop-at-first-url.md)
- [A gateway without a read grant could not probe a primary](create-only-gateway-refuses-healthy-shards.md)
- [An export over a slow link fails, although bytes arrive throughout](export-times-out-on-slow-link.md)
- [HAProxy answered 503 to a part of a very large burst](haproxy-burst-gets-503.md)
- [HAProxy still closed a connection instead of answering](haproxy-closes-after-reset.md)
- [HAProxy closed a kept-alive connection instead of answering 500](haproxy-closes-instead-of-500.md)
- [HAProxy deadlocked at its connection limit](haproxy-deadlocks-at-maxconn.md)
- [HAProxy refused every request while its nodes served](haproxy-drops-serving-nodes.md)
- [After a timeout, `import` added up the outages of two shards](import-adds-up-separate-outages.md)
- [Over a slow uplink, `import` never stored a document](import-fails-on-slow-link.md)
- [Import stayed on an isolated node](import-ignores-other-urls.md)
- [An import failed while shard 0 was down, although no line belonged to it](import-needs-shard-0.md)
- [`syncset import` panicked on a certificate error](import-panics-on-certificate-error.md)
- [`remove-node` failed if the first URL was that node](remove-node-tries-one-url.md)
- [A removed node fetched the same state in every poll](removed-node-fetches-forever.md)
- [systemd restarted a removed node forever](removed-node-restarts-forever.md)
- [`verify` failed for shards whose configuration kept changing](verify-restarts-on-handoff.md)

## Input and output that change silently

A file, number or parameter was misread, or incomplete output looked complete.

- [`?routing=,` searched no shard](comma-routing-searches-no-shard.md)
- [A stored setting name ended every process that listed it](dotted-setting-crash.md)
- [`elasticdump --support-big-int` runs out of memory on large documents](elasticdump-big-int-runs-out-of-memory.md)
- [`elasticdump --size N` wrote fewer than N documents](elasticdump-size-truncates.md)
- [elasticdump reported a complete dump that lacked old documents](elasticdump-truncated.md)
- [`export --from-opensearch` took a login page for an empty index](export-accepts-non-search-response.md)
- [`export --from-opensearch` succeeded with a pattern that matched no index](export-accepts-unmatched-pattern.md)
- [An export that got SIGHUP looked complete](export-hangup-looks-complete.md)
- [`export --output /dev/stdout >> FILE` discarded the content of FILE](export-replaces-redirected-file.md)
- [`export --from-opensearch` sent the cluster's password to OpenSearch](export-sends-cluster-password.md)
- [Standard error overwrote `export --output /dev/stdout`](export-to-descriptor-is-overwritten.md)
- [An export that failed before its first line looked complete](export-without-marker.md)
- [`from-opensearch` in a configuration file was ignored](from-opensearch-setting-ignored.md)
- [Nodes did not check the nesting of a gateway's documents](gateway-nesting-not-validated.md)
- [The conversion that import advises still rounded fractions](import-advice-rounds-decimals.md)
- [The conversion that import advises changes 18-digit parcel numbers](import-advice-rounds-numbers.md)
- [Import misread four layouts](import-layout-detection.md)
- [Import gets 403 for a user who may only create documents](import-refuses-create-grant.md)
- [Import changed a lone surrogate silently](import-replaces-lone-surrogate.md)
- [Import stored one element of a wrapped array](import-stores-array-element.md)
- [The Java client's default requests got 400](java-client-defaults-refused.md)
- [One document with a byte-order mark made `export --from-opensearch` fail](migration-blocked-by-bom.md)
- [The migration rejected identical documents](migration-rejects-retried-scans.md)
- [Other requests ended a page inside a routing value](page-splits-routing-under-memory-pressure.md)
- [A password repeated after a NUL byte was accepted](password-with-nul-accepted.md)
- [A controller reloaded a gateway's certificate](reload-accepts-gateway-certificate.md)
- [A secret in `--s3-credentials-file` ended at `#` or `;`](s3-secret-cut-at-comment-character.md)
- [An edited scroll id with size 0 got 500](scroll-id-with-size-zero.md)
- [Slices beyond the number of shards were not empty](scroll-slices-offset.md)
- [`sort=_id:desc,_doc` got 400](sort-list-in-url-refused.md)
- [`compare` could not finish if 1,000 documents of a shard exceeded 32 MiB](compare-fails-on-40-kb-documents.md)
- [`compare` skipped documents that were rewritten while it ran](compare-skips-rewritten-documents.md)
- [A change of several indices stopped halfway at a size limit](multi-index-change-applied-in-part.md)
- [An export accepted a changed cursor file](null-cursor-repeats.md)
- [A deletion with `require_alias=true` created an index](require-alias-creates-index.md)
- [The rollback of a migration left deleted documents in OpenSearch](rollback-keeps-deleted-documents.md)
- [A sliced export ignored the `search_routing` of an alias](sliced-export-ignores-routing.md)
- [A sliced export omitted documents of a shrunk index](sliced-export-loses-shrunk-documents.md)
- [An alias removed an index from a policy's snapshots](snapshot-exclusion-matches-alias.md)

## Users across sites

Each site guessed from names and versions which user was newer. [Stamps](../user-stamps.md) order them instead.

- [A delayed copy of the metadata could recreate a deleted user](delayed-metadata-recreates-user.md)
- [A failback revived a deleted administrator at both sites](fail-back-revives-deleted-administrator.md)
- [A failback revoked nothing at a site whose users came from a snapshot](failback-keeps-restored-users.md)
- [A failback of another index revoked nothing](failback-of-new-index-keeps-users.md)
- [A failback replaced the old site's own user with a namesake](failback-overwrites-local-user.md)
- [An idle index's replicator restored the users of a source's disk images](idle-replicator-restores-revoked-users.md)
- [A user that was created again after a failover survived its deletion](recreated-user-survives-deletion.md)
- [A refusal of metadata ended the replicator, and with it all revocations](replicator-exit-stops-revocations.md)
- [A second standby kept the users that the promoted site had revoked](second-standby-keeps-revoked-users.md)
- [A standby kept a restored user that the source had deleted](standby-keeps-deleted-user.md)
- [The tail deleted an unchanged user if the standby was finalized after its promotion](tail-deletes-user-after-finalize.md)
- [Six changes of the grants dropped the other site's revocation](tail-drops-concurrent-revocation.md)
- [The tail kept a revoked password if the new site had changed the grants](tail-keeps-revoked-password.md)
- [The tail skipped password changes that overlapped another change](tail-skips-concurrent-user-changes.md)
- [The tail gave back a grant that the promoted site had revoked](tail-undoes-grant-revocation.md)

## A check that did not hold until the commit

A command checked one state, and another one committed. [A request now carries what was checked](../checked-requests.md).

- [An unchecked `accept-data-loss` dropped the writes of a live log copy](accept-data-loss-drops-log-copy.md)
- [`accept-data-loss` skipped its checks while its node started](accept-data-loss-skips-checks.md)
- [An index administrator took over an alias outside its grants](create-race-skips-alias-grant.md)
- [A deleted administrator created itself again through a node that returned from a partition](deleted-administrator-restores-itself.md)
- [`drain` ended while its node held the only second copy of a shard's documents](drain-ends-with-base-copy.md)
- [`_forcemerge` erased an acknowledged write that a returning node had just quarantined](forcemerge-erases-unreported-writes.md)
- [`remove-controller` counts a voter with a hung disk as available, and destroys the majority](remove-controller-counts-hung-voter.md)
- [`remove-node` removed a node with unproven writes if that node did not answer](remove-node-skips-check.md)
- [`status` advised an empty primary beside an intact outdated copy](status-advises-empty-primary-beside-old-copy.md)

## A standby that lacked a part of a change

The tail, the move and the metadata each covered only some changes. See [the procedures](../standby-procedures.md).

- [A standby of a standby reported a low lag, whatever it lacked](cascaded-standby-reports-low-lag.md)
- [The tail raised the retention, and did not report the documents that had expired meanwhile](failback-deletes-retained-documents.md)
- [Two instructions of a failover failed as written](failover-advice-cannot-be-followed.md)
- [Scanners dropped scans during a planned move](planned-move-drops-scans.md)
- [The replicator advised replacing the only copy of a deleted index](recreated-source-remedy-discards-standby.md)
- [A change of many indices' settings took 0.2 s per index to replicate](replicators-store-settings-one-at-a-time.md)
- [A restarted replicator copied nothing while the source had no leader](restarted-replicator-needs-source-leader.md)
- [A standby's alias kept an index that the source had deleted](standby-keeps-alias-of-deleted-index.md)
- [A standby acknowledged changes and then reverted them](standby-reverts-acknowledged-changes.md)
- [The tails added an alias of two indices to only the first](tail-adds-alias-to-one-index.md)
- [The tail dropped a raised retention, and documents expired](tail-drops-raised-retention.md)
- [The tail of a finalized source never reached a site of release 0.5.0](tail-fails-at-released-standby.md)
- [A search returned a part of an atomic group during the recovery of a tail](tail-splits-atomic-group.md)
- [One unavailable shard blocked the whole tail](tail-waits-for-every-shard.md)
- [A resent create at a promoted standby emptied the stored document](refused-create-erases-document.md)
- [With a very short retention, the replicators of several indices starve each other](short-retention-starves-replicator.md)
- [The tail closed without reporting expired documents if the new site had chosen another retention](tail-closes-after-two-retention-raises.md)
- [The tail of a second index brought back an alias that the promoted site had removed](tail-restores-removed-alias.md)

## Searches that parse or count differently

A search read a value otherwise than OpenSearch, or combined reads of different moments. See [dates and numbers](../date-and-number-parsing.md).

- [A page of 0.8 MB gets 400 "result exceeds the limit" if one of its hits is overwritten meanwhile](concurrent-write-fails-search.md)
- [A mapping update had no effect after an earlier one had named the field with dots](mapping-update-shadowed-by-dotted-name.md)
- [Concurrent updates of large mappings exceeded the memory budget and their timeout](mapping-updates-exceed-budget.md)
- [The date pattern `X` dropped offsets with minutes](pattern-x-drops-offset-minutes.md)
- [`stored_fields` omitted stored values](stored-fields-omit-values.md)
- [A `terms` aggregation counted an overwritten document twice or never](terms-passes-miscount.md)
- [A histogram split one day in two if the hosts' time zone databases differed](time-zone-database-differs.md)
- [Dates that release 0.5.0 found counted as missing after the upgrade](dates-vanish-after-upgrade.md)
- [A mapping update that omitted `locale`, `copy_to` or `store` hid stored values](mapping-update-drops-fixed-parameters.md)
- [A date format of release 0.5.0 disabled an index's secondary indexes](refused-format-drops-secondary-indexes.md)

## A status or log that differs from the behaviour

A report was derived from the configuration, instead of from what the process really does.

- [The promotion of a base copy raises a false warning about old disks](base-promotion-raises-false-warning.md)
- [Administrative changes were logged without their user](audit-log-without-user.md)
- [drain reported success before any copy had moved](drain-ends-early.md)
- [Expired certificates were reported as healthy](expired-certificates-reported-healthy.md)
- [`status` said that writes work while a replica's full disk refused them](full-replica-reported-writable.md)
- [No alert preceded the expiry of a gateway's certificate](gateway-expiry-has-no-alert.md)
- [A gateway did not log its refusal of an administrator](gateway-refusal-not-logged.md)
- [Without a leader, the shard metrics ignored a full disk](metrics-miss-full-disk-without-leader.md)
- [A gateway did not log an administrator's refused forced write](refused-forced-write-not-logged.md)
- [`remove-node` hid the reason of a refusal](remove-node-hides-refusal.md)
- [A recovered restore is reported as failed until it ends](restore-failure-outlasts-cause.md)
- [A drain that could not end was listed as a move](stalled-drain-shown-as-moving.md)
- [Distant controllers were reported as unreachable](status-misreports-distant-controllers.md)
- [The status says that writes are refused while they succeed](status-red-while-writes-succeed.md)
- [Status said that shards serve while `recover-cluster` had stopped every node](status-says-stopped-nodes-serve.md)
- [A 403 through an alias named a grant that would not help](alias-refusal-names-wrong-grant.md)
- [The remedy for a failed restore deleted acknowledged writes](failed-restore-advice-deletes-writes.md)
- [After a restart of the whole cluster, `status` advises adding nodes](status-calls-restart-overload.md)

## Failures of the tests themselves

These entries start from a failed test, and cover more than one cause.

- [Five seeds of the simulator failed](failing-simulator-seeds.md)
- [The resynchronization tests failed on busy cores](intermittent-resynchronization-tests.md)
