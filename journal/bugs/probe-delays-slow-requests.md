# A probe delays requests for seconds if their base latency is high (open)

**Found by** [a model-run test](../tests/background-work-and-flow-control.md) with 100 ms of delay on every link. No data is lost.

**Trigger.** The latency rises to 200 ms or more while a process has over 1,000 operations in flight. Nothing needs to be saturated.

**Cause.** The process cannot tell that latency from a queue, so it [probes](../base-latency.md): it cuts its limit to a quarter for two or three round trips, and sometimes cuts it again.
Arrivals wait meanwhile, and beyond 4,096 they are refused. Probes recur while the latency is well above the measured base latency.

**Partly fixed.** The fastest period of 20 ms counted as the base latency, although it often had only attempts that need fewer round trips. Each such result caused another cut, and the limit fell to a sixty-fourth.
It now counts as at least 75% of the latency of the whole measurement. `TestProbeDoesNotMistakeTheFastestAttemptsForTheBaseLatency` has 4,676 refusals without that, and none with it.

| Real processes on a busy machine, 4,000 or 5,000 requests/s to one node for 16 s | Share of the time in probes | Longest wait | Waits above 1 s end after |
|---|---|---|---|
| Before | 60% at 5,000, and 39% | 3.5 and 7.8 s | Not within the run, and 11 s |
| After, both at 4,000 | 13% and 18% | 2.6 and 2.9 s | 5 and 4 s |

One of the later runs still had 14,900 failed attempts in two seconds. In the model with saturating batches, one of six cases became worse: at 20 ms of delay and of clock skew, the batches' p99 rose from 1.3 to 1.8 s, while that of single writes fell from 199 to 144 ms.

**Still open.** The first probe remains. A cut that shrinks with the base latency would cost less, but may leave a real queue.

**Test.** `tests/knownbugs/testdata/gaps/probe-delays-slow-requests/repro.py` is expected to fail, in the scheduler's model. Writes of 200 ms have a p99 of 565 ms, and of 200 ms with `--control`.
