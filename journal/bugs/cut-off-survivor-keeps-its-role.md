# A survivor that was cut off from all nodes kept its role

**Found by** [a model-run test of log copies](../tests/log-copies.md). A shard had its primary and a log copy. The primary then reached only the controllers, and both base copies returned.
The shard refused writes until the partition ended, 15 s later. Nothing was lost.

**Cause.** The leader did find the primary isolated, contrary to the first guess, and sealed the shard. The primary answered with an entry that it could send to nobody. That answer was the highest,
so no base copy fetched from the log copy, and the leader voided the seal and tried again.

**Fix.** Once a verified log copy has answered, the leader leaves out any higher answer of a copy that it may not promote. The promotion is then the one that follows a crash of that primary.

**Test.** The scenario `log_copy_survivor_cut_off`, and a mutation that restores the old rule. Real processes showed the bug only once, and were not run again.
In another round of that test, the shard recovered while the status stayed red. That remains unexplained.
