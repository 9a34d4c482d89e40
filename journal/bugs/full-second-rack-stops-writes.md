# The guarantees said that writes continue when a second rack is full

**Found by** a model-run test of the rack invariant. With all disks of the second rack full, writes got 429 for as long as that lasted, as in 0.5.0

**Cause.** A working member on a full disk stays for its rack by design, and two unreleased sentences said otherwise

**Fix.** The sentences are corrected. Removing the member was rejected: a client repeats a 429, whereas writes in one rack can be lost, and a full disk lasts until an operator acts

**Test.** `TestFullMemberStaysForItsRack`
