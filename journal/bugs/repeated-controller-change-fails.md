# `remove-controller` and `add-controller` reported a failure for a change that was applied

**Found by** injecting disk stalls into the controller's tests, in [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** `remove-controller` said that the controller did not exist after removing it. `add-controller` was refused while the new controller wrote to its disk.

**Cause.** A node repeats an admin request after a second or an election. The repeated removal found no member, and the repeated addition timed out waiting for the new controller's status.

**Fix.** Removing a name that the leader has seen in a configuration succeeds, once the configuration without it is committed. The addition waits 6 s for the status.

**Test.** `TestFormerMemberNeedsAnEmptyDisk` now repeats the removal, and failed without the fix. The longer wait has no test.

**Cost.** `add-controller` takes 6 s to refuse a silent address. The names are in memory, so a leader that has restarted since the removal may still report it as unknown.
