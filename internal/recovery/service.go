// Package recovery transfers engine snapshots between nodes, to rebuild a copy that the log can no
// longer bring up to date. It also throttles catching up from the log.
package recovery

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/engine"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

// Defaults of Options.
const (
	DefaultBytesPerSecond = 100 << 20
	DefaultMaxConcurrent  = 4
	DefaultPeerTimeout    = 10 * time.Second
)

// Repairs keep 1/repairRateDivisor of Options.BytesPerSecond, whatever the latency of writes. The copies that wait for
// their turn fall further behind, so below the rate of their writes a node's return takes exponential time.
const repairRateDivisor, repairBurstSize = 2, 1 << 20

// urgencyPollInterval is how often a transfer calls IsUrgent and IsRepair.
const urgencyPollInterval = 100 * time.Millisecond

var (
	// ErrRefused means that the target's BeginInstall returned false.
	ErrRefused = errors.New("target refused the snapshot")
	// ErrDiskStalled means that the engine neither read nor wrote any of a snapshot for PeerTimeout.
	ErrDiskStalled = errors.New("disk made no progress")
	errObsolete    = errors.New("the copy is no longer listed, or its shard has a newer primary")
)

// Options configures a Service. Limits that are not positive get their defaults.
type Options struct {
	Endpoint *transport.Endpoint
	Engine   *engine.Engine
	// ResolveAddress returns a node's host:port.
	ResolveAddress func(protocol.NodeID) string
	// BytesPerSecond limits the compressed bytes that the node sends and, separately, receives. Log
	// replay has a third limit of this size.
	BytesPerSecond int64
	// MaxConcurrent limits outgoing and, separately, incoming transfers. Others wait in FIFO order.
	// Urgent transfers have as many further slots.
	MaxConcurrent int
	// PeerTimeout ends a transfer whose peer sends neither data nor heartbeats, or whose disk stalls.
	PeerTimeout time.Duration
	Logger      *slog.Logger
	// BeginInstall decides whether the empty copy target accepts a snapshot from the primary of
	// term. If it returns true, exactly one call to EndInstall follows.
	BeginInstall func(target protocol.CopyID, term uint64) bool
	// EndInstall reports the durable position of the installed snapshot. The zero position means
	// that the transfer failed and the copy is still empty.
	EndInstall func(target protocol.CopyID, applied protocol.Position)
	// WaitUntilObsolete returns when ctx ends, or when target no longer needs a snapshot from the primary of term.
	WaitUntilObsolete func(ctx context.Context, target protocol.CopyID, term uint64)
	// IsUrgent, if set, reports whether the shard of target has fewer complete copies than its minimum.
	IsUrgent func(target protocol.CopyID) bool
	// IsRepair, if set, reports whether that shard has fewer than its target, so that the transfer is no move.
	IsRepair func(target protocol.CopyID) bool
	// FindIntactPredecessor, if set, returns the local copy whose tables target may use without checking their hashes, or zero.
	FindIntactPredecessor func(target protocol.CopyID) protocol.CopyID
	// Space admits incoming copies.
	Space *diskspace.Allocator
}

// directionLimits bound either the outgoing or the incoming transfers. The directions are
// independent, so that two nodes that send to each other cannot deadlock.
type directionLimits struct {
	slots, urgentSlots *semaphore.Weighted
	throttle           *rate.Limiter
	// repairGuarantee is the background.Job.Guarantee of repairs.
	repairGuarantee *rate.Limiter
}

func newDirectionLimits(options *Options) directionLimits {
	return directionLimits{
		slots:           semaphore.NewWeighted(int64(options.MaxConcurrent)),
		urgentSlots:     semaphore.NewWeighted(int64(options.MaxConcurrent)),
		throttle:        rate.NewLimiter(rate.Limit(options.BytesPerSecond), maxChunkSize),
		repairGuarantee: rate.NewLimiter(rate.Limit(options.BytesPerSecond/repairRateDivisor), repairBurstSize),
	}
}

// Service sends and receives a node's snapshots. It is safe for concurrent use.
type Service struct {
	options                  Options
	outgoing, incoming       directionLimits
	replayThrottle           *rate.Limiter
	snapshotsSent, bytesSent atomic.Uint64
	// stalledCount counts the engine calls that have stalled and not yet returned.
	stalledCount atomic.Int32
	holds        tableHolds

	// mutex orders the start of a transfer with the end of lifetime.
	mutex       sync.Mutex
	lifetime    context.Context
	endLifetime context.CancelFunc
	transfers   sync.WaitGroup
}

// NewService starts accepting snapshots on options.Endpoint.
func NewService(options Options) *Service {
	options.BytesPerSecond = cmp.Or(max(options.BytesPerSecond, 0), DefaultBytesPerSecond)
	options.MaxConcurrent = cmp.Or(max(options.MaxConcurrent, 0), DefaultMaxConcurrent)
	options.PeerTimeout = cmp.Or(max(options.PeerTimeout, 0), DefaultPeerTimeout)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	s := &Service{options: options, outgoing: newDirectionLimits(&options), incoming: newDirectionLimits(&options)}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.holds.byTransfer = map[transferKey]*tableHold{}
	s.replayThrottle = newReplayThrottle(options.BytesPerSecond)
	s.handleService(transport.ServiceSnapshot, s.receiveSnapshot)
	s.handleService(transport.ServiceSnapshotRelay, s.relaySnapshot)
	return s
}

func (s *Service) handleService(service transport.Service, serve func(context.Context, *transport.Conn) error) {
	s.options.Endpoint.Handle(service, func(connection *transport.Conn) {
		err := s.runTransfer(context.Background(), func(ctx context.Context) error { return serve(ctx, connection) })
		if err != nil && s.lifetime.Err() == nil {
			s.options.Logger.Warn("incoming snapshot failed", "peer", connection.GetRemoteAddress(), "error", err)
		}
	})
}

// SendSnapshot copies the local copy source, as of the end of its wait for a transfer slot on both nodes, into
// the empty copy target on route.Node. It returns nil once the target has it durably.
// onStart is called between that wait and the capture of source.
// After an error the target is either empty or complete. An empty one keeps what has arrived for the next call.
func (s *Service) SendSnapshot(ctx context.Context, route Route, source, target protocol.CopyID, term uint64, onStart func()) error {
	err := s.runTransfer(ctx, func(ctx context.Context) error {
		return s.sendSnapshot(ctx, route, source, offer{target: target, term: term}, onStart)
	})
	if err != nil {
		return fmt.Errorf("send snapshot of copy %d to copy %d at %s: %w", source, target, s.options.ResolveAddress(route.Node), err)
	}
	s.snapshotsSent.Add(1)
	return nil
}

// GetStats returns the number of completed outgoing snapshots, and the bytes sent for all attempts.
func (s *Service) GetStats() (snapshotsSent, bytesSent uint64) {
	return s.snapshotsSent.Load(), s.bytesSent.Load()
}

// IsDiskStalled reports whether a snapshot has been waiting for the disk for longer than PeerTimeout.
func (s *Service) IsDiskStalled() bool {
	return s.stalledCount.Load() > 0
}

// Close cancels all transfers and waits for them, including their calls to EndInstall.
func (s *Service) Close() {
	s.mutex.Lock()
	s.endLifetime()
	s.mutex.Unlock()
	s.transfers.Wait()
}

// runTransfer runs transfer with a context that also ends on Close.
func (s *Service) runTransfer(ctx context.Context, transfer func(context.Context) error) error {
	s.mutex.Lock()
	if err := s.lifetime.Err(); err != nil {
		s.mutex.Unlock()
		return err
	}
	s.transfers.Add(1)
	s.mutex.Unlock()
	defer s.transfers.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	return transfer(ctx)
}

func (s *Service) sendSnapshot(ctx context.Context, route Route, source protocol.CopyID, request offer, onStart func()) (err error) {
	// An obsolete transfer would keep its slots on both nodes.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go s.cancelWhenObsolete(ctx, cancel, request)
	releaseSlot, err := s.acquireSlot(ctx, request, s.outgoing)
	if err != nil {
		return context.Cause(ctx)
	}
	defer releaseSlot()
	_, request.size = s.options.Engine.GetCopyStats(source)
	connection, err := s.dialRoute(ctx, route)
	if err != nil {
		return err
	}
	peer := newStream(ctx, connection, s.options.PeerTimeout)
	defer peer.close()
	peer.bytesSent = &s.bytesSent
	if err := peer.writeFrame(frameOffer, request.encodePayload()); err != nil {
		return err
	}
	accepted, err := peer.readFrame(frameAccepted)
	if err != nil {
		return err
	}
	inventory, err := decodeInventory(accepted)
	if err != nil {
		return err
	}
	go peer.sendHeartbeats()
	onStart()
	endAttempt := s.holdTables(peer.ctx, source, request)
	defer func() { endAttempt(err) }()
	result := make(chan error, 1)
	go func() {
		_, err := peer.readFrame(frameInstalled)
		result <- err
		peer.close() // It interrupts a write to a failed or silent peer.
	}()
	// A read of a hung disk cannot be interrupted, so the transfer ends without it.
	written := make(chan error, 1)
	go func() {
		s.startJob(peer, request, s.outgoing)
		defer peer.job.Finish()
		output := bufio.NewWriterSize(peer, maxChunkSize)
		written <- s.runWatched(peer, cancel, func() error {
			if err := s.options.Engine.WriteIncrement(source, inventory, output, peer.recordLocalRead); err != nil {
				return err
			}
			return output.Flush()
		})
	}()
	select {
	case err = <-written:
	case <-peer.ctx.Done():
	}
	if err == nil {
		return <-result
	}
	peer.close()
	if resultError := <-result; resultError != nil {
		return errors.Join(err, resultError)
	}
	return nil
}

func (s *Service) receiveSnapshot(ctx context.Context, connection *transport.Conn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	peer := newStream(ctx, connection, s.options.PeerTimeout)
	defer peer.close()
	encoded, err := peer.readFrame(frameOffer)
	if err != nil {
		return err
	}
	request, err := decodeOffer(encoded)
	if err != nil {
		return peer.sendResult(frameFailed, err)
	}
	go peer.sendHeartbeats()
	releaseSlot, err := s.acquireSlot(peer.ctx, request, s.incoming)
	if err != nil {
		return err
	}
	defer releaseSlot()
	if !s.options.BeginInstall(request.target, request.term) {
		return peer.sendResult(frameRefused, nil)
	}
	// The copy accepts nothing from a newer primary until this installation ends.
	go s.cancelWhenObsolete(ctx, cancel, request)
	applied, err := s.installSnapshot(peer, request)
	s.options.EndInstall(request.target, applied)
	releaseSlot()
	if err != nil {
		return peer.sendResult(frameFailed, fmt.Errorf("install into copy %d: %w", request.target, err))
	}
	return peer.sendResult(frameInstalled, nil)
}

func (s *Service) installSnapshot(peer *stream, request offer) (applied protocol.Position, err error) {
	s.startJob(peer, request, s.incoming)
	defer peer.job.Finish()
	reportStall := func(cause error) { _ = peer.writeFrame(frameFailed, []byte(cause.Error())) } // The sender then closes.
	var predecessorID protocol.CopyID
	if s.options.FindIntactPredecessor != nil {
		predecessorID = s.options.FindIntactPredecessor(request.target)
	}
	if err := s.runWatched(peer, reportStall, func() error {
		return s.options.Engine.StageLocalTables(request.target, predecessorID, peer.recordLocalRead)
	}); err != nil {
		return applied, err
	}
	inventory := s.options.Engine.GetInventory(request.target)
	stagedSize, accepted := inventory.Staged.GetTotal(), encodeInventory(inventory)
	listed, _ := decodeInventory(accepted)
	inventory.Staged = listed.Staged // The sender omits only the tables that fit into the frame.
	defer func() {
		// The space is needed for writes, and the control plane moves only a copy of which little has arrived.
		if errors.Is(err, diskspace.ErrNoSpace) {
			s.options.Engine.DiscardStagedTables(request.target)
		}
	}()
	allocation, err := s.options.Space.AllocateCopy(request.target, int64(min(request.size, math.MaxInt64)), stagedSize)
	if err != nil {
		return applied, err
	}
	defer allocation.Release()
	peer.checkChunk = allocation.RecordWrite
	if err := peer.writeFrame(frameAccepted, accepted); err != nil {
		return applied, err
	}
	err = s.runWatched(peer, reportStall, func() (err error) {
		applied, err = s.options.Engine.InstallIncrement(request.target, inventory, peer, peer.recordLocalRead)
		return err
	})
	return applied, err
}

func (s *Service) isUrgent(request offer) bool {
	return s.options.IsUrgent != nil && s.options.IsUrgent(request.target)
}

// acquireSlot waits for a routine slot until the transfer is urgent, and from then on for an urgent one.
// releaseSlot may be repeated.
func (s *Service) acquireSlot(ctx context.Context, request offer, limits directionLimits) (releaseSlot func(), err error) {
	routineContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for timeutil.SleepFor(routineContext, urgencyPollInterval) {
			if s.isUrgent(request) {
				return
			}
		}
	}()
	slots := limits.slots
	if slots.Acquire(routineContext, 1) != nil {
		slots = limits.urgentSlots
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
	}
	return sync.OnceFunc(func() { slots.Release(1) }), nil
}

func (s *Service) startJob(peer *stream, request offer, limits directionLimits) {
	peer.job = background.StartJob(peer.ctx, background.PriorityNormal, limits.throttle)
	peer.classifyJob = func() {
		peer.job.Priority, peer.job.Guarantee = background.PriorityNormal, nil
		if s.isUrgent(request) {
			peer.job.Priority = background.PriorityUrgent
		} else if s.options.IsRepair != nil && s.options.IsRepair(request.target) {
			peer.job.Guarantee = limits.repairGuarantee
		}
	}
}

func (s *Service) cancelWhenObsolete(ctx context.Context, cancel context.CancelCauseFunc, request offer) {
	s.options.WaitUntilObsolete(ctx, request.target, request.term)
	cancel(errObsolete)
}

// runWatched runs transfer, which moves data between the disk and peer, and calls onStall if the disk stalls.
func (s *Service) runWatched(peer *stream, onStall func(error), transfer func() error) error {
	finished := make(chan struct{})
	defer close(finished)
	go func() {
		if peer.waitForStall(finished) {
			s.stalledCount.Add(1)
			defer s.stalledCount.Add(-1)
			onStall(fmt.Errorf("%w for %s", ErrDiskStalled, peer.timeout))
			<-finished
		}
	}()
	return transfer()
}
