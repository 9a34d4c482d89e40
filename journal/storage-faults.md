# Storage and rebuild faults

`c95852f` could destroy intact data while recovering, and some rebuilds never ended. This file lists each fault with its test, the
decisions behind the fixes, and every place that deletes or replaces a copy.

## Faults and tests

"Source" means that the test, or a variant without the new calls, was compiled against `c95852f` and failed there. "Binary" means that it ran
the released executable. Tests are in `internal/PACKAGE`, or in `tests/faults`.

| Fault | Test | On `c95852f` |
|---|---|---|
| A read error damages a copy for good | `engine`: `TestReadErrorDoesNotDamageCopy`; `faults`: `TestShardReturnsAfterReadErrorsOnAllCopies` | Source: "copy is damaged". Binary: still unavailable 90 s after the errors ended |
| An empty primary needs no flag, and the old files are deleted | `faults`: `TestDamagedLastCopiesAreKeptAndSalvaged` | Binary: the test fails at the scrub. A variant with read errors: 5,000 documents became 0 without a flag, and all six tables were deleted |
| An unknown format marker quarantines the database | `engine`: `TestUnknownFormatMarkerRefusesOpenAndChangesNothing` | Source: `Open` writes to the directory |
| `log/` is missing | `wal`: `TestMissingLogRefusesOpen` | Source: `Open` succeeds |
| A block with an acknowledged write is rewritten, in recovery too | `wal`: `TestNoWriteTouchesBlockOfSyncedEntry` | Source: fails at the second batch |
| One bad block in each copy, and nothing scrubs | `faults`: `TestScrubRepairsABadBlockThatNoRequestReads`; `tools/salvage`: `TestCopiesWithDifferentBadBlocksGiveTheWholeShard` | Binary: not repaired in 90 s; it has no `salvage` |
| The log trusts pages after a failed fsync | `wal`: `TestEntriesRecoveredAfterFailedSyncAreDurable` | Source: 3 of 6 recovered entries vanish |
| `retainExtent` leaves a gap | `wal`: `TestRepeatedEntriesBeforeGapCountAsTrimmed` | Source: every new copy is offered the log up to the gap. The gap is constructed directly; the 4,500-shard steps were not run |
| The source's disk hangs during a snapshot | `faults`: `TestWritesResumeWhenTheSourceDiskHangsDuringASnapshot`; `recovery`: `TestHungDiskEndsTheTransfer`, `TestNewerTermEndsTheInstallation` | Binary: 503 for 90 s |
| A snapshot outlasts four times the log retention | `wal`: `TestRetentionBySizeAndPin` | Source: the pinned entries are trimmed |
| The log fills the disk, and the error says "overloaded" | `faults`: `TestFullDiskIsNamedAndItsLogIsTrimmed`; `wal`: `TestLackOfSpaceOverridesRetentionAndPins` | Binary: the test fails. On 300 MiB volumes, 429 remained after each of two deletions, with 182 MiB of log; now 200 |
| A copy is rebuilt where it does not fit | `core/placement`: `space_test.go`; `recovery`: `TestCopyThatDoesNotFitIsRefusedBeforeItsTransfer` | Binary, 96 MB onto a 100 MiB volume: 62 of 71 writes to another index got 429; now 0 of 193, and `status` names the cause |

Further faults of the same kinds:

| Fault | Test | On `c95852f` |
|---|---|---|
| One flipped bit in `OPTIONS` quarantines every copy | `engine`: `TestBitFlipInOptionsDamagesNoCopy` | Source |
| A read error during the start damages a copy | `engine`: `TestReadErrorDuringOpenDamagesNoCopy` | Source |
| A start on a full disk spins silently in `pebble.Open`, even after space is freed | `engine`: `TestOpenOnFullDiskReturnsAndDamagesNoCopy`; `node`: `TestStartupReserveIsFreedBeforeStorageOpens` | Binary: the node stayed down; now three starts in a row succeed |
| A corrupt flushed log record causes the same endless rebuild as the gap | `wal`: `TestEntriesBeforeCorruptEntryCountAsTrimmed` | Source |
| Log recovery discards the readable entries after a corrupt one | `wal`: `TestReadableEntriesOfDamagedCopyAreKeptUntilItIsDropped` | Source |
| A primary whose reads hang keeps its role, because its writes never reach an fsync | `faults`: `TestPrimaryWhoseReadsHangIsReplaced` | Binary: writes still fail after 90 s |
| `engine/` is missing, and copies return empty under their ids | `node`: `TestRegisteredNodeNeedsItsEngineAndLog` | Read only |
| The only intact copy is deleted, because damaged members count as replicas | Scenario `unlisted_copy_outlives_damaged_members` | Read only |
| The large log batches of a catch-up count as a slow disk | `node`: `TestSlowDiskVerdict` | Seen by an earlier prototype; not reproduced here |
| A member that was never verified confirms a restarted primary's log | `core/cluster`: `TestMemberThatWasNeverVerifiedConfirmsNoLog` | Found by the simulator: a cluster recovery, then one old disk |
| Write buffers outgrow a small disk, so that the log cannot be trimmed | None; they are now flushed at a quarter of the free space | Seen on the 300 MiB volumes |

The earlier prototype also saw an idle shard stay yellow. No cause was found here, other than the start on a full disk.

Two 150 s runs of `chaos` with disk faults, kills and a scrub every 2 s passed: 176 faults and 94,273 acknowledged writes. The simulator's new
fault, read errors that end, validated about 1,950 copies in 12,000 seeds. Two of those seeds exposed an unrelated crash of the forwarder, since fixed.

## Decisions

**Read errors.** A failed system call says nothing about the bytes, so it only fails the request. But a bad sector must still lead to a
rebuild. Validating the whole copy first would take minutes for 13 GB, so errors that recur for 5 s count as damage, and damage is reversible.
The price is up to 5 s of failed reads on a primary that `c95852f` replaced at once. A read error at the start ends the process.

**Restoration.** A damaged copy keeps its write buffers and its log tail. While it is a member, no write is acknowledged without it, so clearing
the flag is safe. The first idea was to let a restored primary continue. Its rounds would restart within the same term, and a late reply could
confirm a read, so the restoration ends the term's ownership instead. Copies with a damaged log or a lost manifest are never restored.

**Padding.** Each batch ends at a block boundary, through a drop record for copy 0. The released reader recovered all 2,667 entries of 300 padded
batches, with and without index files. Three alternating runs of 3,000 synced batches, on a loaded machine:

| Entries per batch | Log bytes per batch, old and new | CPU per batch in us, old | New |
|---|---|---|---|
| 1 | 364, 4,100 | 175, 157, 165 | 199, 201, 189 |
| 8 | 2,930, 4,100 | 208, 214, 201 | 215, 226, 237 |
| 64 | 25,144, 26,546 | 388, 429, 366 | 397, 388, 393 |

The writes to the device have the same size as before. The extra CPU is probably the zero-filling of more segments, which ends when they are recycled.

**Closing the newest segment.** An end record in place shares a block with acknowledged writes if the released writer wrote the segment. Dropping the
page cache with `fadvise` is only a hint. Leaving the segment open and relying on its index file would turn one bad index file into damage to every
copy. So recovery writes a closed copy of the segment and renames it, which also rewrites any page that a failed fsync left only in memory.
`Open` took 35 to 58 ms, against 13 to 44. Pebble writes a new manifest at each start, which covers the engine.

**Gaps.** Tracking what `retainExtent` leaves behind would fix one cause. Remembering the highest entry that a read has missed fixes all of
them, corruption and read errors included, and costs one wasted replay.

**Pins.** Any multiple of the retention is too small for some copy, and the rebuild then repeats forever. The only real bound is the disk, so the log
and new copies stop half a watermark before writes are refused.

**Space.** Nodes report free space and copy sizes once a second. A new copy needs its size and a quarter. A check at installation alone is not enough,
because a young shard is rebuilt by log replay. A new leader places without sizes for up to a second, and then drops a copy that does not fit.

**Salvage** reads table blocks and log records directly, since a damaged copy may have no manifest. It merges any number of directories by position.
It cannot know what a bad block held, so an older version or a deleted document can reappear.

**Scrub.** At 4 MiB/s, with a pause of three times each pass, 800 GB are checked every nine days (calculated). It reads through the page cache, so a
cached block is checked on disk only after its eviction.

## Every place that deletes, quarantines or empties a copy

| Place | Why it is safe |
|---|---|
| `Host.dropObsoleteCopies`, the only caller of `DropCopy` | The shard is deleted, or has its target of members that are neither failed nor damaged. Copies that the state has not issued, or that predate an accepted data loss, stay |
| `Host.createAssignedCopies` creates an empty copy under a listed id | The id is new, or the disk is old and the member unverified. A lost `engine/` or `log/` refuses to start |
| `shardCopy.truncateAfter` | Only entries that conflict with a newer primary's, never committed ones |
| `InstallSnapshot` | Only into a copy without entries |
| `rebuildCopy`, `placeCopies`, `retainMembers` | They allocate ids and unlist copies, but delete nothing. `in_sync` keeps its minimum |
| `acceptDataLoss`, `recoverShard` | On the operator's flag. An empty primary needs a second one, and older copies are kept. Before `finalize-upgrade` they are not, and the refusal says so |
| `discardKeptCopies`, index deletion, expiry | The operator asks for it |
| `Store.quarantineFiles` | Only for corrupt metadata of the database. It moves files, which go once no copy is damaged |
| `exciseUnlistedCopies`, `reconcileFiles` | They finish a drop or discard an uncommitted table, by a checksummed catalog or manifest. Without an intact catalog the node refuses to start; a copy without its manifest keeps all files |
| Merges and compactions | They delete inputs after the output is committed, and stop at a bad checksum |
| `removeOptionsFiles`, `staging/`, `startup-reserve` | They hold no committed data |
| `trimOldestSegment` | Every entry is flushed, dropped or repeated in a synced record |
| `closeNewestSegment`, `removeEmptySegments` | They cut only at a defect in the last batch. Corruption of that batch looks like a slightly old disk, and the member is unverified |
| `removeObsoleteFiles`, damage records | The damage is durable first, and the readable records are saved until the copy is dropped |

## Every place that issues an id

| Id | Why it is never reissued |
|---|---|
| Shard, copy, term, incarnation, version | Only the counters of `cluster.Apply` issue them. `reset-controllers` and `recover-cluster` move all past a recorded gap, and a node that sees an older state exits without touching data |
| Node | Random, and created only in a directory without `engine/` and `log/` |
| Table number, segment generation | Above all that exist in the directory; a generation also has 32 random bits |

## Left open

- The loss of only the newest log segments, or of a whole last batch, is not detected. It counts as one old disk.
- A stale unlisted copy can take the space that its own replacement on that node needs. `status` then reports the lack of space.
- A damaged copy keeps its write buffers outside the engine's budget until it is dropped or restored.
