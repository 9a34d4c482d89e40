package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const repositoryPath = "/_snapshot/audit"

// backupLoad takes snapshots, restores them, and records the restored indices.
type backupLoad struct {
	*recorder
	// repository is the body of the repository's registration.
	repository string
	// clockSkew bounds how far the controllers' clocks are ahead of the recorder's.
	clockSkew       time.Duration
	runFaults       func(roundCount int) error
	waitForRecovery func() error
	snapshotCount   int
}

// snapshotDescription is one entry of a repository's listing.
type snapshotDescription struct {
	Snapshot, State string
	StartTime       int64 `json:"start_time_in_millis"`
	Reason          string
}

func (b *backupLoad) getBackupIndices() []string {
	return []string{b.getRegisterIndex(), b.getGroupIndex()}
}

// startOperation sends a request that is not idempotent, until it succeeds or a GET of resultPath shows that an earlier one has.
func (b *backupLoad) startOperation(method, path, body, resultPath string) error {
	return b.retryUntilSettled(func(node int) error {
		status, content := b.client.sendRequest(node, method, path, body)
		if status/100 == 2 || b.client.getJSON(node, resultPath, &struct{}{}) == nil {
			return nil
		}
		return fmt.Errorf("%s %s: status %d: %s", method, path, status, content)
	})
}

func (b *backupLoad) registerRepository() error {
	return b.sendOperatorRequest(http.MethodPut, repositoryPath, b.repository)
}

// waitForSnapshots returns the snapshots that match pattern, newest first, once there is one and none is in progress.
func (b *backupLoad) waitForSnapshots(pattern string) ([]snapshotDescription, error) {
	var response struct{ Snapshots []snapshotDescription }
	if err := b.retryUntilSettled(func(node int) error {
		if err := b.client.getJSON(node, repositoryPath+"/"+pattern, &response); err != nil || len(response.Snapshots) == 0 ||
			slices.ContainsFunc(response.Snapshots, func(s snapshotDescription) bool { return s.State == "IN_PROGRESS" }) {
			return errors.Join(err, fmt.Errorf("snapshot %s has not ended: %v", pattern, response))
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(response.Snapshots, func(s snapshotDescription) bool { return s.State != "SUCCESS" }) {
		return nil, fmt.Errorf("snapshot %s has failed, but a failover may only delay it: %v", pattern, response)
	}
	slices.SortFunc(response.Snapshots, func(first, second snapshotDescription) int { return cmp.Compare(second.StartTime, first.StartTime) })
	return response.Snapshots, nil
}

// runBackups alternates between requested and scheduled backups until ctx ends.
func (b *backupLoad) runBackups(ctx context.Context) error {
	var failures []error
	steps := []func() error{b.runBackup, b.runScheduledBackup}
	for i := 0; sleepFor(ctx, 5*time.Second); i++ {
		failures = append(failures, steps[i%len(steps)]())
	}
	return errors.Join(failures...)
}

// runBackup takes a snapshot during faults, deletes the previous one, whose files it shares, and restores it.
func (b *backupLoad) runBackup() error {
	b.recordEvent("backup")
	if err := b.registerRepository(); err != nil {
		return err
	}
	b.snapshotCount++
	name, callTime := fmt.Sprint(b.prefix, "-", b.snapshotCount), b.getTime()
	path := repositoryPath + "/" + name
	if err := b.startOperation(http.MethodPut, path, fmt.Sprintf(`{"indices":%q}`, strings.Join(b.getBackupIndices(), ",")), path); err != nil {
		return err
	}
	if err := b.runFaults(1); err != nil {
		return err
	}
	if _, err := b.waitForSnapshots(name); err != nil {
		return err
	}
	returnTime := b.getTime()
	return errors.Join(b.deleteResource(fmt.Sprint(repositoryPath, "/", b.prefix, "-", b.snapshotCount-1)), b.restoreSnapshot(name, callTime, returnTime))
}

// runScheduledBackup lets a policy take and delete snapshots during faults, and restores the last but one. That one
// remains even if a run completes unnoticed after the policy has stopped.
func (b *backupLoad) runScheduledBackup() error {
	if !b.hasVersion3.Load() {
		return nil
	}
	b.recordEvent("schedule")
	policy := fmt.Sprint(b.prefix, "-policy", b.lastValue.Add(1), "x")
	path := "/_plugins/_sm/policies/" + policy
	if err := errors.Join(b.registerRepository(), b.startOperation(http.MethodPost, path, fmt.Sprintf(`{"creation":{"schedule":{"cron":{"expression":"* * * * * *"}}},
		"deletion":{"condition":{"max_count":3}},"snapshot_config":{"repository":"audit","indices":%q}}`, strings.Join(b.getBackupIndices(), ",")), path)); err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	if err := errors.Join(b.runFaults(2), b.retryUntilSettled(func(node int) error {
		var response struct{ Snapshots []snapshotDescription }
		if err := b.client.getJSON(node, repositoryPath+"/"+policy+"*", &response); err != nil || len(response.Snapshots) == 0 {
			return errors.Join(err, fmt.Errorf("policy %s has started no snapshot", policy))
		}
		return nil
	}), b.sendOperatorRequest(http.MethodPost, path+"/_stop", "")); err != nil {
		return err
	}
	snapshots, err := b.waitForSnapshots(policy + "*")
	if err != nil {
		return err
	}
	snapshot := snapshots[min(1, len(snapshots)-1)]
	callTime := time.UnixMilli(snapshot.StartTime).Add(-b.clockSkew).Sub(b.startTime).Microseconds()
	return errors.Join(b.restoreSnapshot(snapshot.Snapshot, callTime, b.getTime()), b.deleteResource(path))
}

// restoreSnapshot restores a snapshot during faults and reads. Each restored index is recorded as an export of the
// original between callTime and returnTime.
func (b *backupLoad) restoreSnapshot(name string, callTime, returnTime int64) error {
	indices, suffix := b.getBackupIndices(), fmt.Sprint(lifecycleIndexPart, "restored-", b.lastValue.Add(1))
	ctx, cancel := context.WithTimeout(context.Background(), b.options.settleTimeout)
	defer cancel()
	readContext, stopReads := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReads()
	var exports []*operation
	var isAccepted atomic.Bool
	hasVersion3 := b.hasVersion3.Load()
	for _, index := range indices {
		export := &operation{Kind: kindExport, Via: viaRestore, documentKey: documentKey{Index: index}, Batch: b.lastValue.Add(1), Call: callTime, Return: returnTime}
		exports = append(exports, export)
		for node := range b.client.urls {
			readers.Go(func() { b.runRestoreReads(readContext, node, index+suffix, export, &isAccepted) })
		}
	}
	if err := b.startOperation(http.MethodPost, repositoryPath+"/"+name+"/_restore",
		fmt.Sprintf(`{"rename_pattern":"(.+)","rename_replacement":"$1%s"}`, suffix), "/"+indices[0]+suffix); err != nil {
		return err
	}
	isAccepted.Store(true)
	if err := b.runFaults(1); err != nil {
		return err
	}
	for _, o := range exports {
		if !hasVersion3 {
			if err := b.waitUntilRestored(ctx, o.Index+suffix); err != nil {
				return err
			}
		}
		if err := errors.Join(b.scrollIndex(ctx, o.Index+suffix, o), b.retryUntilSettled(func(node int) (err error) {
			o.Total, err = b.client.getCount(node, o.Index+suffix)
			return err
		})); err != nil {
			return err
		}
		b.addOperations(o)
	}
	stopReads()
	readers.Wait()
	var feedError error
	if hasVersion3 {
		feedError = b.resumeFeed(ctx, exports[0].Index+suffix, exports[0])
	}
	return errors.Join(feedError, b.waitForRecovery(), b.verifyCopies(ctx, false),
		b.deleteResource("/"+indices[0]+suffix), b.deleteResource("/"+indices[1]+suffix))
}

// waitUntilRestored waits until no node reports index as red. The previous release omits unplaced shards from a scroll.
func (b *backupLoad) waitUntilRestored(ctx context.Context, index string) error {
	for node := range b.client.urls {
		if err := retryUntilSuccess(ctx, func() error {
			return b.client.getJSON(node, "/_cluster/health/"+index+"?wait_for_status=yellow&timeout=1s", &struct{}{})
		}); err != nil {
			return err
		}
	}
	return nil
}

// runRestoreReads sends counts, searches, histories and gets to the index that is being restored from export.Index.
// Until isAccepted is set, it sends them more often, and the index may be missing.
func (r *recorder) runRestoreReads(ctx context.Context, node int, index string, export *operation, isAccepted *atomic.Bool) {
	r.mutex.Lock()
	writes := slices.DeleteFunc(slices.Clone(r.operations), func(o *operation) bool { return o.Index != export.Index || !o.isAcknowledged() })
	r.mutex.Unlock()
	for interval := time.Millisecond; len(writes) > 0 && r.hasVersion3.Load() && sleepFor(ctx, interval); {
		mustExist := isAccepted.Load()
		if mustExist {
			interval = min(2*interval, 50*time.Millisecond)
		}
		o := &operation{Kind: kindGet, documentKey: writes[rand.IntN(len(writes))].documentKey, Node: node, Batch: export.Batch, Call: r.getTime()}
		o.Index = index
		switch choice := rand.IntN(8); {
		case choice == 0:
			o.Via = viaCount
			if response := r.client.exchange([]*operation{o}, http.MethodGet, "/"+index+"/_count?timeout=100ms", ""); response != nil {
				o.Total = response.Count
			}
		case choice == 1:
			o.Via = viaCount
			if response := r.client.sendSearch([]*operation{o}, "100ms", `"size":1`); response != nil {
				o.Total = response.Hits.Total.Value
			}
		case choice < 5 && o.Routing != "":
			o.ID = ""
			r.client.sendHistory(o, "100ms")
		default:
			r.client.sendSingle(o, "100ms")
			if o.isSuccessful() {
				o.Hits = []hit{{o.documentKey, o.revision}}
			}
		}
		o.Kind, o.Return = kindRestoreRead, r.getTime()
		if mustExist || o.ErrorType != "index_not_found_exception" {
			r.addOperations(o)
		}
	}
}

// resumeFeed reads the feed of export.Index to its end, and continues on the restored index as a 410 instructs.
// It records the consumer's documents, which must be those of the restored index.
func (b *backupLoad) resumeFeed(ctx context.Context, restoredIndex string, export *operation) error {
	documents, shards, restored := map[documentKey]hit{}, map[documentKey]int{}, map[documentKey]hit{}
	for _, document := range export.Hits {
		restored[document.documentKey] = document
	}
	cursor := ""
	for _, index := range []string{export.Index, restoredIndex} {
		if err := b.retryOnNodes(ctx, func(node int) error {
			o, page := (&feedConsumer{recorder: b.recorder, index: index}).requestPage(node, "size=2000&cursor="+cursor)
			for i, document := range o.Hits {
				document.Index = export.Index
				documents[document.documentKey], shards[document.documentKey] = document, page.Changes[i].Shard
			}
			for key, document := range documents {
				if seqNo, ok := page.SurvivingSeqNos[shards[key]]; ok && document.SeqNo > seqNo {
					refetched, exists := restored[key]
					refetched.IsDeleted = !exists
					documents[key] = refetched
				}
			}
			if o.isSuccessful() || page.Cause == causeRestored {
				cursor = cmp.Or(page.Cursor, page.ResumeCursor)
			}
			if !o.IsCaughtUp {
				return fmt.Errorf("the feed of %s has not caught up: status %d %s", index, o.Status, o.Detail)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	b.addOperations(&operation{Kind: kindRestoreRead, Via: kindChanges, Batch: export.Batch, Call: b.getTime(), Return: b.getTime(),
		Status: http.StatusOK, Hits: slices.Collect(maps.Values(documents))})
	return nil
}
