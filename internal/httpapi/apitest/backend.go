// Package apitest runs the HTTP API over an in-memory backend, for tests.
package apitest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/document"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/service"
)

// NodeCount is the number of nodes, named node1, node2 and so on. The backend is node1.
const NodeCount = 3

// Faults changes the behaviour of a Backend.
type Faults struct {
	// InterceptExecute, if set, replaces Execute.
	InterceptExecute   func(requests []protocol.Request) error
	IsControlPlaneDown bool
	IsClockSkewed      bool
	// IsRecoveryStalled keeps the copies for a raised number_of_replicas from joining.
	IsRecoveryStalled bool
	// UnfencedShard is a shard whose members do not confirm its deletion.
	UnfencedShard protocol.ShardID
	// CurrentMember is a node that has applied that deletion, unknown to the control plane.
	CurrentMember protocol.NodeID
	// DivergentNode reports other checksums than the rest.
	DivergentNode protocol.NodeID
}

// Backend is a service.Backend with the real cluster state machine and document evaluation, and
// with one map per shard in place of replication.
type Backend struct {
	// Gateways is part of the control plane's status. Set it before a request that reads that.
	Gateways []*protocol.GatewayInfo

	mutex sync.Mutex
	// committed is the control plane's state, and known is the node's, which may lag.
	committed, known *cluster.State
	changed          chan struct{}
	shards           map[protocol.ShardID]*shard
	faults           Faults
}

type shard struct {
	writeCount uint64
	documents  map[protocol.Key]protocol.Document
	summary    partition.Summary
}

// NewBackend returns a backend without indices.
func NewBackend() *Backend {
	b := NewUnfinalizedBackend()
	b.ApplyChange(clustertest.BuildFinalization())
	return b
}

// NewUnfinalizedBackend is NewBackend at cluster.PreviousVersion.
func NewUnfinalizedBackend() *Backend {
	b := &Backend{changed: make(chan struct{}), shards: map[protocol.ShardID]*shard{}}
	b.applyChange(&protocol.Change{Operation: &protocol.Change_CreateCluster{CreateCluster: "test-cluster"}})
	b.applyChange(clustertest.BuildVersionChange(cluster.PreviousVersion))
	for id := protocol.NodeID(1); id <= NodeCount; id++ {
		b.applyChange(&protocol.Change{Operation: &protocol.Change_RegisterNode{RegisterNode: &protocol.Node{
			Id: id, RegistrationId: id, Name: fmt.Sprint("node", id), Rack: fmt.Sprint("rack", id),
			TransportAddress: fmt.Sprint("127.0.0.1:930", id), HttpUrl: fmt.Sprint("http://127.0.0.1:920", id),
		}}})
	}
	b.publishState()
	return b
}

// SetFaults replaces the current faults.
func (b *Backend) SetFaults(faults Faults) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.faults = faults
}

// SetKnownState makes the node lag at an earlier state, until its next ExecuteAdmin.
func (b *Backend) SetKnownState(state *cluster.State) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.known = state
}

// ApplyChange commits a change that the control plane would make by itself.
func (b *Backend) ApplyChange(change *protocol.Change) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.applyChange(change)
	b.publishState()
}

func (b *Backend) applyChange(change *protocol.Change) *protocol.ChangeResult {
	if node := change.GetRegisterNode(); node != nil {
		node.MaxClusterVersion = cmp.Or(node.MaxClusterVersion, cluster.LatestVersion)
	}
	var results []*protocol.ChangeResult
	b.committed, _, results = cluster.Apply(b.committed, &protocol.Command{Changes: []*protocol.Change{change}})
	return results[0]
}

// publishState first fences deleted shards, places new ones and adds missing copies.
func (b *Backend) publishState() {
	for _, index := range b.committed.Indices {
		for _, unfenced := range index.GetDeletion().GetUnfencedShards() {
			if unfenced.Id != b.faults.UnfencedShard {
				b.applyChange(&protocol.Change{Operation: &protocol.Change_AdvanceDeletion{
					AdvanceDeletion: &protocol.DeletionProgress{IndexUuid: index.Uuid, FencedShardIds: []uint64{unfenced.Id}},
				}})
			}
		}
	}
	for configuration := range b.committed.IterateShards {
		if configuration.PrimaryCopyId == 0 {
			placement := &protocol.Placement{ShardId: configuration.Id, ConfigVersion: configuration.ConfigVersion}
			for i := range uint64(min(configuration.TargetCopyCount, NodeCount)) {
				placement.InitialNodeIds = append(placement.InitialNodeIds, 1+(configuration.Id+i)%NodeCount)
			}
			b.applyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: placement}})
			b.shards[configuration.Id] = &shard{documents: map[protocol.Key]protocol.Document{}}
		} else if !b.faults.IsRecoveryStalled {
			b.addMissingCopies(configuration.Id)
		}
	}
	close(b.changed)
	b.known, b.changed = b.committed, make(chan struct{})
}

// addMissingCopies adds members until the shard has its index's min_in_sync_copies.
func (b *Backend) addMissingCopies(id protocol.ShardID) {
	minimum := b.committed.FindIndexByShard(id).Settings.MinInSyncCopies
	for node := protocol.NodeID(1); node <= NodeCount && b.committed.GetShard(id).MinInSyncCopies < minimum; node++ {
		placement := &protocol.Placement{ShardId: id, ConfigVersion: b.committed.GetShard(id).ConfigVersion, AddedNodeIds: []uint64{node}}
		b.applyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: placement}})
		addition := clustertest.BuildShardChange(b.committed, b.committed.GetShard(id), func(*protocol.Copy) bool { return true })
		b.applyChange(&protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: addition}})
	}
}

// GetNodeID implements service.Backend.
func (b *Backend) GetNodeID() protocol.NodeID {
	return 1
}

// GetLocalNode implements service.Backend.
func (b *Backend) GetLocalNode() *protocol.Node {
	return b.GetState().Nodes[b.GetNodeID()]
}

// GetState implements service.Backend.
func (b *Backend) GetState() *cluster.State {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.known
}

// GetStateChanged implements service.Backend.
func (b *Backend) GetStateChanged() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.changed
}

// AcquirePermit implements service.Backend. It never blocks, since this backend has no peers.
func (b *Backend) AcquirePermit() {}

// AcquireConnectionPermit implements service.Backend. It never blocks either.
func (b *Backend) AcquireConnectionPermit() {}

// IsOverloaded implements service.Backend. No request waits for another.
func (b *Backend) IsOverloaded() bool { return false }

// IsClockSkewed implements service.Backend.
func (b *Backend) IsClockSkewed() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.faults.IsClockSkewed
}

// IsDiskFull implements service.Backend.
func (*Backend) IsDiskFull(protocol.NodeID) bool {
	return false
}

// HasOnlyUnconfirmedNodes implements service.Backend.
func (*Backend) HasOnlyUnconfirmedNodes() bool {
	return false
}

// IsStateBlocked implements service.Backend.
func (*Backend) IsStateBlocked() bool {
	return false
}

// GetLeaderName implements service.Backend.
func (b *Backend) GetLeaderName() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.faults.IsControlPlaneDown {
		return ""
	}
	return "controller1"
}

// WaitUntilStateIsSaved implements service.Backend.
func (b *Backend) WaitUntilStateIsSaved(context.Context) error {
	return nil
}

// ExecuteAdmin implements service.Backend.
func (b *Backend) ExecuteAdmin(_ context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	response := &protocol.AdminResponse{}
	switch {
	case b.faults.IsControlPlaneDown:
		return nil, errors.New("no control-plane leader")
	case request.GetGetStatus():
		response.Status = &protocol.ControlPlaneStatus{Controllers: []*protocol.ControllerInfo{
			{Name: "controller1", Address: "127.0.0.1:9401", IsVoter: true, IsLeader: true, CertificateExpiryTime: 1 << 32},
		}, Gateways: b.Gateways}
	case !request.GetGetStateVersion():
		result := b.applyChange(&protocol.Change{Operation: &protocol.Change_Admin{Admin: request}})
		response.Error, response.ErrorReason = result.Error, result.ErrorReason
	}
	b.publishState()
	response.StateVersion = b.known.Version
	return response, nil
}

// Execute implements service.Backend.
func (b *Backend) Execute(requests []protocol.Request, _ time.Duration) error {
	b.mutex.Lock()
	if intercept := b.faults.InterceptExecute; intercept != nil && len(requests) > 0 {
		b.mutex.Unlock()
		return intercept(requests)
	}
	defer b.mutex.Unlock()
	for i := range requests {
		switch request, configuration := &requests[i], b.committed.GetShard(requests[i].Shard); {
		case configuration == nil:
			b.publishState() // A node gives this outcome only once its own state lacks the shard.
			SetOutcome(request, protocol.OutcomeIndexDeleted)
		case request.Read != nil && request.Read.AliasVersion != 0 && b.committed.FindIndexByShard(request.Shard).IsAliasOutdated(request.Read.AliasVersion):
			b.publishState()
			SetOutcome(request, protocol.OutcomeAliasChanged)
		case request.Read != nil && request.Read.Kind == protocol.ReadChanges:
			request.SetReadResult(b.shards[request.Shard].readChanges(request.Read))
		case request.Read != nil:
			request.SetReadResult(b.shards[request.Shard].executeRead(request.Read))
		default:
			index := b.committed.FindIndexByShard(request.Shard)
			for _, write := range request.Writes {
				result := protocol.WriteResult{Outcome: index.CheckWrite(&write)}
				switch result.Outcome {
				case protocol.OutcomeOK:
					result = b.shards[request.Shard].executeWrite(&write, configuration)
				case protocol.OutcomeAliasChanged:
					b.publishState()
				}
				request.WriteResults = append(request.WriteResults, result)
			}
		}
	}
	return nil
}

// ExecuteWithCatalogCheck implements service.Backend.
func (b *Backend) ExecuteWithCatalogCheck(requests []protocol.Request, timeout time.Duration) error {
	err := b.Execute(requests, timeout)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case err != nil || b.known.GetIndexListVersion() == b.committed.GetIndexListVersion():
		return err
	case b.faults.IsControlPlaneDown:
		return service.ErrCatalogUnconfirmed
	}
	b.publishState()
	return nil
}

// SetOutcome completes a request with the same outcome for its read or all its writes.
func SetOutcome(request *protocol.Request, outcome protocol.Outcome) {
	request.ReadResult.Outcome = outcome
	request.WriteResults = slices.Repeat([]protocol.WriteResult{{Outcome: outcome}}, len(request.Writes))
}

func (s *shard) executeWrite(write *protocol.Write, configuration *protocol.Shard) protocol.WriteResult {
	current := s.documents[write.Key]
	result, entry, writes := document.Evaluate(write, &current, nil)
	if write.IsMerge() { // The shard's own lineage is unknown.
		result, entry, writes = recordmerge.EvaluateWrite(write, &current, &partition.Summary{MergedOrigins: s.summary.MergedOrigins})
	}
	if writes {
		entry.Position = protocol.Position{Term: configuration.PrimaryTerm, SeqNo: protocol.FirstWriteSeqNo + s.writeCount}
		entry.Key, entry.Source = protocol.Key(strings.Clone(string(entry.Key))), bytes.Clone(entry.Source)
		result.Position, result.CopyCount = entry.Position, uint8(len(configuration.InSync))
		if s.writeCount++; entry.Operation.HasKey() {
			entry.VersionFlags = recordmerge.ComputeVersionFlags(write, &current, entry.Version)
			s.documents[entry.Key] = entry.ToDocument()
			s.summary.ApplyEntry(&entry)
		}
	}
	return result
}

func (s *shard) executeRead(read *protocol.Read) protocol.ReadResult {
	if read.Query != nil {
		return s.executeQuery(read)
	}
	result := protocol.ReadResult{Outcome: protocol.OutcomeOK}
	if read.Kind == protocol.ReadKeys {
		for _, key := range read.Keys {
			result.Documents = append(result.Documents, s.documents[key])
		}
		return result
	}
	getSortKey := func(key protocol.Key) string {
		if read.Kind == protocol.ReadExport {
			return string(key)
		}
		return key.GetID()
	}
	direction := 1
	if read.IsDescending {
		direction = -1
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.documents), func(left, right protocol.Key) int {
		return direction * cmp.Or(cmp.Compare(getSortKey(left), getSortKey(right)), cmp.Compare(left.GetRouting(), right.GetRouting()))
	}) {
		stored := s.documents[key]
		if !stored.IsLive || (read.Routing != "" && (!stored.HasRouting || key.GetRouting() != read.Routing)) ||
			(len(read.IDs) > 0 && !slices.Contains(read.IDs, key.GetID())) {
			continue
		}
		result.TotalCount++
		isAfterCursor := read.Kind == protocol.ReadExport && string(key) > read.After || read.Kind == protocol.ReadSearch && read.IsAfterCursor(key)
		if read.OmitsSource {
			stored.Source = nil
		}
		if len(result.Documents) < int(read.Limit) && isAfterCursor {
			result.Documents = append(result.Documents, stored)
		}
	}
	return result
}

func (s *shard) countLiveDocuments() uint64 {
	return s.executeRead(&protocol.Read{Kind: protocol.ReadSearch}).TotalCount
}

// GetNodeReport implements service.Backend.
func (b *Backend) GetNodeReport(_ context.Context, node protocol.NodeID) (*service.NodeReport, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	const documentSize = 1536
	report := &service.NodeReport{}
	for configuration := range b.committed.IterateShards {
		for _, member := range configuration.InSync {
			if documentCount := b.shards[configuration.Id].countLiveDocuments(); member.NodeId == node {
				report.Copies = append(report.Copies, service.CopyReport{
					Shard: configuration.Id, Copy: member.Id, IsPrimary: member.Id == configuration.PrimaryCopyId,
					DocumentCount: documentCount, SizeBytes: documentCount * documentSize,
				})
			}
		}
	}
	return report, nil
}

// GetAppliedStateVersion implements service.Backend.
func (b *Backend) GetAppliedStateVersion(_ context.Context, node protocol.NodeID) (uint64, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if node != b.faults.CurrentMember {
		return 0, nil
	}
	return b.committed.Version, nil
}

// ProbeNode implements service.Backend.
func (b *Backend) ProbeNode(ctx context.Context, node protocol.NodeID) (service.NodeProbe, error) {
	version, err := b.GetAppliedStateVersion(ctx, node)
	return service.NodeProbe{StateVersion: version}, err
}

// WaitForForceMerge implements service.Backend.
func (b *Backend) WaitForForceMerge(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) error {
	_, err := b.GetChecksum(ctx, node, copyID, seqNo)
	return err
}

// EraseLog implements service.Backend.
func (b *Backend) EraseLog(context.Context, protocol.NodeID) error {
	return nil
}

// DiscardQuarantine implements service.Backend.
func (b *Backend) DiscardQuarantine(context.Context, protocol.NodeID, []protocol.ShardID, bool) error {
	return nil
}

// CallRepository implements service.Backend for nodes without a repository.
func (b *Backend) CallRepository(context.Context, protocol.NodeID, *service.RepositoryRequest) (*service.RepositoryResponse, error) {
	return &service.RepositoryResponse{Failure: "no --repository-path is set"}, nil
}

// GetChecksum implements service.Backend.
func (b *Backend) GetChecksum(_ context.Context, node protocol.NodeID, _ protocol.CopyID, seqNo uint64) (service.Checksum, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.committed.IsNodeAlive(node) {
		return service.Checksum{}, errors.New("connection refused")
	}
	if node == b.faults.DivergentNode {
		return service.Checksum{}, nil
	}
	return service.Checksum{Hash: seqNo}, nil
}
