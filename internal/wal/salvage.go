package wal

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

// visitValidRecords passes each record with valid checksums in the files with suffix to visit, oldest
// first. It skips the files that cannot be read, and returns their errors.
func (d directory) visitValidRecords(suffix string, visit func(header *recordHeader, record []byte)) error {
	generations, err := d.listGenerations(suffix)
	for _, generation := range generations {
		data, records, scanError := d.scanFile(generation, suffix)
		err = errors.Join(err, scanError)
		for index := range records {
			if record := &records[index]; record.isPayloadValid {
				visit(&record.recordHeader, data[record.offset:][:record.getRecordSize()])
			}
		}
	}
	return err
}

// saveDamagedRecords copies the readable, unflushed records of each newly damaged copy to a file of its
// own. Recovery discards everything after a lost entry, but the copy may be its shard's last.
func (d directory) saveDamagedRecords(recovered map[protocol.CopyID]*RecoveredCopy, flushed map[protocol.CopyID]uint64) error {
	savedIDs, err := d.listGenerations(damagedSuffix)
	if err != nil {
		return err
	}
	files := map[protocol.CopyID][]byte{}
	// An unreadable segment must not keep the node from starting.
	_ = d.visitValidRecords(segmentSuffix, func(header *recordHeader, record []byte) {
		id := header.copyID
		if c := recovered[id]; c != nil && c.IsDamaged && header.entryCount > 0 && header.getLastSeqNo() > flushed[id] && !slices.Contains(savedIDs, id) {
			offset := len(files[id])
			files[id] = append(files[id], record...)
			sealRecord(files[id][offset:], header, id, offset, 0)
		}
	})
	for copyID, data := range files {
		if err := d.replaceFile(copyID, damagedSuffix, data); err != nil {
			return err
		}
	}
	return nil
}

// removeObsoleteDamagedFiles removes the saved records of the copies whose logs are intact again, and returns the ids
// of the remaining files. No erasure would reach such a file, and it would keep a later damage from being saved.
func (d directory) removeObsoleteDamagedFiles(recovered map[protocol.CopyID]*RecoveredCopy) ([]protocol.CopyID, error) {
	savedIDs, err := d.listGenerations(damagedSuffix)
	savedIDs = slices.DeleteFunc(savedIDs, func(copyID protocol.CopyID) bool {
		isIntact := recovered[copyID] != nil && !recovered[copyID].IsDamaged
		if isIntact {
			err = errors.Join(err, d.removeFile(copyID, damagedSuffix), d.syncDirectory())
		}
		return isIntact
	})
	return savedIDs, err
}

// removeDamagedFiles removes the saved records of dropped copies.
func (l *Log) removeDamagedFiles() (err error) {
	l.retention.damagedFileIDs = slices.DeleteFunc(l.retention.damagedFileIDs, func(copyID protocol.CopyID) bool {
		l.mutex.Lock()
		isDropped := l.copies[copyID] == nil
		l.mutex.Unlock()
		if isDropped {
			err = errors.Join(err, l.directory.removeFile(copyID, damagedSuffix))
		}
		return isDropped
	})
	return err
}

// SalvageEntries returns every readable entry of a copy after afterSeqNo, in order but possibly with gaps,
// and changes no file. The latest entries may be of writes that were never acknowledged. An error names the
// files that were skipped, and accompanies the entries of the others.
func SalvageEntries(fileSystem vfs.FS, path string, copyID protocol.CopyID, afterSeqNo uint64) ([]protocol.Entry, error) {
	entries := map[uint64]protocol.Entry{}
	var lastSeqNo uint64
	addRecord := func(header *recordHeader, record []byte) {
		if header.copyID != copyID || header.entryCount == 0 {
			return
		}
		for ; header.kind == kindReplace && lastSeqNo >= header.firstSeqNo; lastSeqNo-- {
			delete(entries, lastSeqNo)
		}
		if header.getLastSeqNo() <= afterSeqNo {
			return
		}
		decoded, _ := protocol.DecodeEntries(nil, slices.Clone(record[header.headerSize:])) // The checksum is valid.
		for _, entry := range decoded {
			if entry.SeqNo > afterSeqNo {
				entries[entry.SeqNo], lastSeqNo = entry, max(lastSeqNo, entry.SeqNo)
			}
		}
	}
	// The saved records come last, because they include all that the segments had of the copy.
	d := directory{fileSystem, path}
	err := errors.Join(d.visitValidRecords(segmentSuffix, addRecord), d.visitValidRecords(damagedSuffix, addRecord))
	return slices.SortedFunc(maps.Values(entries), func(a, b protocol.Entry) int { return cmp.Compare(a.SeqNo, b.SeqNo) }), err
}

// SalvageCommittedSeqNo returns the highest seq_no that a readable record of the copy names as committed.
func SalvageCommittedSeqNo(fileSystem vfs.FS, path string, copyID protocol.CopyID) (committed uint64) {
	for _, suffix := range []string{segmentSuffix, damagedSuffix} {
		// SalvageEntries names the unreadable files.
		_ = directory{fileSystem, path}.visitValidRecords(suffix, func(header *recordHeader, _ []byte) {
			if header.copyID == copyID {
				committed = max(committed, header.committed)
			}
		})
	}
	return committed
}
