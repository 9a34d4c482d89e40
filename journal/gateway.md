# Gateways

A default `opensearch-go` client waits for as long as its node is silent, and a client's own retry can apply a write twice. A
gateway moves the forwarder to the application's host. There can be hundreds, they restart with every deployment, and their hosts
are less trusted than the nodes'.

## No record in the cluster state

| Option | Verdict |
|---|---|
| A `Node` record with a gateway flag | Not built. Every loop over nodes (placement, witnesses, relays, health, recovery) would need an exception, and dead records a cleanup |
| A random id with the top bit set, and only a session at the leader | Built |

The forwarder needs only a unique origin, so a registration raises `last_incarnation` and stores nothing. The id's bit lets a
receiver restrict a sender without any lookup, also behind a relay, and the TLS handshake ties the certificate to that bit. Nodes
never dial a gateway, and answer along the path that its last frame took.

With 300 real idle gateways the leader used 14.6% of a core, and with one 4.9% (one run of 10 s, on a busy machine). The state's version was 28 after all starts. An idle gateway
used 0.3% of a core and 36 MiB. What remains on a node for each past gateway process is one entry of `latestAttempts`, which fences its late attempts.

Restarts did matter in one place. A copy remembers at most 4,096 origins, and dropped the lowest ones, which are those of the
longest-running processes. After that many gateway starts, their retries would have ended as "unknown". It now drops the least recently active.

## A handoff that only gateways know

An earlier prototype had five P5 violations in 1.7 million seeds. Only gateways had the state with a planned handoff when the
controller majority was lost. A write was then in doubt in the reserved term, which no node knew, and could not return to the old primary.

| Option | Why not |
|---|---|
| Nodes fetch the state from a gateway | A forged state makes nodes delete copies, so the gateway's certificate would be a node's |
| The leader sends a state to gateways after nodes have it | It adds a round trip to every failover. A gateway can also fetch the state from a node that then fails |
| The successor's refusal fences the attempt | A call's term could then go backward, and a silent successor fences nothing |
| The gateway uses a reserved term only after the successor has answered a read in it | Built. It changes no message, and costs one round trip per handoff |

These were compared by reasoning only. A second rule was needed: a node without a session that hears of a newer version from a
gateway asks other nodes for it. Otherwise an old primary that has stepped down and a successor that knows nothing never meet.
Each rule has a scenario and a mutation.

The first bias of the simulator reached "handoff known only to gateways" in 6 of 4,000 seeds. Cutting the controllers' links at the commit itself reaches it in 10%.

| Seeds, all with gateways | With that schedule | P5 violations | Other failures |
|---|---|---|---|
| 200,000 from 3,000,000, before the second opinion below | 20,461 | 0 | 3034752 |
| 100,000 from 6,000,000, commit `6bfd82b` | 10,203 | 0 | 6206838 |

Both failures were in the checker, and both seeds pass on their own commits with only the checker corrected. In the first, `recover-cluster` started from a state before
a raise of `min_in_sync_copies`, and a gateway's request outlasted the recovery. In the second, a feed consumer was compared with the old primary of a handoff, which had not applied the successor's last entries.

## One client, one observer

The detector needs observers in two locations. A JavaScript client with 64 workers waited 162 ms through a silent rack, but with one worker 554 ms
(single runs, busy machine): only one process was waiting for the rack. Accepting a lone observer would have weakened the verdict. Instead the
leader asks three replication peers of the suspect to ping it. One worker then waits 172 to 175 ms on an idle machine.

## Measurements

[Benchmarks](benchmarks-before-0.5.0.md#gateways) has the tables. One of three rack crashes took 128 ms against a limit of 100, and the others 61 and 63. That run's
timeline was not kept, so the cause is unknown. Repeats on a machine with a load average above 100 showed nothing usable.

The rack crash was then repeated on the idle machine, alternating the two commits:

| Longest wait, ms | Runs |
|---|---|
| 787f52e again | 74, **179**, 98 |
| 48c2397 | 80, 69, 90 |
| The same with `--max-batch-interval=0` on the gateways | 89, 77, 94 |
| The same with six gateways | 77, 92, 70 |

All nine runs of the later commit meet the limit, but no change was aimed at the outliers, so they may remain. By the controllers' logs, the nodes are recorded as down 30 to 41 ms after the kill, with all 300 promotions in
that entry or the next, and all nodes have applied the change 49 to 58 ms after it was committed. That is 80 to 100 ms before the last node knows, which is the floor for a request at that node and leaves no slack. The run with 179 ms had the
same figures there (40 and 52 ms), so its delay came after the distribution. It is still unexplained.

On loopback a gateway is an extra hop: 0.25 ms over a client that routes by itself at 2,000 requests/s, and 0.8 to 1.3 ms at 20,000 through one gateway.
Direct clients with the documented settings waited 1.02 s in the test, which is one timeout (one run).

`chaos --gateways 3` passed runs of 124 s and 152 s, and `--gateways 1` three of about 23 s with the race detector. A run of 300 s failed the check of the change feed's
load, which uses no gateway. The likely cause is a create that its client had abandoned at a paused node, and that ran after the document's deletion. That load now uses external versions.
