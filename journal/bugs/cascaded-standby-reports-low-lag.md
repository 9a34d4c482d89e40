# A standby of a standby reported a low lag, whatever it lacked

**Found by** a model-run test of bugs that other systems have reported. It had 1 of 2 documents after 8 s, with a lag of 0.3 s.

**Cause.** The lag is measured against the direct source, and the replicator never checked whether that takes writes.

**Fix.** A replicator refuses a source with `index.standby`, at its start and in each read of the metadata. The lag never passes the last such read, so it counts no time in which the source was a standby.

**Test.** `TestReplicatorRefusesASourceThatIsOrBecomesAStandby` did not finish without the fix.

**Limit.** A node of release 0.5.0 does not report the setting in its metadata, so with such a source only the start is checked.
