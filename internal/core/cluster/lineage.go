package cluster

// VersionTermLineage has the data-plane messages and the feed cursors that carry a term's id. The ids themselves are
// logged at any version, because release 0.4.0 ignores them.
const VersionTermLineage = Version5
