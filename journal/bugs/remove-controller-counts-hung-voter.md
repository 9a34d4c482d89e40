# `remove-controller` counts a voter with a hung disk as available, and destroys the majority (open)

**Found by** a model-run test. `tests/knownbugs/testdata/control/remove-controller-counts-hung-voter/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `leadership.removeController` in `internal/controller/admin.go` counts every voter with `isPresent() && Status.IsRecovered`. It ignores `Status.Problem`, which at that moment
says "has waited over 2s for a log write". The leader appends the configuration of itself and the hung voter, which takes effect at once and can never commit.

**Steps**

1. Start three controllers, and let one follower's syncs hang until `status` reports "2 of 3 healthy".
2. Run `syncset remove-controller` for the other follower.
3. Replace the hung follower's disk, as `docs/operations.md#replace-a-disk` describes.

**Expected:** step 2 is refused with "would leave no majority", and step 3 restores three voters.

**Got:** step 2 times out, and the cluster has no leader from then on: "an election needs 2 of 2 controllers" and "needs 2 of 3". Step 3 does not help, although two intact controllers of the three run.
Nothing fails over and no node can restart. The only remedy that `status` offers is `recover-cluster`.

**Repeated:** 3 of 3 runs.

**Control:** `--control` kills the follower instead. Step 2 is refused, and step 3 repairs the cluster (1 of 1).

**Suggested fix:** count only voters that have stored the leader's latest entry, for example after a barrier, and whose status has no stalled write.
