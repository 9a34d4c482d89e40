# A test of the fixes of the feed and the clients

A model-run test of the fixes of the feed, the example consumer, retried `_bulk` items, scrolls, `deploy/haproxy.cfg`, `changes`, `import` and `export`.

**Without a violation**, on real processes:

- Five runs of 100 s with kills, pauses, partitions and purges, two of them with expiry and two mixed with `99148f8`. They checked four feed readers, item order and slices.
- 35 rounds of the consumer with kills, restores, repairs and a mock search cluster.
- `import`, `export` and `changes` of 300,000 documents under faults, through an upgrade and its finalization.

**Found**, all caused by the fixes:

- [HAProxy deadlocked at its connection limit](../bugs/haproxy-deadlocks-at-maxconn.md), and [import stored one element of an array](../bugs/import-stores-array-element.md).
- A late scan's retried group got `[201, 503]`, and later a false `current version [0]`. Both were fixed independently, in `c5f4a74` and `eab56ce`.
- Open: of 6,400 simultaneous requests, HAProxy's local connection gave 503 to 47 with four threads, and to 1,958 with one. 4,000 passed, so the likely cause is `somaxconn` (4,096).

**Changed tests.** The rewind, audit, load balancer, elasticdump and upgrade tests are as strict or stricter. The moved mutation is detected. The audit still accepts the feed's
413 after a finalization from version 2. The simulator accepted a conflict without a version from any attempt, and now does so only after a retry.
Seven new feed and scroll tests passed 4 to 40 repetitions on a busy machine.

**Leads.** With 200 of 600 shards unreachable during a first pass, changes of the others took up to 16 s. 3,000 shards were not tested.
