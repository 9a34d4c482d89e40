# systemd restarted a removed node forever

**Found by** a model-run test of the operator's tools. After `remove-node` the node exited with 1, and the shipped unit restarted it every 2 s.

**Cause.** Every failure had the same exit status.

**Fix.** A removed node exits with 78, also at a later start, and the unit has `RestartPreventExitStatus=78`. Status 0 was rejected, because the start of a removed directory has failed. A replaced node still exits with 1, since it can regain its name.

**Tests.** `TestRefusedNodesFail` and `TestUnitDoesNotRestartARemovedNode`, seen to fail without the fix. Neither runs systemd.

**Cost.** An installed unit needs the new line.
