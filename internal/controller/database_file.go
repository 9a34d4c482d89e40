package controller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"

	"syncset/internal/datadir"
)

// These constants describe version 2 of bbolt's file format, and raft-boltdb's buckets.
const (
	pageHeaderSize    = 16 // id uint64, flags uint16, count uint16, overflow uint32
	pageElementSize   = 16
	bucketHeaderSize  = 16
	branchPageFlag    = 0x01
	leafPageFlag      = 0x02
	freelistPageFlag  = 0x10
	bucketElementFlag = 0x01
	longFreelistCount = 0xffff

	metaRootOffset        = 16
	metaFreelistOffset    = 32
	metaPageCountOffset   = 40
	metaTransactionOffset = 48
	metaChecksumOffset    = 56

	logBucketName    = "logs"
	recordBucketName = "conf"
)

// openDatabase creates the file at path atomically, or verifies the existing one.
func openDatabase(path string) (*raftboltdb.BoltStore, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0:
		err = createDatabase(path)
	case err == nil:
		// An earlier process may have stopped on a failed fsync.
		err = errors.Join(datadir.Rewrite(path), verifyDatabase(path))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", databaseFileName, err)
	}
	return raftboltdb.New(raftboltdb.Options{Path: path, MsgpackUseNewTimeFormat: true})
}

// createDatabase uses a temporary file, because bbolt cannot open a file whose first write was torn.
func createDatabase(path string) error {
	temporaryPath := path + ".tmp"
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	database, err := raftboltdb.NewBoltStore(temporaryPath)
	if err != nil {
		return err
	}
	if err := database.Close(); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return datadir.Sync(filepath.Dir(path))
}

// verifyDatabase checks the page structure, which has no checksums, and the checksum of every record. bbolt's own
// check follows corrupt offsets in mapped memory, on a goroutine whose faults the caller cannot recover from.
func verifyDatabase(path string) (err error) {
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true}) // It reads only the meta pages.
	if err != nil {
		return err
	}
	v := &pageVerifier{pageSize: uint64(database.Info().PageSize), visitedIDs: map[uint64]bool{0: true, 1: true}}
	content, err := os.ReadFile(path)
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	v.content = slices.Clip(content)
	defer func() {
		if defect := recover(); defect != nil {
			err = fmt.Errorf("%v: %w", defect, errCorrupt)
		}
	}()
	v.verifyPages()
	return nil
}

// pageVerifier's methods panic at the first defect, also through Go's bounds checks.
type pageVerifier struct {
	content             []byte
	pageSize, pageCount uint64
	visitedIDs          map[uint64]bool
}

func readUint16(data []byte, offset uint64) uint64 {
	return uint64(binary.NativeEndian.Uint16(data[offset:]))
}

func readUint32(data []byte, offset uint64) uint64 {
	return uint64(binary.NativeEndian.Uint32(data[offset:]))
}

func readUint64(data []byte, offset uint64) uint64 { return binary.NativeEndian.Uint64(data[offset:]) }

func requireValid(isValid bool, field string, value uint64) {
	if !isValid {
		panic(fmt.Sprintf("invalid %s %d", field, value))
	}
}

// verifyPages requires every page to be in use or free, exactly once.
func (v *pageVerifier) verifyPages() {
	var newest []byte
	for id := range uint64(2) {
		meta, checksum := v.content[id*v.pageSize+pageHeaderSize:], fnv.New64a()
		checksum.Write(meta[:metaChecksumOffset])
		if checksum.Sum64() != readUint64(meta, metaChecksumOffset) {
			continue // A power loss can tear one meta page.
		}
		if newest == nil || readUint64(meta, metaTransactionOffset) > readUint64(newest, metaTransactionOffset) {
			newest = meta
		}
	}
	v.pageCount = readUint64(newest, metaPageCountOffset)
	v.verifyTree(v.visitPage(readUint64(newest, metaRootOffset)), "")

	freelist := v.visitPage(readUint64(newest, metaFreelistOffset))
	flags, count, ids := readUint16(freelist, 8), readUint16(freelist, 10), freelist[pageHeaderSize:]
	requireValid(flags == freelistPageFlag, "freelist flags", flags)
	if count == longFreelistCount {
		count, ids = readUint64(ids, 0), ids[8:]
	}
	for index := range count {
		v.markVisited(readUint64(ids, 8*index))
	}
	requireValid(uint64(len(v.visitedIDs)) == v.pageCount, "page count", v.pageCount)
}

func (v *pageVerifier) markVisited(id uint64) {
	requireValid(id < v.pageCount && !v.visitedIDs[id], "reference to page", id)
	v.visitedIDs[id] = true
}

// visitPage returns the page with its overflow pages.
func (v *pageVerifier) visitPage(id uint64) []byte {
	page := v.content[id*v.pageSize:]
	requireValid(readUint64(page, 0) == id, "header of page", id)
	count := 1 + readUint32(page, 12)
	for offset := range count {
		v.markVisited(id + offset)
	}
	return slices.Clip(page[:count*v.pageSize])
}

// verifyTree returns the first key below page. bucketName is empty for the root bucket.
func (v *pageVerifier) verifyTree(page []byte, bucketName string) (firstKey []byte) {
	flags, count := readUint16(page, 8), readUint16(page, 10)
	requireValid(flags == branchPageFlag || flags == leafPageFlag, "page flags", flags)
	// Only a bucket without keys has an empty page, which is inline and ends with its header.
	requireValid(count > 0 || bucketName == "" || len(page) == pageHeaderSize, "element count", count)
	// Keys and values follow the elements without gaps, which verifies count and each size.
	dataOffset := pageHeaderSize + count*pageElementSize
	for index := range count {
		offset := pageHeaderSize + index*pageElementSize
		position, keySize, valueSize := readUint32(page, offset), readUint32(page, offset+4), uint64(0)
		if flags == leafPageFlag {
			position, keySize, valueSize = readUint32(page, offset+4), readUint32(page, offset+8), readUint32(page, offset+12)
		}
		requireValid(offset+position == dataOffset, "element position", position)
		key, value := page[dataOffset:][:keySize], slices.Clip(page[dataOffset+keySize:][:valueSize])
		dataOffset += keySize + valueSize
		if index == 0 {
			firstKey = key
		}
		if flags == leafPageFlag {
			v.verifyValue(bucketName, readUint32(page, offset), key, value)
			continue
		}
		childID := readUint64(page, offset+8)
		requireValid(slices.Equal(v.verifyTree(v.visitPage(childID), bucketName), key), "first key of page", childID)
	}
	return firstKey
}

func (v *pageVerifier) verifyValue(bucketName string, flags uint64, key, value []byte) {
	switch bucketName {
	case "":
		requireValid(flags == bucketElementFlag && (string(key) == logBucketName || string(key) == recordBucketName), "bucket with flags", flags)
		root := value[bucketHeaderSize:]
		if rootID := readUint64(value, 0); rootID != 0 {
			root = v.visitPage(rootID)
		} else {
			requireValid(readUint64(root, 0) == 0, "inline page id", readUint64(root, 0))
		}
		v.verifyTree(root, string(key))
	case logBucketName:
		index := binary.BigEndian.Uint64(key)
		var entry raft.Log
		requireValid(flags == 0 && len(key) == 8 && decodeBody(value, &entry) == nil && entry.Index == index, "Raft entry", index)
		_, err := verifyChecksum(encodeLogKey(&entry), entry.Data)
		requireValid(err == nil, "Raft entry", index)
	default:
		_, err := verifyChecksum(key, value)
		requireValid(flags == 0 && err == nil, "record of size", uint64(len(value)))
	}
}
