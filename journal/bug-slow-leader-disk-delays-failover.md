# A leader with a slow disk stays the leader, unreported

**Open.** Found by a model-run test, and reproduced by another. With syncs of 900 ms on the leader, `status` says "No problems", an administrative change takes 3.6 s,
and a crashed primary's writes wait for 3.7 s. Nothing is lost.

**Cause.** Raft's library writes an entry to the leader's log before it replicates it, and each write has two syncs. At 1.8 s it stays below the 2 s after which a leader counts as hung.

**Not tried.** A lower limit would depose every leader in turn if all disks are slow. A handover needs a comparison with the followers' disks, which their status does not report,
and periodic test writes, because an idle leader writes nothing before the failover that it delays.

**Workaround.** Restart that controller, which hands the leadership over.
