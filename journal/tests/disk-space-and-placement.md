# Test of the disk allocator and of placement by load

A model-run test of [the allocator](../disk-space.md), [placement by load](../placement-by-load.md) and the handoffs that let replicas send rebuilds.

## Finds

Each has a test that failed without its fix.

| Find | Before | Fix |
|---|---|---|
| A new leader knew no load, and balanced by number | In the model, the busiest node went from 1.25 to 2.26 times the mean. It took 54 handoffs to return, and with busy writes 111 handoffs and 3 moves | Each disk report repeats the latest load, a shard's first rates count fully, and primaries wait for those reports |
| The build of an index that did not fit filled the disk to the watermark, at every retry | 9 measurements below the watermark in 2 s, where a node refuses writes and deletes its staged tables | Builds have the lowest priority, and wait for more space than the failed attempt wrote |
| A build took the space of an incoming copy | The build finished in it | The same |
| An entry's postings were not removed below the watermark | They stayed | The removal has a merge's priority |
| A copy was refused for the bytes that a merge had written, and a refusal deletes its staged tables | Room for 50 of 850 bytes | Admission divides the space as the later checks do |
| A merge was admitted into the bytes that another had written, which revoked either | 11 bytes fit into 10 | The same |
| A copy was revoked near its end while a finished merge's inputs awaited their deletion | Revoked with 20 of 850 bytes to go | Those files count as free for a running copy |
| A returning copy hashed its tables outside the limit that follows the latency of writes | No limit | They count toward it, and still not toward the transfer rate |

**Wrong guess.** Primaries first waited for the disk reports of every node under every leader. The model of the failover sends none, and a returning rack then regained its primaries 3 s late. Only a leader that inherits shards waits.

**Fixed later:** [a rebuild fills the rest of a zone, which stops writes](../bugs/rebuild-fills-the-rest-of-a-zone.md). A build that waits for space shows in `status` as 0% done, and only the log has the reason.

## On real processes

The machine had a load average of 90 to 300, so no run says anything about latency.

| Run | Result |
|---|---|
| An index that does not fit, on 20 MiB of free space, beside writes | Before, 8 of 812 writes were refused and the watermark was crossed 14 times. After, none of 880 |
| One of three nodes gets all reads, and the leader is then killed | It handed off 4 or 5 of its 8 busy primaries, and nothing moved afterwards. The earlier code passed too, probably because idle primaries had evened out the numbers. So only the model shows the first find |
| A lost node's rebuild on 12 nodes, with handoffs for copies from 1 MiB on, and then a second fault: the old or the new sender is killed or paused, or the leader or the targets' rack is killed | 13 runs, 12 with a fault, became green and lost nothing. In 8, the fault followed an observed handoff. No fault of the old sender by a kill followed one, and none was aimed at a handoff in progress |
| A rebuild beside overwrites, on disks of 200 MiB | 4 runs became green, one with two revoked merges and no revoked copy. In 3 with more data, the target filled, which is the open bug |
| Six controllers, a zone down for ten minutes, then a restart of each survivor with 3 s of downtime, at 200 requests/s | 3 runs lost nothing, and added no copy during the ten minutes. Each shard had two copies again after each restart. 2 of 530,000 operations had a timeout on a surviving node, and were retried |
| `benchmarks/scale-failures.sh` at 1,000 requests/s, with 1,500 connections | Each of the three failures passed three times, twice with the default timeouts. `rack-silent`, `leader-partition` and `resync-ahead` passed once. One more run ended because another program took a stopped node's port |

After the rack's return, the primaries were balanced in 2 s with failure timeouts of 5 s. With the default it took 17 s, and 111 s once late nodes shed primaries. These are single runs, and the cause was not examined.

The simulator passed 5,000 seeds before the fixes and 5,000 after. All 195 mutations were caught before the fixes. Its nodes send no disk report, so it reaches neither the placement by load nor the handoffs to senders.

## Second reading

| Test | Verdict |
|---|---|
| `TestFlushReserveFollowsTheWriteBuffers`, `TestCopiesShareTheAvailableSpace`, the resume tests | As strict |
| `TestStartupReserveGrowsBelowTheWatermark` | Weaker: it no longer resized a file. Restored |
| `TestStartupReserveIsFreedBeforeStorageOpens` | Weaker: it accepted a removal at any time of the start. It now fails the start at the first access to the storage |
| `FuzzDecodeInventory` | Weaker: inputs were cut to 256 bytes instead of a frame. Restored |
| `TestStartsWithBuffersThatDoNotFitKeepTheReserve`, `TestExpiryFreesAFullDiskWithSmallOutdatedCopies` | As strict as their scripts. Both fail with the binary of `f492208a`. They need root |
