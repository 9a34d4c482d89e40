# A second repository lifted the first one's rate limit

A model-run test of backups found it.

**Cause.** A node had one limiter per direction, and the latest transfer set its rate.

**Fix.** Each location has its own limiters. Two repositories with one location still share them.

**Test.** `TestEachLocationKeepsItsRateLimit`. It failed without the fix.

**Cost.** The rates of several locations add up.
