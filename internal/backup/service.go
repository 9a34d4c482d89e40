// Package backup takes and restores snapshots on a node.
//
// The cluster state lists what is due: a SnapshotTask in a repository, or a shard with is_restoring. Each
// node derives its own jobs from every state, and progress is recorded only in the repository and in that state.
// So the failure of a node or of the control-plane leader needs no recovery of its own.
package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/engine"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

// pollInterval separates the checks of a local condition.
const pollInterval = 20 * time.Millisecond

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
	Space  *diskspace.Allocator
	Logger *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	Options
	uploads, downloads, readBacks transferLimits
	// loadedCopies has a *restoreJob key for each restoring copy that holds its data. copyLoaded signals an addition.
	loadedCopies sync.Map
	copyLoaded   chan struct{}
	// runningUploads has a *runningUpload for each jobKey. uploadEnded signals the removal of a former primary's.
	runningUploads sync.Map
	uploadEnded    chan struct{}
	// readScheduleClock is time.Now, except in tests.
	readScheduleClock func() time.Time
}

// NewService returns a service whose jobs start with Run.
func NewService(options Options) *Service {
	return &Service{Options: options, copyLoaded: make(chan struct{}, 1), uploadEnded: make(chan struct{}, 1), readScheduleClock: time.Now}
}

// jobKey identifies a job across states.
type jobKey struct {
	// name is a snapshot's id, or describes a job on a whole repository.
	name string
	// copyID is zero for the jobs of the coordinator.
	copyID   protocol.CopyID
	revision uint64
}

// jobSet holds the jobs that one state asks of this node. Each runs at most once while it stays in the set.
type jobSet map[jobKey]func(context.Context)

// Run starts and cancels jobs as the cluster state changes. It returns after ctx and all jobs have ended.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.reportRestores(ctx) })
	cancelFunctions := map[jobKey]context.CancelFunc{}
	for ctx.Err() == nil {
		changed, jobs := s.Node.GetStateChanged(), jobSet{}
		state := s.Node.GetState()
		if state != nil {
			s.addSnapshotJobs(jobs, state)
			s.addRestoreJobs(jobs, state)
			if len(state.Repositories) > 0 && s.isCoordinator(state) {
				s.addRepositoryJobs(jobs, state)
			}
		}
		for key, cancel := range cancelFunctions {
			if jobs[key] == nil && !s.isUploadRunning(state, key) {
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
		case <-s.uploadEnded:
		case <-ctx.Done():
		}
	}
}

// commitChange sends the request that buildRequest derives from the current state, until it is applied or ctx
// ends. It waits while the request is nil.
func (s *Service) commitChange(ctx context.Context, buildRequest func(*cluster.State) *protocol.AdminRequest) {
	for ; ctx.Err() == nil; timeutil.SleepFor(ctx, pollInterval) {
		if request := buildRequest(s.Node.GetState()); request != nil && s.sendRequest(ctx, request) == nil {
			return
		}
	}
}

// sendRequest returns nil if the control plane has applied request.
func (s *Service) sendRequest(ctx context.Context, request *protocol.AdminRequest) error {
	response, err := s.Node.ExecuteAdmin(ctx, request)
	if err == nil && response.Error != protocol.AdminError_ADMIN_ERROR_NONE {
		return errors.New(response.ErrorReason)
	}
	return err
}

// describeFailure returns text that the cluster state can hold.
func (s *Service) describeFailure(err error) string {
	const maxFailureLength = 1024
	return strings.ToValidUTF8(fmt.Sprintf("node %s: %.*s", s.Node.GetState().Nodes[s.Node.GetNodeID()].GetName(), maxFailureLength, err), "?")
}
