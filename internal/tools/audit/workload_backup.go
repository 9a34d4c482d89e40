package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const repositoryPath = "/_snapshot/audit"

// FaultSource lets a workload place faults between its steps.
type FaultSource struct {
	// InjectFaults returns with its faults removed.
	InjectFaults     func() error
	WaitUntilHealthy func() error
}

// snapshotDescription is one entry of a repository's listing.
type snapshotDescription struct {
	Snapshot, State string
	StartTime       int64 `json:"start_time_in_millis"`
	Reason          string
}

func (r *Recorder) getBackupIndices() []string {
	return []string{r.GetRegisterIndex(), r.getGroupIndex()}
}

// startOperation sends a request that is not idempotent, until it succeeds or a GET of resultPath shows that an earlier one has.
func (r *Recorder) startOperation(method, path, body, resultPath string) error {
	return r.RetryUntilSettled(func(node int) error {
		status, content := r.client.SendRequest(node, method, path, body)
		if status/100 == 2 || r.client.GetJSON(node, resultPath, &struct{}{}) == nil {
			return nil
		}
		return fmt.Errorf("%s %s: status %d: %s", method, path, status, content)
	})
}

func (r *Recorder) registerRepository() error {
	return r.SendOperatorRequest(http.MethodPut, repositoryPath,
		`{"type":"fs","settings":{"location":"audit","max_snapshot_bytes_per_sec":"1mb","max_restore_bytes_per_sec":"1mb"}}`)
}

// waitForSnapshots returns the snapshots that match pattern, newest first, once there is one and none is in progress.
func (r *Recorder) waitForSnapshots(pattern string) ([]snapshotDescription, error) {
	var response struct{ Snapshots []snapshotDescription }
	if err := r.RetryUntilSettled(func(node int) error {
		if err := r.client.GetJSON(node, repositoryPath+"/"+pattern, &response); err != nil || len(response.Snapshots) == 0 ||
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
	slices.SortFunc(response.Snapshots, func(a, b snapshotDescription) int { return cmp.Compare(b.StartTime, a.StartTime) })
	return response.Snapshots, nil
}

// RunBackup takes a snapshot during faults, deletes the previous one, whose files it shares, and restores it.
func (r *Recorder) RunBackup(faults FaultSource) error {
	r.RecordFault("backup", "")
	if err := r.registerRepository(); err != nil {
		return err
	}
	r.snapshotCount++
	name, callTime := fmt.Sprint(r.snapshotCount), r.GetTime()
	path := repositoryPath + "/" + name
	if err := r.startOperation(http.MethodPut, path, fmt.Sprintf(`{"indices":%q}`, strings.Join(r.getBackupIndices(), ",")), path); err != nil {
		return err
	}
	if err := faults.InjectFaults(); err != nil {
		return err
	}
	if _, err := r.waitForSnapshots(name); err != nil {
		return err
	}
	returnTime := r.GetTime()
	return errors.Join(r.DeleteResource(fmt.Sprint(repositoryPath, "/", r.snapshotCount-1)), r.restoreSnapshot(name, callTime, returnTime, faults))
}

// RunScheduledBackup lets a policy take and delete snapshots during faults, and restores the last but one. That one
// remains even if a run completes unnoticed after the policy has stopped.
func (r *Recorder) RunScheduledBackup(faults FaultSource) error {
	r.RecordFault("schedule", "")
	policy := fmt.Sprint("policy", r.lastValue.Add(1), "x")
	path := "/_plugins/_sm/policies/" + policy
	if err := errors.Join(r.registerRepository(), r.startOperation(http.MethodPost, path, fmt.Sprintf(`{"creation":{"schedule":{"cron":{"expression":"* * * * * *"}}},
		"deletion":{"condition":{"max_count":3}},"snapshot_config":{"repository":"audit","indices":%q}}`, strings.Join(r.getBackupIndices(), ",")), path)); err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	if err := errors.Join(faults.InjectFaults(), faults.InjectFaults(), r.RetryUntilSettled(func(node int) error {
		var response struct{ Snapshots []snapshotDescription }
		if err := r.client.GetJSON(node, repositoryPath+"/"+policy+"*", &response); err != nil || len(response.Snapshots) == 0 {
			return errors.Join(err, fmt.Errorf("policy %s has started no snapshot", policy))
		}
		return nil
	}), r.SendOperatorRequest(http.MethodPost, path+"/_stop", "")); err != nil {
		return err
	}
	snapshots, err := r.waitForSnapshots(policy + "*")
	if err != nil {
		return err
	}
	snapshot := snapshots[min(1, len(snapshots)-1)]
	callTime := time.UnixMilli(snapshot.StartTime).Sub(r.startTime).Microseconds()
	return errors.Join(r.restoreSnapshot(snapshot.Snapshot, callTime, r.GetTime(), faults), r.DeleteResource(path))
}

// RunSnapshotSeries starts a snapshot every second during the faults, and deletes two of three once their successor has started.
// It then restores a few of those that are listed as complete, and returns their number.
func (r *Recorder) RunSnapshotSeries(faults FaultSource) (restoredCount int, err error) {
	const keptSnapshotPeriod, checkedSnapshotCount = 3, 4
	if err := r.registerRepository(); err != nil {
		return 0, err
	}
	prefix := fmt.Sprint("series", r.lastValue.Add(1), "-")
	getPath := func(number int) string { return fmt.Sprint(repositoryPath, "/", prefix, number) }
	ctx, cancel := context.WithCancel(context.Background())
	var requests sync.WaitGroup
	var callTimes []int64
	requests.Go(func() {
		// Faults can make any of these requests fail.
		for c, number := r.newAdditionalClient(), 0; ctx.Err() == nil; number++ {
			callTimes = append(callTimes, r.GetTime())
			r.client.SendRequest(c.selectNode(), http.MethodPut, getPath(number), fmt.Sprintf(`{"indices":%q}`, strings.Join(r.getBackupIndices(), ",")))
			if previous := number - 1; previous%keptSnapshotPeriod > 0 {
				r.client.SendRequest(c.selectNode(), http.MethodDelete, getPath(previous), "")
			}
			SleepFor(ctx, time.Second)
		}
	})
	err = faults.InjectFaults()
	cancel()
	requests.Wait()
	if err != nil {
		return 0, err
	}
	var completeNumbers []int
	err = r.RetryUntilSettled(func(node int) error {
		var response struct{ Snapshots []snapshotDescription }
		if err := r.client.GetJSON(node, repositoryPath+"/"+prefix+"*", &response); err != nil {
			return err
		}
		completeNumbers = nil
		for _, snapshot := range response.Snapshots {
			if snapshot.State == "IN_PROGRESS" {
				return fmt.Errorf("snapshot %s has not ended", snapshot.Snapshot)
			}
			// The deletion of any other snapshot can still take effect.
			if number, _ := strconv.Atoi(strings.TrimPrefix(snapshot.Snapshot, prefix)); snapshot.State == "SUCCESS" && number%keptSnapshotPeriod == 0 {
				completeNumbers = append(completeNumbers, number)
			}
		}
		return nil
	})
	faults.InjectFaults = func() error { return nil }
	for i := 0; err == nil && i < len(completeNumbers); i += 1 + len(completeNumbers)/checkedSnapshotCount {
		err = r.restoreSnapshot(fmt.Sprint(prefix, completeNumbers[i]), callTimes[completeNumbers[i]], r.GetTime(), faults)
		restoredCount++
	}
	return restoredCount, err
}

// restoreSnapshot restores a snapshot during faults and reads. Each restored index is recorded as an export of the
// original between callTime and returnTime.
func (r *Recorder) restoreSnapshot(name string, callTime, returnTime int64, faults FaultSource) error {
	indices, suffix := r.getBackupIndices(), fmt.Sprint(lifecycleIndexPart, "restored-", r.lastValue.Add(1))
	ctx, cancel := context.WithTimeout(context.Background(), r.options.SettleTimeout)
	defer cancel()
	readContext, stopReads := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReads()
	var exports []*operation
	var isAccepted atomic.Bool
	for _, index := range indices {
		export := &operation{Kind: kindExport, Via: viaRestore, documentKey: documentKey{Index: index}, Batch: r.lastValue.Add(1), Call: callTime, Return: returnTime}
		exports = append(exports, export)
		for node := range r.client.URLs {
			readers.Go(func() { r.runRestoreReads(readContext, node, index+suffix, export, &isAccepted) })
		}
	}
	if err := r.startOperation(http.MethodPost, repositoryPath+"/"+name+"/_restore",
		fmt.Sprintf(`{"rename_pattern":"(.+)","rename_replacement":"$1%s"}`, suffix), "/"+indices[0]+suffix); err != nil {
		return err
	}
	isAccepted.Store(true)
	if err := faults.InjectFaults(); err != nil {
		return err
	}
	for _, o := range exports {
		if err := errors.Join(r.scrollIndex(ctx, o.Index+suffix, o), r.RetryUntilSettled(func(node int) (err error) {
			o.Total, err = r.client.getCount(node, o.Index+suffix)
			return err
		})); err != nil {
			return err
		}
		r.addOperations(o)
	}
	stopReads()
	readers.Wait()
	return errors.Join(r.resumeFeed(ctx, exports[0].Index+suffix, exports[0]), faults.WaitUntilHealthy(), r.verifyCopies(ctx, false),
		r.DeleteResource("/"+indices[0]+suffix), r.DeleteResource("/"+indices[1]+suffix))
}

// runRestoreReads sends counts, searches, histories and gets to the index that is being restored from export.Index.
// Until isAccepted is set, it sends them more often, and the index may be missing.
func (r *Recorder) runRestoreReads(ctx context.Context, node int, index string, export *operation, isAccepted *atomic.Bool) {
	r.mutex.Lock()
	writes := slices.DeleteFunc(slices.Clone(r.operations), func(o *operation) bool { return o.Index != export.Index || !o.isAcknowledged() })
	r.mutex.Unlock()
	for interval := time.Millisecond; len(writes) > 0 && SleepFor(ctx, interval); {
		mustExist := isAccepted.Load()
		if mustExist {
			interval = min(2*interval, 50*time.Millisecond)
		}
		o := &operation{Kind: kindGet, documentKey: writes[rand.IntN(len(writes))].documentKey, Node: node, Batch: export.Batch, Call: r.GetTime()}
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
		o.Kind, o.Return = kindRestoreRead, r.GetTime()
		if mustExist || o.ErrorType != "index_not_found_exception" {
			r.addOperations(o)
		}
	}
}

// resumeFeed reads the feed of export.Index to its end, and continues on the restored index as a 410 instructs.
// It records the consumer's documents, which must be those of the restored index.
func (r *Recorder) resumeFeed(ctx context.Context, restoredIndex string, export *operation) error {
	documents, shards, restored := map[documentKey]hit{}, map[documentKey]int{}, map[documentKey]hit{}
	for _, document := range export.Hits {
		restored[document.documentKey] = document
	}
	cursor := ""
	for _, index := range []string{export.Index, restoredIndex} {
		if err := r.retryOnNodes(ctx, func(node int) error {
			o, page := (&feedConsumer{Recorder: r, index: index}).requestPage(node, "size=2000&cursor="+cursor)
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
	r.addOperations(&operation{Kind: kindRestoreRead, Via: kindChanges, Batch: export.Batch, Call: r.GetTime(), Return: r.GetTime(),
		Status: http.StatusOK, Hits: slices.Collect(maps.Values(documents))})
	return nil
}
