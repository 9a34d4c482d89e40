# Backup transfers at the real size

## Problem

At `4e7be89`, 40 TB was 40 million objects. One failed request restarted a shard, six restarts or 15 s without the repository failed the snapshot, and nothing read back a reused file.
The target: a snapshot and a restore of one 10 GB shard finish while one request in 20 fails, the server is down for two minutes and a node is killed halfway, with at most 20% of the bytes sent twice.

## Continuing on another copy

Copies flush and merge at their own times. Without a retention no partition closed, so two copies shared no file, and a new primary had to repeat everything.

| Option | Verdict |
|---|---|
| Wait for the killed node, and let it finish | It fails when the node stays down. Not built |
| Join the first copy's files to the second copy's remaining records, by `seq_no` | Wrong. The second copy may have purged a tombstone whose document is in the uploaded files, which brings the document back. Not built |
| The same by key range | Correct only with a merge during the restore, and the next increment would still upload the first half again. Not built |
| Close partitions by size too | Chosen. All copies already seal a closed partition as the same files |

A primary closes a partition that has 1 GiB and an eighth of the shard's documents, so about an eighth at most differs between copies, and it is uploaded last. Partitions of a retention have a
sixteenth, so they are not affected once the index is full. Overwrites would close partitions without end, so their number is limited to what the live documents fill, and to 32. An index without a retention [later got smaller partitions](full-nodes.md#with-another-primary).

To see the cost, one shard got 550,000 scans of 1 kB in `_bulk` requests, with state overwrites and gets, and a limit scaled down to 48 MiB. The runs alternated, on an overloaded machine:

| `--min-partition-size` | Bytes that another copy has too | Runs | CPU seconds of three nodes | MB per copy |
|---|---|---|---|---|
| 0 | 0%, 0%, 0% | 4 to 8 | 51, 49, 50 | 511 to 535 |
| 48 MiB | 100%, 99%, 100% | 11 or 12 | 56, 56, 60 | 405 to 408 |

So it costs about 14% more CPU time here. The smaller files come from sealing's compression, which runs above 512 MiB get anyway. Two cases still repeat more: a partition that was cleaned
because a third of it was replaced, since copies clean at different positions; and one that a fast load has closed but not yet sealed. `TestLargeShard` waits for those merges before it starts.

## Parts

| Option | Verdict |
|---|---|
| Buffer parts of 32 MiB | Eight at once are a quarter of the default memory budget. Not built |
| S3 multipart uploads | A crash leaves uploads that no listing shows, and a directory has no equivalent. Not built |
| A checksum in a trailer, which the library offers | Servers that worked so far may not accept that encoding. Not built |
| Read each part twice, for its checksums and for the body | Chosen. A file in transit needs about 2 MiB |

The first version had a bug that lost data. Its two concurrent reads of the record stream both sorted the write buffers in place, and about one shard in 100 was `SUCCESS` and unrestorable. The test of 20,000 shards
found it. The buffers are now sorted once, and an upload fails before its last bytes if the two reads differ.

The library's retries end within seconds, and skip a 409, a truncated body and a streamed body. So it keeps three attempts, and one loop around it serves both kinds of store. A download continues with a `Range`.
A file's name has its table's hash and a random suffix. The hash alone would not do: a damaged table is detected only at its end, and its earlier parts would then be reused.

Four files per shard in transit made a crash of a 45 MB shard repeat more than 20% in some runs. Two still reach the rate limit.

A restore stages each table in the engine's directory, where it outlasts a restart, and renames them all at the end.

## Results

`TestLargeShard`: 4.9 million documents in 10.08 GB, three nodes, and SeaweedFS behind the proxy. **All data was in memory (tmpfs), so no disk was measured.** Everything shared one
32-core machine, on which other work kept the load average between 60 and 175. The rate limit was the default, 134 MB/s. The snapshot's killed primary stayed down; the restore's was restarted.

| Two runs | Seconds | MB/s per node | Requests | Failed | Bytes sent twice |
|---|---|---|---|---|---|
| Snapshot | 100, 89 | 101, 113 | 1,731, 1,648 | 0 | 0 |
| Snapshot with all faults | 228, 212 | | 1,311, 1,257 | 65, 63 | 5.4%, 5.3% |
| Restore of three copies | 88, 82 | 115, 124 | 1,041, 1,044 | 0 | 0 |
| Restore with all faults | 232, 210 | | 1,108, 1,121 | 55, 56 | 0.8%, 1.5% |

**A smaller shard misses the 20%.** One run with 2 GB repeated 25% of the snapshot. An upload resumes by whole tables, which have up to 256 MiB, and two are in transit. So a crash costs up to
0.5 GB and the open partition, whatever the shard's size. The effect of transfers on the clients' p99 was not measured again, because the machine was too busy.

The snapshot's requests include about 900 to 1,400 polls of the coordinator and the test. Afterwards every document was compared with its source, and the copies with each other.

**Profile** of the uploading node: 0.31 cores. System calls take 52%, scheduling 16%, copying 9%, and both checksums 10%. At that cost one core would carry about 350 MB/s. Without a rate limit, the 2 GB run
reached 172 MB/s up and 130 MB/s per node down, with two requests per shard through the proxy.

**40 TB on 150 nodes**, by extrapolation. A GB is 34 parts, so a first snapshot is 1.4 million PUTs instead of 38 million, plus about six requests per shard. A restore of three copies is 4.1 million GETs.
At 101 MB/s per node the snapshot takes 44 minutes, and at 115 MB/s the restore takes 1.9 hours. The repository must deliver 15 to 17 GB/s. Each later snapshot reads back 1.25 TB, in about 80 s.

## One download or three

One download needs no code: restore without replicas, and then add them.

| | Every copy downloads | One download, then two rebuilds |
|---|---|---|
| One 10 GB shard, until it has three copies | 88 s, 82 s | 307 s, 295 s |
| A node is killed halfway | The others continue, and about 1% is repeated | Half of the shard is downloaded again, unless that node returns |
| 40 TB, if the repository delivers 17 GB/s | 1.9 h, 4.1 million GETs | 0.6 h + 1.4 h, 1.4 million GETs, and 80 TB between racks |
| 40 TB at 5 GB/s | 6.7 h | 2.2 h + 1.4 h |

The last two rows are estimates. Three downloads stay the default, because they are faster for few shards and no shard serves from a single copy. For a large restore from a repository that delivers less than
about 16 GB/s, one download is faster, and the manual says how to get it.

## Vouching for reused files

Each file counts the snapshots since it was last read, which needs no clock. A snapshot reads back the highest counts: 1/32 of a shard, and at least 64 MiB, so small shards are checked completely. After one bad file it reads them all.
A failed read leaves an empty `.bad` object, and a listing shows archived parts for free. A flipped bit in a large shard can still go unnoticed for about 32 snapshots.
Earlier snapshots find the replacement by the hash in its name.

## Deletion and cleanup

The deletion marker is now empty, which is enough for a full disk. A quota, or a lack of inodes, refuses even that. Treating a snapshot without any record as deleted was rejected, because a moved `snapshots/` directory would then
let a cleanup remove all data. Instead, a result without a start record and without metadata implies the marker. `4e7be89` sees such a snapshot as corrupt, and refuses to clean up.

A cleanup records its position after every 16 shards. The first version wrote no position after the last batch, so it repeated that batch for ever if a deletion had arrived meanwhile.

## Tests

`SYNCSET_TEST_EXECUTABLE` ran those in `tests/backup` against `4e7be89`. No test ran against AWS: encryption, storage classes, archives and roles were checked against mocks on loopback.

| Fault | Test | On `4e7be89` |
|---|---|---|
| A flipped or archived part | `TestSnapshotReplacesAFlippedPart`, `TestSnapshotReplacesAnArchivedPart` | Fail |
| One request in 20 fails | `TestOneRequestIn20Fails`, `TestTransfersResumeAfterFaults` | Fail; the second without its flag for partitions |
| SlowDown; a missing directory | `TestSnapshotOutlastsSlowDown`, `TestSnapshotOutlastsAMissingDirectory` | Fail |
| A full repository | `TestDeletionFromAFullDirectory`, `TestDeletionFromAFullBucket` | Fail |
| Abandoned parts | `TestCleanupRemovesAbandonedParts` | Fails |
| A cleanup that never ends | `repository`: `TestInterruptedCleanupsContinueEachOther` | Not run: it needs the new store interface. It fails when a cleanup ignores the recorded position |
| SIGTERM with a hung repository | `TestNodeStopsWhileTheRepositoryHangs` | Fails |
| Session tokens, rotation, encryption, storage class, private CA | `TestS3WithPrivateCAEncryptionStorageClassAndRotatedKey` | Fails: unknown flag |
| Instance roles | `repository`: `TestInstanceRoleIsUsedOnlyOnRequestAndRenewed` | Not run |
| Versioned buckets | `TestVersionedBucket` | Passes: only the documentation was missing |
| Both releases in one repository | `tests/upgrade`: `TestReleasesShareARepository` | Runs both |
