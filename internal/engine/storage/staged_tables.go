package storage

import (
	"errors"
	"fmt"
	"io"
	"maps"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/resources"
)

// A staged table is a file for an empty copy, which no manifest lists yet. It outlasts a failed transfer and a
// restart, so that a rebuild or a restore resumes. It is deleted once the copy has a table, or is dropped.

// stagedNameFormat has the copy's id, a unique number, the table's hash and either completeSuffix or partialSuffix.
const (
	stagedNameFormat = copyFilePrefix + "%d-%d" + stagedInfix + "%x%s"
	stagedInfix      = "-staged-"
	completeSuffix   = tableSuffix
	partialSuffix    = ".partial" + tableSuffix
)

var (
	// ErrNotStored means that the store lacks the copy, whose creation or drop may just have been requested.
	ErrNotStored = errors.New("the copy is not in the catalog")
	errNotStaged = errors.New("the staged table has been discarded")
)

// stagedTable has the first size bytes of a table.
type stagedTable struct {
	path string
	size int64
	// isComplete means that the file was durable and had its hash. isVerified means that this process has checked that.
	isComplete, isVerified bool
	// predecessor is set if the file is a link to a table of that copy, and needs no check while the copy is intact.
	predecessor *storedCopy
}

func (t stagedTable) isTrusted() bool {
	return t.predecessor != nil && !t.predecessor.isDistrusted.Load()
}

// getStagedPath encodes hash, which comes from outside the node.
func (s *Store) getStagedPath(copyID protocol.CopyID, number uint64, hash, suffix string) string {
	return s.getPath(fmt.Sprintf(stagedNameFormat, copyID, number, hash, suffix))
}

// loadStagedTable reports whether name is that of a staged table of an empty copy.
func (s *Store) loadStagedTable(name string) bool {
	var copyID, number uint64
	var hash, suffix string
	if _, err := fmt.Sscanf(name, stagedNameFormat, &copyID, &number, &hash, &suffix); err != nil {
		return false
	}
	info, err := s.options.FS.Stat(s.getPath(name))
	if err == nil {
		s.addStagedTable(copyID, hash, stagedTable{path: s.getPath(name), size: info.Size(), isComplete: suffix == completeSuffix})
	}
	return err == nil
}

// addStagedTable keeps the file that has most of the table, and deletes any other.
func (s *Store) addStagedTable(copyID protocol.CopyID, hash string, added stagedTable) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	obsolete := added
	if c := s.copies[copyID]; c != nil && c.current.state.Applied.SeqNo == 0 && (added.isVerified || added.size > c.staged[hash].size) {
		obsolete, c.staged[hash] = c.staged[hash], added
	}
	s.deleteStagedTable(obsolete)
}

func (s *Store) deleteStagedTable(staged stagedTable) {
	if staged.path != "" {
		s.deleter.addDeletion(deletion{path: staged.path, size: staged.size})
	}
}

// deleteStagedTables deletes those whose hash is not in keptHashes. It requires the store's mutex.
func (s *Store) deleteStagedTables(c *storedCopy, keptHashes map[string]bool) {
	maps.DeleteFunc(c.staged, func(hash string, staged stagedTable) bool {
		if !keptHashes[hash] {
			s.deleteStagedTable(staged)
		}
		return !keptHashes[hash]
	})
	if len(c.staged) == 0 {
		c.linkedManifests, c.interruptedManifest = nil, nil
	}
}

// DiscardStagedTables deletes the copy's staged tables, except for keptTables.
func (s *Store) DiscardStagedTables(copyID protocol.CopyID, keptTables []table.Info) error {
	keptHashes := map[string]bool{}
	for _, info := range keptTables {
		keptHashes[info.Hash] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copies[copyID] == nil {
		return ErrNotStored
	}
	s.deleteStagedTables(s.copies[copyID], keptHashes)
	return nil
}

// GetStagedSizes returns the number of staged bytes of each table, by its hash.
func (s *Store) GetStagedSizes(copyID protocol.CopyID) map[string]int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sizes := map[string]int64{}
	if c := s.copies[copyID]; c != nil {
		for hash, staged := range c.staged {
			sizes[hash] = staged.size
		}
	}
	return sizes
}

// takeStagedTable makes the caller the owner of the file, if there is one.
func (s *Store) takeStagedTable(copyID protocol.CopyID, hash string) (staged stagedTable) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.copies[copyID]; c != nil {
		staged = c.staged[hash]
		delete(c.staged, hash)
	}
	return staged
}

// StageTable stores a table of which the first stagedSize bytes are staged, and input has the rest. It calls
// throttle while it reads staged bytes. After an error it keeps what it has, unless that fails its hash or cannot be read.
func (s *Store) StageTable(copyID protocol.CopyID, info table.Info, stagedSize int64, input io.Reader, throttle func(size int) error) (err error) {
	previous := s.takeStagedTable(copyID, info.Hash)
	prefix := &stagedReader{throttle: throttle}
	defer func() {
		if prefix.hasFailed || errors.Is(err, table.ErrHashMismatch) {
			s.rejectStagedTable(copyID, previous)
		} else {
			s.addStagedTable(copyID, info.Hash, previous)
		}
	}()
	if stagedSize == 0 {
		return s.writeStagedTable(copyID, info, input)
	} else if stagedSize != previous.size {
		return errNotStaged
	} else if previous.isVerified {
		return nil
	}
	file, err := s.options.FS.Open(previous.path)
	if prefix.hasFailed = err != nil; err != nil {
		return err
	}
	defer file.Close()
	prefix.file = io.NewSectionReader(file, 0, stagedSize)
	if previous.isComplete {
		// The hash does not cover trailing bytes, which would hide the table's footer.
		if stat, err := file.Stat(); err != nil || stat.Size() != info.Size {
			return errors.Join(err, fmt.Errorf("%w: %s, expected Size=%d", table.ErrHashMismatch, previous.path, info.Size))
		} else if previous.isTrusted() {
			return throttle(0)
		}
		err = table.CopyFile(io.Discard, prefix, &info)
		previous.isVerified = err == nil
		return err
	}
	// The fsync of a partial file may have failed, so its bytes are written again.
	return s.writeStagedTable(copyID, info, io.MultiReader(prefix, input))
}

// stagedReader tells the errors of a staged file from those of the transfer.
type stagedReader struct {
	file      io.Reader
	throttle  func(size int) error
	hasFailed bool
}

func (r *stagedReader) Read(buffer []byte) (int, error) {
	size, err := r.file.Read(buffer)
	if r.hasFailed = err != nil && !errors.Is(err, io.EOF); err != nil {
		return size, err
	}
	return size, r.throttle(size)
}

func (s *Store) writeStagedTable(copyID protocol.CopyID, info table.Info, input io.Reader) error {
	number := s.lastTableNumber.Add(1)
	partialPath, completePath := s.getStagedPath(copyID, number, info.Hash, partialSuffix), s.getStagedPath(copyID, number, info.Hash, completeSuffix)
	file, err := s.createTableFile(partialPath, resources.IOReceivedTable)
	if err != nil {
		return err
	}
	if err = table.CopyFile(file, input, &info); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.fileSystem.Rename(partialPath, completePath)
	}
	if err == nil {
		s.addStagedTable(copyID, info.Hash, stagedTable{path: completePath, size: info.Size, isComplete: true, isVerified: true})
		return syncDirectory(s.fileSystem, s.options.Directory)
	} else if errors.Is(err, table.ErrHashMismatch) || IsDiskFull(err) || !s.loadStagedTable(s.options.FS.PathBase(partialPath)) {
		s.deleter.deleteNow(partialPath)
	}
	return err
}

// AdoptRun adds a run of another copy, whose tables StageTable has completed. They are then no longer staged.
func (w *TableWriter) AdoptRun(source Run) error {
	last := w.runs[len(w.runs)-1]
	last.run, last.postings, w.hasCopiedTables = source, nil, true
	last.run.Tables, last.run.Postings.Tables = nil, nil
	if err := errors.Join(w.adoptTables(&last.run.Tables, source.Tables), w.adoptTables(&last.run.Postings.Tables, source.Postings.Tables)); err != nil {
		return err
	}
	return w.EndRun(source.LastSeqNo)
}

func (w *TableWriter) adoptTables(adopted *[]table.Info, infos []table.Info) error {
	s := w.store
	for _, info := range infos {
		staged, err := s.takeStagedTable(w.copyID, info.Hash), errNotStaged
		if info.Number = s.lastTableNumber.Add(1); staged.isVerified || staged.isTrusted() {
			err = s.fileSystem.Rename(staged.path, s.getTablePath(w.copyID, info.Number))
		}
		if err != nil {
			s.deleteStagedTable(staged)
			return err
		}
		*adopted = append(*adopted, info)
	}
	return nil
}
