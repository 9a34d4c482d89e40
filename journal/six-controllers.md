# Six controllers in three zones

**Problem.** With five controllers in three zones, the loss of a zone can leave three. If one of those restarts, it needs three others to confirm its disk, and finds two.
There is no leader until the zone returns. In a model-run test, a node's restart then failed 292 of 600 writes, and nothing had warned of it.

| Option | Result |
|---|---|
| Five controllers, and `override-recovery` | It needs an operator during an outage, and gives up the protection against an old disk |
| Demote dead voters automatically | Less available after a second failure |
| **Six controllers, two per zone** | Chosen. The majority is four and *k* is three, so the four survivors suffice for both. The protocol is unchanged |

While one of the four survivors is down there is no majority, as with five. The difference is that it ends by itself.

**The check.** Controllers report `--rack` in their status only. Storing it in the Raft configuration would cover controllers that are down, but those do not count toward any majority.
A layout that merely has too few controllers is a warning, and not a problem. Otherwise every existing cluster of three or five would stop printing "No problems.", for which rolling restarts wait.
`syncset dev` keeps its default of five, on which outside tools rely.

**Test.** `TestSixControllersSurviveAZoneLossAndARollingRestart` kills the leader's zone under load, then kills and starts each of the eight survivors, and returns the zone.
In one run on a busy machine, none of 6,255 operations was lost or abandoned, and the longest wait was 328 ms.
