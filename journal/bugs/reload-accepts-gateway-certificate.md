# A controller reloaded a gateway's certificate

**Found by** a model-run test of operations. After SIGHUP with a gateway certificate that has `admin:*`, the log said `reloaded certificates`, and a restarted node could not connect.

**Cause.** The reload compared only grants, and `admin:*` equals those of a member.

**Fix.** The reload also refuses a change between a member's and a gateway's certificate, in both directions.

**Alternatives and other places.** `transport.Listen` already checks this at the start.

**Test.** `TestMemberRefusesToReloadAGatewayCertificate` failed without the fix.

**Cost.** A gateway that changes the kind of its certificate needs a restart.
