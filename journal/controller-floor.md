# A floor for controllers

**Problem.** A restarted controller learns from *k* peers what it may have forgotten. With [two old disks](bugs/two-old-controller-disks-lose-entry.md), all *k* can lack a committed entry.
The nodes had seen that entry, but could only raise an alarm after it was overwritten. [The protocol](../docs/protocol.md#the-floor) has the rule that now uses their knowledge.

## How a floor names its Raft group

`recover-cluster` keeps the cluster id and starts again at term 1, so a floor from before it would block the new group forever.

| Option | Result |
|---|---|
| A random group id from `init` and `recover-cluster` | The first plan, and not built. An upgraded cluster has none. If a leader commits one later, the disks from before that commit lack it, and those are the old disks that the floor is for. A leader of 0.4.0 would also initialize an added controller without it |
| The id 0 for every upgraded cluster | It is right only if no floor exists before `finalize-upgrade`, and a recovery at version 4 still makes two groups with the id 0 |
| **The ids of the current and former voters** | Chosen. They are random already, and every disk of every release has its own. It needs no new stored field and no cluster version. A session sends them once, and again when they change |

Former voters are included because an image can be older than the replacement of every controller. One case can confuse two groups: a founder that an interrupted `init` never reached
is later used by `recover-cluster` without being emptied. The new group then waits if a node's floor is higher, and `override-recovery` releases it.

## The override

Ignoring the floor "until the next commit" is not enough. Old disks at term 5 would commit in term 6, and a node's floor of term 9 would stop them again.
So every controller raises its term to the floor's. The first leader after an override is then above the floor, and the lost floor never needs to be deleted from any node.

## A leader that was elected before the report

If its log is below the floor, it steps down before that node can open a session. We considered letting a leader continue once it has served nodes. But its followers hold the floor too,
so the outage would only move to the next election, and the forked history would grow meanwhile. The cost is that one returning node can stop the elections of a history that has already forked.

If the new leader's term is already above the floor's, positions cannot show the loss, and the nodes' alarm remains the only protection. Waiting for a node before each election was rejected,
because a cluster must be able to start without its nodes.

## Results

| Check | Without the floor | With it |
|---|---|---|
| The reproduction with two old disks, on real processes | The change is lost in 4 of 4 runs | The controllers wait, and the change is kept (one run) |
| Simulator, 1,000 seeds with 1,637 rollbacks of several controllers | The 24th seed overwrites a commit | No violation |

The simulator assumes the floor's precondition: it injects that fault only when a node knows the last entry, and delivers that node's report at the controller's start.
It also catches a comparison of terms alone, and a floor that an older report lowers.

**A wrong guess.** The floor first preceded the list of voters in a session. A node then saved a floor without voters, which `TestRestartedNodeReportsVotersToOldDiskOfSoleVoter` caught. Both now precede the deltas.

**A gap in the simulator.** About one in 1,000 seeds with this fault did not converge. Several old disks can forget a generation, so a late message can make a controller recover a second time.
The server polls for that, but the simulator had stopped its ticks after the first recovery. It now resumes them.

## A test that depended on the floor by chance

`TestUnsavedTermOfAnotherHistoryIsDetected` failed once on a busy machine. Its first history had needed a second election, and the node that was meant to have saved nothing of that history had saved its floor.
That floor then stopped the forked leader, as designed. With a forced second election the test failed in the same way, and it passed once the node's hung writes also covered the floor's file. Its assertions are unchanged.
