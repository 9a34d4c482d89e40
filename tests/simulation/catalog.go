package simulation

import (
	"strconv"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
)

// catalogCheckRate is the share of operations that a catalog check accompanies, as for a pattern search.
const catalogCheckRate = 0.2

// catalogCheck is one witness.Verifier check.
type catalogCheck struct {
	// placedShardID is the highest shard id that had been placed when the check started.
	placedShardID           protocol.ShardID
	isComplete, isConfirmed bool
}

func (w *world) startCatalogCheck(p *nodeProcess, timeout time.Duration) *catalogCheck {
	started := &catalogCheck{placedShardID: w.checker.placedShardID}
	if p.state.GetLastShardID() < started.placedShardID {
		w.countEvent("catalog check on an outdated node")
	}
	p.submitRequest(&dataplane.Request{ChecksCatalog: true, Timeout: timeout, Owner: started})
	return started
}

func (p *nodeProcess) completeCatalogCheck(check *catalogCheck, isConfirmed bool) {
	check.isComplete, check.isConfirmed = true, isConfirmed
	if isConfirmed && p.state.GetLastShardID() < check.placedShardID {
		reportViolation("P3", "node %s confirms a list of indices that ends at shard %d, but shard %d was placed before the check",
			p.node.name, p.state.GetLastShardID(), check.placedShardID)
	}
}

// probeCatalog runs a catalog check on each of the registered nodes.
func (w *world) probeCatalog(nodes []*node) string {
	for _, n := range nodes {
		if n.running.state == nil {
			return n.name + " is not registered"
		}
		check := w.startCatalogCheck(n.running, probeTimeout)
		w.runUntil(2*probeTimeout, func() string { return describeIf(!check.isComplete, "a catalog check has outlived its deadline") })
		if !check.isConfirmed {
			return "node " + n.name + " cannot confirm its list of indices"
		}
	}
	return ""
}

// indexPromises is what the committed state said about an operation's shard when the operation started.
type indexPromises struct {
	isFenced        bool
	minInSyncCopies uint32
	stateVersion    uint64
}

func (c *checker) getIndexPromises(id protocol.ShardID) indexPromises {
	index := c.state.FindIndexByShard(id)
	return indexPromises{index == nil || clustertest.IsShardFenced(index, id), c.state.GetShard(id).GetMinInSyncCopies(), c.state.Version}
}

func (c *checker) recordCatalogChange(previous, shard *protocol.Shard) {
	if shard.PrimaryCopyId != 0 {
		c.placedShardID = max(c.placedShardID, shard.Id)
	}
	if shard.MinInSyncCopies < previous.GetMinInSyncCopies() {
		c.loweredMinimumVersion = c.state.Version
	}
}

// checkIndexPromises verifies that a fenced shard serves nothing, and that an acknowledgement meets the
// min_in_sync_copies that was committed before its write started.
func (c *checker) checkIndexPromises(completed *operation) {
	request, promises := &completed.request, completed.promises
	if !c.isRequestChecked(request.Shard, completed.epoch) {
		return
	}
	isServed := request.ReadResult.Outcome == protocol.OutcomeOK
	for _, result := range request.WriteResults {
		isServed = isServed || result.Outcome != protocol.OutcomeUnknown && !isRefusal(result.Outcome)
		if isAcknowledgement(result.Outcome) && uint32(result.CopyCount) < promises.minInSyncCopies && c.loweredMinimumVersion <= promises.stateVersion {
			reportViolation("P7", "operation %d is acknowledged by %d copies after min_in_sync_copies=%d was committed",
				completed.number, result.CopyCount, promises.minInSyncCopies)
		}
	}
	if isServed {
		c.checkRestoredService(request.Shard, "operation "+strconv.Itoa(completed.number))
	}
	if isServed && promises.isFenced {
		reportViolation("P1", "operation %d is served by shard %d, whose deletion had completed", completed.number, request.Shard)
	}
	if isServed && c.state.GetShard(request.Shard) == nil {
		c.world.countEvent("service during a deletion")
	}
}
