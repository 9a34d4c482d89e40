package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

// A staged table is a complete, durable file for an empty copy, which has not been installed yet. It outlasts a
// restart, so that a restore resumes. It is deleted once the copy has a table, or is dropped.

const stagedInfix = "-staged-"

// ErrNotStored means that the store lacks the copy, whose creation or drop may just have been requested.
var ErrNotStored = errors.New("the copy is not in the catalog")

// getStagedPath encodes the hash, which comes from outside the node.
func (s *Store) getStagedPath(copyID protocol.CopyID, info table.Info) string {
	return s.getPath(fmt.Sprintf("%s%d%s%x%s", copyFilePrefix, copyID, stagedInfix, info.Hash, tableSuffix))
}

// isStagedFile reports whether Open must keep the file with this name for c.
func (c *storedCopy) isStagedFile(name string) bool {
	return strings.Contains(name, stagedInfix) && c.current.state.Applied.SeqNo == 0
}

// ListUnstagedTables returns the elements of infos that the copy has not staged, or whose staged file is no longer intact.
func (s *Store) ListUnstagedTables(copyID protocol.CopyID, infos []table.Info) ([]table.Info, error) {
	stagedPaths, err := s.listStagedPaths(copyID)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(infos), func(info table.Info) bool {
		path := s.getStagedPath(copyID, info)
		return slices.Contains(stagedPaths, path) && s.verifyStagedFile(path, info) == nil
	}), nil
}

func (s *Store) verifyStagedFile(path string, info table.Info) error {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(table.CopyFile(io.Discard, file, &info), file.Close())
}

func (s *Store) listStagedPaths(copyID protocol.CopyID) ([]string, error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	c := s.copies[copyID]
	if c == nil {
		return nil, ErrNotStored
	}
	return slices.Clone(c.stagedPaths), nil
}

// StageTable stores the next info.Size bytes of input, which must have info.Hash.
func (s *Store) StageTable(copyID protocol.CopyID, info table.Info, input io.Reader) error {
	w := &runWriter{store: s, copyID: copyID}
	defer w.discardFiles()
	if err := w.copyTable(info, input); err != nil {
		return err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	c, path := s.copies[copyID], s.getStagedPath(copyID, info)
	if c == nil {
		return ErrNotStored
	} else if err := s.fileSystem.Rename(s.getTablePath(copyID, w.run.Tables[0].Number), path); err != nil {
		return err
	}
	w.run.Tables, c.stagedPaths = nil, append(c.stagedPaths, path)
	return syncDirectory(s.fileSystem, s.options.Directory)
}

// AdoptRun adds a run of another copy, whose tables are staged. They are then no longer staged.
func (w *TableWriter) AdoptRun(source Run) error {
	return w.addForeignRun(source, func(last *runWriter, info table.Info) error {
		info.Number = w.store.lastTableNumber.Add(1)
		last.run.Tables = append(last.run.Tables, info)
		return w.store.unstageTable(w.copyID, info)
	})
}

// unstageTable gives a staged file the name of info.Number.
func (s *Store) unstageTable(copyID protocol.CopyID, info table.Info) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	c, path := s.copies[copyID], s.getStagedPath(copyID, info)
	if c == nil {
		return ErrNotStored
	}
	c.stagedPaths = slices.DeleteFunc(c.stagedPaths, func(staged string) bool { return staged == path })
	return s.fileSystem.Rename(path, s.getTablePath(copyID, info.Number))
}

// deleteStagedTables requires commitMutex.
func (s *Store) deleteStagedTables(c *storedCopy) {
	for _, path := range c.stagedPaths {
		s.deleter.deleteFile(path)
	}
	c.stagedPaths = nil
}
