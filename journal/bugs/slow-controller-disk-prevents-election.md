# One slow controller disk prevented every election

**Found by** a model-run test of the protocol, and separately in [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** After the leader's crash, two of three controllers elected nobody for 60 s, because one had syncs of 200 ms. Nothing failed over.

**Cause.** A vote takes three commits of two syncs each. A candidate gave up after a fixed 300 to 600 ms, and its call after 1 s.

**Fix.** After each election that produces no leader, the candidate's timeout and that of its calls double, up to 8 s. From the second election on, a controller that has granted its vote starts no election for as long,
so that a slow candidate can store its own. A leader's first request resets the timeouts. Only votes extend that wait: the unreleased work once lost every election because repeated pre-votes did.

That work derived the timeout from measured commit times, which needs probe writes and a new field in pings. Counting elections needs neither, and covers slow networks too, but takes a few elections to adapt.

**Test.** `TestControllersWithSlowDisksElectALeader` delays each commit by 220 ms. Without the fix, both cases with three controllers had no leader after 30 s.

**Cost.** The retry after a second consecutive split vote comes after 600 to 1,200 ms instead of 300 to 600. The first election and the first retry are unchanged.
