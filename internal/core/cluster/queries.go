package cluster

// VersionQueries has reads with a protocol.QueryPlan.
const VersionQueries = Version5
