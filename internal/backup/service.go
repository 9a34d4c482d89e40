// Package backup takes and restores snapshots on a node.
//
// The cluster state lists what is due: a SnapshotTask in a repository, or a shard with is_restoring. Each
// node derives its own jobs from every state, and progress is recorded only in the repository and in that state.
// So the failure of a node or of the control-plane leader needs no recovery of its own.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// maxTransferCount bounds the shards that a node uploads and, separately, downloads at once.
	maxTransferCount = 8
	// pollInterval separates the checks of a local condition.
	pollInterval = 20 * time.Millisecond
	// A job is reported as failed after maxAttemptCount attempts. The delay between two starts at retryDelay, and doubles.
	maxAttemptCount = 6
	retryDelay      = 500 * time.Millisecond
	maxBurstSize    = 1 << 20
)

// Node is what a Service needs from its node. It is safe for concurrent use.
type Node interface {
	service.Backend
	// GetCommittedConfigVersion, BeginRestore and EndInstall are those of replication.Host.
	GetCommittedConfigVersion(protocol.CopyID) uint64
	BeginRestore(protocol.CopyID) bool
	EndInstall(protocol.CopyID, protocol.Position)
	// ReadRetentionClock returns a reading that the control-plane leader takes during the call. GetState then
	// includes every change that was committed before the call.
	ReadRetentionClock(context.Context) (time.Duration, error)
}

// Options configures a Service.
type Options struct {
	Node   Node
	Engine *engine.Engine
	Config *repository.Config
	// ReserveSpace is that of recovery.Service.
	ReserveSpace func(copyID protocol.CopyID, size int64) (checkChunk func(size int) error, release func(), err error)
	Logger       *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	Options
	uploads, downloads transferLimits
}

// transferLimits are shared by all transfers in one direction.
type transferLimits struct {
	slots        *semaphore.Weighted
	throttle     *rate.Limiter
	runningCount *atomic.Int32
}

// NewService returns a service whose jobs start with Run.
func NewService(options Options) *Service {
	newLimits := func() transferLimits {
		return transferLimits{semaphore.NewWeighted(maxTransferCount), rate.NewLimiter(rate.Inf, maxBurstSize), new(atomic.Int32)}
	}
	return &Service{Options: options, uploads: newLimits(), downloads: newLimits()}
}

// GetTransferCount returns the number of shards that are being uploaded or downloaded.
func (s *Service) GetTransferCount() int {
	return int(s.uploads.runningCount.Load() + s.downloads.runningCount.Load())
}

// runTransfer calls transfer within the limits. The latest transfer sets the rate of all.
func (l *transferLimits) runTransfer(ctx context.Context, bytesPerSecond uint64, transfer func(admitBytes func(int) error) error) error {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.slots.Release(1)
	l.runningCount.Add(1)
	defer l.runningCount.Add(-1)
	l.throttle.SetLimit(cmp.Or(rate.Limit(bytesPerSecond), rate.Inf))
	return transfer(func(size int) (err error) {
		for ; size > 0 && err == nil; size -= maxBurstSize {
			err = l.throttle.WaitN(ctx, min(size, maxBurstSize))
		}
		return err
	})
}

// jobKey identifies a job across states. A job without a copy coordinates a snapshot.
type jobKey struct {
	snapshotID string
	copyID     protocol.CopyID
}

// jobSet holds the jobs that one state asks of this node. Each runs at most once while it stays in the set.
type jobSet map[jobKey]func(context.Context)

// Run starts and cancels jobs as the cluster state changes. It returns after ctx and all jobs have ended.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	cancelFunctions := map[jobKey]context.CancelFunc{}
	for ctx.Err() == nil {
		changed, jobs := s.Node.GetStateChanged(), jobSet{}
		if state := s.Node.GetState(); state != nil {
			s.addSnapshotJobs(jobs, state)
			s.addRestoreJobs(jobs, state)
		}
		for key, cancel := range cancelFunctions {
			if jobs[key] == nil {
				cancel()
				delete(cancelFunctions, key)
			}
		}
		for key, job := range jobs {
			if cancelFunctions[key] == nil {
				jobContext, cancel := context.WithCancel(ctx)
				cancelFunctions[key] = cancel
				running.Go(func() { job(jobContext) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// useRepository calls use with the open repository.
func (s *Service) useRepository(definition *protocol.Repository, use func(*repository.Repository) error) error {
	opened, err := repository.Open(s.Config, definition)
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}

// retryWithRepository repeats attempt up to maxAttemptCount times, unless the repository is corrupt.
func (s *Service) retryWithRepository(ctx context.Context, definition *protocol.Repository, attempt func(*repository.Repository) error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := s.useRepository(definition, attempt)
		if err == nil || ctx.Err() != nil {
			return err
		}
		s.Logger.Warn("repository access failed", "repository", definition.Name, "attempt", attemptCount, "error", err)
		if attemptCount == maxAttemptCount || errors.Is(err, repository.ErrCorrupt) || !timeutil.SleepFor(ctx, retryDelay<<(attemptCount-1)) {
			return err
		}
	}
}

// commitChange sends the request that buildRequest derives from the current state, until it is applied or ctx
// ends. It waits while the request is nil.
func (s *Service) commitChange(ctx context.Context, buildRequest func(*cluster.State) *protocol.AdminRequest) {
	for ; ctx.Err() == nil; timeutil.SleepFor(ctx, pollInterval) {
		if request := buildRequest(s.Node.GetState()); request != nil {
			request.RequestId = rand.Uint64() | 1
			if response, err := s.Node.ExecuteAdmin(ctx, request); err == nil && response.Error == protocol.AdminError_ADMIN_ERROR_NONE {
				return
			}
		}
	}
}

// describeFailure returns text that the cluster state can hold.
func (s *Service) describeFailure(err error) string {
	const maxFailureLength = 1024
	return strings.ToValidUTF8(fmt.Sprintf("node %s: %.*s", s.Node.GetState().Nodes[s.Node.GetNodeID()].GetName(), maxFailureLength, err), "?")
}
