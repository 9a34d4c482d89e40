# An old gateway's lost host blocked the finalization for 135 s

**Found by** a model-run test of the fixes. It is an unreleased cost of [the nodes' reports of old gateways](finalize-misses-gateway-after-leader-change.md); before them it was 60 s.

**Cause.** Only TCP keepalive ends the idle connection of a host without power. A node sent the first probe after 2 minutes, and gave up 15 s later.

**Fix.** On the connection of a gateway with an earlier wire version, the first probe follows after 45 s. With real processes and a gateway of `99148f8` in its own network namespace, the refusal lasted 59 s instead of 135 s.
The leader's session with the gateway lasts about as long. A paused gateway's kernel answers the probes, so it still blocks the finalization.

**Test.** `TestOutdatedGatewayGetsAnEarlierKeepAlive` fails without the fix.

**Cost.** One probe per 45 s on each idle connection of an old gateway.
