# The tail closed without reporting expired documents if the new site had chosen another retention

**Found by** a model-run test of the standby site. The old site had raised the retention to 30d, and the new site to 60d after a document had expired there. The command exited with 0, and the failback would have deleted the only copy.

**Cause.** The merge looked for expired documents only if both sites had the same value.

**Fix.** It looks whenever both values differ from the shared one. The promotion has only a hash of that one, so a retention that the old site has shortened is reported too.

**Test.** `TestTailReportsExpiredDocumentsIfBothSitesHaveChangedTheRetention`.
