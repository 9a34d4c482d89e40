# The image of a single controller elects itself in a grown group

**Symptom.** A model-run test of the operator's tools found it. The first controller returned with an image from before two others were added. It led
with the old state, and every node exited.

**Cause.** Its log listed no reporter, and Raft elects a sole voter without any message that the vote filter could drop.

**Fix.** Nodes repeat the leader's last list of voters in their leader queries, and recovering peers send their own report. A restarted sole voter
waits 0.75 s for such a report. Its election timer is off until it has caught up.

**Failed attempts.** Delaying only the recovery changed nothing, since the library's timer still elected it. Accepting reports with one voter left a
single controller with an old disk waiting forever.

**Test.** `TestOldDiskOfSoleVoterWaitsForNewerVoters` failed with the timer on.

**Cost and limits.** A single controller's restart takes up to 0.75 s longer. If no running node or peer reaches it in that time, it cannot tell
itself from a single controller, and leads.
