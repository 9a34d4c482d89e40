package controller

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"syncset/internal/channels"
	"syncset/internal/datadir"
	"syncset/internal/timeutil"
)

const (
	// These two names are those of raft.FileSnapshotStore.
	metadataFileName         = "meta.json"
	incompleteSnapshotSuffix = ".tmp"
	// metadataCopyFileName has the content of metadataFileName, with a checksum.
	metadataCopyFileName = "meta.copy"
)

// snapshotStore adds what raft.FileSnapshotStore lacks: a checksum of the metadata, and an fsync of each
// snapshot's directory.
type snapshotStore struct {
	files *raft.FileSnapshotStore
	path  string
	// needsReplacement is signaled when a snapshot cannot be read.
	needsReplacement chan struct{}
	// mutex orders the repair of metadata against the completion and deletion of snapshots.
	mutex sync.Mutex
}

func openSnapshotStore(dataDirectory string, logger hclog.Logger) (*snapshotStore, error) {
	// The library would choose the snapshots to delete by their unverified metadata.
	files, err := raft.NewFileSnapshotStoreWithLogger(dataDirectory, math.MaxInt, logger)
	if err != nil {
		return nil, err
	}
	s := &snapshotStore{files: files, path: filepath.Join(dataDirectory, snapshotDirectoryName), needsReplacement: make(chan struct{}, 1)}
	return s, datadir.Sync(s.path)
}

func (s *snapshotStore) Create(version raft.SnapshotVersion, index, term uint64, configuration raft.Configuration,
	configurationIndex uint64, transport raft.Transport,
) (raft.SnapshotSink, error) {
	sink, err := s.files.Create(version, index, term, configuration, configurationIndex, transport)
	if err != nil {
		return nil, err
	}
	return snapshotSink{sink, s}, nil
}

type snapshotSink struct {
	raft.SnapshotSink
	store *snapshotStore
}

func (s snapshotSink) Close() error {
	if err := datadir.Sync(filepath.Join(s.store.path, s.ID()+incompleteSnapshotSuffix)); err != nil {
		return errors.Join(err, s.Cancel())
	}
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	if err := s.SnapshotSink.Close(); err != nil {
		return err
	}
	if _, err := s.store.loadMetadata(s.ID()); err != nil {
		return err
	}
	ids, err := s.store.listSnapshotIDs()
	for _, id := range ids[min(retainedSnapshotCount, len(ids)):] {
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.store.path, id)))
	}
	return err
}

// listSnapshotIDs returns the complete snapshots, newest first.
func (s *snapshotStore) listSnapshotIDs() (ids []string, _ error) {
	entries, err := os.ReadDir(s.path)
	for _, entry := range entries {
		if entry.IsDir() && !strings.HasSuffix(entry.Name(), incompleteSnapshotSuffix) && !slices.Contains(parseSnapshotID(entry.Name()), 0) {
			ids = append(ids, entry.Name())
		}
	}
	slices.SortFunc(ids, func(a, b string) int { return slices.Compare(parseSnapshotID(b), parseSnapshotID(a)) })
	return ids, err
}

// List returns only the newest snapshot, because the log need not continue an older one.
func (s *snapshotStore) List() ([]*raft.SnapshotMeta, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids, err := s.listSnapshotIDs()
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		metadata, err := s.loadMetadata(id)
		if err == nil {
			return []*raft.SnapshotMeta{metadata}, nil
		}
		// After a power loss under an earlier release, the directory can be empty.
		if !errors.Is(err, fs.ErrNotExist) {
			return nil, s.reportUnreadable(id, err)
		}
	}
	return nil, nil
}

func (s *snapshotStore) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	metadata, err := s.loadMetadata(id)
	if err != nil {
		return nil, nil, s.reportUnreadable(id, err)
	}
	_, state, err := s.files.Open(id)
	if err != nil {
		return nil, nil, s.reportUnreadable(id, err)
	}
	return metadata, state, nil
}

func (s *snapshotStore) reportUnreadable(id string, err error) error {
	channels.SendSignal(s.needsReplacement)
	if err.Error() == "CRC mismatch" { // The library has no sentinel for it.
		err = errCorrupt
	}
	return fmt.Errorf("read Raft snapshot %s: %w", id, err)
}

// parseSnapshotID returns the term, the index and the creation time, which are zero if id lacks them.
func parseSnapshotID(id string) []uint64 {
	fields := make([]uint64, 3)
	_, _ = fmt.Sscanf(id, "%d-%d-%d", &fields[0], &fields[1], &fields[2])
	return fields
}

// loadMetadata also rewrites either metadata file if only the other is intact. It requires s.mutex.
func (s *snapshotStore) loadMetadata(id string) (*raft.SnapshotMeta, error) {
	directory, metadata := filepath.Join(s.path, id), &raft.SnapshotMeta{}
	content, err := os.ReadFile(filepath.Join(directory, metadataFileName))
	stored, _ := os.ReadFile(filepath.Join(directory, metadataCopyFileName)) // An unreadable copy fails its checksum.
	if verified, copyErr := verifyChecksum([]byte(id), stored); copyErr == nil {
		if !bytes.Equal(content, verified) {
			err = datadir.ReplaceFile(directory, metadataFileName, verified)
		}
		return metadata, errors.Join(err, json.Unmarshal(verified, metadata))
	}
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(content, metadata) != nil || !isMetadataConsistent(id, metadata) {
		return nil, errCorrupt
	}
	return metadata, datadir.ReplaceFile(directory, metadataCopyFileName, appendChecksum([]byte(id), content))
}

// isMetadataConsistent checks metadata without a copy, such as an earlier release's. The directory's name
// repeats its position, Peers repeats the voters' addresses, and each address repeats the member's id.
func isMetadataConsistent(id string, metadata *raft.SnapshotMeta) bool {
	var peers, voters [][]byte
	for _, server := range metadata.Configuration.Servers {
		if parseRaftAddress(server.Address).Id != string(server.ID) {
			return false
		}
		if server.Suffrage == raft.Voter {
			voters = append(voters, []byte(server.Address))
		}
	}
	return metadata.ID == id && slices.Equal(parseSnapshotID(id)[:2], []uint64{metadata.Term, metadata.Index}) &&
		metadata.Version == raft.SnapshotVersionMax && metadata.ConfigurationIndex <= metadata.Index &&
		decodeBody(metadata.Peers, &peers) == nil && slices.EqualFunc(peers, voters, bytes.Equal)
}

// replaceUnreadableSnapshots writes a snapshot of the state in memory whenever the stored one cannot be sent to a follower.
func (m *member) replaceUnreadableSnapshots(snapshots *snapshotStore) {
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-snapshots.needsReplacement:
		}
		m.options.Logger.Warn("replacing a Raft snapshot that is unreadable or fails its checksum")
		// The library takes no snapshot while a configuration is the last entry. The barrier fails on a follower.
		_ = waitForFuture(m.ctx, m.raft.Barrier(0))
		if err := waitForFuture(m.ctx, m.raft.Snapshot()); err != nil {
			m.options.Logger.Warn("Raft snapshot was not replaced", "error", err)
		}
		timeutil.SleepFor(m.ctx, diskCallTimeout)
	}
}
