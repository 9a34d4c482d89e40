# A test of the stripes, the admission of connections and the pacing of jobs

A model-run test by someone who did not write [the stripes](stripes.md), [the admission queue](connection-admission.md) or [the pacer](background-pacing.md). The machine was busy throughout.

## Finds

Each has a test that failed without its fix. None gave a wrong answer or lost a write.

| Find | Evidence | Fix |
|---|---|---|
| An unavailable shard made a node admit 100 connections per second. Each timeout closes a connection, so pooled clients soon had none for the healthy shards | 1,000 writes per second with a timeout of 1 s, a third of them for an unavailable index: 43% of the others failed, and 77% in the last 4 s. Release 0.4.0 and the fix failed none | Pacing needs a backlog of permits or a limit on the requests in flight. Responses with 503 or 504 do not count |
| Catch-ups and jobs shared the pacer's queue, with steps of 1 MiB and 16 KiB | In a model with 125 catch-ups, a merge got 2 KiB/s. It checks whether it has become urgent only every 256 KiB | A second queue with the same limit |
| A transfer chose its priority once. If its shard then lost another copy, it stayed paced | Read in the code | It checks every 100 ms |
| The validation of a damaged copy was paced, although its shard acknowledges no write meanwhile | Read in the code | It is urgent |
| A replication latency above 25 ms kept all jobs at 16 MiB/s for good, whatever `--max-queue-delay` was | In the model, 16 MiB/s of 100 at 35 ms | The bound is half of that flag |
