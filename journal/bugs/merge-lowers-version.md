# The role `write` could lower a version through a merge

**Found by** a model-run review of the code.

**How it showed.** By reading only: a merge with a constructed origin stored any version, without the role `admin` or a log line.

**Cause.** A merge was authorized like an external write.

**Fix.** The primary lowers a version only if the request has an option that a node sets, and accepts from a gateway, only for the role `admin`. Such requests are logged like forced writes.

**Test.** `TestRoleWriteLowersNoVersion` and `TestEachAttemptNeedsItsGrant`.
