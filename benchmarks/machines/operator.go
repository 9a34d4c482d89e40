package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/timeutil"
)

const (
	setupTimeout = 90 * time.Second
	// mergeDelay lets the nodes finish the fill's merges.
	mergeDelay             = 15 * time.Second
	partitionsPerRetention = 16
	// failedGeneratorLatency ranks a generator last if its step has failed or timed out.
	failedGeneratorLatency = time.Hour
)

type object = map[string]any

func (m *machine) runOperator(ctx context.Context) error {
	defer slog.Info("operator ended")
	if err := m.createCluster(ctx); err != nil {
		return err
	}
	if m.searchRates != nil {
		return m.searchRate(ctx)
	}
	if err := m.createIndex(ctx, indexName); err != nil {
		return err
	}
	start := announcement{GeneratorIndices: m.generators.listIndices()}
	startStep := func(name string) {
		start.StartTime = time.Now().Add(startDelay).Truncate(time.Second)
		start.Phases = m.planPhases(start.StartTime.Add(warmUpDuration))
		slog.Info("step started", "name", name, "generators", start.GeneratorIndices)
		_ = logFailure(name, m.publishAnnouncement(ctx, name, start))
	}
	startStep("calibration")
	latencies := m.waitForGenerators(ctx, "calibration", start, startDelay+calibrationWarmUp+3*calibrationDuration)
	start.GeneratorIndices = selectGenerators(latencies, m.generators.count-m.spareCount)
	startStep("fill")
	m.waitForGenerators(ctx, "fill", start, fillTimeout+time.Minute)
	if m.fillGigabytes > 0 {
		// One partition of each shard closes during the load, and nothing expires.
		loadDuration := start.Phases[len(start.Phases)-1].StartTime.Sub(start.StartTime)
		settings := object{"index.retention": fmt.Sprintf("%.0fs", partitionsPerRetention*loadDuration.Seconds())}
		_ = logFailure("retention", m.sendUntilAccepted(ctx, http.MethodPut, "/"+indexName+"/_settings", settings, nil))
		timeutil.SleepFor(ctx, mergeDelay)
	}
	startStep("load")
	lastPhase, endTime := start.Phases[len(start.Phases)-2], start.Phases[len(start.Phases)-1].StartTime
	loadContext, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	var consumer sync.WaitGroup
	if m.outageDuration > 0 {
		timeutil.SleepFor(ctx, time.Until(lastPhase.StartTime.Add(-m.outageDuration-backupLead)))
		consumer.Go(func() { m.consumeFeed(ctx, loadContext) })
		_ = logFailure("outage", m.observeOutage(loadContext, lastPhase.StartTime))
		_ = logFailure("stop", m.publishAnnouncement(ctx, "stop", announcement{}))
		timeutil.SleepFor(ctx, startDelay)
		cancel()
	}
	<-loadContext.Done()
	slog.Info("step started", "name", "read-back")
	consumer.Go(func() {
		timeutil.SleepFor(ctx, time.Second)
		verification, err := m.createClusterClient(readBackTimeout).VerifyCopies(ctx)
		slog.Info("verify ended", "verification", verification, "error", err)
	})
	m.waitForGenerators(ctx, "load", start, readBackTimeout+5*time.Second)
	consumer.Wait()
	for name, path := range map[string]string{"status.json": "/_syncset/status", "shards.txt": "/_cat/shards", "backup.json": "/_snapshot/backups/outage"} {
		m.saveResponse(ctx, m.createClusterClient(5*time.Second).SelectEndpoint(0), path, name)
	}
	return nil
}

func (m *machine) createCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, m.executable, "init", m.getControllersFlag(), "--timeout", setupTimeout.String(),
		"--tls-dir", m.secretDirectory+"/tls", "--admin-password-file", m.secretDirectory+"/password").CombinedOutput()
	if err != nil {
		return fmt.Errorf("init: %w: %s", err, output)
	}
	m.waitForGreen(ctx, m.nodes.count)
	slog.Info("nodes joined")
	err = errors.Join(m.createClusterClient(setupTimeout).CreateIndex(ctx, coordinationPath[1:], 1, 2),
		m.sendUntilAccepted(ctx, http.MethodPut, "/_syncset/users/generator", object{"password": m.password, "grants": []string{"write:*"}}, nil))
	if m.outageDuration > 0 {
		repository := object{"type": "s3", "settings": object{"bucket": "backups", "max_snapshot_bytes_per_sec": m.backupRate}}
		err = errors.Join(err, m.sendUntilAccepted(ctx, http.MethodPut, "/_snapshot/backups?verify=false", repository, nil))
	}
	return err
}

func (m *machine) createIndex(ctx context.Context, name string) error {
	settings := object{"number_of_shards": m.shardCount, "number_of_replicas": 2, "retention": "90d"}
	if m.fillGigabytes > 0 {
		settings["retention"] = "6m" // Closes a partition every 22 s, and outlasts the fill.
	}
	defer m.waitForGreen(ctx, 1)
	return m.createClusterClient(setupTimeout).SendJSON(ctx, http.MethodPut, "/"+name, object{"settings": settings}, nil)
}

// waitForGreen retries, because a node refuses the password until it has the first state. The run continues without a node that does not join.
func (m *machine) waitForGreen(ctx context.Context, nodeCount int) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout/3)
	defer cancel()
	clusterClient := m.createClusterClient(setupTimeout)
	_ = logFailure("setup", timeutil.RetryUntilSuccess(ctx, pollInterval, func(ctx context.Context) error { return clusterClient.WaitForGreen(ctx, nodeCount) }))
}

// waitForGenerators returns the announced latency of each generator, once all have ended the step or after timeout.
func (m *machine) waitForGenerators(ctx context.Context, step string, start announcement, timeout time.Duration) map[int]time.Duration {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mutex sync.Mutex
	var pollers sync.WaitGroup
	latencies := map[int]time.Duration{}
	for _, index := range start.GeneratorIndices {
		pollers.Go(func() {
			id := fmt.Sprint(step, "-", index)
			end, err := m.waitForAnnouncement(ctx, id)
			if logFailure(id, err) != nil {
				end.Latency = failedGeneratorLatency
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies[index] = end.Latency
		})
	}
	pollers.Wait()
	slog.Info("step ended", "name", step, "latencies", fmt.Sprint(latencies))
	return latencies
}

// selectGenerators drops the slowest generators whose latency exceeds 1.5 times the median, while more than minCount remain.
func selectGenerators(latencies map[int]time.Duration, minCount int) []int {
	indices := slices.SortedFunc(maps.Keys(latencies), func(a, b int) int { return cmp.Compare(latencies[a], latencies[b]) })
	limit := latencies[indices[(len(indices)-1)/2]] * 3 / 2
	for len(indices) > minCount && latencies[indices[len(indices)-1]] > limit {
		indices = indices[:len(indices)-1]
	}
	return indices
}

// observeOutage starts a backup, and returns when that has ended and, after recoveryTime, all copies are in sync.
func (m *machine) observeOutage(ctx context.Context, recoveryTime time.Time) error {
	const snapshotPath = "/_snapshot/backups/outage"
	var backup sync.WaitGroup
	defer backup.Wait()
	backup.Go(func() {
		var response struct{ Snapshot object }
		err := m.createClusterClient(0).SendJSON(ctx, http.MethodPut, snapshotPath+"?wait_for_completion=true", object{"indices": indexName}, &response)
		slog.Info("backup ended", "state", response.Snapshot["state"], "shards", response.Snapshot["shards"], "error", err)
	})
	timeutil.SleepFor(ctx, time.Until(recoveryTime))
	clusterClient, laggingNodes := m.createClusterClient(5*time.Second), map[string]bool{}
	for timeutil.SleepFor(ctx, time.Second) {
		var copies []struct{ State, Node string }
		if logFailure("shards", clusterClient.SendJSON(ctx, http.MethodGet, "/_cat/shards/"+indexName+"?format=json&h=state,node", nil, &copies)) != nil {
			continue
		}
		previousNodes := laggingNodes
		laggingNodes = map[string]bool{}
		for _, shardCopy := range copies {
			if shardCopy.State != "STARTED" {
				laggingNodes[shardCopy.Node] = true
			}
		}
		for name := range previousNodes {
			if !laggingNodes[name] && name != "" {
				logCompletion("catch-up", name, recoveryTime)
			}
		}
		if len(laggingNodes) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%d nodes have copies that are not in sync: %w", len(laggingNodes), ctx.Err())
}

// consumeFeed follows the feed until it has caught up after loadContext has ended, or for another 30 s.
func (m *machine) consumeFeed(ctx, loadContext context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(loadContext, func() { time.AfterFunc(30*time.Second, cancel) })
	gateway := m.createLocalClient("generator", gatewayPort)
	query, body := fmt.Sprint("&start=now&shard=0-", min(m.feedShardCount, m.shardCount)-1), []byte(nil)
	var changeCount, maxRemainingCount, errorCount int64
	isCaughtUp := false
	for !isCaughtUp && ctx.Err() == nil {
		hasLoadEnded := loadContext.Err() != nil
		response, err := gateway.Send(ctx, http.MethodPost, "/_syncset/changes/"+indexName+"?size=10000&wait=1s"+query, body)
		if err == nil {
			err = response.CheckStatus()
		}
		if logFailure("feed", err) != nil {
			errorCount++
			timeutil.SleepFor(ctx, time.Second)
			continue
		}
		page := gjson.GetManyBytes(response.Body, "cursor", "changes.#", "remaining", "caught_up")
		query, body = "", fmt.Appendf(nil, `{"cursor":%s}`, page[0].Raw)
		changeCount, maxRemainingCount, isCaughtUp = changeCount+page[1].Int(), max(maxRemainingCount, page[2].Int()), hasLoadEnded && page[3].Bool()
	}
	slog.Info("feed ended", "change_count", changeCount, "max_remaining_count", maxRemainingCount, "error_count", errorCount, "is_caught_up", isCaughtUp)
}
