# Test of the disk allocator and of placement by load

A model-run test of [the allocator](disk-space.md), [placement by load](placement-by-load.md) and the handoffs that let replicas send rebuilds.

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
