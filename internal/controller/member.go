package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/core/rejoin"
	"syncset/internal/transport"
)

const (
	logCacheSize = 256
	// raftTermKey is the library's key of the current term.
	raftTermKey = "CurrentTerm"
	// maxAppendEntries keeps a batch of the largest entries below transport.MaxFrameSize.
	maxAppendEntries = 16
)

// member is an initialized controller's part in the Raft group. It implements raft.Transport, and
// passes every message through the rejoin.Machine.
type member struct {
	ctx            context.Context
	options        Options
	self           *wire.Member
	initialization *wire.Initialization
	store          *store
	stateMachine   *stateMachine
	caller         *wire.Caller
	management     *wire.Caller
	raft           *raft.Raft
	// started is closed once raft is set. Raft's goroutines can call the transport earlier.
	started  chan struct{}
	consumer chan raft.RPC

	// saveMutex is held during a write of the generations. It is acquired before mutex.
	saveMutex sync.Mutex
	// mutex orders each message against changes of the generations. It is never held while waiting
	// for Raft's goroutine or the disk.
	mutex   sync.Mutex
	machine *rejoin.Machine
	// hasUnsavedGenerations is true if they have changed since the last write began.
	hasUnsavedGenerations bool
	// fencedTerm is the Raft term at the last change of the generations. Responses to requests of
	// this or a lower term are dropped, which discards the votes and acknowledgements counted so far.
	fencedTerm uint64
	// addresses has the address of each member that a report has named, by id.
	addresses map[string]reportedAddress
	// reportedPositions has the end of each reporter's log in its latest reply, by id.
	reportedPositions map[string]protocol.Position
	// catchUpStartTime is when machine last became recovered.
	catchUpStartTime time.Time

	// checkedAddresses maps each own address that a report has named to a func() error, which checks it once.
	checkedAddresses sync.Map
	// unsolicitedReport is nil until recordUnsolicitedReport accepts one.
	unsolicitedReport atomic.Pointer[wire.RecoveryReport]
	// hasRequest is signaled by a known node's leader query, a peer's request, and an operator's command other than status.
	hasRequest chan struct{}
	// newNodeNames receives the senders of all other leader queries.
	newNodeNames chan string
	// isAwaitingRequest is true while a restarted sole voter waits for hasRequest.
	isAwaitingRequest atomic.Bool

	// movedAddresses maps a member's id to the address from Relocate.
	movedAddresses sync.Map
	// knownNames has the name of each controller that getMembers has returned from a configuration.
	knownNames sync.Map
	// pause is nil except during a change of address.
	pause atomic.Pointer[replicationPause]

	elections   *electionMonitor
	replication replicationMonitor
	syncs       syncMonitor
	// lastStalledTransfer is nil until transferIfSessionsStall has attempted a transfer.
	lastStalledTransfer atomic.Pointer[stalledTransfer]

	isHeartbeatQueued atomic.Bool
	isSteppingDown    atomic.Bool
}

func startMember(ctx context.Context, options Options, d *directory, self *wire.Member, initialization *wire.Initialization,
	endpoint *transport.Endpoint, stateMachine *stateMachine,
) (*member, error) {
	var table wire.GenerationTable
	if err := d.store.loadRecord(generationsKey, &table); err != nil {
		return nil, err
	}
	m := &member{
		ctx: ctx, options: options, self: self, initialization: initialization, store: d.store, stateMachine: stateMachine,
		caller:     wire.NewCaller(endpoint, transport.ServiceRaft),
		management: wire.NewCaller(endpoint, transport.ServiceControllerPeer),
		started:    make(chan struct{}),
		consumer:   make(chan raft.RPC),
		hasRequest: make(chan struct{}, 1), newNodeNames: make(chan string, maxQueuedFrameCount),
		machine:   rejoin.New(rejoin.Options{ID: self.Id, Nonce: rand.Uint64(), Generations: table.Generations, IsNew: d.isNew}),
		addresses: map[string]reportedAddress{}, reportedPositions: map[string]protocol.Position{},
	}
	for _, voter := range table.UncertainVoters {
		m.addresses[voter.Id] = reportedAddress{address: voter.Address}
	}
	m.elections = &electionMonitor{member: m, startTime: time.Now(), hasEvidence: make(chan struct{}, 1)}
	config := newRaftConfig(options, self.Id)
	if initialization.IsFounder {
		if err := m.bootstrapRaft(config, d.snapshots); err != nil {
			return nil, err
		}
	}
	if len(initialization.RecoveredState) > 0 {
		if err := m.seedSnapshot(d.snapshots); err != nil {
			return nil, err
		}
	}
	logs, err := raft.NewLogCache(logCacheSize, d.store)
	if err != nil {
		return nil, err
	}
	if !d.isNew {
		config.HeartbeatTimeout, config.ElectionTimeout = disabledTimeout, disabledTimeout // Until updateElectionTimer.
	}
	if m.raft, err = raft.NewRaft(config, stateMachine, logs, d.store, d.snapshots, m); err != nil {
		return nil, err
	}
	close(m.started)
	if err := m.checkForOriginal(slices.Concat(m.getMembers())); err != nil {
		return nil, errors.Join(err, m.raft.Shutdown().Error())
	}
	return m, nil
}

// bootstrapRaft stores a founder's first term and entry, unless it has a log or a snapshot.
func (m *member) bootstrapRaft(config *raft.Config, snapshots raft.SnapshotStore) error {
	var stable raft.StableStore = m.store
	// The library stores term 1 first, and would refuse to continue after a crash at that point.
	if term, err := m.store.GetUint64([]byte(raftTermKey)); err == nil && term == 1 {
		stable = raft.NewInmemStore()
	}
	err := raft.BootstrapCluster(config, m.store, stable, snapshots, m, buildConfiguration(m.initialization.Voters))
	if errors.Is(err, raft.ErrCantBootstrap) {
		return nil
	}
	return err
}

func newRaftConfig(options Options, id string) *raft.Config {
	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(id)
	config.Logger = newRaftLogger(options.Logger)
	config.HeartbeatTimeout = options.ElectionTimeout
	config.ElectionTimeout = options.ElectionTimeout
	config.LeaderLeaseTimeout = options.ElectionTimeout
	config.CommitTimeout = 200 * time.Millisecond
	config.MaxAppendEntries = maxAppendEntries
	config.SnapshotThreshold = options.SnapshotEntryCount
	config.TrailingLogs = options.SnapshotEntryCount
	config.SnapshotInterval = 2 * options.ElectionTimeout
	config.ShutdownOnRemove = false
	config.NoLegacyTelemetry = true
	return config
}

// formatRaftAddress appends the id to the address. Raft refuses duplicate addresses, and a
// replacement shares its address with the member that it replaces.
func formatRaftAddress(member *wire.Member) raft.ServerAddress {
	return raft.ServerAddress(member.Address + "/" + member.Id)
}

func parseRaftAddress(address raft.ServerAddress) *wire.Member {
	hostPort, id, _ := strings.Cut(string(address), "/")
	return &wire.Member{Id: id, Address: hostPort}
}

func buildConfiguration(voters []*wire.Member) raft.Configuration {
	var configuration raft.Configuration
	for _, voter := range voters {
		configuration.Servers = append(configuration.Servers, raft.Server{ID: raft.ServerID(voter.Id), Address: formatRaftAddress(voter)})
	}
	return configuration
}

// getMembers returns the latest configuration, which may be uncommitted.
func (m *member) getMembers() (voters, nonVoters []*wire.Member) {
	servers := m.raft.GetConfiguration().Configuration().Servers
	if len(servers) == 0 {
		return m.initialization.Voters, nil
	}
	for _, server := range servers {
		m.knownNames.LoadOrStore(parseRaftAddress(server.Address).GetName(), true)
		if server.Suffrage == raft.Voter {
			voters = append(voters, parseRaftAddress(server.Address))
		} else {
			nonVoters = append(nonVoters, parseRaftAddress(server.Address))
		}
	}
	return voters, nonVoters
}

// getPositions returns the positions of the last log entry and of the newest snapshot.
func (m *member) getPositions() (log, snapshot protocol.Position) {
	stats := m.raft.Stats()
	parsePosition := func(prefix string) protocol.Position {
		term, _ := strconv.ParseUint(stats[prefix+"_term"], 10, 64)
		index, _ := strconv.ParseUint(stats[prefix+"_index"], 10, 64)
		return protocol.Position{Term: term, SeqNo: index}
	}
	return parsePosition("last_log"), parsePosition("last_snapshot")
}

// getLastPosition returns the position that Raft compares in elections.
func (m *member) getLastPosition() protocol.Position {
	log, snapshot := m.getPositions()
	if log.SeqNo >= snapshot.SeqNo {
		return log
	}
	return snapshot
}

func (m *member) isLeaderIn(term uint64) bool {
	return m.raft.State() == raft.Leader && m.raft.CurrentTerm() == term
}
