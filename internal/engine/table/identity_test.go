package table

import (
	"errors"
	"testing"

	"syncset/internal/core/protocol"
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
