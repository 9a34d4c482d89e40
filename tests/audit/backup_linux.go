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

// snapshotDescription is one entry of a repository's listing.
type snapshotDescription struct {
	Snapshot, State string
	StartTime       int64 `json:"start_time_in_millis"`
	Reason          string
}

func (d *faultDriver) getBackupIndices() []string {
	return []string{d.getRegisterIndex(), d.getGroupIndex()}
}

// startOperation sends a request that is not idempotent, until it succeeds or a GET of resultPath shows that an earlier one has.
func (d *faultDriver) startOperation(method, path, body, resultPath string) error {
	return d.retryUntilSettled(func(node int) error {
		status, content := d.client.sendRequest(node, method, path, body)
		if status/100 == 2 || d.client.getJSON(node, resultPath, &struct{}{}) == nil {
			return nil
		}
		return fmt.Errorf("%s %s: status %d: %s", method, path, status, content)
	})
}

func (d *faultDriver) registerRepository() error {
	return d.sendOperatorRequest(http.MethodPut, repositoryPath,
		`{"type":"fs","settings":{"location":"audit","max_snapshot_bytes_per_sec":"1mb","max_restore_bytes_per_sec":"1mb"}}`)
}

// waitForSnapshots returns the snapshots that match pattern, newest first, once there is one and none is in progress.
func (d *faultDriver) waitForSnapshots(pattern string) ([]snapshotDescription, error) {
	var response struct{ Snapshots []snapshotDescription }
	if err := d.retryUntilSettled(func(node int) error {
		if err := d.client.getJSON(node, repositoryPath+"/"+pattern, &response); err != nil || len(response.Snapshots) == 0 ||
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

// runBackup takes a snapshot during faults, deletes the previous one, whose files it shares, and restores it.
func (d *faultDriver) runBackup() error {
	d.recordFault("backup", nil)
	if err := d.registerRepository(); err != nil {
		return err
	}
	d.snapshotCount++
	name, callTime := fmt.Sprint(d.snapshotCount), d.getTime()
	path := repositoryPath + "/" + name
	if err := d.startOperation(http.MethodPut, path, fmt.Sprintf(`{"indices":%q}`, strings.Join(d.getBackupIndices(), ",")), path); err != nil {
		return err
	}
	d.sleepLogUniformly()
	if err := d.runFaultRounds(1, faultKill, faultPause); err != nil {
		return err
	}
	if _, err := d.waitForSnapshots(name); err != nil {
		return err
	}
	returnTime := d.getTime()
	return errors.Join(d.deleteResource(fmt.Sprint(repositoryPath, "/", d.snapshotCount-1)), d.restoreSnapshot(name, callTime, returnTime))
}

// runScheduledBackup lets a policy take and delete snapshots during faults, and restores the last but one. That one
// remains even if a run completes unnoticed after the policy has stopped.
func (d *faultDriver) runScheduledBackup() error {
	d.recordFault("schedule", nil)
	policy := fmt.Sprint("policy", d.lastValue.Add(1), "x")
	path := "/_plugins/_sm/policies/" + policy
	if err := errors.Join(d.registerRepository(), d.startOperation(http.MethodPost, path, fmt.Sprintf(`{"creation":{"schedule":{"cron":{"expression":"* * * * * *"}}},
		"deletion":{"condition":{"max_count":3}},"snapshot_config":{"repository":"audit","indices":%q}}`, strings.Join(d.getBackupIndices(), ",")), path)); err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	if err := errors.Join(d.runFaultRounds(2, faultKill, faultPause), d.retryUntilSettled(func(node int) error {
		var response struct{ Snapshots []snapshotDescription }
		if err := d.client.getJSON(node, repositoryPath+"/"+policy+"*", &response); err != nil || len(response.Snapshots) == 0 {
			return errors.Join(err, fmt.Errorf("policy %s has started no snapshot", policy))
		}
		return nil
	}), d.sendOperatorRequest(http.MethodPost, path+"/_stop", "")); err != nil {
		return err
	}
	snapshots, err := d.waitForSnapshots(policy + "*")
	if err != nil {
		return err
	}
	snapshot := snapshots[min(1, len(snapshots)-1)]
	callTime := time.UnixMilli(snapshot.StartTime).Sub(d.startTime).Microseconds()
	return errors.Join(d.restoreSnapshot(snapshot.Snapshot, callTime, d.getTime()), d.deleteResource(path))
}

// restoreSnapshot restores a snapshot during faults and reads. Each restored index is recorded as an export of the
// original between callTime and returnTime.
func (d *faultDriver) restoreSnapshot(name string, callTime, returnTime int64) error {
	indices, suffix := d.getBackupIndices(), fmt.Sprint(lifecycleIndexPart, "restored-", d.lastValue.Add(1))
	ctx, cancel := context.WithTimeout(context.Background(), d.options.settleTimeout)
	defer cancel()
	readContext, stopReads := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReads()
	var exports []*operation
	var isAccepted atomic.Bool
	for _, index := range indices {
		export := &operation{Kind: kindExport, Via: viaRestore, documentKey: documentKey{Index: index}, Batch: d.lastValue.Add(1), Call: callTime, Return: returnTime}
		exports = append(exports, export)
		for node := range d.client.urls {
			readers.Go(func() { d.runRestoreReads(readContext, node, index+suffix, export, &isAccepted) })
		}
	}
	if err := d.startOperation(http.MethodPost, repositoryPath+"/"+name+"/_restore",
		fmt.Sprintf(`{"rename_pattern":"(.+)","rename_replacement":"$1%s"}`, suffix), "/"+indices[0]+suffix); err != nil {
		return err
	}
	isAccepted.Store(true)
	d.sleepLogUniformly()
	if err := d.runFaultRounds(1, faultKill, faultPause); err != nil {
		return err
	}
	for _, o := range exports {
		if err := errors.Join(d.scrollIndex(ctx, o.Index+suffix, o), d.retryUntilSettled(func(node int) (err error) {
			o.Total, err = d.client.getCount(node, o.Index+suffix)
			return err
		})); err != nil {
			return err
		}
		d.addOperations(o)
	}
	stopReads()
	readers.Wait()
	return errors.Join(d.resumeFeed(ctx, exports[0].Index+suffix, exports[0]), d.waitUntilHealthy(), d.verifyCopies(ctx, false),
		d.deleteResource("/"+indices[0]+suffix), d.deleteResource("/"+indices[1]+suffix))
}

// runRestoreReads sends counts, searches, histories and gets to the index that is being restored from export.Index.
// Until isAccepted is set, it sends them more often, and the index may be missing.
func (r *recorder) runRestoreReads(ctx context.Context, node int, index string, export *operation, isAccepted *atomic.Bool) {
	r.mutex.Lock()
	writes := slices.DeleteFunc(slices.Clone(r.operations), func(o *operation) bool { return o.Index != export.Index || !o.isAcknowledged() })
	r.mutex.Unlock()
	for interval := time.Millisecond; len(writes) > 0 && sleepFor(ctx, interval); {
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
func (d *faultDriver) resumeFeed(ctx context.Context, restoredIndex string, export *operation) error {
	documents, shards, restored := map[documentKey]hit{}, map[documentKey]int{}, map[documentKey]hit{}
	for _, document := range export.Hits {
		restored[document.documentKey] = document
	}
	cursor := ""
	for _, index := range []string{export.Index, restoredIndex} {
		if err := d.retryOnNodes(ctx, func(node int) error {
			o, page := (&feedConsumer{recorder: d.recorder, index: index}).requestPage(node, "size=2000&cursor="+cursor)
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
	d.addOperations(&operation{Kind: kindRestoreRead, Via: kindChanges, Batch: export.Batch, Call: d.getTime(), Return: d.getTime(),
		Status: http.StatusOK, Hits: slices.Collect(maps.Values(documents))})
	return nil
}
