# A rebuild fills the rest of a zone, which stops writes (open)

**Found by** [a model-run test](../tests/disk-space-and-placement.md). It is older than the disk allocator. No data is lost, and reads continue.

**Trigger.** There are three zones, and one loses more nodes than its others have room for. With eight nodes that each have 5 TB on 7 TB, that takes three.

**Cause.** A repair may take all space above 1.5 watermarks, so the writes that follow soon fill its target. A full member leaves the in-sync set only if a node in a free zone can replace it, and none can.
Every shard with a copy there then refuses writes, although it has two copies on half-empty disks. Losing the whole zone refuses none.

**No fix was attempted.** Each option trades copies for availability:

| Option | Drawback |
|---|---|
| A repair of a shard that accepts writes fills no disk beyond 90% | Some shards keep two copies although a third fits, and growing data still fills the node |
| A full member leaves without a replacement if the other members have much room | All of the node's copies leave at once, are deleted as outdated, and are rebuilt there again. Only as many should leave as free a tenth of the disk |

**Test.** `tests/knownbugs/testdata/gaps/rebuild-fills-the-rest-of-a-zone/repro.py` is expected to fail. One node had 20 of 210 MiB free and the others 107 or more. With `--control`, no write was refused.
