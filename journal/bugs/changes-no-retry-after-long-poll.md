# An idle poll used up `--retry-timeout`

**Found by** a model-run test of the clients. With `--retry-timeout 10s`, a node that died 12 s into a poll ended `syncset changes --follow`, although
two other URLs worked.

**Cause.** The timeout started before the first attempt.

**Fix.** It starts at the first failure. Import and export share that code, so a slow first attempt no longer uses up their retries either.

**Test.** `TestRetryTimeoutStartsAtTheFirstFailure`, which I saw fail without the fix.

**Cost.** A command fails later, by the duration of one attempt.
