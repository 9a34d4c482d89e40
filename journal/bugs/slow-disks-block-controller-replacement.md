# Slow disks turn a controller's replacement into endless elections

**Symptom.** A model-run test of the controllers' fixes found this regression of `d3e94e7` with random faults. With syncs of 170 ms, an emptied controller was not promoted in 45 s,
and seven leaderships ended. `99148f8` needs 6 s and no election. Syncs of 700 ms on the new controller alone also prevented its promotion.

**Cause.** The write of the generations held the member's mutex, which heartbeats and status requests need. Two syncs outlasted the leader's lease, and the next leader wrote again.
On the new controller, the late status made the leader withdraw the announcement, which caused another write.

**Fix.** The write has its own mutex. Every call and response between controllers still waits for it, except a heartbeat, which acknowledges nothing.
A write that hangs for 2 s ends the heartbeats, like a hung log write. The script now takes 8 s, without an election.

**Test.** `TestOnlyHeartbeatsPassPendingWriteOfGenerations` failed before the fix.

**Cost.** Appends of up to 4 KiB are decoded twice more on each side, to recognize heartbeats.
