# A backlog does not drain at 90% load if the latency is just above the target (open)

**Found by** [a model-run test](test-of-speed-work.md), in the limiter's model. It has not been tried on real processes.

**Trigger.** The load is about 90% of the capacity, the latency without any queue varies around `--max-queue-delay`, and a stall turns on the limit on requests in flight.

**Cause.** It is not confirmed. About a third of the attempts meet the target at any load, which is the limiter's threshold for congestion. So [the limit](limit-experiments.md) probably alternates between decreases and increases, below what the capacity needs.
The backlog drained without the variation, and also with a minimum latency of 52 ms, at which no attempt meets the target.

**No fix was attempted.** Any change needs the model's other cases and new measurements of overload.

**Test.** `tests/knownbugs/testdata/gaps/backlog-stays-near-latency-target/repro.py` is expected to fail. It runs a Go test in that model, with 45 ms plus an exponential 15 ms per attempt. From 49 to 59 s after a stall of 1 s began, batches had a p99 of 19 s, and 1,833 single writes were refused.
With `--control`, which has 3 ms in place of 45, the p99 was 129 ms and nothing was refused.
