# `remove-node` removed a node with unproven writes if that node did not answer

**Found by** a model-run test of the operator's tools. With the packets between two nodes dropped, one removed the other, and the warning about its unproven writes disappeared.

**Cause.** The handler looped over the reports that had arrived, so a missing report counted as an empty one. A node that was down at the check and returned before the commit was not checked either.

**Fix.** `DescribeIrreplaceableData` takes a missing report as a reason to refuse, and the request expects the node's incarnation. It also protects kept copies and copies of lost indices.

**Test.** `TestRunningNodeWithoutAReportIsNotRemoved`, `TestRemovalOfAStoppedNodeIsRefusedAfterItsReturn` and `TestIrreplaceableData`.
