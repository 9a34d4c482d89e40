# The tail replaced an update that the promoted site had acknowledged as noop

**Found by** a model-run test of the connectors. Two keys lost their last acknowledged value, and the conflict file was empty.

**Cause.** A merge recognizes a later write by its entry, and an update that changes nothing logged none.

**Fix.** While the tail is pending, such an update logs the record again with its version, if the tail could replace it.

**Test.** `TestTailKeepsAnUpdateThatChangedNothing` failed without the fix. The model of `core/standby` has no-op updates, and a mutation that logs none.

**Cost.** The first no-op of a key gets a new `_seq_no`, starts a new retention period and appears in the feed. If a primary change makes a node repeat it, the result is `updated`, with the same version.
A create that gets 409 still logs nothing. It is a refusal, and scanners repeat creates after every failover, so an entry would turn the old site's deliberate deletions into conflicts.
