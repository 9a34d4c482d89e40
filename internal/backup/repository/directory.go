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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// outageErrors are those of a missing directory, a lost mount or a lack of descriptors.
var outageErrors = []error{
	fs.ErrNotExist, fs.ErrClosed, syscall.ENOTDIR, syscall.ESTALE, syscall.EIO, syscall.ENOTCONN, syscall.ETIMEDOUT, syscall.EHOSTDOWN,
	syscall.EHOSTUNREACH, syscall.ENODEV, syscall.EMFILE, syscall.ENFILE,
}

// maxCallCount bounds the unfinished calls on one --repository-path. On a hung mount each abandoned call keeps a
// thread, and the Go runtime ends a process that has 10,000.
const maxCallCount = 1000

// callCounts maps each --repository-path to the *atomic.Int32 that counts its unfinished calls.
var callCounts sync.Map

func getCallCount(allowedPath string) *atomic.Int32 {
	callCount, _ := callCounts.LoadOrStore(allowedPath, &atomic.Int32{})
	return callCount.(*atomic.Int32)
}

// directoryStore holds objects in the directory location, which is relative to allowedPath.
type directoryStore struct {
	allowedPath, location string
	isReadOnly            bool
	// root is nil until the first access, and after an outage, which may have replaced the mount.
	root atomic.Pointer[directoryRoot]
	// hasLostRoot is set by an outage. The location may then be the empty directory under a missing mount.
	hasLostRoot atomic.Bool
}

// directoryRoot accesses all files through an os.Root, which no path or symbolic link can leave.
type directoryRoot struct {
	*os.Root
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
		if err == nil && filepath.IsLocal(location) {
			return &directoryStore{allowedPath: allowedPath, location: location, isReadOnly: settings.IsReadOnly}, nil
		}
	}
	return nil, fmt.Errorf("location [%s] is not inside any --repository-path of the node, which has %q", settings.Location, allowedPaths)
}

// useAllowedPath calls use with the directory that contains the location.
func (s *directoryStore) useAllowedPath(use func(*directoryRoot) error) error {
	parent, err := os.OpenRoot(s.allowedPath)
	if err != nil {
		return fmt.Errorf("--repository-path: %w", err)
	}
	defer parent.Close()
	if err := use(&directoryRoot{Root: parent}); err != nil {
		return fmt.Errorf("location [%s]: %w", s.location, err)
	}
	return nil
}

// startCall must precede every access to the file system, and endCall must follow it.
func (s *directoryStore) startCall() error {
	if getCallCount(s.allowedPath).Add(1) > maxCallCount {
		s.endCall()
		return fmt.Errorf("%w: %d calls on %s have not returned; check its mount, or restart the node", ErrUnavailable, maxCallCount, s.allowedPath)
	}
	return nil
}

func (s *directoryStore) endCall() {
	getCallCount(s.allowedPath).Add(-1)
}

func (s *directoryStore) createLocation() error {
	if err := s.startCall(); err != nil {
		return err
	}
	defer s.endCall()
	return s.useAllowedPath(func(parent *directoryRoot) error { return parent.createDirectory(s.location) })
}

func (s *directoryStore) openRoot() (*directoryRoot, error) {
	for {
		if root := s.root.Load(); root != nil {
			return root, nil
		}
		err := s.useAllowedPath(func(parent *directoryRoot) error {
			if s.hasLostRoot.Load() {
				if _, err := parent.Stat(filepath.Join(s.location, recordDirectory)); err != nil {
					return err
				}
			}
			opened, err := parent.OpenRoot(s.location)
			if err == nil && !s.root.CompareAndSwap(nil, &directoryRoot{Root: opened}) {
				return opened.Close()
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
}

// useRoot calls use with the location, and classifies its error.
func (s *directoryStore) useRoot(use func(*directoryRoot) error) error {
	if err := s.startCall(); err != nil {
		return err
	}
	defer s.endCall()
	root, err := s.openRoot()
	if err == nil {
		err = use(root)
	}
	if errors.Is(err, errObjectMissing) || !slices.ContainsFunc(outageErrors, func(outage error) bool { return errors.Is(err, outage) }) {
		return err
	}
	if root != nil {
		s.hasLostRoot.Store(true)
		if s.root.CompareAndSwap(root, nil) {
			_ = root.Close() // The caller reports the outage.
		}
	}
	// The result does not wrap err, because fs.ErrNotExist would mean a missing object.
	return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
}

func (s *directoryStore) Close() error {
	if root := s.root.Swap(nil); root != nil {
		return root.Close()
	}
	return nil
}

// createDirectory also syncs existing ancestors, whose creator may not have done so yet.
func (d *directoryRoot) createDirectory(name string) error {
	if _, isDurable := d.durableDirectories.Load(name); isDurable {
		return nil
	}
	err := d.MkdirAll(name, 0o700)
	for child := name; child != "." && err == nil; child = path.Dir(child) {
		err = d.syncDirectory(path.Dir(child))
	}
	if err == nil {
		d.durableDirectories.Store(name, true)
	}
	return err
}

func (d *directoryRoot) syncDirectory(name string) error {
	directory, err := d.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// checkRemoval returns an error if the location was removed after it was opened. It would then appear empty.
func (s *directoryStore) checkRemoval(root *directoryRoot) error {
	opened, err := root.Stat(".")
	if err != nil {
		return err
	}
	current, err := os.Stat(filepath.Join(s.allowedPath, s.location))
	if err == nil && !os.SameFile(opened, current) {
		return fmt.Errorf("location [%s] was replaced: %w", s.location, fs.ErrNotExist)
	}
	return err
}

func (s *directoryStore) createObject(_ context.Context, name string, content objectContent) error {
	return s.useRoot(func(root *directoryRoot) error {
		if err := root.createDirectory(path.Dir(name)); err != nil {
			return err
		}
		temporaryName := name + "." + rand.Text() + ".tmp"
		file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		size, err := copyInSteps(file, content)
		if err == nil && size != content.size {
			err = fmt.Errorf("the content has size=%d, expected %d", size, content.size)
		}
		if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
			// Unlike a rename, a link never replaces a file.
			err = ignoreError(root.Link(temporaryName, name), fs.ErrExist)
		}
		return errors.Join(err, root.Remove(temporaryName), root.syncDirectory(path.Dir(name)))
	})
}

func (s *directoryStore) readObject(_ context.Context, name string, offset int64, output io.Writer) error {
	return s.useRoot(func(root *directoryRoot) error {
		file, err := root.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			if err = s.checkRemoval(root); err == nil {
				return errObjectMissing
			}
		}
		if err != nil {
			return err
		}
		defer file.Close()
		if _, err = file.Seek(offset, io.SeekStart); err == nil {
			_, err = copyInSteps(output, file)
		}
		return err
	})
}

func (s *directoryStore) listObjects(_ context.Context, name, prefix string, visit func(string, objectInfo)) error {
	return s.useRoot(func(root *directoryRoot) error {
		directory, err := root.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			return s.checkRemoval(root)
		} else if err != nil {
			return err
		}
		defer directory.Close()
		entryNames, err := directory.Readdirnames(-1)
		for _, entryName := range entryNames {
			if strings.HasPrefix(entryName, prefix) {
				info, statError := root.Lstat(path.Join(name, entryName))
				if err = errors.Join(err, ignoreError(statError, fs.ErrNotExist)); statError == nil {
					visit(entryName, objectInfo{size: info.Size()})
				}
			}
		}
		if err == nil && !s.isReadOnly {
			err = directory.Sync() // The writer of a listed name may not have synced it yet.
		}
		return ignoreError(err, fs.ErrNotExist)
	})
}

func (s *directoryStore) deleteObjects(_ context.Context, directory string, names []string) error {
	return s.useRoot(func(root *directoryRoot) error {
		for _, name := range names {
			if err := ignoreError(root.Remove(path.Join(directory, name)), fs.ErrNotExist); err != nil {
				return err
			}
		}
		err := ignoreError(root.syncDirectory(directory), fs.ErrNotExist)
		if err == nil && root.Remove(directory) == nil { // This succeeds only if it is empty.
			root.durableDirectories.Delete(directory)
			err = ignoreError(root.syncDirectory(path.Dir(directory)), fs.ErrNotExist)
		}
		return err
	})
}
