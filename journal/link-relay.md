# One bad link

## Problem

If two healthy nodes cannot reach each other, neither is at fault and the control plane sees nothing. Removing the replica
fixes replication, but a forwarder that cannot reach a primary fails 1/150 of its requests for as long as the link is down.

## Options

1. Move the primary. It needs a report from forwarders, and any other node may have the same problem with the new primary. Not built.
2. Forward through one of the shard's replicas. It needs a second kind of attempt in the protocol. Not built.
3. **Chosen: relay frames below the state machines.** After 100 ms of silence a peer that owes a reply is pinged, and after
   300 ms its frames go through a third node. The protocol already tolerates loss and reordering, and replication benefits too.

## Bugs

- After a pause, two nodes stayed relayed for good: each end's pong cleared its relay, and the other end's next relayed frame
  set it again. When the relay node was later paused, replies were lost and requests waited for the 1 s attempt timeout (about
  one run in three of the pause test showed 1,010 to 1,060 ms, on a shard without a copy on the paused node). Now a pong is echoed, so both
  ends switch together, and a change of the incoming path retries the requests in flight.
- Statistics queries first used one new TLS connection each. On separate machines, six load generators asking one node for all 150
  reports started 900 handshakes; the node stalled for over a second and lost replicas. Queries now use the data connections. With
  sixty generators the same node was still overloaded by 9,000 reports, so concurrent requests also share one query per node.
- A node that only replies never notices that its relay has failed, and it ignored the peer's change to another one. This was found by reading the code after two requests timed out at 1,000 nodes
  (`full-scale.md`). Replies now follow the peer's latest relay. A unit test shows the fault; that it caused those timeouts is an inference.
