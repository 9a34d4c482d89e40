package controller

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/datadir"
	"syncset/internal/testutil"
)

func createSnapshot(t *testing.T) (*snapshotStore, raft.SnapshotSink) {
	snapshots, err := openSnapshotStore(t.TempDir(), hclog.NewNullLogger())
	requireNoError(t, err)
	configuration := buildConfiguration([]*wire.Member{{Id: "c0/a", Address: "127.0.0.1:7000"}})
	sink, err := snapshots.Create(raft.SnapshotVersionMax, 1024, 3, configuration, 1, &member{})
	requireNoError(t, err)
	return snapshots, sink
}

func replaceInFile(t *testing.T, path, original, replacement string) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	if !bytes.Contains(content, []byte(original)) {
		t.Fatalf("%s lacks %q", path, original)
	}
	requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(original), []byte(replacement)), 0o600))
}

func TestSnapshotDirectoryIsSynced(t *testing.T) {
	snapshots, sink := createSnapshot(t)
	testutil.RequireSyncs(t, &datadir.FileSystem, sink.Close, filepath.Join(snapshots.path, sink.ID()))
}

func TestCorruptSnapshotMetadataIsRepairedOrRefused(t *testing.T) {
	for original, replacement := range map[string]string{`"Index":1024`: `"Index":1004`, ":7000": ":7001", `"Suffrage":0`: `"Suffrage":1`, "{": "z"} {
		snapshots, sink := createSnapshot(t)
		requireNoError(t, sink.Close())
		expected, err := snapshots.List()
		requireNoError(t, err)
		directory := filepath.Join(snapshots.path, sink.ID())
		replaceInFile(t, filepath.Join(directory, metadataFileName), original, replacement)
		if actual, err := snapshots.List(); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("replacement=%s: err=%v, expected the original metadata", replacement, err)
		}
		// An earlier release wrote no copy.
		requireNoError(t, os.Remove(filepath.Join(directory, metadataCopyFileName)))
		replaceInFile(t, filepath.Join(directory, metadataFileName), original, replacement)
		if _, err := snapshots.List(); !errors.Is(err, errCorrupt) {
			t.Errorf("replacement=%s: err=%v, expected errCorrupt", replacement, err)
		}
	}
}

func (g *testGroup) corruptSnapshots(index int) {
	paths, err := filepath.Glob(filepath.Join(g.options[index].DataDirectory, snapshotDirectoryName, "*[0-9]", "state.bin"))
	requireNoError(g.t, err)
	for _, path := range paths {
		if err := os.WriteFile(path, []byte("corrupt"), 0o600); !errors.Is(err, os.ErrNotExist) { // Raft deletes old snapshots.
			requireNoError(g.t, err)
		}
	}
}

func TestCorruptSnapshotIsReplacedOrRefused(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	g.writeUntilLogIsCompacted(node, 1)
	requireNoError(t, g.controllers[0].getMember().raft.Snapshot().Error())
	g.corruptSnapshots(0)
	g.addVoters(node, 1)
	g.stopControllers(0)
	g.corruptSnapshots(0)
	requireStartError(t, g.options[0], "checksum mismatch")
}

func TestDatabaseIsCreatedUnderTemporaryName(t *testing.T) {
	path := filepath.Join(t.TempDir(), databaseFileName)
	requireNoError(t, os.WriteFile(path+".tmp", make([]byte, 16<<10), 0o600))
	database, err := openDatabase(path)
	requireNoError(t, err)
	requireNoError(t, database.Close())
	if _, err := os.Stat(path + ".tmp"); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("err=%v, expected that the torn temporary file was replaced and renamed", err)
	}
}

func TestDatabaseBitFlipIsRefusedOrHarmless(t *testing.T) {
	t.Parallel()
	const entryCount = 12
	path := filepath.Join(t.TempDir(), databaseFileName)
	database, err := openDatabase(path)
	requireNoError(t, err)
	s := &store{database: database, onFailure: func(error) {}}
	for index := range uint64(entryCount) {
		requireNoError(t, s.StoreLog(&raft.Log{Index: index + 1, Term: 1, Data: make([]byte, 500)}))
	}
	// A flip in the newest meta page discards the last transaction, like a torn write.
	requireNoError(t, errors.Join(s.SetUint64([]byte("term"), 7), s.SetUint64([]byte("term"), 7), database.Close()))
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	for offset := range content {
		if offset%os.Getpagesize() >= 128 {
			continue
		}
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1 << (offset % 7)
		_, err := file.WriteAt(flipped, 0)
		requireNoError(t, err)
		if verifyDatabase(path) != nil {
			continue
		}
		s.database, err = raftboltdb.New(raftboltdb.Options{Path: path, NoSync: true})
		requireNoError(t, err)
		_, err = s.GetUint64([]byte("term"))
		for index := range uint64(entryCount) {
			err = errors.Join(err, s.GetLog(index+1, &raft.Log{}))
		}
		if err := errors.Join(err, s.database.Close()); err != nil {
			t.Fatalf("the flip at offset=%d was accepted: %v", offset, err)
		}
	}
}

func TestInterruptedBootstrapIsCompleted(t *testing.T) {
	g := startUninitializedGroup(t, 1)
	c := g.controllers[0]
	identity := &wire.Identity{Id: c.self.Id, FormatVersion: cluster.LatestVersion, Initialization: &wire.Initialization{
		TargetId: c.self.Id, ClusterId: "first", Voters: []*wire.Member{c.self}, IsFounder: true, ClusterVersion: cluster.LatestVersion,
	}}
	requireNoError(t, errors.Join(c.directory.store.saveRecord(identityKey, identity), c.directory.store.SetUint64([]byte(raftTermKey), 1)))
	g.stopControllers(0)
	g.startControllers(0)
	g.waitForLeader()
}
