package standby

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

// consumerTimeout is how long a primary keeps entries in memory after a consumer's last read, which is a cost of the replicator.
const consumerTimeout = 5 * time.Second

var (
	outageCount      = flag.Int("outages", 3, "number of phases without the replicator in BenchmarkSourceCost")
	profileDirectory = flag.String("profile-directory", "", "directory for a CPU profile of one of the source's nodes in each phase")
)

// BenchmarkSourceCost starts and ends with a phase with the replicator, and compares each phase without it with both
// of its neighbors. A cost that rises with the stored data therefore cancels out.
func BenchmarkSourceCost(b *testing.B) {
	s, _, _ := startLoadedSites(b)
	time.Sleep(*phaseDuration)
	var costWith, costWithout float64
	previousCost := s.measurePhase("with")
	for range *outageCount {
		costWithout += s.measureOutage(consumerTimeout)
		nextCost := s.measurePhase("with")
		costWith, previousCost = costWith+(previousCost+nextCost)/2, nextCost
	}
	fmt.Printf("the replicator adds %.1f%% to the source's CPU time per write\n", 100*(costWith/costWithout-1))
}

// BenchmarkCatchUpBeyondLog needs a -log-retention-size that holds less than a -phase of writes.
func BenchmarkCatchUpBeyondLog(b *testing.B) {
	s, _, _ := startLoadedSites(b)
	time.Sleep(2 * time.Second)
	copiedEntryCount := s.countSourceEntries()
	s.replicator.Kill()
	s.measurePhase("without")
	s.requireKeyOrder()
	s.measureCatchUp(copiedEntryCount)
}

// requireKeyOrder fails unless the logs of a sample of the source's primaries have lost the standby's position.
func (s *sliceSites) requireKeyOrder() {
	const sampleSize = 6
	status := s.standby.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprint("/_syncset/standby/scans?shard=0-", sampleSize-1), "")
	for number, cursor := range gjson.GetBytes(status, "shards.#.cursor").Array() {
		page := s.source.RequireStatus(http.StatusOK, http.MethodPost, "/_syncset/changes/scans?size=50", fmt.Sprintf(`{"cursor":%s}`, cursor.Raw))
		if slices.IsSortedFunc(gjson.GetBytes(page, "changes.#._seq_no").Array(), func(a, b gjson.Result) int { return int(a.Int() - b.Int()) }) {
			s.b.Fatalf("shard %d returns its changes in the order of the log, expected key order; lower -log-retention-size=%s", number, *logRetentionSize)
		}
	}
}

// startProfile adds a goroutine to group that profiles a node of the source for a phase, if -profile-directory is set.
func (s *sliceSites) startProfile(group *sync.WaitGroup, name string) {
	if *profileDirectory == "" {
		return
	}
	group.Go(func() {
		path := fmt.Sprintf("/_syncset/debug/pprof/profile?seconds=%.0f", phaseDuration.Seconds())
		response, err := s.sourceClient.Send(s.b.Context(), http.MethodGet, path, nil)
		if err == nil {
			err = os.WriteFile(filepath.Join(*profileDirectory, fmt.Sprintf("%s-%d.pprof", name, time.Now().Unix())), response.Body, 0o600)
		}
		if err != nil {
			s.b.Error(err)
		}
	})
}
