package backup

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// listingNode is a Node whose state has one repository, and that commits every listing report at once.
type listingNode struct {
	Node
	location *protocol.Repository

	mutex       sync.Mutex
	state       *cluster.State
	changed     chan struct{}
	reportCount int
}

func newListingJob(t *testing.T) (maintenanceJob, *listingNode) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "backups"), 0o700); err != nil {
		t.Fatal(err)
	}
	location := &protocol.Repository{Name: "backups", Type: "fs", Settings: map[string]string{"location": "backups"}}
	node := &listingNode{location: location, changed: make(chan struct{})}
	node.publishListing(nil)
	return maintenanceJob{NewService(Options{Node: node, Config: &repository.Config{Paths: []string{directory}}}), location}, node
}

func (n *listingNode) publishListing(listing *protocol.MaintenanceJob) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	record := n.location.CopyLocation()
	record.Listing = listing
	n.state = &cluster.State{Repositories: map[string]*protocol.Repository{record.Name: record}}
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *listingNode) GetNodeID() protocol.NodeID {
	return 1
}

func (n *listingNode) GetState() *cluster.State {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.state
}

func (n *listingNode) GetStateChanged() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.changed
}

func (n *listingNode) ExecuteAdmin(_ context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	n.reportCount++
	n.publishListing(request.GetChangeSnapshots().GetReportListing().GetResult())
	return &protocol.AdminResponse{}, nil
}

func TestCanceledListingCommitsNoFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job, node := newListingJob(t)
		ctx, cancel := context.WithCancel(t.Context())
		job.Node = cancelingNode{node, cancel}
		job.runListings(ctx)
		if node.reportCount != 0 {
			t.Errorf("reportCount=%d with the record %v, expected no report", node.reportCount, node.GetState().Repositories)
		}
	})
}

// cancelingNode cancels the job when its attempt begins.
type cancelingNode struct {
	*listingNode
	cancel context.CancelFunc
}

func (n cancelingNode) GetState() *cluster.State {
	n.cancel()
	return n.listingNode.GetState()
}

func TestListingReplacesTheFailureOfADeposedCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job, node := newListingJob(t)
		go job.runListings(t.Context())
		for i := range 2 {
			time.Sleep(time.Second)
			synctest.Wait()
			if listing := node.GetState().Repositories["backups"].Listing; listing == nil || listing.Failure != "" || node.reportCount != i+1 {
				t.Fatalf("listing=%v after %d reports, expected a success after %d", listing, node.reportCount, i+1)
			}
			node.publishListing(&protocol.MaintenanceJob{Failure: "list snapshots: context canceled"})
		}
	})
}
