package repository

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"syncset/internal/engine"
	"syncset/internal/testutil"
)

// editPart replaces the first part of file in a repository of type fs.
func (f fixture) editPart(file File, edit func([]byte) []byte) {
	directory := f.store.(*directoryStore)
	path := filepath.Join(directory.allowedPath, directory.location, testShard.getDirectory(), file.getPartName(0))
	content, err := os.ReadFile(path)
	testutil.RequireNoError(f.t, errors.Join(err, os.WriteFile(path, edit(content), 0o600)))
}

func flipFirstBit(content []byte) []byte {
	content[0] ^= 1
	return content
}

func TestSnapshotsReadBackEveryReusedFileInTurn(t *testing.T) {
	f := newFixture(t)
	tables := []string{"first", "second", "third"}
	id, _ := f.takeSnapshot("0", tables...)
	f.editPart(f.findFile(id, "third"), flipFirstBit)
	for i, expectedReadCount := range []int{0, 0, 1, 0} {
		snapshot, upload := f.startSnapshot(strings.Repeat("x", i+1), 1)
		upload.minCheckSize = 1 // One file at a time.
		source := &fakeSource{tables: tables}
		testutil.RequireNoError(t, errors.Join(uploadSource(t.Context(), upload, source), f.CompleteSnapshot(t.Context(), snapshot)))
		if id = snapshot.ID; source.countReadTables() != expectedReadCount {
			t.Fatalf("increment %d uploaded %d tables, expected %d", i, source.countReadTables(), expectedReadCount)
		}
	}
	f.requireTables(id, tables...)
}

func TestOneBadFileHasAllOthersReadBack(t *testing.T) {
	f := newFixture(t)
	tables := []string{"first", "second", "third"}
	id, _ := f.takeSnapshot("first", tables...)
	f.editPart(f.findFile(id, "first"), flipFirstBit)
	f.editPart(f.findFile(id, "third"), flipFirstBit)
	snapshot, upload := f.startSnapshot("second", 1)
	upload.minCheckSize = 1
	testutil.RequireNoError(t, uploadSource(t.Context(), upload, &fakeSource{tables: tables}))
	f.requireTables(snapshot.ID, tables...)
}

func TestFailedRestoreMarksTheFileBad(t *testing.T) {
	f := newFixture(t)
	tables := []string{"first", "second", "third"}
	firstID, _ := f.takeSnapshot("first", tables...)
	secondID, _ := f.takeSnapshot("second", tables...)
	file := f.findFile(firstID, "third")
	f.editPart(file, flipFirstBit)
	// The consumer stops early with an error of its own, as a decoder would.
	err := f.newUpload("", "").ReadFile(t.Context(), file, func(input io.Reader) error {
		_, _ = input.Read(make([]byte, 1))
		return errors.New("invalid record")
	})
	if !errors.Is(err, errWrongChecksum) {
		t.Fatalf("err=%v, expected a wrong checksum", err)
	}
	f.deleteAndCleanUp(firstID) // The mark outlasts the snapshot that uploaded the file.
	snapshot, upload := f.startSnapshot("third", 1)
	upload.minCheckSize = 1
	testutil.RequireNoError(t, uploadSource(t.Context(), upload, &fakeSource{tables: tables}))
	if upload.ParentID != secondID {
		t.Fatalf("ParentID=%s, expected %s", upload.ParentID, secondID)
	}
	f.requireTables(snapshot.ID, tables...)
}

func TestEarlierSnapshotRestoresFromAReplacement(t *testing.T) {
	f := newFixture(t)
	source := &fakeSource{tables: []string{"flipped", "truncated"}}
	firstID, _ := f.takeSnapshot("first", source.tables...)
	f.editPart(f.findFile(firstID, "flipped"), flipFirstBit)
	f.editPart(f.findFile(firstID, "truncated"), func(content []byte) []byte { return content[1:] })
	f.takeSnapshot("second", source.tables...)
	manifest, err := f.ReadManifest(t.Context(), firstID, testShard)
	testutil.RequireNoError(t, errors.Join(err, f.CheckShards(t.Context(), firstID, []Shard{testShard})))
	testutil.RequireNoError(t, f.newUpload("", "").DownloadTables(t.Context(), manifest, source.ListTables(), func(table engine.TableInfo, input io.Reader) error {
		content, err := io.ReadAll(input)
		if hashTable(string(content)) != table.Hash {
			t.Errorf("table %s has the content %q", table.Hash, content)
		}
		return err
	}))
}

// damagedSource fails at the end of its last table, which it has altered, as an engine does after a wrong hash.
type damagedSource struct{ *fakeSource }

var errDamagedTable = errors.New("table does not match its hash")

func (s damagedSource) WriteTable(index int, output io.Writer) error {
	if index < len(s.tables)-1 {
		return s.fakeSource.WriteTable(index, output)
	}
	_, err := io.WriteString(output, strings.ToUpper(s.tables[index][1:]))
	return errors.Join(err, errDamagedTable)
}

func TestUploadResumesWithOnlyTheCompleteFilesOfAnotherCopy(t *testing.T) {
	f := newFixture(t)
	tables := []string{"first", strings.Repeat("second", smallPartSize/2)}
	snapshot, upload := f.startSnapshot("first", 1)
	_, err := upload.uploadFile(t.Context(), upload.newFile(hashTable("first")), func(output io.Writer) error { _, err := io.WriteString(output, "first"); return err })
	testutil.RequireNoError(t, err)
	if err := uploadSource(t.Context(), upload, damagedSource{&fakeSource{tables: tables}}); !errors.Is(err, errDamagedTable) {
		t.Fatalf("err=%v, expected that of the source", err)
	}
	source := &fakeSource{tables: tables}
	testutil.RequireNoError(t, errors.Join(uploadSource(t.Context(), upload, source), f.CompleteSnapshot(t.Context(), snapshot)))
	if _, isRepeated := source.readIndexes.Load(0); isRepeated {
		t.Error("the complete table was uploaded again")
	}
	removed, err := f.RemoveGarbage(t.Context())
	if err != nil || removed.Count != 2 {
		t.Errorf("cleanup removed %+v with err=%v, expected the 2 abandoned parts", removed, err)
	}
	f.requireTables(snapshot.ID, tables...)
}

func TestSourceThatChangesBetweenReadsIsNotStored(t *testing.T) {
	bucketFixture, _, _ := newBucketFixture(t)
	for _, f := range []fixture{newFixture(t), bucketFixture} {
		var callCount atomic.Int32
		upload := f.newUpload("id", "")
		_, err := upload.uploadFile(t.Context(), upload.newFile("table"), func(output io.Writer) error {
			_, err := output.Write([]byte{byte(callCount.Add(1))})
			return err
		})
		names, listError := f.listNames(t.Context(), testShard.getDirectory())
		if !errors.Is(err, errSourceChanged) || len(names) > 0 || listError != nil {
			t.Errorf("err=%v, and the repository has %v with err=%v; expected errSourceChanged and no part", err, names, listError)
		}
	}
}

// hungStore never returns from the next transfer after isHung is set, like a hung mount.
type hungStore struct {
	store
	isHung atomic.Bool
}

func (s *hungStore) createObject(ctx context.Context, name string, content objectContent) error {
	if s.isHung.Swap(false) {
		select {}
	}
	return s.store.createObject(ctx, name, content)
}

func (s *hungStore) readObject(ctx context.Context, name string, offset int64, output io.Writer) error {
	if s.isHung.Swap(false) {
		select {}
	}
	return s.store.readObject(ctx, name, offset, output)
}

func TestHungRequestIsAbandoned(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	hung := &hungStore{store: f.store}
	f.store = hung
	upload := f.newUpload("id", "")
	writeTable := func(output io.Writer) error { _, err := io.WriteString(output, "table"); return err }
	file, err := upload.uploadFile(ctx, upload.newFile("table"), writeTable)
	testutil.RequireNoError(t, err)
	transfers := map[string]func(context.Context) error{
		"upload": func(ctx context.Context) error {
			_, err := upload.uploadFile(ctx, upload.newFile("table"), writeTable)
			return err
		},
		"download": func(ctx context.Context) error {
			return upload.ReadFile(ctx, file, func(input io.Reader) error { _, err := io.ReadAll(input); return err })
		},
	}
	for name, transfer := range transfers {
		hung.isHung.Store(true)
		canceled, cancel := context.WithCancel(ctx)
		result := make(chan error)
		go func() { result <- transfer(canceled) }()
		testutil.WaitUntil(t, "the request hangs", func() bool { return !hung.isHung.Load() })
		cancel()
		if err := <-result; !errors.Is(err, context.Canceled) {
			t.Errorf("canceled %s has err=%v", name, err)
		}
	}
	f.timeouts.stall /= 120
	for name, transfer := range transfers {
		hung.isHung.Store(true)
		if err := transfer(ctx); err != nil {
			t.Errorf("stalled %s has err=%v, expected a second request", name, err)
		}
	}
}

func TestMissingLocationIsAnOutageAndIsNotCreated(t *testing.T) {
	root := t.TempDir()
	f, location := openFixture(t, &Config{Paths: []string{root}}, "fs", map[string]string{"location": "nightly"}), filepath.Join(root, "nightly")
	f.timeouts.metadataRetry = 0
	id, _ := f.takeSnapshot("first", "table")
	testutil.RequireNoError(t, errors.Join(f.Close(), os.Rename(location, location+".away")))
	_, listError := f.ListSnapshots(t.Context(), "")
	_, readError := f.ReadManifest(t.Context(), id, testShard)
	for _, err := range []error{listError, readError, f.FailSnapshot(t.Context(), id, "late")} {
		if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrCorrupt) || errors.Is(err, os.ErrNotExist) {
			t.Errorf("err=%v, expected only ErrUnavailable", err)
		}
	}
	testutil.RequireNoError(t, os.Rename(location+".away", location))
	f.requireTables(id, "table")
}

func TestEmptyDirectoryInPlaceOfTheLocationGetsNoObject(t *testing.T) {
	root := t.TempDir()
	f, location := openFixture(t, &Config{Paths: []string{root}}, "fs", map[string]string{"location": "nightly"}), filepath.Join(root, "nightly")
	f.timeouts.metadataRetry /= 100
	id, _ := f.takeSnapshot("first", "table")
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(location), os.Mkdir(location, 0o700)))
	err := f.FailSnapshot(t.Context(), id, "late")
	if entries, _ := os.ReadDir(location); !errors.Is(err, ErrUnavailable) || len(entries) > 0 {
		t.Errorf("err=%v, and the directory has %v; expected ErrUnavailable and nothing", err, entries)
	}
}
