# A second upgrade waits for removed controllers

**Symptom.** A model-run test of the controllers' fixes reproduced this regression of `d3e94e7`. A group was upgraded, grew from three to five, was rolled back, and shrank to three.
In the second upgrade, the first restarted controller waited for the two removed ones until the test ended.

**Cause.** The earlier release keeps the records of voters, but does not update them. A record that contradicted the log made its controller uncertain.

**Fix.** A recovery ignores the record of a completed change if the newest log ends in a later term. That log has the change, and a later change by this release would have given
its holder a newer record. This applies only if the holder has replied, since a relayed report carries no records.

**Test.** `TestLogOfLaterTermSupersedesCompletedChange` failed before the fix. The simulator's default seeds pass.

**Cost and limit.** No format changes. A record of a change that no leader of this release completed before the rollback stays uncertain until one leads again.
