package storage

import (
	"slices"
	"sort"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

// CountRunsThrough returns the number of runs that end at or before seqNo.
func (m *Manifest) CountRunsThrough(seqNo uint64) int {
	return sort.Search(len(m.Runs), func(index int) bool { return m.Runs[index].LastSeqNo > seqNo })
}

// RecordInterruptedInstall lets ListStagedPrefixes use the manifest of a failed installation, until the process ends.
func (s *Store) RecordInterruptedInstall(copyID protocol.CopyID, manifest *Manifest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.copies[copyID]; c != nil && len(c.staged) > 0 && manifest.Shard == c.current.state.Shard {
		c.interruptedManifest = manifest
	}
}

// ListStagedPrefixes returns the manifests from which the copy has staged tables. Each ends before its first run that
// is not staged completely, and has at least one run.
func (s *Store) ListStagedPrefixes(copyID protocol.CopyID) (prefixes []*Manifest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.copies[copyID]
	if c == nil {
		return nil
	}
	isMissing := func(info table.Info) bool {
		return !c.staged[info.Hash].isComplete || c.staged[info.Hash].size != info.Size
	}
	for _, manifest := range append(slices.Clip(c.linkedManifests), c.interruptedManifest) {
		if manifest == nil {
			continue
		}
		prefix := *manifest
		if index := slices.IndexFunc(manifest.Runs, func(r Run) bool {
			return r.IsExternal || slices.ContainsFunc(r.ListTables(), isMissing)
		}); index >= 0 {
			prefix.Runs = prefix.Runs[:index]
		}
		if len(prefix.Runs) > 0 {
			prefixes = append(prefixes, &prefix)
		}
	}
	return prefixes
}

// ScanRun visits the records of the run at that index of GetManifest. It may omit those through afterSeqNo.
func (v *View) ScanRun(index int, afterSeqNo uint64, visit Visitor) error {
	return v.mergeRuns(v.version.runs[index:index+1], Range{AfterSeqNo: afterSeqNo, IsSequential: true}, visit)
}
