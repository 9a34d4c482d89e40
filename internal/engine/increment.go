package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

// An increment is a snapshot without the records through some seq_no, for which the target uses runs of its own: those
// of an outdated copy, or those that another primary has sent. They need not be the sender's files, because each copy
// removes replaced records at its own time. See journal/rebuilds.md.

// A run that spans the end of the base is sent as files if at most 1/maxRepeatedDivisor of its entries are in the
// base. Unlike the record stream, files need no decoding, and their transfer can resume.
const maxRepeatedDivisor = 4

// splitRunStepSize bytes of records are read between two calls of a throttle.
const splitRunStepSize = 64 << 10

// Base describes the first runs of a copy, which a target has staged.
type Base struct {
	// Lineage ends at the position of that copy. A record is missing from the runs only if an entry through
	// that position has replaced or removed it.
	Lineage lineage.Lineage
	// RunEnds has the LastSeqNo of each run.
	RunEnds []uint64
}

// Inventory is what an empty copy has before a transfer.
type Inventory struct {
	Staged StagedSizes
	Bases  []Base
	// manifests describes each of Bases, and is set only on the target.
	manifests []*Manifest
}

// incrementHeader precedes the manifest of an increment.
type incrementHeader struct {
	// The increment omits the records through BaseSeqNo, which is zero or one of the RunEnds of that base.
	BaseIndex, BaseSeqNo uint64
}

// GetInventory does not access the disk.
func (e *Engine) GetInventory(copyID protocol.CopyID) Inventory {
	inventory := Inventory{Staged: e.GetStagedSizes(copyID), manifests: e.store.ListStagedPrefixes(copyID)}
	for _, manifest := range inventory.manifests {
		history := manifest.Summary.GetLineage()
		base := Base{Lineage: lineage.New(history.GetLastTerm(), history.Last)}
		for _, run := range manifest.Runs {
			base.RunEnds = append(base.RunEnds, run.LastSeqNo)
		}
		inventory.Bases = append(inventory.Bases, base)
	}
	return inventory
}

// WriteIncrement writes what a target with inventory lacks of the copy's current contents, for InstallIncrement.
// It calls throttle while it reads records that it may not write.
func (e *Engine) WriteIncrement(copyID protocol.CopyID, inventory Inventory, output io.Writer, throttle func(size int) error) error {
	s, err := e.OpenSnapshot(copyID)
	if err != nil {
		return err
	}
	defer s.Close()
	var header incrementHeader
	for i, base := range inventory.Bases {
		if seqNo := findBaseSeqNo(s.Manifest, base); seqNo > header.BaseSeqNo {
			header = incrementHeader{uint64(i), seqNo}
		}
	}
	if err := binary.Write(output, binary.LittleEndian, header); err != nil {
		return err
	}
	s.omitRecordsThrough(header.BaseSeqNo, throttle)
	return s.writeUnstaged(inventory.Staged, output)
}

// findBaseSeqNo returns the seq_no through which base can replace the records of manifest, or zero.
func findBaseSeqNo(manifest *Manifest, base Base) uint64 {
	summary := &manifest.Summary
	if len(base.RunEnds) == 0 || lineage.Compare(base.Lineage, summary.GetLineage()).CommonSeqNo != base.Lineage.Last.SeqNo {
		return 0
	}
	seqNo := base.RunEnds[len(base.RunEnds)-1]
	// A merge may have removed a purged or expired record, which would have to hide an earlier one of the base.
	minSeqNo := max(summary.PurgeHorizon, summary.ExpiryHorizon)
	if seqNo < minSeqNo || seqNo > base.Lineage.Last.SeqNo {
		return 0
	}
	var startSeqNo uint64
	for _, run := range manifest.Runs {
		if run.LastSeqNo <= seqNo {
			startSeqNo = run.LastSeqNo
			continue
		}
		isBoundary := startSeqNo >= minSeqNo && (startSeqNo == 0 || slices.Contains(base.RunEnds, startSeqNo))
		if isBoundary && !run.IsExternal && (seqNo-startSeqNo)*maxRepeatedDivisor <= run.LastSeqNo-startSeqNo {
			return startSeqNo
		}
		break
	}
	return seqNo
}

// omitRecordsThrough removes the runs through seqNo, and moves the rest of a run that spans it to the record stream.
func (s *CopySnapshot) omitRecordsThrough(seqNo uint64, throttle func(size int) error) {
	runs, omittedCount := s.Manifest.Runs, s.Manifest.CountRunsThrough(seqNo)
	s.baseSeqNo, s.throttle, s.Manifest.Runs = seqNo, throttle, runs[omittedCount:]
	s.view.buffers = slices.DeleteFunc(s.view.buffers, func(buffer bufferedRun) bool { return buffer.lastSeqNo <= seqNo })
	isAligned := seqNo == 0 || omittedCount > 0 && runs[omittedCount-1].LastSeqNo == seqNo
	if !isAligned && omittedCount < len(runs) && !runs[omittedCount].IsExternal {
		s.splitRunIndex = &omittedCount
		runs[omittedCount] = storage.Run{LastSeqNo: runs[omittedCount].LastSeqNo, IsExternal: true}
	}
	s.tables = s.tables[len(s.tables)-len(s.Manifest.ListTables()):]
}

// writeSplitRun writes the records after baseSeqNo of the run that spans it, as one sequence.
func (s *CopySnapshot) writeSplitRun(stream *recordWriter) error {
	v := &s.view
	var outputError, largeError error
	var stepSize int
	scanError := v.tables.ScanRun(*s.splitRunIndex, s.baseSeqNo, func(key protocol.Key, value []byte, large *storage.LargeValue) bool {
		if stepSize += len(key) + len(value); stepSize >= splitRunStepSize {
			outputError, stepSize = s.throttle(stepSize), 0
		}
		if seqNo, _ := storage.PeekValue(value); seqNo <= s.baseSeqNo || outputError != nil {
			return outputError == nil
		} else if large != nil {
			// The write follows the call, so that a slow peer does not keep the memory from reads.
			largeError = storage.ClassifyReadError(large.Use(false, func(whole []byte) { value = whole }))
		}
		return largeError == nil && stream.writeRecord(key, value)
	})
	if err := cmp.Or(v.engine.handleReadError(v.copyID, cmp.Or(scanError, largeError)), outputError); err != nil {
		return err
	}
	stream.endSequence()
	return nil
}

// InstallIncrement is ResumeInstall for the output of WriteIncrement. inventory must be the copy's.
func (e *Engine) InstallIncrement(copyID protocol.CopyID, inventory Inventory, input io.Reader, throttle func(size int) error) (protocol.Position, error) {
	manifest, staged, err := inventory.readManifest(input)
	if err != nil {
		return protocol.Position{}, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	applied, err := e.ResumeInstall(copyID, staged, io.MultiReader(bytes.NewReader(manifest.Encode()), input), throttle)
	if err != nil {
		e.store.RecordInterruptedInstall(copyID, manifest)
	}
	return applied, err
}

// readManifest returns the manifest of an increment with the runs of its base, and the bytes that input omits of each table.
func (inventory Inventory) readManifest(input io.Reader) (*Manifest, StagedSizes, error) {
	var header incrementHeader
	if err := binary.Read(input, binary.LittleEndian, &header); err != nil {
		return nil, nil, fmt.Errorf("read the header of an increment: %w", err)
	}
	manifest, err := storage.ReadManifest(input)
	if err != nil || header.BaseSeqNo == 0 {
		return manifest, inventory.Staged, err
	} else if header.BaseIndex >= uint64(len(inventory.manifests)) || !slices.Contains(inventory.Bases[header.BaseIndex].RunEnds, header.BaseSeqNo) {
		return nil, nil, fmt.Errorf("no run of BaseIndex=%d ends at BaseSeqNo=%d", header.BaseIndex, header.BaseSeqNo)
	}
	base, staged := *inventory.manifests[header.BaseIndex], StagedSizes{}
	base.Runs = base.Runs[:base.CountRunsThrough(header.BaseSeqNo)]
	maps.Copy(staged, inventory.Staged)
	for _, info := range base.ListTables() {
		staged[info.Hash] = info.Size
	}
	manifest.Runs = slices.Concat(base.Runs, manifest.Runs)
	return manifest, staged, nil
}
