# Restarted controllers wait for an entry that its only holder cannot send

**Open.** Found by a model-run record under faults, in which the control plane had no leader for 43 s, until the packet loss ended. It also shows at `99148f8`. Nothing is lost.

**Symptom.** The leader's packets above 1,000 bytes are dropped, and it appends a large entry. The other four controllers then restart. They elect no leader in 30 s, and `status` says that each "waits for log entries that other controllers have".
Without the entry, or without the restarts, a leader is elected within seconds.

**Cause.** A restarted controller votes only for a log as new as the newest that was reported to it. The old leader's small answer reports the entry, but its append never arrives.

**Workaround.** Stop the controller whose packets are dropped. The others then have a leader within a second.

**Not attempted.** Four healthy controllers can recover without the fifth, as the workaround shows, so a recovery that makes no progress could be repeated without that answer. That changes a rule that protects against old disks, and there was no time to test it.

**Test.** `tests/knownbugs/testdata/gaps/stalled-controller-prevents-election/repro.py` is expected to fail.
