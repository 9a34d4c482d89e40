package cluster

// VersionQueries has reads with a protocol.QueryPlan or with OmitsTotal.
const VersionQueries = Version5
