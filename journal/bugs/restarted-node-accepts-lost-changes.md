# A restarted node accepts a control plane that has lost changes

**Symptom.** A model-run test of the protocol found it. Nodes exited because committed changes were lost, rejoined after a restart, and discarded an
acknowledged write.

**Cause.** A restarted node compared only counters and configuration versions, which the diverged control plane soon reuses. Only a running node's
state was checked against the leader's history.

**Fix.** A starting node names its saved state, and the leader says whether its history lacks it. The node records that, also when it exits for that
reason, in `lost-state`. It then refuses a state that gives one of its shards an additional in-sync copy or a shorter retention, until
`recover-cluster`.

**Test.** `TestRestartedNodeRefusesLostChange` failed without the check. `TestDivergedStateIsRefusedOnlyIfItEndangersWrites` and
`TestLeaderReportsLostSavedState` cover its parts.

**Cost and limits.** One optional file and three optional fields. The check misses a node that crashed before it saved the lost change, up to 1.5 s,
or that stayed down until the leader's history no longer reached its version. Saving before every removal would close the first window. It was not
built, because a node with a hung disk would then stop applying states.
