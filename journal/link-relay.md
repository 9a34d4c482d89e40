# One bad link

## Problem

If two healthy nodes cannot reach each other, neither is at fault and the control plane sees nothing. Removing the replica
fixes replication, but a forwarder that cannot reach a primary fails 1/150 of its requests for as long as the link is down.

## Options

1. Move the primary. It needs a report from forwarders, and any other node may have the same problem with the new primary. Not built.
2. Forward through one of the shard's replicas. It needs a second kind of attempt in the protocol. Not built.
3. **Chosen: relay frames below the state machines.** A silent peer's frames go through a third node. The protocol already tolerates loss and reordering, and replication benefits too.

## Bugs

- After a pause, two nodes stayed relayed for good: each end's pong cleared its relay, and the other end's next relayed frame
  set it again. When the relay node was later paused, replies were lost and requests waited for the 1 s attempt timeout (about
  one run in three of the pause test showed 1,010 to 1,060 ms, on a shard without a copy on the paused node). Now a pong is echoed, so both
  ends switch together, and a change of the incoming path retries the requests in flight.
- Statistics queries first used one new TLS connection each. On separate machines, six load generators asking one node for all 150
  reports started 900 handshakes; the node stalled for over a second and lost replicas. Queries now use the data connections. With
  sixty generators the same node was still overloaded by 9,000 reports, so concurrent requests also share one query per node.
- A node that only replies never notices that its relay has failed, and it ignored the peer's change to another one. This was found by reading the code after two requests timed out at 1,000 nodes
  (`full-scale.md`). Replies now follow the peer's latest relay. I guessed that this had caused the timeouts. The next section has a better explanation.

## Choosing the relay by probes

The first design pinged after 100 ms of silence and took an arbitrary relay after 300 ms. It was only ever tested with one pair of nodes cut in both
directions. At 1,000 nodes, requests waited about 650 ms and 4.3 s (`full-scale.md`). Both figures appeared at once in a local test with other kinds of bad link.

The test has 40 nodes in ten network namespaces, each a rack, with TLS and 1,200 requests/s. For 8 s, packets between two namespaces are dropped. The table has the longest wait
in ms, for alternating runs on shared cores. The new design's first run began with an unrelated 1.4 s stall before any fault, probably from other jobs on those cores.

| Dropped packets | Arbitrary relay, `9bfc4e0` | Cause | Probed relay, `882af62` |
|---|---|---|---|
| All | 657, 642, 670 | The relay was behind the same bad link, which cost another 300 ms | 545, 434, 348, 399 |
| One direction | 738, 660, 629 | The peer's own requests counted as an answer | 328, 317, 332, 323 |
| Half | 2,042, 2,542, 2,036 | One pong restored the direct path | 485, 449, 413, 516 |
| Over 200 bytes, after a reset | 4,612, 4,705, 4,602 | A stuck TLS handshake looked like a queued one, which prevents relaying for 4 s | 314, 280, 325, 317 |
| Replicas removed, all four | 28, 33, 25 | | 4, 5, 1, 5, all at the reset |

The causes are from reading the code; the four changes were measured only together. Now:

- After 200 ms, probes travel through two relays to the peer and back. One is in a third rack if possible. Data follows only a probe that returned.
- Only replies end a silence.
- The direct path is restored after eight consecutive timely pongs of a full packet.
- While a handshake is queued, probes use existing connections only.

A dead peer no longer has all its requests repeated through third nodes. The silent loss of a rack in the same runs took 581, 707 and 596 ms before, and 590, 602, 557 and 549 ms after.

The independent check then found that snapshots ignored the relay, so a copy that needed one never recovered. They now pass through the same third node.
Moving the primary or the target instead would have needed a new report to the control plane.
