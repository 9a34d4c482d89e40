package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/metrics"
	"syncset/internal/service"
	"syncset/internal/transport"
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
	// The lists are pointers so that queries are comparable.
	CheckedShardIDs *[]protocol.ShardID `json:"checked_shard_ids,omitempty"`
	// CheckedNodeID asks the receiver to pass CheckedShardIDs on to that node.
	CheckedNodeID protocol.NodeID `json:"checked_node_id,omitempty"`
	// DiscardedShardIDs asks the node to delete the quarantined entries of these shards.
	DiscardedShardIDs *[]protocol.ShardID `json:"discarded_shard_ids,omitempty"`
	KeepsUnproven     bool                `json:"keeps_unproven,omitempty"`

	Repository *service.RepositoryRequest `json:"repository,omitempty"`
}

type nodeAnswer struct {
	Error        string              `json:"error,omitempty"`
	Report       *service.NodeReport `json:"report,omitempty"`
	Checksum     service.Checksum    `json:"checksum"`
	StateVersion uint64              `json:"state_version,omitempty"`
	// IsDiskFull and IsDiskHung accompany StateVersion.
	IsDiskFull *bool `json:"is_disk_full,omitempty"`
	IsDiskHung bool  `json:"is_disk_hung,omitempty"`

	PrimaryReports []cluster.PrimaryReport     `json:"primary_reports,omitempty"`
	Repository     *service.RepositoryResponse `json:"repository,omitempty"`
}

type pendingQuery struct {
	peer protocol.NodeID
	// answers receives nil if the connection fails.
	answers chan []byte
}

// storageQuerier answers the queries that need a data directory.
type storageQuerier interface {
	answerStorageQuery(ctx context.Context, query nodeQuery) (nodeAnswer, error)
	addToReport(report *service.NodeReport)
	isLocalDiskFull() bool
	isDiskHung() bool
}

// queryService sends queries to any node, including this one, and answers those that it receives.
type queryService struct {
	environment
	nodeID  protocol.NodeID
	mesh    *transport.Mesh
	storage storageQuerier
	// pendingQueries maps the id of each outgoing query to its pendingQuery.
	pendingQueries sync.Map
	reportQueries  singleflight.Group
	querySlots     *semaphore.Weighted
}

func newQueryService(env environment, nodeID protocol.NodeID, storage storageQuerier) *queryService {
	return &queryService{environment: env, nodeID: nodeID, storage: storage, querySlots: semaphore.NewWeighted(maxConcurrentQueries)}
}

// GetNodeReport implements service.Backend. Concurrent callers share one query and its result.
func (q *queryService) GetNodeReport(ctx context.Context, node protocol.NodeID) (*service.NodeReport, error) {
	report, err, _ := q.reportQueries.Do(strconv.FormatUint(node, 10), func() (any, error) {
		answer, err := q.queryNode(ctx, node, nodeQuery{})
		return answer.Report, err
	})
	return report.(*service.NodeReport), err
}

// GetAppliedStateVersion implements service.Backend.
func (q *queryService) GetAppliedStateVersion(ctx context.Context, node protocol.NodeID) (uint64, error) {
	probe, err := q.ProbeNode(ctx, node)
	return probe.StateVersion, err
}

// ProbeNode implements service.Backend.
func (q *queryService) ProbeNode(ctx context.Context, node protocol.NodeID) (service.NodeProbe, error) {
	q.inbox.postFunction(func(plane *dataplane.Plane) { plane.CompareStates(node) })
	answer, err := q.queryNode(ctx, node, nodeQuery{AsksStateVersion: true})
	return service.NodeProbe{StateVersion: answer.StateVersion, IsDiskFull: answer.IsDiskFull, IsDiskHung: answer.IsDiskHung}, err
}

// GetChecksum implements service.Backend.
func (q *queryService) GetChecksum(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) (service.Checksum, error) {
	answer, err := q.queryNode(ctx, node, nodeQuery{Copy: copyID, SeqNo: seqNo})
	return answer.Checksum, err
}

// WaitForForceMerge implements service.Backend.
func (q *queryService) WaitForForceMerge(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) error {
	_, err := q.queryNode(ctx, node, nodeQuery{Copy: copyID, SeqNo: seqNo, IsForceMerge: true})
	return err
}

// EraseLog implements service.Backend.
func (q *queryService) EraseLog(ctx context.Context, node protocol.NodeID) error {
	_, err := q.queryNode(ctx, node, nodeQuery{ErasesLog: true})
	return err
}

// CallRepository implements service.Backend. It fails once the control plane declares another node down.
func (q *queryService) CallRepository(ctx context.Context, node protocol.NodeID, request *service.RepositoryRequest) (*service.RepositoryResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if node != q.nodeID {
		go func() {
			service.WaitForState(ctx, q.states, func(state *cluster.State) bool { return !state.IsNodeAlive(node) })
			cancel(fmt.Errorf("node %d is down", node))
		}()
	}
	answer, err := q.queryNode(ctx, node, nodeQuery{Repository: request})
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return answer.Repository, err
}

func (q *queryService) queryNode(ctx context.Context, node protocol.NodeID, query nodeQuery) (answer nodeAnswer, err error) {
	if node == q.nodeID {
		answer = q.answerLocalQuery(ctx, query)
	} else if err := q.queryPeer(ctx, node, query, &answer); err != nil {
		return answer, fmt.Errorf("query node %d: %w", node, err)
	}
	if answer.Error != "" {
		return answer, errors.New(answer.Error)
	}
	return answer, nil
}

// answerLocalQuery returns when ctx ends even if the event loop is blocked.
func (q *queryService) answerLocalQuery(ctx context.Context, query nodeQuery) nodeAnswer {
	if err := q.querySlots.Acquire(ctx, 1); err != nil {
		return nodeAnswer{Error: err.Error()}
	}
	answers := make(chan nodeAnswer, 1)
	go func() {
		defer q.querySlots.Release(1)
		answers <- q.answerQuery(ctx, query)
	}()
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
		return nodeAnswer{Error: ctx.Err().Error()}
	}
}

func (q *queryService) queryPeer(ctx context.Context, node protocol.NodeID, query nodeQuery, answer *nodeAnswer) error {
	ctx, cancel := context.WithTimeout(ctx, maxQueryDuration)
	defer cancel()
	id, answers := rand.Uint64(), make(chan []byte, 1)
	q.pendingQueries.Store(id, pendingQuery{node, answers})
	defer q.pendingQueries.Delete(id)
	if err := q.sendJSONFrame(node, dataplane.FrameQuery, id, query); err != nil {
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

// handleQuery drops a query past the limit, or to a gateway. Its sender then times out. grants is a
// result of getEnforcedGrants.
func (q *queryService) handleQuery(from protocol.NodeID, grants access.Grants, id uint64, encoded []byte) {
	var query nodeQuery
	if protocol.IsGateway(q.nodeID) || json.Unmarshal(encoded, &query) != nil || !q.querySlots.TryAcquire(1) {
		return
	}
	go func() {
		defer q.querySlots.Release(1)
		ctx, cancel := context.WithTimeout(q.tasks.ctx, maxQueryDuration)
		defer cancel()
		answer := nodeAnswer{Error: "this query needs the grant admin:* in the gateway's certificate"}
		if grants == nil || grants.IsAdministrator() || query.isAllowedForAnyGateway() {
			answer = q.answerQuery(ctx, query)
		}
		if err := q.sendJSONFrame(from, dataplane.FrameAnswer, id, answer); err != nil {
			q.options.Logger.Error("cannot answer a query", "error", err)
		}
	}()
}

func (q *queryService) handleAnswer(id uint64, encoded []byte) {
	if query, isPending := q.pendingQueries.LoadAndDelete(id); isPending {
		query.(pendingQuery).answers <- encoded
	}
}

func (q *queryService) failQueries(peer protocol.NodeID) {
	for id, query := range q.pendingQueries.Range {
		if query.(pendingQuery).peer == peer {
			q.handleAnswer(id.(uint64), nil)
		}
	}
}

func (q *queryService) sendJSONFrame(to protocol.NodeID, kind dataplane.FrameKind, id uint64, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		q.mesh.Send(to, dataplane.BuildFrame(kind, id, encoded))
	}
	return err
}

func (q *queryService) answerQuery(ctx context.Context, query nodeQuery) nodeAnswer {
	switch query {
	case nodeQuery{}:
		return nodeAnswer{Report: q.buildReport()}
	case nodeQuery{AsksStateVersion: true}:
		// The loop publishes a state and applies it to the copies in one step.
		state := queryPlane(q.inbox, func(plane *dataplane.Plane) *cluster.State {
			if !protocol.IsGateway(q.nodeID) && !plane.Copies.IsServing() {
				return nil // A node that recover-cluster has stopped answers like an unregistered one.
			}
			return q.states.GetState()
		})
		return nodeAnswer{StateVersion: cmp.Or(state, &cluster.State{}).Version, IsDiskFull: new(q.storage.isLocalDiskFull()), IsDiskHung: q.storage.isDiskHung()}
	}
	if query.CheckedNodeID != 0 {
		return q.relayServiceCheck(ctx, query)
	}
	answer, err := q.storage.answerStorageQuery(ctx, query)
	if err != nil {
		return nodeAnswer{Error: err.Error()}
	}
	return answer
}

func (q *queryService) buildReport() *service.NodeReport {
	recorder := q.options.Recorder
	report := &service.NodeReport{
		CPUSeconds: metrics.GetCPUSeconds(), ResidentBytes: metrics.GetResidentBytes(), PeerCount: q.mesh.GetPeerCount(),
		RecentP99Seconds: recorder.GetRecentP99().Seconds(), Outcomes: recorder.GetOutcomes(),
		IsUnregistered: q.states.GetState() == nil, HasGateways: q.mesh.HasGatewayPeer(),
		CertificateExpiryTime: getCertificateExpiryTime(q.options.TLS),
	}
	report.WriteCount, report.ReadCount = recorder.GetOperationCounts()
	q.storage.addToReport(report)
	return report
}
