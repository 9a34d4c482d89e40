# Two old controller disks lose an entry whose last holder cannot send it

**Found by** a model-run test of the fixes. It was outside the fault model, and was the stated cost of [another fix](stalled-controller-prevents-election.md).

Three of five controllers committed a template. Two of them got old disks, and the third's packets above 1,400 bytes were dropped. The other four elected a leader without the template, and all nodes exited with their alarm, in 4 of 4 runs.
`eb98209` waited until the packet loss ended, and lost nothing. With one old disk, nothing is lost.

**Cause.** After 8 s a restarted controller ignores the holder's answer, as if the holder had stopped.

**Why that fix stays.** The controllers cannot tell this case from an uncommitted entry on that holder. Waiting again would bring back an outage that needs no old disk.

**Fix.** The nodes can tell the two cases apart, because they see only committed entries. See [the floor](../controller-floor.md).

**Test.** `TestTwoOldDisksWaitForTheLastHolder`, and the other tests in `internal/controller/floor_test.go`.
