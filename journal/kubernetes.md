# Kubernetes manifests without Kubernetes

The manifests had to keep two copies of every shard through evictions and restarts, and had to be checked on a machine without a container engine or a cluster.

## Readiness

A disruption budget counts ready pods. `/_syncset/ready` answers 200 as soon as a node can forward requests, which is before its copies have caught up.
So `kubectl drain` could evict a node in a second zone while the first was still behind, and leave shards with one copy.

| Option | Outcome |
|---|---|
| `minReadySeconds`, or a delay of the probe | Budgets ignore the former, and no fixed delay fits both a catch-up and a rebuild |
| Require a green cluster | The loss of a zone would make every node unready, and empty the operators' service |
| Change `/_syncset/ready` | Load balancers would drop nodes that serve correctly |
| A new path, `/_syncset/in_sync` | Chosen. It fails while a shard lacks a copy and has one on this node that is not in sync |

The probe sees only the copies that are assigned to its node. A node with an empty volume can therefore be ready until the leader has assigned copies to it.
Controllers have no HTTP port, so their readiness is an open port after a delay. Six of them tolerate two that have not rejoined.

## Updates

A rolling update ignores budgets, and three stateful sets update independently. One `kubectl apply` would stop a node in every zone, so the sets use `OnDelete`.
One set across all zones would roll safely, but a pod cannot read its host's zone without access to the API, and nothing would keep the zones equal in size.

## Checks

The zones share their pod through YAML anchors, not Kustomize, so that the tests see the final objects with the YAML library that the project already has.
`tests/manifests` runs the manifests' command lines on loopback, in about 2 s.

Once, and not in a test, `kubectl kustomize` expanded all 16 objects, and `kubectl-convert --local` decoded them into Kubernetes' own types. It dropped and changed no field.
That finds misspelled fields, but not what a server's validation refuses.
