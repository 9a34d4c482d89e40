package controller

import (
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// stalledCommitTimeout is how long an entry may stay uncommitted before heartbeats are withheld.
	stalledCommitTimeout = 2 * diskCallTimeout
	// candidacyDelayFactor, times ElectionTimeout, lets another controller win the election that follows.
	candidacyDelayFactor = 10
)

var errReplicationStalled = errors.New("appends have failed for too long")

// replicationMonitor ends a leadership whose heartbeats reach a majority while its appends do not, as on a path
// that drops large packets. While nothing commits, the followers whose appends fail get no heartbeats either,
// so that Raft's lease expires.
type replicationMonitor struct {
	// failingIDs has the raft.ServerID of each follower whose append is being repeated.
	failingIDs sync.Map

	mutex sync.Mutex
	// progressTime is when term or commitIndex last changed, or the whole log was committed.
	term, commitIndex uint64
	progressTime      time.Time
	// suppressionTime is that of the last withheld heartbeat.
	suppressionTime time.Time
}

// checkHeartbeat returns errReplicationStalled if follower id must get no heartbeat of term.
func (r *replicationMonitor) checkHeartbeat(id raft.ServerID, term, commitIndex, lastIndex uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if term != r.term || commitIndex != r.commitIndex || commitIndex >= lastIndex {
		r.term, r.commitIndex, r.progressTime = term, commitIndex, time.Now()
	}
	if _, isFailing := r.failingIDs.Load(id); !isFailing || time.Since(r.progressTime) < stalledCommitTimeout {
		return nil
	}
	r.suppressionTime = time.Now()
	return errReplicationStalled
}

// checkCandidacy returns errReplicationStalled soon after a withheld heartbeat. The former leader has the longest
// log, and would otherwise be elected again.
func (r *replicationMonitor) checkCandidacy(electionTimeout time.Duration) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.suppressionTime) < candidacyDelayFactor*electionTimeout {
		return errReplicationStalled
	}
	return nil
}
