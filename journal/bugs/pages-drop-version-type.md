# A standby forgot whether a client had set a version

**Found by** a model-run test of the standby site. After a failover, `import --prefer-higher-version` refused version 20 over version 5.

**Cause.** Pages did not carry the flags of a version, so the standby guessed the type from its size.

**Fix.** The feed lists the flags beside its changes, where a replicator of release 0.5.0 ignores them. The replicator adds them to the changes for a target at cluster version 6. They include whether a version was lowered.

**Test.** `TestStandbyKeepsASmallVersionExternal`.
