package simulation

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

const defaultSeedCount = 2000

var (
	firstSeed       = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount       = flag.Uint64("seed-count", defaultSeedCount, "number of seeds of TestSeeds")
	seedStep        = flag.Uint64("seed-step", 1, "distance between the seeds of TestSeeds; with 3, every seed has gateways")
	maxFailureCount = flag.Int("max-failures", 1, "number of failed seeds after which TestSeeds stops")
	failurePattern  = flag.String("failure-pattern", "", "regular expression that a failure must match to count toward -max-failures")
	replayedSeed    = flag.Int64("seed", -1, "seed that TestReplay runs with a trace on standard output")
)

// expectedEvents must each occur in the default number of seeds. Otherwise the simulator has stopped
// reaching a situation, and passes without testing it.
var expectedEvents = []string{
	"promotion", "commit by a deposed primary", "snapshot installed", "tombstones purged", "document expired", "expiry inside a partition", "expiry awaited",
	"write of a group applied", "retry in doubt",
	"node rolled back", "old disks in different shards", "controller rolled back", "registration superseded", "data loss accepted", "service without a majority",
	"service with a failed node", "read ok", "read unavailable", "write created", "write conflict", "write noop", "write missing", "write unknown",
	"write overloaded", "write unavailable", "write index-deleted", "planned handoff", "handoff without a majority",
	"state fetched from a node", "catalog check on an outdated node", "service during a deletion", "frame relayed", "request refused", "overload",
	"feed ok", "feed cursor-expired", "feed history-changed", "change notice",
	"operation through a gateway", "handoff known only to gateways", "cluster recovered", "cluster recovered with data loss",
	"checks resumed after a loss", "alarm", "alarm of an unlisted copy", "recovery of diverged copies", "recovery of diverged states",
	"routine suffix", "unproven suffix",
	"merge applied", "merge superseded", "merge conflict", "unconfirmed record salvaged", "replaced entry omitted by salvage",
	"shard restored", "restore restarted", "node slow", "slow copy removed", "slow copy added back", "voter promoted", "voter removed",
	"log copy verified", "log copy verified after another", "base copy promoted",
	"slow member substituted", "slow base copy promoted", "slow base copy added back",
	"second rack regained by a log copy", "log copy kept for its rack",
	"data loss accepted beside a log copy", "snapshot floor requested",
	"old disk detected", "several old disks", "displaced directory returned", "registration out of order",
	"several controllers rolled back", "zone lost", "shard read after a barrier",
}

// Each seed reaches a rare schedule of the bug that names it, until a change alters the simulation's random choices.
func TestFixedBugsStayFixed(t *testing.T) {
	for bug, seeds := range map[string][]uint64{
		"term-lineage":                            {8305, 79728, 175824, 207240, 1129051, 1164768, 2231185, 2286295},
		"seeds-of-version-5":                      {4613, 37356, 47592, 51457, 58335, 65625, 72373, 108336, 114884, 115935, 118072, 154544, 160149},
		"leads-of-version-5":                      {28840},
		"false-isolation":                         {4300960},
		"promotion-commits-through-non-voter":     {23474},
		"group-retry-after-expiry":                {24749, 57431, 90084},
		"damaged-member-blocks-addition":          {95211, 106608},
		"recovered-primary-without-commit-record": {13072},
		"conflict-before-first-commit-record":     {67133, 86679, 128878},
	} {
		for _, seed := range seeds {
			if _, err := RunSeed(seed, nil); err != nil {
				t.Errorf("%s: seed %d: %v", bug, seed, err)
			}
		}
	}
}

func TestSeeds(t *testing.T) {
	// The live heap is a few megabytes, so the default setting would collect continuously.
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30))
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex
		workers      sync.WaitGroup
		failureCount int
		totals       = map[string]int{}
	)
	countedFailurePattern := regexp.MustCompile(*failurePattern)
	runNextSeed := func() bool {
		offset := startedCount.Add(1) - 1
		if offset >= *seedCount {
			return false
		}
		seed := *firstSeed + offset**seedStep
		eventCounts, err := RunSeed(seed, nil)
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range eventCounts {
			totals[name] += count
		}
		if err != nil {
			if countedFailurePattern.MatchString(err.Error()) {
				failureCount++
			}
			t.Errorf("seed %d: %v\nreplay: go test ./tests/simulation -run TestReplay -seed %[1]d", seed, err)
		}
		return failureCount < *maxFailureCount
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for runNextSeed() {
			}
		})
	}
	workers.Wait()

	for _, name := range slices.Sorted(maps.Keys(totals)) {
		if totals[name] > 0 {
			t.Logf("%12d %s", totals[name], name)
		}
	}
	for _, name := range expectedEvents {
		if totals[name] == 0 && *seedCount >= defaultSeedCount && !t.Failed() {
			t.Errorf("event %q did not occur in %d seeds", name, *seedCount)
		}
	}
}

func TestReplay(t *testing.T) {
	if *replayedSeed < 0 {
		t.Skip("-seed is not set")
	}
	if _, err := RunSeed(uint64(*replayedSeed), os.Stdout); err != nil {
		t.Fatal(err)
	}
}

func TestRunsAreDeterministic(t *testing.T) {
	for seed := range uint64(50) {
		var firstTrace, secondTrace bytes.Buffer
		tracedCounts, _ := RunSeed(seed, &firstTrace)
		_, _ = RunSeed(seed, &secondTrace)
		untracedCounts, _ := RunSeed(seed, nil)
		if !bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()) || !maps.Equal(tracedCounts, untracedCounts) {
			t.Errorf("runs of seed %d differ", seed)
		}
	}
}
