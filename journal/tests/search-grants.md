# A test of grants on searches

A model-run test as a user, on a secure cluster of three nodes, by somebody who wrote neither the grants nor the searches. Each request went to a node, to a gateway with the default certificate, and to one with `write:scans-*`.

## Tried

| What | How much |
|---|---|
| Sorted searches, counts, both aggregations, searches by routing values, whole scrolls, and the errors for a missing entry or mapping | 5,190 requests: 8 users with `create`, `read`, `write` and `admin` on names, patterns and aliases only, and 16 expressions with aliases of granted, forbidden and both kinds of indices. Each response was searched for a forbidden index's name and values |
| Adding and removing entries and mappings, by name, pattern and alias | 4 users on each of the three |
| A scroll id that another user sends; a grant that is removed, narrowed or widened between two pages; an alias that moves to a forbidden index | 4 expressions on each of the three |

No response had data or a name that its user's grants did not cover, and the gateways differed from the nodes only as [their manual](../../docs/reference/gateway.md#grants) says.

## Found and fixed

A scroll of all indices or of a pattern, in id order or by fields, expanded its expression again for each page. After a wider grant, it returned hits of indices that it had not started with, under the old total.
If such an index lacked the entry or the mapping, every further page got a 400. A new daily index would have done the same. Each page now names the indices of the scroll's start, which replaces a special case for aliases.
`TestScrollKeepsItsIndicesWhenGrantsChange` fails without that.

## Not covered

Changes of grants while a node is cut off, and standbys.
