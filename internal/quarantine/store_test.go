package quarantine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/cluster"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/suffix"
	"syncset/internal/testutil"
)

const testRetention = time.Hour

var requireNoError = testutil.RequireNoError

// newSuffix returns a write of term 1 that the primary of term 2 has replaced.
func newSuffix(shard protocol.ShardID, class suffix.Class) *suffix.Suffix {
	saved := suffix.New(shard, 1, []protocol.Entry{{
		Position: protocol.Position{Term: 1, SeqNo: 2}, Operation: protocol.OperationCreate, Key: protocol.NewKey("parcel", "scan"), Source: []byte(`{"a":1}`),
	}})
	saved.ReplacingTerm, saved.Class = 2, class
	return saved
}

// buildState has an index with the shards 1 and 2 in primaryTerm. Only shard 2 has had an unverified primary. Shard 3 is deleted.
func buildState(primaryTerm uint64, clock time.Duration) *cluster.State {
	state := cluster.BuildState(&protocol.StateDelta{
		Version: 1, LastShardId: 3, LastCopyId: 1,
		Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 2, RetentionNs: int64(testRetention)}}},
		Shards:  []*protocol.Shard{{Id: 1, PrimaryTerm: primaryTerm}, {Id: 2, PrimaryTerm: primaryTerm, UnverifiedTerm: primaryTerm}},
	})
	state.RetentionClock = clock
	return state
}

func openStore(t *testing.T, fileSystem vfs.FS, maxRoutineSize int64) *Store {
	t.Helper()
	store, err := Open(fileSystem, "/", maxRoutineSize)
	requireNoError(t, err)
	return store
}

// requireFiles compares the files, as "number:shard:class", in store and after a power cut.
func requireFiles(t *testing.T, store *Store, fileSystem *vfs.MemFS, expected ...string) {
	t.Helper()
	for _, opened := range []*Store{store, openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), DefaultMaxRoutineSize)} {
		var actual []string
		for _, file := range opened.ListFiles() {
			actual = append(actual, fmt.Sprintf("%d:%d:%s", file.Number, file.Shard, [...]string{"pending", "routine", "unproven"}[file.Class]))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("quarantine violated: the files are %q with isReopened=%t, expected %q", actual, opened != store, expected)
		}
	}
}

func TestSavedSuffixSurvivesAPowerCut(t *testing.T) {
	fileSystem, saved := vfs.NewCrashableMem(), newSuffix(1, suffix.Unproven)
	requireNoError(t, openStore(t, fileSystem, DefaultMaxRoutineSize).Save([]*suffix.Suffix{saved, newSuffix(2, suffix.Routine)}))
	read, err := ReadShard(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "/", 1)
	if err != nil || len(read) != 1 || !reflect.DeepEqual(read[0], saved) {
		t.Fatalf("quarantine violated: read=%+v and err=%v, expected %+v", read, err, saved)
	}
}

func TestSuffixesAreClassifiedAndThenExpireOrAreDeletedWithTheirIndex(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, fileSystem, DefaultMaxRoutineSize)
	requireNoError(t, store.Save([]*suffix.Suffix{newSuffix(1, suffix.Pending), newSuffix(2, suffix.Pending), newSuffix(3, suffix.Unproven), newSuffix(4, suffix.Pending)}))
	// The state lacks the replacing term, and has never known shard 4.
	requireNoError(t, store.ApplyState(buildState(1, 5*testRetention), nil))
	requireFiles(t, store, fileSystem, "1:1:pending", "2:2:pending", "4:4:pending")
	for _, clock := range []time.Duration{5 * testRetention, 6 * testRetention} {
		requireNoError(t, store.ApplyState(buildState(2, clock), nil))
		requireFiles(t, store, fileSystem, "1:1:routine", "2:2:unproven", "4:4:pending")
	}
	requireNoError(t, store.ApplyState(buildState(2, 6*testRetention+testRetention/16), nil))
	requireFiles(t, store, fileSystem, "4:4:pending")
	requireNoError(t, store.Discard(func(file *File) bool { return file.Shard == 4 }))
	requireFiles(t, store, fileSystem)
}

func TestTornSuffixIsUnprovenOnlyIfItsCopyLacksOneOfItsWrites(t *testing.T) {
	// The suffixes have the writes 1:2 and 1:3. Term 2 starts after both, after the first, or before both.
	for termStart, expected := range map[uint64]string{4: "1:2:routine", 3: "1:2:unproven", 2: "1:2:unproven"} {
		fileSystem, torn := vfs.NewCrashableMem(), newSuffix(2, suffix.Pending)
		second := torn.Entries[0]
		second.SeqNo++
		torn = suffix.New(torn.Shard, torn.Copy, append(torn.Entries, second))
		store := openStore(t, fileSystem, DefaultMaxRoutineSize)
		requireNoError(t, store.Save([]*suffix.Suffix{torn}))
		requireNoError(t, store.ApplyState(buildState(2, 0), func(protocol.CopyID) lineage.Lineage {
			last := protocol.Position{Term: 2, SeqNo: termStart}
			return lineage.Lineage{Terms: lineage.Terms{{Position: protocol.Position{Term: 1, SeqNo: 1}}, {Position: last}}, Last: last}
		}))
		requireFiles(t, store, fileSystem, expected)
	}
}

func TestOnlyTheOldestRoutineSuffixesAreEvicted(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, fileSystem, 2*minChargedSize)
	for _, class := range []suffix.Class{suffix.Unproven, suffix.Pending, suffix.Routine, suffix.Routine, suffix.Unproven, suffix.Routine} {
		requireNoError(t, store.Save([]*suffix.Suffix{newSuffix(1, class)}))
	}
	requireNoError(t, store.ApplyState(buildState(1, 0), nil))
	requireFiles(t, store, fileSystem, "1:1:unproven", "2:1:pending", "4:1:routine", "5:1:unproven", "6:1:routine")
}

func TestSaveOnAFullDiskFailsWithoutLosingUnprovenSuffixes(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	var isFull atomic.Bool
	store := openStore(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})), DefaultMaxRoutineSize)
	requireNoError(t, store.Save([]*suffix.Suffix{newSuffix(1, suffix.Unproven), newSuffix(1, suffix.Routine)}))
	isFull.Store(true)
	if err := store.Save([]*suffix.Suffix{newSuffix(2, suffix.Unproven)}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Save returned %v, expected ENOSPC", err)
	}
	requireFiles(t, store, fileSystem, "1:1:unproven")
	isFull.Store(false)
	requireNoError(t, store.Save([]*suffix.Suffix{newSuffix(2, suffix.Unproven)}))
	requireFiles(t, store, fileSystem, "1:1:unproven", "5:2:unproven")
}

func TestCorruptFileIsReportedAndNeverEvicted(t *testing.T) {
	directory, encoded := t.TempDir(), newSuffix(1, suffix.Routine).Encode()
	requireNoError(t, os.Mkdir(filepath.Join(directory, DirectoryName), 0o700))
	for offset := range encoded {
		flipped := slices.Clone(encoded)
		flipped[offset] ^= 1
		for _, content := range [][]byte{flipped, encoded[:offset]} {
			requireNoError(t, os.WriteFile(filepath.Join(directory, DirectoryName, "1-1.entries"), content, 0o600))
			if read, err := ReadShard(vfs.Default, directory, 1); len(read) > 0 || !errors.Is(err, suffix.ErrCorrupt) {
				t.Fatalf("offset=%d gives read=%+v and err=%v, expected ErrCorrupt", offset, read, err)
			}
			store, err := Open(vfs.Default, directory, 0)
			if requireNoError(t, err); offset < suffix.HeaderSize && store.ListFiles()[0].Class != suffix.Unproven {
				t.Fatalf("offset=%d gives %+v, expected an unproven file", offset, store.ListFiles())
			}
		}
	}
}
