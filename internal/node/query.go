package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/metrics"
	"syncset/internal/service"
)

const (
	// maxQueryDuration allows for the checksum of a large copy.
	maxQueryDuration     = time.Hour
	maxConcurrentQueries = 4096
)

// nodeQuery asks for a checksum or a force merge if Copy is set, and without any field for a report. Queries use the data
// connections, because a TLS handshake with every node for each status request would stall the asker.
type nodeQuery struct {
	Copy             protocol.CopyID `json:"copy,omitempty"`
	SeqNo            uint64          `json:"seq_no,omitempty"`
	AsksStateVersion bool            `json:"asks_state_version,omitempty"`
	// SavedStateVersion asks the node to save a state that is at least this new.
	SavedStateVersion uint64 `json:"saved_state_version,omitempty"`
	IsForceMerge      bool   `json:"is_force_merge,omitempty"`
	ErasesLog         bool   `json:"erases_log,omitempty"`

	Repository *service.RepositoryRequest `json:"repository,omitempty"`
}

type nodeAnswer struct {
	Error        string              `json:"error,omitempty"`
	Report       *service.NodeReport `json:"report,omitempty"`
	Checksum     service.Checksum    `json:"checksum"`
	StateVersion uint64              `json:"state_version,omitempty"`

	Repository *service.RepositoryResponse `json:"repository,omitempty"`
}

type pendingQuery struct {
	peer protocol.NodeID
	// answers receives nil if the connection fails.
	answers chan []byte
}

// GetNodeReport implements service.Backend. Concurrent callers share one query and its result.
func (n *Node) GetNodeReport(ctx context.Context, node protocol.NodeID) (*service.NodeReport, error) {
	report, err, _ := n.reportQueries.Do(strconv.FormatUint(node, 10), func() (any, error) {
		answer, err := n.queryNode(ctx, node, nodeQuery{})
		return answer.Report, err
	})
	return report.(*service.NodeReport), err
}

// GetAppliedStateVersion implements service.Backend.
func (n *Node) GetAppliedStateVersion(ctx context.Context, node protocol.NodeID) (uint64, error) {
	n.loop.postFunction(func() { n.loop.plane.CompareStates(node) })
	answer, err := n.queryNode(ctx, node, nodeQuery{AsksStateVersion: true})
	return answer.StateVersion, err
}

// GetChecksum implements service.Backend.
func (n *Node) GetChecksum(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) (service.Checksum, error) {
	answer, err := n.queryNode(ctx, node, nodeQuery{Copy: copyID, SeqNo: seqNo})
	return answer.Checksum, err
}

// WaitForForceMerge implements service.Backend.
func (n *Node) WaitForForceMerge(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) error {
	_, err := n.queryNode(ctx, node, nodeQuery{Copy: copyID, SeqNo: seqNo, IsForceMerge: true})
	return err
}

// EraseLog implements service.Backend.
func (n *Node) EraseLog(ctx context.Context, node protocol.NodeID) error {
	_, err := n.queryNode(ctx, node, nodeQuery{ErasesLog: true})
	return err
}

func (n *Node) queryNode(ctx context.Context, node protocol.NodeID, query nodeQuery) (answer nodeAnswer, err error) {
	if node == n.GetNodeID() {
		answer = n.answerLocalQuery(ctx, query)
	} else if err := n.queryPeer(ctx, node, query, &answer); err != nil {
		return answer, fmt.Errorf("query node %d: %w", node, err)
	}
	if answer.Error != "" {
		return answer, errors.New(answer.Error)
	}
	return answer, nil
}

// answerLocalQuery returns when ctx ends even if the event loop is blocked.
func (n *Node) answerLocalQuery(ctx context.Context, query nodeQuery) nodeAnswer {
	if err := n.querySlots.Acquire(ctx, 1); err != nil {
		return nodeAnswer{Error: err.Error()}
	}
	answers := make(chan nodeAnswer, 1)
	go func() {
		defer n.querySlots.Release(1)
		answers <- n.answerQuery(ctx, query)
	}()
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
		return nodeAnswer{Error: ctx.Err().Error()}
	}
}

func (n *Node) queryPeer(ctx context.Context, node protocol.NodeID, query nodeQuery, answer *nodeAnswer) error {
	ctx, cancel := context.WithTimeout(ctx, maxQueryDuration)
	defer cancel()
	id, answers := rand.Uint64(), make(chan []byte, 1)
	n.pendingQueries.Store(id, pendingQuery{node, answers})
	defer n.pendingQueries.Delete(id)
	if err := n.sendJSONFrame(node, dataplane.FrameQuery, id, query); err != nil {
		return err
	}
	select {
	case encoded := <-answers:
		if encoded == nil {
			return errors.New("connection failed")
		}
		return json.Unmarshal(encoded, answer)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// handleQuery drops a query past the limit. Its sender then times out.
func (n *Node) handleQuery(from protocol.NodeID, id uint64, encoded []byte) {
	var query nodeQuery
	if n.isGateway() || json.Unmarshal(encoded, &query) != nil || !n.querySlots.TryAcquire(1) {
		return
	}
	go func() {
		defer n.querySlots.Release(1)
		ctx, cancel := context.WithTimeout(n.ctx, maxQueryDuration)
		defer cancel()
		if err := n.sendJSONFrame(from, dataplane.FrameAnswer, id, n.answerQuery(ctx, query)); err != nil {
			n.options.Logger.Error("cannot answer a query", "error", err)
		}
	}()
}

func (n *Node) handleAnswer(id uint64, encoded []byte) {
	if query, isPending := n.pendingQueries.LoadAndDelete(id); isPending {
		query.(pendingQuery).answers <- encoded
	}
}

func (n *Node) failQueries(peer protocol.NodeID) {
	for id, query := range n.pendingQueries.Range {
		if query.(pendingQuery).peer == peer {
			n.handleAnswer(id.(uint64), nil)
		}
	}
}

func (n *Node) sendJSONFrame(to protocol.NodeID, kind dataplane.FrameKind, id uint64, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		n.mesh.Load().Send(to, dataplane.BuildFrame(kind, id, encoded))
	}
	return err
}

func (n *Node) answerQuery(ctx context.Context, query nodeQuery) nodeAnswer {
	if query.AsksStateVersion {
		// The loop publishes a state and applies it to the copies in one step.
		return nodeAnswer{StateVersion: cmp.Or(queryLoop(n.loop, n.GetState), &cluster.State{}).Version}
	}
	if query.SavedStateVersion != 0 {
		n.saveStateVersion(ctx, query.SavedStateVersion)
		return nodeAnswer{}
	}
	if query.Repository != nil {
		if n.isGateway() || !n.GetState().IsUpgradeFinalized() {
			return nodeAnswer{Error: "this process cannot access repositories"}
		}
		return nodeAnswer{Repository: n.backup.HandleRequest(ctx, query.Repository)}
	}
	if query.Copy == 0 && !query.ErasesLog {
		return nodeAnswer{Report: n.buildReport()}
	}
	var answer nodeAnswer
	var err error
	switch {
	case query.ErasesLog && n.log.Load() == nil:
		err = errors.New("the log is not open")
	case query.ErasesLog:
		err = n.log.Load().EraseHistory(ctx)
	case query.IsForceMerge:
		err = n.engine.WaitForForceMerge(ctx, query.Copy, query.SeqNo)
	default:
		answer.Checksum.Hash, answer.Checksum.DocumentCount, err = n.engine.WaitForChecksum(ctx, query.Copy, query.SeqNo)
	}
	if err != nil {
		return nodeAnswer{Error: err.Error()}
	}
	return answer
}

func (n *Node) buildReport() *service.NodeReport {
	report := &service.NodeReport{
		DiskFreeBytes: n.health.diskFreeBytes.Load(), IsDiskFull: n.health.isDiskFull.Load(),
		PeerCount: n.mesh.Load().GetPeerCount(), RecentP99Seconds: n.options.Recorder.GetRecentP99().Seconds(),
	}
	report.CPUSeconds, report.ResidentBytes = metrics.GetCPUSeconds(), metrics.GetResidentBytes()
	report.WriteCount, report.ReadCount = n.options.Recorder.GetOperationCounts()
	report.Outcomes = n.options.Recorder.GetOutcomes()
	if !n.isGateway() {
		report.SnapshotsSent, report.SnapshotBytes = n.recovery.GetStats()
	}
	for _, status := range queryLoop(n.loop, func() []replication.CopyStatus { return n.loop.plane.Host.ListCopies() }) {
		documentCount, sizeBytes := n.engine.GetCopyStats(status.Copy)
		var snapshotFailures []service.SnapshotFailure
		for _, failure := range status.SnapshotFailures {
			snapshotFailures = append(snapshotFailures, service.SnapshotFailure(failure))
		}
		report.Copies = append(report.Copies, service.CopyReport{
			Shard: status.Shard, Copy: status.Copy, IsPrimary: status.IsPrimary, IsDamaged: status.IsDamaged,
			IsInstalling: status.IsInstalling, LastSeqNo: status.Last.SeqNo, AppliedSeqNo: status.Applied.SeqNo,
			DocumentCount: documentCount, SizeBytes: sizeBytes, PendingRemovalSeconds: status.PendingRemovalAge.Seconds(),
			ResyncSeconds: status.ResyncDuration.Seconds(), SnapshotFailures: snapshotFailures, StalledRecoveryNodes: status.StalledRecoveryNodes,
		})
	}
	return report
}
