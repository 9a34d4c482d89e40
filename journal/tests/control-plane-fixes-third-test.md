# Third test of the control plane's fixes

A model-run test of 30 minutes on real processes, with three cores of a busy machine.

## Finds

| Bug | Regression | State |
|---|---|---|
| [The salvage procedure brought deleted documents back](../bugs/salvage-beside-stale-copy.md) | Yes | Fixed |
| [A recovery of diverged histories left different logs in sync](../bugs/diverged-recovery-mixes-logs.md) | No | Fixed |
| [A node with an unsaved state joins a forked history](../bugs/unsaved-node-joins-fork.md) | No | Open, outside the fault model |

## Tried without a find

- **Automatic creation** with 0 to 2 replicas in 13 conditions: slow and hung disks, elections, a rack down, and a crash of every process. No write failed, and the longest wait was 3.5 s.
  With nodes of 99148f8, one index without replicas timed out beside a hung disk, as on 83201bd.
- **3,000 new shards** beside a node whose first save took 3 s. The creation took 3.3 s instead of 0.3 s, and a concurrent failover 0.23 s. Then 400 creations across an election all got 200.
- **Six outages** longer than `--rebuild-delay`, with crashes, an orderly stop and pauses. None started a rebuild.
- **Two checked histories** of 240 s and 200 s, with 183 faults. One changed releases, and one had a single replica. There was no violation.
- **24 scripts** of fixed bugs, and 3,000 seeds of the simulator, all after the two fixes.

## Changed tests (model-labelled)

| Test | Verdict |
|---|---|
| `TestNodeWithoutAStateLosesItsRoles` | As strict. It fails if `lacksState` is never set |
| The simulator's heartbeat | Right: it now reports the state version, as a node does. Only read |
| `TestAcceptDataLoss` | It keeps every assertion and adds later writes. The old members no longer return at once. Only read |
| `TestSaturationLosesNothing/burst` | No weaker, and passed three runs. Its recovery check proves little: the pause is 0.33 s, and any wait below 1 s counts as recovered |
| `TestBacklogThatNeverDrainsFailsTheScenario` | Seen to fail without its fix |

## Leads

- A controller that survives an outage, or starts from a snapshot, counts the time without a leader toward the rebuild delay. A node that was down before and returns late can then cause a needless rebuild. Not run with a late node.
- While a placement waits for a saved incarnation, balancing waits too. Only read.
- The refusal of a controller directory of version 1 was only read.
