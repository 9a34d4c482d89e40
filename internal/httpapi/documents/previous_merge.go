package documents

import (
	"net/http"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/httpapi/catalog"
)

// A recovery must not need finalize-upgrade, which needs every node. Until then a merge has no origin, and must replace nothing.
// But its primary may run release 0.4.0, which lets it replace a live document whose version is lower and at least previousTimestampVersion.
const previousTimestampVersion = 1 << 30

// adaptMerge gives write a form that both releases evaluate alike, unless the cluster is finalized.
func adaptMerge(state *cluster.State, write *protocol.Write) {
	if state.HasVersion(recordmerge.VersionOrigins) {
		return
	}
	if write.Origin = ""; write.Action == protocol.ActionIndex {
		write.Action = protocol.ActionCreate
	}
}

// checkMergedDeletion refuses the merge of a tombstone with a timestamp if a node of release 0.4.0 can become its primary,
// because no form of it keeps both its version and a live document there.
func checkMergedDeletion(indexCatalog *catalog.IndexResolver, item *item) error {
	if write := &item.write; !write.IsMerge() || write.Action != protocol.ActionDelete || write.Version <= previousTimestampVersion {
		return nil
	}
	state := indexCatalog.GetState()
	for listed := range state.GetShard(item.shard).IterateCopies {
		if node := state.Nodes[listed.NodeId]; node != nil && node.MaxClusterVersion < recordmerge.VersionOrigins {
			return item.newShardError(http.StatusBadRequest, "illegal_argument_exception",
				"node [%s] has a copy of the shard and runs release 0.4.0, where this deletion could remove a later write; upgrade that node and repeat the import", node.Name)
		}
	}
	return nil
}
