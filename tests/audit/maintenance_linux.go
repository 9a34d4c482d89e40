package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

const erasureMarker = "Zq7Kx2Wv9Jm4Hb6Yt1Rc8Nd3Fg5Lp0Se"

// erasure describes the document that runForceMerge has deleted last.
type erasure struct{ originalFileCount int }

func (d *faultDriver) getErasureIndex() string { return d.GetTemporaryIndex("erasure") }

// runForceMerge deletes a document that has the text erasureMarker, and merges all indices during faults.
// It then erases the document while a node is down, which may only succeed if no node has a file with it.
// Once that node has returned, the erasure must succeed under load.
func (d *faultDriver) runForceMerge() error {
	d.recordFault("forcemerge", nil)
	path := fmt.Sprintf("/%s/_doc/%d?version_type=external_gte&version=", d.getErasureIndex(), d.GetTime())
	if err := d.SendOperatorRequest(http.MethodPut, path+"1", `{"marker":"`+erasureMarker+`"}`, http.StatusCreated); err != nil {
		return err
	}
	d.erasure = &erasure{len(findFilesWithText(d.getProcesses(roleNode), erasureMarker))}
	go d.client.SendRequest(0, http.MethodPost, "/"+strings.Join(append(d.GetPermanentIndices(), d.getErasureIndex()), ",")+"/_forcemerge", "")
	d.sleepLogUniformly()
	if err := errors.Join(d.runFaultRounds(1, faultKill, faultPause), d.SendOperatorRequest(http.MethodDelete, path+"2", "", http.StatusNotFound)); err != nil {
		return err
	}
	err := d.injectFault(faultKill, d.selectProcesses(roleNode, 1))
	for _, node := range d.random.Perm(len(d.client.URLs))[:2] {
		_ = d.eraseDocuments(node) // a reported failure is correct
	}
	if err := errors.Join(err, d.removeFaults(), d.waitUntilHealthy()); err != nil {
		return err
	}
	return d.recordErasure()
}

// eraseDocuments sends a _forcemerge. If that succeeds, it records the files with erasureMarker on all nodes.
func (d *faultDriver) eraseDocuments(node int) error {
	var response struct {
		Shards struct{ Failed int } `json:"_shards"`
	}
	if err := d.client.RequestJSON(node, http.MethodPost, "/"+d.getErasureIndex()+"/_forcemerge", "", &response); err != nil || response.Shards.Failed > 0 {
		return errors.Join(err, fmt.Errorf("_forcemerge of %s has %d failures", d.getErasureIndex(), response.Shards.Failed))
	}
	d.RecordErasure(d.erasure.originalFileCount, findFilesWithText(d.getProcesses(roleNode), erasureMarker))
	return nil
}

// recordErasure repeats a _forcemerge until it succeeds.
func (d *faultDriver) recordErasure() error {
	if d.erasure == nil {
		return nil
	}
	return d.RetryUntilSettled(d.eraseDocuments)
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
