# Nodes did not check the nesting of a gateway's documents

**Found by** a model-labelled reading of [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** A node accepted a document with more than 100 levels from a modified gateway.

**Cause.** The node's validation was a second copy of the HTTP server's, without that limit.

**Fix.** Both call `document.IsValidObject`.

**Test.** `TestValidateWritesAcceptsExactlyTheLimitsOfTheAPI` failed for 101 levels without the fix.

**Cost.** A node counts the brackets of each document from a gateway. That was not measured.
