# A controller's old disk never finds its new peers

**Symptom.** A model-run test of the controllers' fixes found it with random changes of membership. Both peers of a controller were replaced at new addresses, and it returned
with an earlier image. It waited for the two running peers until the test ended, and `status` advised `override-recovery`. `99148f8` does not recover either.

**Cause.** The leader's appends gave it the ids of the new voters, but no addresses. Only recovering peers and nodes without a leader sent those, and there were none.

**Fix.** The leader adds its report to each append that it repeats. The follower also accepts a report that lists it as a non-voter, as after an image from before its own replacement.
The report only names whom to ask, and does not count as a reply.

**Test.** `TestOldDiskLearnsReplacedPeersFromLeader` failed before the fix.

**Cost.** Each repeated append carries the list of members, in an existing field.
