# With slow controller disks, early elections split the vote repeatedly

**Found by** an intermittent failure of `TestControllersWithSlowDisksElectALeader`, and a model-run test of the control plane. With syncs of 300 ms on four followers, a leader took 25 s, 47 s or over 70 s instead of 4.4 s.

**Cause.** A member reserved its early pre-vote for 100 ms, but the winner needs two syncs before it asks for votes, so the next followers won too. Raft's own timer, which knows no reservation, started further elections meanwhile.

**Fix.** The reservation lasts as long as the measured disks need for both votes. While it holds, a member neither sends nor grants Raft's own pre-votes. That second effect is not renewed, so a candidate that hears no responses cannot prevent elections. A first version allowed nine syncs, and still split one election in four: the library stores the candidate's vote before it asks the voters that follow it in the configuration, so an election takes twelve. The estimate for ordinary elections had the same error.

**Test.** `TestGrantCoversSlowDisksAndDelaysOtherElectionsOnlyOnce`. A test with real controllers that counted the terms passed without the fix in six of six runs, and was dropped.
