# Two old controller disks lose an entry whose last holder cannot send it

**Open. Found by** a model-run test of the fixes. It is outside the fault model, and is the stated cost of [another fix](bug-stalled-controller-prevents-election.md).

Three of five controllers committed a template. Two of them got old disks, and the third's packets above 1,400 bytes were dropped. The other four elected a leader without the template, and all nodes exited with their alarm, in 4 of 4 runs.
`eb98209` waited until the packet loss ended, and lost nothing. With one old disk, nothing is lost.

**Cause.** After 8 s a restarted controller ignores the holder's answer, as if the holder had stopped.

**Why the fix stays.** The controllers cannot tell this case from an uncommitted entry on that holder. Waiting again would bring back an outage that needs no old disk.
