# After a power cut, the image of a single controller leads a grown group

**Symptom.** A model-run test of the controllers' fixes reproduced the limit of [the earlier fix](old-disk-of-first-controller.md). All processes were killed. The first controller
returned with an image from when it was alone, 3 s before its two peers. An acknowledged template was gone, and `status` showed "1 of 1 healthy" and "No problems".

**Cause.** Nodes kept the list of voters only in memory, and the controller waited for it for a fixed 0.75 s. The nodes' own check covers copies and retention, but no other metadata.

**Fix.** A node saves the list in `controller-voters`, within a second of each change. A restarted sole voter does not recover before the first request of a node, a peer
or an operator's command other than `status`.

**Rejected.** Waiting for a node alone: a repeated `init` and `users reset-admin` need a leader before any node starts. `init` now repeats its request to a sole voter for that reason.

**Tests.** `TestRestartedSoleVoterWaitsForNode` failed before the fix, and `TestRestartedNodeReportsVotersToOldDiskOfSoleVoter` with the saved list ignored.

**Cost.** Two files of 64 KiB per node, which earlier releases ignore, and one fsync per election. A single controller leads up to 0.25 s after its first node starts.

**Limit.** The image still leads if all requests of those first 0.25 s lack the list: a command, a gateway without TLS, or a node that is new, of an earlier release,
or down since the group grew.
