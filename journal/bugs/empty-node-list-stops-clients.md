# `GET /_nodes` listed no node after a partition, and opensearch-js clients stopped for good

**Found by** a model-run test of the clients and connectors, also on `99148f8`. After the nodes had lost the controllers for a few seconds, 2 to 11 of 100 clients with `sniffInterval` replaced their addresses by an empty list, and failed until they were restarted.

**Cause.** The leader had marked all nodes down. A reconnecting node applies that state some tens of milliseconds before the one in which it is alive again.

**Fix.** If no node is live, the answering one lists itself. It does not otherwise, so that clients still leave a node that is down.

**Elsewhere.** A gateway always lists itself. Clients take no addresses from `_cat/nodes` or health.

**Test.** `TestDiscoveryListsTheAnsweringNodeIfNoneIsLive`, seen to fail without the fix. The first case passes.

**Cost.** Such a client uses one node until it next asks.
