package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const erasureMarker = "Zq7Kx2Wv9Jm4Hb6Yt1Rc8Nd3Fg5Lp0Se"

// startOperation sends a request that is not idempotent, until it succeeds or a GET of resultPath shows that an earlier one has.
func (d *faultDriver) startOperation(method, path, body, resultPath string) error {
	return d.retryUntilSettled(func(node int) error {
		err := d.client.requestJSON(node, method, path, body, &struct{}{})
		if err != nil && d.client.getJSON(node, resultPath, &struct{}{}) == nil {
			return nil
		}
		return err
	})
}

// runBackup takes a snapshot, deletes the previous one, whose files it shares, and restores it, with faults during
// the snapshot and the restore. Each restored index is recorded as an export of the original during the snapshot.
func (d *faultDriver) runBackup() error {
	const repository = "/_snapshot/audit"
	d.recordFault("backup", nil)
	if err := d.sendOperatorRequest(http.MethodPut, repository,
		`{"type":"fs","settings":{"location":"audit","max_snapshot_bytes_per_sec":"1mb","max_restore_bytes_per_sec":"1mb"}}`); err != nil {
		return err
	}
	d.snapshotCount++
	indices, path, callTime := []string{d.getRegisterIndex(), d.getGroupIndex()}, fmt.Sprint(repository, "/", d.snapshotCount), d.getTime()
	if err := d.startOperation(http.MethodPut, path, fmt.Sprintf(`{"indices":%q}`, strings.Join(indices, ",")), path); err != nil {
		return err
	}
	d.sleepLogUniformly()
	if err := d.runFaultRounds(1, faultKill, faultPause); err != nil {
		return err
	}
	var response struct{ Snapshots []map[string]any }
	if err := d.retryUntilSettled(func(node int) error {
		if err := d.client.getJSON(node, path, &response); err != nil || len(response.Snapshots) != 1 || response.Snapshots[0]["state"] == "IN_PROGRESS" {
			return errors.Join(err, fmt.Errorf("snapshot %s has not ended: %v", path, response))
		}
		return nil
	}); err != nil {
		return err
	}
	returnTime := d.getTime()
	if response.Snapshots[0]["state"] != "SUCCESS" {
		return fmt.Errorf("snapshot %s has failed, but a failover may only delay it: %v", path, response)
	}
	suffix := fmt.Sprint(lifecycleIndexPart, "restored-", d.snapshotCount)
	if err := errors.Join(d.deleteResource(fmt.Sprint(repository, "/", d.snapshotCount-1)), d.startOperation(http.MethodPost, path+"/_restore",
		fmt.Sprintf(`{"rename_pattern":"(.+)","rename_replacement":"$1%s"}`, suffix), "/"+indices[0]+suffix)); err != nil {
		return err
	}
	d.sleepLogUniformly()
	if err := d.runFaultRounds(1, faultKill, faultPause); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), d.options.settleTimeout)
	defer cancel()
	for _, index := range indices {
		o := &operation{Kind: kindExport, Via: viaRestore, documentKey: documentKey{Index: index}, Call: callTime, Return: returnTime}
		if err := errors.Join(d.scrollIndex(ctx, index+suffix, o), d.retryUntilSettled(func(node int) (err error) {
			o.Total, err = d.client.getCount(node, index+suffix)
			return err
		})); err != nil {
			return err
		}
		d.addOperations(o)
	}
	return errors.Join(d.waitUntilHealthy(), d.verifyCopies(ctx, false), d.deleteResource("/"+indices[0]+suffix), d.deleteResource("/"+indices[1]+suffix))
}

func (d *faultDriver) deleteResource(path string) error {
	return d.sendOperatorRequest(http.MethodDelete, path, "", http.StatusNotFound)
}

func (d *faultDriver) getErasureIndex() string { return d.prefix + lifecycleIndexPart + "erasure" }

// runForceMerge deletes a document that has the text erasureMarker, and merges all indices during faults.
func (d *faultDriver) runForceMerge() error {
	d.recordFault("forcemerge", nil)
	path := fmt.Sprintf("/%s/_doc/%d?version_type=external_gte&version=", d.getErasureIndex(), d.lastValue.Add(1))
	if err := d.sendOperatorRequest(http.MethodPut, path+"1", `{"marker":"`+erasureMarker+`"}`, http.StatusCreated); err != nil {
		return err
	}
	d.erasure = &operation{Kind: kindErasure, Call: d.getTime(), CopyCount: len(findFilesWithText(d.getProcesses(roleNode), erasureMarker))}
	go d.client.sendRequest(0, http.MethodPost, "/"+strings.Join(append(d.getPermanentIndices(), d.getErasureIndex()), ",")+"/_forcemerge", "")
	d.sleepLogUniformly()
	return errors.Join(d.runFaultRounds(1, faultKill, faultPause), d.sendOperatorRequest(http.MethodDelete, path+"2", "", http.StatusNotFound))
}

// recordErasure repeats a _forcemerge until it succeeds, and records the files with erasureMarker on the nodes with a copy.
// It runs after the load, because each copy that catches up delays the erasure of a log.
func (d *faultDriver) recordErasure() error {
	if d.erasure == nil {
		return nil
	}
	index := d.getErasureIndex()
	var copies []struct{ Node, State string }
	if err := d.retryUntilSettled(func(node int) error {
		var response struct {
			Shards struct{ Failed int } `json:"_shards"`
		}
		if err := errors.Join(d.client.getJSON(node, "/_cat/shards/"+index+"?format=json", &copies),
			d.client.requestJSON(node, http.MethodPost, "/"+index+"/_forcemerge", "", &response)); err != nil || response.Shards.Failed > 0 {
			return errors.Join(err, fmt.Errorf("_forcemerge of %s has %d failures", index, response.Shards.Failed))
		}
		return nil
	}); err != nil {
		return err
	}
	paths := findFilesWithText(slices.DeleteFunc(d.getProcesses(roleNode), func(p *process) bool {
		return !slices.Contains(copies, struct{ Node, State string }{p.Name, "STARTED"})
	}), erasureMarker)
	d.erasure.Return, d.erasure.Total, d.erasure.Detail = d.getTime(), len(paths), strings.Join(paths, " ")
	d.addOperations(d.erasure)
	return nil
}

// findFilesWithText cannot find text that is compressed. It ignores files that are deleted meanwhile.
func findFilesWithText(processes []*process, text string) (paths []string) {
	for _, p := range processes {
		_ = filepath.WalkDir(p.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

// runClusterRecovery empties the disks of all controllers, right after other faults, and rebuilds them from the nodes.
func (d *faultDriver) runClusterRecovery() error {
	if err := d.injectRandomFault(faultKill, faultPause); err != nil {
		return err
	}
	d.sleepLogUniformly()
	controllers := d.getProcesses(roleController)
	d.recordFault(faultRecoverCluster, controllers)
	killProcesses(controllers)
	for _, p := range controllers {
		if err := p.replaceDisk(false); err != nil {
			return err
		}
	}
	if err := d.removeFaults(); err != nil {
		return err
	}
	node := d.getProcesses(roleNode)[0]
	arguments := []string{"recover-cluster", "--controllers", node.getFlag("--controllers"), "--tls-dir", node.getFlag("--tls-dir"),
		"--timeout", d.options.settleTimeout.String()}
	err := runProgram("", d.binary, arguments...)
	// A node may not have created its copy of a new index yet. The command then asks for consent, but must still lose nothing.
	if output := fmt.Sprint(err); strings.Contains(output, "* ") && strings.Count(output, "* ") == strings.Count(output, "* "+d.prefix+lifecycleIndexPart) {
		d.recordFault("accept_data_loss", nil)
		return runProgram("", d.binary, append(arguments, "--accept-data-loss")...)
	}
	return err
}
