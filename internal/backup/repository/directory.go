package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
)

// directoryStore accesses all files through an os.Root, which no path or symbolic link can leave.
type directoryStore struct {
	*os.Root
	isReadOnly bool
	// durableDirectories holds the directories that createDirectory has returned.
	durableDirectories sync.Map
}

// openDirectory resolves a relative location in the first of allowedPaths.
func openDirectory(allowedPaths []string, settings *Settings) (store, error) {
	for _, allowedPath := range allowedPaths {
		location, err := filepath.Clean(settings.Location), error(nil)
		if allowedPath, _ = filepath.Abs(allowedPath); filepath.IsAbs(location) {
			location, err = filepath.Rel(allowedPath, location)
		}
		if err != nil || !filepath.IsLocal(location) {
			continue
		}
		root, err := os.OpenRoot(allowedPath)
		if err != nil {
			return nil, fmt.Errorf("--repository-path: %w", err)
		}
		defer root.Close()
		if !settings.IsReadOnly {
			if err := (&directoryStore{Root: root}).createDirectory(location); err != nil {
				return nil, fmt.Errorf("location [%s]: %w", settings.Location, err)
			}
		}
		s := &directoryStore{isReadOnly: settings.IsReadOnly}
		s.Root, err = root.OpenRoot(location)
		return s, err
	}
	return nil, fmt.Errorf("location [%s] is not inside any --repository-path of the node, which has %q", settings.Location, allowedPaths)
}

// createDirectory also syncs existing ancestors, whose creator may not have done so yet.
func (s *directoryStore) createDirectory(name string) error {
	if _, isDurable := s.durableDirectories.Load(name); isDurable {
		return nil
	}
	err := s.MkdirAll(name, 0o700)
	for child := name; child != "." && err == nil; child = path.Dir(child) {
		err = s.syncDirectory(path.Dir(child))
	}
	if err == nil {
		s.durableDirectories.Store(name, true)
	}
	return err
}

func (s *directoryStore) syncDirectory(name string) error {
	directory, err := s.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (s *directoryStore) createObject(ctx context.Context, name string, content []byte) error {
	if err := errors.Join(ctx.Err(), s.createDirectory(path.Dir(name))); err != nil {
		return err
	}
	temporaryName := name + "." + rand.Text() + ".tmp"
	file, err := s.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		// Unlike a rename, a link never replaces a file.
		err = ignoreError(s.Link(temporaryName, name), fs.ErrExist)
	}
	return errors.Join(err, s.Remove(temporaryName), s.syncDirectory(path.Dir(name)))
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}

func (s *directoryStore) readObject(_ context.Context, name string, buffer []byte) ([]byte, error) {
	file, err := s.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		buffer, err = allocateObject(buffer, info.Size())
	}
	if err == nil {
		_, err = io.ReadFull(file, buffer)
	}
	return buffer, err
}

func (s *directoryStore) listObjects(_ context.Context, name, prefix string) (map[string]int64, error) {
	directory, err := s.Open(name)
	if err != nil {
		return nil, ignoreError(err, fs.ErrNotExist)
	}
	defer directory.Close()
	entries, err := directory.ReadDir(-1)
	sizes := map[string]int64{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			info, statError := entry.Info()
			if err = errors.Join(err, ignoreError(statError, fs.ErrNotExist)); statError == nil {
				sizes[entry.Name()] = info.Size()
			}
		}
	}
	if err == nil && !s.isReadOnly {
		err = directory.Sync() // The writer of a listed name may not have synced it yet.
	}
	return sizes, ignoreError(err, fs.ErrNotExist)
}

func (s *directoryStore) deleteObjects(_ context.Context, directory string, names []string) error {
	for _, name := range names {
		if err := ignoreError(s.Remove(path.Join(directory, name)), fs.ErrNotExist); err != nil {
			return err
		}
	}
	err := ignoreError(s.syncDirectory(directory), fs.ErrNotExist)
	if err == nil && s.Remove(directory) == nil { // This succeeds only if it is empty.
		s.durableDirectories.Delete(directory)
		err = ignoreError(s.syncDirectory(path.Dir(directory)), fs.ErrNotExist)
	}
	return err
}
