# A survivor that was cut off from all nodes kept its role (open)

**Found by** [a model-run test of log copies](test-of-log-copies.md). A shard had its primary and a log copy. The primary then reached only the controllers, and both base copies returned.
The shard refused writes until the partition ended, 15 s later. Nothing was lost.

**Evidence.** Real processes showed it in one of two such rounds under load. In the other round the shard recovered, but the status stayed red for an unknown reason.
Five runs with a single shard did not show it. The script therefore uses the simulator, where it shows every time. That both have one cause is not proven.

**Suspected causes.** In both, the primary had a failed log copy and a second one that was never verified. A verdict needs removal requests for two healthy nodes, and the primary asks for none of a copy that starts as failed.
Also, if the primary answers the seal with the highest position, no base copy fetches from the log copy.

**Workaround.** Stop the primary's node. A base copy then continues from the log copy.
