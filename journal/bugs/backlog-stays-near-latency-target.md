# A backlog did not drain at 90% load if the latency was just above the target

**Found by** [a model-run test](../tests/speed-work.md), in the limiter's model. It has not been tried on real processes.

**Trigger.** The load is about 90% of the capacity, the latency without any queue varies around `--max-queue-delay`, and a stall turns on the limit on requests in flight.

**Cause.** [The probes](../limit-experiments.md), one every 10 s, move the target between 50 and 100 ms. At 100 ms the model completes its capacity of 16,700 operations per second, and the backlog's own queue lets the next probe lower the target.
At 50 ms the limit falls to about its minimum, and the model completes 10,000 until the following probe. The mean is below the offered 14,900, so the backlog grows: the batches' p99 was 38 s after three minutes.
The backlog drained without the variation, and also with a minimum latency of 52 ms, at which no attempt meets the target.

**Fix.** The limit now follows [the measured latency without a queue](../base-latency.md).

**Test.** `TestBacklogDrainsJustAboveTheTarget` runs that model with 45 ms plus an exponential 15 ms per attempt. Before the fix, from 49 to 59 s after a stall of 1 s began, batches had a p99 of 19 s, and 1,833 single writes were refused.
With 3 ms in place of 45, the p99 was 129 ms and nothing was refused.
The backlog remained with five of five seeds, and with none of them at a target of 200 ms.
