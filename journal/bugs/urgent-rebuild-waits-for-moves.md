# A shard that refused writes waited behind rebalancing

A model-run test of the protocol killed a node while four large copies moved to a new one. A small shard with one replica refused writes for 110 s.

**Cause.** The planner lets an urgent copy exceed the limit of recoveries, but the transfer service had only four slots per direction, in FIFO order, and looked
at the urgency only after the wait.

**Fix.** Urgent transfers have as many slots of their own, on the sender and on the receiver. A waiting transfer checks its urgency every 100 ms, because a
second failure can make a queued routine transfer urgent.

**Test.** `TestTransferThatBecomesUrgentOvertakesRoutineOnes` timed out without the fix.

**Cost and limits.** A node can run eight transfers per direction instead of four. They still share `--recovery-rate`, so an urgent transfer beside four routine
ones gets about a fifth of it. No format or protocol changes.
