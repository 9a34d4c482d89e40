package table

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

func TestMisplacedFileIsNotOpened(t *testing.T) {
	keys := []protocol.Key{protocol.NewKey("a", "1"), protocol.NewKey("b", "1"), protocol.NewKey("c", "1"), protocol.NewKey("longer", "1")}
	tables, _ := writeTables(t, keys, 1, len(keys))
	if tables[0].Size != tables[2].Size {
		t.Fatalf("sizes are %d and %d, expected equal ones", tables[0].Size, tables[2].Size)
	}
	withoutHeadHash := tables[0].Info
	withoutHeadHash.HeadHash = 0
	for _, info := range []Info{tables[0].Info, withoutHeadHash} {
		for index, source := range tables {
			reader, err := source.cache.NewTable(source.Path, info).acquireReader(false)
			if err == nil {
				reader.releaseReader()
			}
			if isOwnFile := index == 0; isOwnFile && err != nil || !isOwnFile && !errors.Is(err, ErrHashMismatch) {
				t.Errorf("HeadHash=%d, file of table %d: err=%v, expected ErrHashMismatch for all but table 0", info.HeadHash, index, err)
			}
		}
	}
}

func TestOnlyAnotherIntactTableIsMisplaced(t *testing.T) {
	tables, fileSystem := writeTables(t, []protocol.Key{protocol.NewKey("a", "1"), protocol.NewKey("b", "1"), protocol.NewKey("c", "1")}, 1, 1)
	for index, source := range tables {
		if isMisplaced := IsMisplaced(fileSystem, source.Path, &tables[0].Info); isMisplaced != (index > 0) {
			t.Errorf("IsMisplaced=%t for the file of table %d as table 0", isMisplaced, index)
		}
	}
	var content bytes.Buffer
	testutil.RequireNoError(t, tables[0].CopyTo(&content))
	// The last bytes have the properties, the metaindex and the footer.
	for bit := 8 * (content.Len() - 2*footerSize); bit < 8*content.Len(); bit++ {
		corrupted := bytes.Clone(content.Bytes())
		corrupted[bit/8] ^= 1 << (bit % 8)
		file, err := fileSystem.Create("corrupted.sst", vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		_, err = file.Write(corrupted)
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
		if IsMisplaced(fileSystem, "corrupted.sst", &tables[0].Info) {
			t.Errorf("the table's own file is misplaced after a flip of bit %d of %d", bit, 8*content.Len())
		}
	}
}
