# Messages that wait leave their frames

## Problem

Decoding copies nothing: keys and documents refer to the frame, which holds one iteration's messages for all shards. The budgets charge a message its own size.
So every place where a small message waits could hold a thousand times its charge: the tail of a stalled shard, the entries kept for a lagging copy, queued writes and unconfirmed reads.

## Options

| Option | Result |
|---|---|
| Copy every small entry as it enters a tail | A trial build stayed at 278 to 301 MiB. It costs two allocations and a copy per write and copy, on the request path, although nearly all entries are gone within milliseconds |
| Charge a frame while anything refers to it | Needs a reference count in every message. A stalled shard with 16 MiB of budget would then refuse after 50 writes |
| Keep no entries for a copy on a full disk | Fixes one of the two bugs |
| Copy what is still there after 20 to 40 ms | The first version. Saturating batches wait 33 ms, so many entries were copied: 20,300 to 21,100 writes per CPU-second, against 22,500 to 23,600 in 0.5.0 |
| The same after 50 to 100 ms | Chosen |

A stripe lists the copies that have received anything. Every 50 ms it copies what it had already seen in the pass before, so a node holds at most 100 ms of frames.
A healthy write pays one flag test, and a comparison of sequence numbers. Under overload each entry is copied once. A document of 1 MiB or more stays in its frame, of which it is at least half.

The key in a primary's map of the latest entries refers to the frame too, and Go replaces it only on an assignment. The routing values of inherited entries were kept for the whole term.

## Not covered

The results of a multi-get refer to their frames until its slowest shard has answered, which its `timeout` bounds.

## Ten minutes under load

Both scripts ran for 600 s with a budget of 512 MiB, at about 30 bulk requests per second, each with one large and one small document. With one full disk, the healthy nodes peaked at 281 MiB.
With a stalled shard and no controller majority, they peaked at 278 MiB.
