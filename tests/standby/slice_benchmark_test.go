package standby

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"

	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const (
	sliceShardCount    = 375
	sliceRoundTripTime = 80 * time.Millisecond
	probeInterval      = 20 * time.Millisecond
	// caughtUpLagMs ends a catch-up.
	caughtUpLagMs    = 1000
	progressInterval = 8 * time.Second
)

var (
	loadFraction     = flag.Float64("load-fraction", 1, "share of the slice's load in BenchmarkSlice")
	phaseDuration    = flag.Duration("phase", 10*time.Second, "duration of each of its measurements and outages")
	logRetentionSize = flag.String("log-retention-size", "2GiB", "that of the nodes; a catch-up from beyond it reads in key order")
	standbyDirectory = flag.String("standby-directory", "", "directory on another device than the source's for the standby's data")
)

// sliceSites are two secure clusters of three nodes. The replicator runs at the standby's site.
type sliceSites struct {
	b                          *testing.B
	source, standby            *testcluster.Cluster
	sourceClient, targetClient *client.Client
	replicateArguments         []string
	replicator                 *devcluster.Process
}

// probe is an acknowledged write, and lag the time from its acknowledgement until the standby returned it, or zero.
type probe struct {
	path                string
	acknowledgementTime time.Time
	lag                 time.Duration
}

func startSecureSite(t testing.TB, options devcluster.Options) (*testcluster.Cluster, client.Options) {
	options = testcluster.Prepare(t, options)
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	return testcluster.Start(t, options), options.Client
}

func joinURLs(cluster *testcluster.Cluster) string {
	var urls []string
	for _, node := range cluster.GetNodes() {
		urls = append(urls, node.URL)
	}
	return strings.Join(urls, ",")
}

func listLoginFlags(prefix string, options client.Options) []string {
	return []string{prefix + "user=" + options.Username, prefix + "password=" + options.Password, prefix + "ca-file=" + options.CAFile}
}

func (s *sliceSites) newProcess(name string, arguments ...string) *devcluster.Process {
	process := devcluster.NewProcess(devcluster.Spec{Name: name}, append([]string{testcluster.GetExecutable(s.b)}, arguments...), filepath.Join(s.b.TempDir(), name))
	s.b.Cleanup(process.Kill)
	return process
}

func (s *sliceSites) sumCPUSeconds(processes ...*devcluster.Process) (total float64) {
	for _, process := range processes {
		if process.GetPID() != 0 {
			seconds, err := process.GetCPUSeconds()
			s.source.RequireNoError(err)
			total += seconds
		}
	}
	return total
}

// countSourceEntries sums the seq_nos of the source's shards.
func (s *sliceSites) countSourceEntries() (count float64) {
	var page struct{ Cursor string }
	s.source.RequireNoError(s.sourceClient.SendJSON(s.b.Context(), http.MethodPost, "/_syncset/changes/scans?start=now", struct{}{}, &page))
	token, err := protocol.DecodeTokenText(page.Cursor)
	s.source.RequireNoError(err)
	for _, shard := range token.Shards {
		count += float64(shard.AfterSeqNo)
	}
	return count
}

// runProbes writes to the source until ctx ends. With pollTimeout, it then waits that long for each write at the standby.
func (s *sliceSites) runProbes(ctx context.Context, pollTimeout time.Duration) (probes []probe) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for ticker := time.NewTicker(probeInterval); ctx.Err() == nil; <-ticker.C {
		group.Go(func() {
			p := probe{path: fmt.Sprint("/scans/_doc/probe-", lastToken.Add(1))}
			if s.sourceClient.SendJSON(s.b.Context(), http.MethodPut, p.path, struct{}{}, nil) != nil {
				return
			}
			for p.acknowledgementTime = time.Now(); p.lag == 0 && time.Since(p.acknowledgementTime) < pollTimeout; time.Sleep(probeInterval) {
				if s.isOnStandby(p.path) {
					p.lag = time.Since(p.acknowledgementTime)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			probes = append(probes, p)
		})
	}
	group.Wait()
	return probes
}

func (s *sliceSites) isOnStandby(path string) bool {
	return s.targetClient.SendJSON(s.b.Context(), http.MethodGet, path, nil, nil) == nil
}

// measurePhase returns the source's CPU seconds per entry.
func (s *sliceSites) measurePhase(name string) float64 {
	ctx, cancel := context.WithTimeout(s.b.Context(), *phaseDuration)
	defer cancel()
	var probes []probe
	var group sync.WaitGroup
	const pollTimeout = 30 * time.Second
	if s.replicator.GetPID() != 0 {
		group.Go(func() { probes = s.runProbes(ctx, pollTimeout) })
	}
	s.startProfile(&group, name)
	readCounters := func() [4]float64 {
		return [4]float64{s.countSourceEntries(), s.sumCPUSeconds(s.source.GetProcesses()...), s.sumCPUSeconds(s.standby.GetProcesses()...), s.sumCPUSeconds(s.replicator)}
	}
	before, startTime := readCounters(), time.Now()
	<-ctx.Done()
	rates := readCounters()
	for i := range rates {
		rates[i] = (rates[i] - before[i]) / time.Since(startTime).Seconds()
	}
	group.Wait()
	fmt.Printf("%s: %.0f writes/s, %.1f us each; cores: source %.2f, standby %.2f, replicator %.2f", name, rates[0], 1e6*rates[1]/rates[0], rates[1], rates[2], rates[3])
	var lags []time.Duration
	for _, p := range probes {
		if p.lag == 0 {
			p.lag = pollTimeout
		}
		lags = append(lags, p.lag)
	}
	if slices.Sort(lags); len(lags) > 0 {
		fmt.Printf("; lag of %d probes, ms: p50 %d, p99 %d, max %d", len(lags), lags[len(lags)/2].Milliseconds(), lags[len(lags)*99/100].Milliseconds(), lags[len(lags)-1].Milliseconds())
	}
	fmt.Println()
	return rates[1] / rates[0]
}

// measureCatchUp counts the start of the replicator, and the writes that arrive meanwhile.
func (s *sliceSites) measureCatchUp(copiedEntryCount float64) {
	startTime, sourceSeconds, standbySeconds := time.Now(), s.sumCPUSeconds(s.source.GetProcesses()...), s.sumCPUSeconds(s.standby.GetProcesses()...)
	s.source.RequireNoError(s.replicator.Start())
	progress := rate.Sometimes{Interval: progressInterval}
	progress.Do(func() {})
	for lagMs := int64(caughtUpLagMs); lagMs >= caughtUpLagMs; time.Sleep(100 * time.Millisecond) {
		s.source.RequireNoError(s.replicator.TakeExitError())
		if time.Since(startTime) > 6**phaseDuration {
			s.b.Fatalf("the lag is still %d ms:\n%s", lagMs, s.replicator.ReadLogTail())
		}
		if response, err := s.targetClient.Send(s.b.Context(), http.MethodGet, "/_syncset/standby/scans?filter_path=lag_ms", nil); err == nil && response.CheckStatus() == nil {
			lagMs = gjson.GetBytes(response.Body, "lag_ms").Int()
		}
		progress.Do(func() { s.printProgress(time.Since(startTime), copiedEntryCount) })
	}
	duration, entryCount := time.Since(startTime).Seconds(), s.countSourceEntries()-copiedEntryCount
	fmt.Printf("catch-up: %.0f writes in %.1f s, %.0f/s; cores: source %.1f, standby %.1f\n", entryCount, duration, entryCount/duration,
		(s.sumCPUSeconds(s.source.GetProcesses()...)-sourceSeconds)/duration, (s.sumCPUSeconds(s.standby.GetProcesses()...)-standbySeconds)/duration)
}

// printProgress tells a backlog that does not shrink from a lag that stays above caughtUpLagMs without one.
func (s *sliceSites) printProgress(elapsed time.Duration, copiedEntryCount float64) {
	status := gjson.ParseBytes(s.standby.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/standby/scans", ""))
	fmt.Printf("  %.0f s: lag %d ms, %d shards in key order, %.0f writes at the source\n",
		elapsed.Seconds(), status.Get("lag_ms").Int(), len(status.Get(`shards.#(state=="catching_up")#`).Array()), s.countSourceEntries()-copiedEntryCount)
}

func (s *sliceSites) measureFailover(generators []*devcluster.Process, promoteArguments []string) {
	ctx, cancel := context.WithCancel(s.b.Context())
	var probes []probe
	var group sync.WaitGroup
	group.Go(func() { probes = s.runProbes(ctx, 0) })
	timeutil.SleepFor(ctx, 3*time.Second)
	lossTime := time.Now()
	devcluster.KillAll(s.source.GetProcesses()...)
	cancel()
	_, err := testcluster.RunCommand(s.b, promoteArguments...)
	s.source.RequireNoError(err)
	for i := range 30 {
		s.standby.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprint("/scans/_doc/later-", i), "{}")
	}
	promotionDuration := time.Since(lossTime)
	devcluster.KillAll(generators...)
	group.Wait()
	probes = slices.DeleteFunc(probes, func(p probe) bool { return s.isOnStandby(p.path) })
	var lostPeriod time.Duration
	for _, p := range probes {
		lostPeriod = max(lostPeriod, lossTime.Sub(p.acknowledgementTime))
	}
	fmt.Printf("failover: 30 writes acknowledged %d ms after the loss; lacks %d probes, of the last %d ms\n", promotionDuration.Milliseconds(), len(probes), lostPeriod.Milliseconds())

	s.source.RequireNoError(devcluster.StartAll(s.source.GetProcesses()...))
	startTime := time.Now()
	output, err := testcluster.RunCommand(s.b, append(s.replicateArguments, "--recover-tail", "--conflict-file", filepath.Join(s.b.TempDir(), "conflicts.jsonl"))...)
	s.source.RequireNoError(err)
	countDocuments := func(cluster *testcluster.Cluster) int64 {
		return gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_count", ""), "count").Int()
	}
	fmt.Printf("tail: %.1f s with the restart: %s", time.Since(startTime).Seconds(), output)
	if expected, actual := countDocuments(s.source)+30, countDocuments(s.standby); actual != expected || slices.ContainsFunc(probes, func(p probe) bool { return !s.isOnStandby(p.path) }) {
		s.b.Errorf("the promoted site has %d documents, expected %d with all probes", actual, expected)
	}
}

// startLoadedSites replicates the slice's load over a distance of 80 ms.
func startLoadedSites(b *testing.B) (s *sliceSites, generators []*devcluster.Process, standbyLogin client.Options) {
	options := devcluster.Options{NodeCount: 3, ControllerCount: 1, NodeFlags: []string{"--memory-budget=2GiB", "--log-retention-size=" + *logRetentionSize}}
	source, sourceLogin := startSecureSite(b, options)
	if *standbyDirectory != "" {
		options.DataDirectory = filepath.Join(*standbyDirectory, fmt.Sprint("standby-", os.Getpid()))
		b.Cleanup(func() { _ = os.RemoveAll(options.DataDirectory) })
	}
	standby, standbyLogin := startSecureSite(b, options)
	s = &sliceSites{b: b, source: source, standby: standby, sourceClient: source.RequireClient(), targetClient: standby.RequireClient()}
	s.replicateArguments = slices.Concat([]string{"replicate", "--index=scans", "--from", startDelayProxies(b, source, sliceRoundTripTime), "--to", joinURLs(standby)},
		listLoginFlags("--from-", sourceLogin), listLoginFlags("--to-", standbyLogin))
	s.replicator = s.newProcess("replicator", s.replicateArguments...)
	source.RequireIndex("scans", sliceShardCount, 2)
	s.measureCatchUp(0)

	for workload, requestRate := range map[string]float64{"--workload=peak --document-size=1500 --connections=2000": 36_000, "--workload=bulk --bulk-size=30 --document-size=1000 --connections=500": 800} {
		arguments := fmt.Sprintf("bench --index=scans --duration=20m --skip-read-back --url=%s --rate=%.0f %s", joinURLs(source), requestRate**loadFraction, workload)
		generators = append(generators, s.newProcess("generator", append(strings.Fields(arguments), listLoginFlags("--", sourceLogin)...)...))
	}
	source.RequireNoError(devcluster.StartAll(generators...))
	return s, generators, standbyLogin
}

// BenchmarkCatchUp measures two catch-ups under load, each after an outage of the replicator.
func BenchmarkCatchUp(b *testing.B) {
	s, _, _ := startLoadedSites(b)
	time.Sleep(2 * time.Second)
	for range 2 {
		s.measureOutage(0)
	}
}

// measureOutage kills the replicator for delay and a phase, and lets it catch up. It returns the result of measurePhase.
func (s *sliceSites) measureOutage(delay time.Duration) float64 {
	copiedEntryCount := s.countSourceEntries()
	s.replicator.Kill()
	time.Sleep(delay)
	cost := s.measurePhase("without")
	s.measureCatchUp(copiedEntryCount)
	return cost
}

// BenchmarkSlice alternates phases without and with the replicator, and then loses the source.
func BenchmarkSlice(b *testing.B) {
	s, generators, standbyLogin := startLoadedSites(b)
	time.Sleep(*phaseDuration)
	var costWith, costWithout float64
	for range 2 {
		costWithout += s.measureOutage(0)
		costWith += s.measurePhase("with")
	}
	fmt.Printf("the replicator adds %.1f%% to the source's CPU time per write\n", 100*(costWith/costWithout-1))
	s.measureFailover(generators, append([]string{"promote-standby", "--index=scans", "--url", joinURLs(s.standby)}, listLoginFlags("--", standbyLogin)...))
}
