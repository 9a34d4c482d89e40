# A gateway without a read grant could not probe a primary

**Found by** a model-run test of the clients. While the nodes reached no controller, a gateway with only `create:` grants answered every write with 503.

**Cause.** The probes of a primary that is listed as down, and of a handoff, are reads of one key. Nodes refused them as exceeding the certificate's grants.

**Fix.** A node removes the key from such a probe, and executes the rest. The gateway learns that the primary serves its term, and nothing about a document. The messages are unchanged.

**Elsewhere.** The connection probe has term zero, and was already exempt.

**Test.** `TestGatewayWithoutReadGrantMayProbeButNotRead`.

**Cost.** None. Nodes of `99148f8` still refuse the probe.
