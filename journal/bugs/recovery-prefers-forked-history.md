# recover-cluster preferred a diverged history

**Found by** a model-run test of the operator's tools. After controllers had run with old disks, the command exited 0, lost 900 of 1,000 documents, and let the
nodes delete the intact copies.

**Cause.** It took the highest state version and the highest term. Outdated nodes had joined the old controllers, and raised both in a history of their own.

**Fix.** The collector keeps every node's state, and checks that the newest can descend from each: counters, registrations, copy ids, configurations and terms.
If not, the command names the diverged nodes and needs `--accept-data-loss`. It then follows the history with more log entries, and keeps all unused copies.
Independently of the states, a copy with a committed seq_no beyond the chosen copy's end is a risk. Choosing without the flag was not built, because both
histories may have acknowledged writes.

**Tests.** `TestRecoveryReportsDivergedHistoriesAndFollowsTheLongerOne`, which fails without the comparison.

**Cost and limits.** The field `CopyReport.committed_seq_no`, and memory for each distinct state. States have no hash chain, so a fork that has overtaken the
original in every counter and every log is not recognized.
