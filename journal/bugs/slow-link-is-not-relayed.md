# A slow link was no longer replaced by a relay

**Found by** a model-run test of the fixes. It is a regression of [the fix for repeated replies](gateway-read-retry-storm.md), and was never released.
The link from one node to a gateway was limited to 2 Mbit/s, and the gateway read a document of 200 KB five times a second. 68 of 75 reads got 503 after 8 s (2 of 2 runs).
Before that fix, the gateway used a relay, and all reads took under 0.6 s.

**Cause.** Every report of an arriving frame counted as a pong, so a link that delivered anything was never silent.

**Fix.** The report carries the frame's rate. The receiver sends 32 padded probes through one relay, and changes to it if they return at four times that rate
(`linkmonitor/slow_frames.go`). A bottleneck at either end delays the probes too, so the path then stays direct.

**Failed attempt.** I tried a relay once, and kept the direct path only after the relay had been silent too, or if two peers' frames were slow. Each change of the path repeats all replies, so the old bug returned in part.

| One run each | Before the fix | Failed attempt | After |
|---|---|---|---|
| One link at 2 Mbit/s | 68 of 75 reads fail | none fails | none fails; at most 0.4 s |
| Export of 62 MB from one shard, 50 Mbit/s into the gateway | 65 MB sent | fails, 254 MB | 66 MB |
| The same, 50 Mbit/s out of the primary | 65 MB | 353 MB | 65 MB |
| Eight shards, 100 Mbit/s into the gateway | 64 MB | 121 MB | 64 MB |

**Elsewhere.** The rule also applies between two nodes. As before, a link that is slow but passes pings returns to the direct path every 2 s, and a slow frame on a relayed path starts the search for another relay.

**Test.** `TestArrivingFrameKeepsTheDirectPathUnlessARelayIsFaster` fails without the change of the path.

**Cost.** While a frame arrives slowly, a process sends 48 KB of probes at most twice a second, and for at most a twentieth of the time unless a burst takes over 0.5 s. No format changes.
