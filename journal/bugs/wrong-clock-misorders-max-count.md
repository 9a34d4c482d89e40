# `max_count` kept the wrong snapshots under a wrong clock

A model-run test of the backup fixes found it. With `max_count` 3, a slow coordinator kept snapshots 1, 2, 3, 7 and 8, and a fast one kept all.
`99148f8` keeps too many with the slow clock, and is right with the fast one.

**Cause.** Expiry used the majority's time, but only a policy with `max_age` dated its snapshots by it.

**Fix.** Every policy does. Expiry no longer makes a first check with the local clock.

**Test.** `TestPolicyWithoutMaxAgeUsesMajorityTime`. It failed without the offset.

**Cost.** Up to six clock requests for each run, and for each listing of a repository with a policy.
