package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

var testShard = Shard{IndexUUID: "UUID"}

// fakeSource has one table per element, whose hash is its content.
type fakeSource struct {
	tables    []string
	readCount int
}

func (s *fakeSource) ListTables() (infos []engine.TableInfo) {
	for _, table := range s.tables {
		infos = append(infos, engine.TableInfo{Hash: table, Size: int64(len(table))})
	}
	return infos
}

func (s *fakeSource) WriteTable(index int, output io.Writer) error {
	s.readCount++
	_, err := io.WriteString(output, s.tables[index])
	return err
}

func (s *fakeSource) WriteRecords(output io.Writer) error {
	_, err := io.WriteString(output, "records")
	return err
}

// interruptedStore calls interrupt before its access number remainingCount.
type interruptedStore struct {
	store
	mutex          sync.Mutex
	remainingCount int
	interrupt      func()
}

func (s *interruptedStore) countAccess() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingCount--; s.remainingCount == -1 {
		s.interrupt()
	}
}

func (s *interruptedStore) createObject(ctx context.Context, name string, content []byte) error {
	s.countAccess()
	return s.store.createObject(ctx, name, content)
}

func (s *interruptedStore) readObject(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	s.countAccess()
	return s.store.readObject(ctx, name, buffer)
}

func (s *interruptedStore) listObjects(ctx context.Context, directory, prefix string) (map[string]int64, error) {
	s.countAccess()
	return s.store.listObjects(ctx, directory, prefix)
}

func (s *interruptedStore) deleteObjects(ctx context.Context, directory string, names []string) error {
	s.countAccess()
	return s.store.deleteObjects(ctx, directory, names)
}

type fixture struct {
	*Repository
	t *testing.T
}

func newFixture(t *testing.T) fixture {
	r, err := Open(&Config{Paths: []string{t.TempDir()}}, &protocol.Repository{Type: "fs", Settings: map[string]string{"location": "a/b"}})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { r.Close() })
	return fixture{r, t}
}

func (f fixture) newTransfer(snapshotID string) *Transfer {
	return &Transfer{Repository: f.Repository, SnapshotID: snapshotID, Shard: testShard, AdmitBytes: func(int) error { return nil }}
}

// takeSnapshot also returns the number of tables that it has read.
func (f fixture) takeSnapshot(name string, tables ...string) (id string, readCount int) {
	ctx, snapshot, source := f.t.Context(), &service.Snapshot{Name: name}, &fakeSource{tables: tables}
	index := &protocol.Index{Name: "scans", Uuid: testShard.IndexUUID, Settings: &protocol.IndexSettings{ShardCount: 1}}
	err := errors.Join(
		f.StartSnapshot(ctx, snapshot, &protocol.StateDelta{Indices: []*protocol.Index{index}}),
		f.newTransfer(snapshot.ID).UploadShard(ctx, source, ShardManifest{Contents: &engine.Manifest{}}, snapshot.Indices[0].ParentID),
		f.CompleteSnapshot(ctx, snapshot))
	if err != nil {
		f.t.Error(err)
	}
	return snapshot.ID, source.readCount
}

func (f fixture) deleteAndCleanUp(id string) {
	deleteError := f.DeleteSnapshot(f.t.Context(), id)
	if _, err := f.RemoveGarbage(f.t.Context()); err != nil || deleteError != nil {
		f.t.Error(errors.Join(deleteError, err))
	}
}

func (f fixture) requireTables(id string, tables ...string) {
	f.t.Helper()
	manifest, err := f.ReadManifest(f.t.Context(), id, testShard)
	testutil.RequireNoError(f.t, err)
	for _, table := range tables {
		if content, err := io.ReadAll(f.newTransfer(id).OpenFile(f.t.Context(), manifest.Tables[table])); err != nil || string(content) != table {
			f.t.Fatalf("table %q has content %q with err=%v", table, content, err)
		}
	}
}

// Each operation is paused before each of its accesses in turn, while the other runs to its end.
func TestDeletionNeverDamagesAConcurrentSnapshot(t *testing.T) {
	for _, pausesCleanup := range []bool{false, true} {
		for accessCount, isInterrupted := 0, true; isInterrupted; accessCount++ {
			t.Run(fmt.Sprintf("pausesCleanup=%t,accessCount=%d", pausesCleanup, accessCount), func(t *testing.T) {
				f := newFixture(t)
				firstID, _ := f.takeSnapshot("first", "shared", "old")
				secondID, _ := f.takeSnapshot("second", "shared")
				var thirdID string
				wrapper := &interruptedStore{store: f.store, remainingCount: accessCount}
				paused := fixture{&Repository{store: wrapper}, t}
				if pausesCleanup {
					wrapper.interrupt = func() {
						thirdID, _ = f.takeSnapshot("third", "shared", "new")
						f.deleteAndCleanUp(secondID)
					}
					paused.deleteAndCleanUp(firstID)
				} else {
					wrapper.interrupt = func() { f.deleteAndCleanUp(firstID); f.deleteAndCleanUp(secondID) }
					thirdID, _ = paused.takeSnapshot("third", "shared", "new")
				}
				if isInterrupted = wrapper.remainingCount < 0; !isInterrupted {
					return
				}
				f.requireTables(thirdID, "shared", "new")
				f.deleteAndCleanUp(thirdID)
				for _, directory := range []string{dataDirectory, manifestDirectory} {
					if names, err := f.listNames(t.Context(), directory); len(names) > 0 || err != nil {
						t.Errorf("%s keeps %v with err=%v after all snapshots were deleted", directory, names, err)
					}
				}
			})
		}
	}
}

func TestIncrementReadsOnlyTablesThatTheRepositoryLacks(t *testing.T) {
	f := newFixture(t)
	firstID, _ := f.takeSnapshot("first", "kept", "lost")
	manifest, err := f.ReadManifest(t.Context(), firstID, testShard)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, f.deleteObjects(t.Context(), dataDirectory+"/"+testShard.String(), []string{manifest.Tables["lost"].getPartName(0)}))
	if err := f.CheckShards(t.Context(), firstID, []Shard{testShard}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a missing part gave err=%v, expected ErrCorrupt", err)
	}
	secondID, readCount := f.takeSnapshot("second", "kept", "lost", "new")
	if readCount != 2 {
		t.Errorf("readCount=%d, expected 2", readCount)
	}
	f.requireTables(secondID, "kept", "lost", "new")
}

func TestFilesOfAnySizeRoundTrip(t *testing.T) {
	transfer := newFixture(t).newTransfer("id")
	for _, size := range []int{0, 1, partSize, 2*partSize + 1} {
		expected := []byte(strings.Repeat("1234567", size/7+1)[:size])
		file, err := transfer.uploadFile(t.Context(), func(output io.Writer) error { _, err := output.Write(expected); return err })
		testutil.RequireNoError(t, err)
		reader := Transfer{Repository: transfer.Repository, Shard: testShard, AdmitBytes: transfer.AdmitBytes}
		if actual, err := io.ReadAll(reader.OpenFile(t.Context(), file)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read %d bytes with err=%v from parts %v, expected %d", len(actual), err, maps.Collect(file.iterateParts), size)
		}
	}
}

func TestLateWritesChangeNeitherAResultNorADeletion(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	id, _ := f.takeSnapshot("first", "table")
	testutil.RequireNoError(t, f.FailSnapshot(ctx, id, "late"))
	snapshot, err := f.FindSnapshot(ctx, id)
	if err != nil || !snapshot.IsComplete() {
		t.Fatalf("snapshot is %+v with err=%v, expected it to stay complete", snapshot, err)
	}
	f.deleteAndCleanUp(id)
	testutil.RequireNoError(t, f.CompleteSnapshot(ctx, &service.Snapshot{ID: id}))
	if snapshots, err := f.ListSnapshots(ctx, ""); len(snapshots) > 0 || err != nil {
		t.Errorf("listed %v with err=%v, expected no snapshot", snapshots, err)
	}
}
