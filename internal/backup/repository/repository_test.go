package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

var testShard = Shard{IndexUUID: "UUID"}

// fakeSource has one table per element, which is its content.
type fakeSource struct {
	tables []string
	// readIndexes has a key for each table that was read.
	readIndexes sync.Map
}

func hashTable(content string) string {
	return fmt.Sprintf("%x", xxh3.HashString(content))
}

func (s *fakeSource) countReadTables() (readCount int) {
	for range s.readIndexes.Range {
		readCount++
	}
	return readCount
}

func (s *fakeSource) ListTables() (infos []engine.TableInfo) {
	for _, table := range s.tables {
		infos = append(infos, engine.TableInfo{Hash: hashTable(table), Size: int64(len(table))})
	}
	return infos
}

func (s *fakeSource) WriteTable(index int, output io.Writer) error {
	s.readIndexes.Store(index, true)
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

func (s *interruptedStore) createObject(ctx context.Context, name string, content objectContent) error {
	s.countAccess()
	return s.store.createObject(ctx, name, content)
}

func (s *interruptedStore) readObject(ctx context.Context, name string, offset int64, output io.Writer) error {
	s.countAccess()
	return s.store.readObject(ctx, name, offset, output)
}

func (s *interruptedStore) listObjects(ctx context.Context, directory, prefix string, visit func(string, objectInfo)) error {
	s.countAccess()
	return s.store.listObjects(ctx, directory, prefix, visit)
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
	return openFixture(t, &Config{Paths: []string{t.TempDir()}}, "fs", map[string]string{"location": "a/b"})
}

func openFixture(t *testing.T, config *Config, repositoryType string, settings map[string]string) fixture {
	r, err := Open(config, &protocol.Repository{Type: repositoryType, Settings: settings})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { r.Close() })
	r.timeouts.minRetryDelay, r.timeouts.maxRetryDelay = time.Millisecond, 10*time.Millisecond
	testutil.RequireNoError(t, r.CreateLocation(t.Context()))
	return fixture{r, t}
}

func (f fixture) newUpload(snapshotID, parentID string) *Upload {
	transfer := Transfer{Repository: f.Repository, Shard: testShard, FileSlots: semaphore.NewWeighted(maxFileConcurrency)}
	return &Upload{Transfer: transfer, SnapshotID: snapshotID, ParentID: parentID, Logger: slog.New(slog.DiscardHandler)}
}

func (f fixture) startSnapshot(name string, shardCount uint32) (*service.Backup, *Upload) {
	snapshot := &service.Backup{Name: name}
	index := &protocol.Index{Name: "scans", Uuid: testShard.IndexUUID, Settings: &protocol.IndexSettings{ShardCount: shardCount}}
	if err := f.StartSnapshot(f.t.Context(), snapshot, &protocol.StateDelta{Indices: []*protocol.Index{index}}); err != nil {
		f.t.Error(err)
		return snapshot, f.newUpload(snapshot.ID, "")
	}
	return snapshot, f.newUpload(snapshot.ID, snapshot.Indices[0].ParentID)
}

func uploadSource(ctx context.Context, upload *Upload, source Source) error {
	return upload.UploadShard(ctx, source, ShardManifest{Contents: &engine.Manifest{}})
}

// takeSnapshot also returns the number of tables that it has read.
func (f fixture) takeSnapshot(name string, tables ...string) (id string, readCount int) {
	snapshot, upload := f.startSnapshot(name, 1)
	source := &fakeSource{tables: tables}
	if err := errors.Join(uploadSource(f.t.Context(), upload, source), f.CompleteSnapshot(f.t.Context(), snapshot)); err != nil {
		f.t.Error(err)
	}
	return snapshot.ID, source.countReadTables()
}

func (f fixture) findFile(id, table string) File {
	manifest, err := f.ReadManifest(f.t.Context(), id, testShard)
	testutil.RequireNoError(f.t, err)
	return manifest.Tables[hashTable(table)]
}

func (f fixture) readFile(file File) (string, error) {
	var content strings.Builder
	err := f.newUpload("", "").ReadFile(f.t.Context(), file, func(input io.Reader) error {
		_, err := io.Copy(&content, input)
		return err
	})
	return content.String(), err
}

func (f fixture) deleteAndCleanUp(id string) {
	deleteError := f.DeleteSnapshot(f.t.Context(), id)
	if _, err := f.RemoveGarbage(f.t.Context()); err != nil || deleteError != nil {
		f.t.Error(errors.Join(deleteError, err))
	}
}

func (f fixture) requireTables(id string, tables ...string) {
	f.t.Helper()
	for _, table := range tables {
		if content, err := f.readFile(f.findFile(id, table)); err != nil || content != table {
			f.t.Fatalf("table %.20q has content %.20q with err=%v", table, content, err)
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
				paused := fixture{&Repository{store: wrapper, timeouts: f.timeouts}, t}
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
	testutil.RequireNoError(t, f.deleteObjects(t.Context(), dataDirectory+"/"+testShard.String(), []string{manifest.Tables[hashTable("lost")].getPartName(0)}))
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
	f := newFixture(t)
	for _, partSize := range []int64{0, 2 * smallPartSize} {
		for _, size := range []int{0, 1, smallPartSize, 2 * smallPartSize, 2*smallPartSize + 1} {
			expected, upload := strings.Repeat("1234567", size/7+1)[:size], f.newUpload("id", "")
			upload.PartSize = partSize
			file, err := upload.uploadFile(t.Context(), upload.newFile("table"), func(output io.Writer) error { _, err := io.WriteString(output, expected); return err })
			testutil.RequireNoError(t, err)
			if actual, err := f.readFile(file); err != nil || actual != expected {
				t.Errorf("read %d bytes with err=%v from %+v, expected %d", len(actual), err, file, size)
			}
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
	testutil.RequireNoError(t, f.CompleteSnapshot(ctx, &service.Backup{ID: id}))
	if snapshots, err := f.ListSnapshots(ctx, ""); len(snapshots) > 0 || err != nil {
		t.Errorf("listed %v with err=%v, expected no snapshot", snapshots, err)
	}
}

// unreadableFileStore refuses to read the parts of fileName.
type unreadableFileStore struct {
	store
	fileName string
}

func (s unreadableFileStore) readObject(ctx context.Context, name string, offset int64, output io.Writer) error {
	if strings.Contains(name, s.fileName) {
		return errors.New("access denied")
	}
	return s.store.readObject(ctx, name, offset, output)
}

func TestReplacementOfUnreadableFileRepairsEarlierSnapshot(t *testing.T) {
	f := newFixture(t)
	firstID, _ := f.takeSnapshot("first", "shared")
	f = fixture{&Repository{store: unreadableFileStore{f.store, f.findFile(firstID, "shared").Name}, timeouts: f.timeouts}, t}
	f.takeSnapshot("second", "shared")
	manifest, err := f.ReadManifest(t.Context(), firstID, testShard)
	testutil.RequireNoError(t, err)
	tables := []engine.TableInfo{{Hash: hashTable("shared")}}
	testutil.RequireNoError(t, f.newUpload("", "").DownloadTables(t.Context(), manifest, tables, func(_ engine.TableInfo, content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	}))
}
