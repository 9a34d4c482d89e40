package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"syncset/internal/core/protocol"
)

// A catalog is catalogMagic, a version byte, the payload's size (uint32), the payload and a
// 64-bit XXH3 of all that. Any later bytes of the file are left over from a larger catalog.
const (
	catalogMagic   = "synccat"
	catalogVersion = 1
	// convertingCatalogVersion has the same layout. Earlier releases refuse it before they change a file.
	convertingCatalogVersion = 2
	catalogHeaderSize        = len(catalogMagic) + 1 + 4
	checksumSize             = 8
)

const (
	flagDamaged = 1 << iota
	flagHasManifest
	flagPreventsRollback
)

var (
	catalogNames          = [2]string{"catalog-0", "catalog-1"}
	errUnsupportedCatalog = errors.New("unsupported catalog version")
)

type registryEntry struct {
	id        protocol.CopyID
	shard     protocol.ShardID
	isDamaged bool
	// hasManifest exposes the loss of that file. The flag is set some time after its first write.
	hasManifest bool
	// preventsRollback means that the version 1 database may lack the copy's tables, without which release 0.2.0 cannot open it.
	preventsRollback bool
	// flushedSeqNo is a lower bound of the applied seq_no in a version 1 database. It exposes the loss of that
	// database, and a corrupted record of its manifest, which Pebble takes for a torn write.
	flushedSeqNo uint64
}

func compareCatalogEntries(a, b registryEntry) int {
	return cmp.Compare(a.id, b.id)
}

// copyRegistry writes each catalog to two files, one after the other and in place. So one is intact
// after a torn write or a flipped bit, and dropping a copy needs no free space.
type copyRegistry struct {
	// files[1] always has the latest committed catalog.
	files      [2]vfs.File
	paths      [2]string
	generation uint64
	// entries are in id order.
	entries []registryEntry
}

func appendChecksum(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer))
}

func encodeCatalog(generation uint64, entries []registryEntry) []byte {
	encoded := protocol.AppendUvarints(append([]byte(catalogMagic), catalogVersion, 0, 0, 0, 0), generation)
	for _, entry := range entries {
		var flags uint64
		if entry.isDamaged {
			flags |= flagDamaged
		}
		if entry.hasManifest {
			flags |= flagHasManifest
		}
		if entry.preventsRollback {
			flags |= flagPreventsRollback
			encoded[len(catalogMagic)] = convertingCatalogVersion
		}
		encoded = protocol.AppendUvarints(encoded, entry.id, entry.shard, flags, entry.flushedSeqNo)
	}
	binary.LittleEndian.PutUint32(encoded[catalogHeaderSize-4:], uint32(len(encoded)-catalogHeaderSize))
	return appendChecksum(encoded)
}

func decodeCatalog(encoded []byte) (generation uint64, entries []registryEntry, err error) {
	if len(encoded) < catalogHeaderSize || !strings.HasPrefix(string(encoded[:catalogHeaderSize]), catalogMagic) {
		return 0, nil, fmt.Errorf("%w: invalid catalog header", ErrCorrupted)
	}
	size := catalogHeaderSize + int(binary.LittleEndian.Uint32(encoded[catalogHeaderSize-4:]))
	if size+checksumSize > len(encoded) || xxh3.Hash(encoded[:size]) != binary.LittleEndian.Uint64(encoded[size:]) {
		return 0, nil, fmt.Errorf("%w: catalog checksum mismatch", ErrCorrupted)
	}
	if version := encoded[len(catalogMagic)]; version != catalogVersion && version != convertingCatalogVersion {
		return 0, nil, fmt.Errorf("%w %d, expected %d", errUnsupportedCatalog, version, catalogVersion)
	}
	input := protocol.Decoder{Remaining: encoded[catalogHeaderSize:size]}
	for generation = input.ReadUvarint(); len(input.Remaining) > 0; {
		id, shard, flags := input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
		entries = append(entries, registryEntry{
			id: id, shard: shard, isDamaged: flags&flagDamaged != 0, hasManifest: flags&flagHasManifest != 0, flushedSeqNo: input.ReadUvarint(),
			preventsRollback: flags&flagPreventsRollback != 0,
		})
	}
	if input.HasFailed {
		return 0, nil, fmt.Errorf("%w: malformed catalog", ErrCorrupted)
	}
	return generation, entries, nil
}

func readCatalog(fileSystem vfs.FS, path string) (generation uint64, entries []registryEntry, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if err != nil {
		return 0, nil, err
	}
	return decodeCatalog(encoded)
}

// openCatalog loads the newest intact catalog, and writes it to both files again.
func openCatalog(fileSystem vfs.FS, directory string) (*copyRegistry, error) {
	if err := createDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	c := &copyRegistry{}
	var readErrors error
	names := catalogNames
	for i, name := range catalogNames {
		generation, entries, err := readCatalog(fileSystem, fileSystem.PathJoin(directory, name))
		if errors.Is(err, errUnsupportedCatalog) {
			return nil, fmt.Errorf("%s: %w", name, err)
		} else if err != nil {
			readErrors = errors.Join(readErrors, fmt.Errorf("%s: %w", name, err))
		} else if generation > c.generation {
			c.generation, c.entries, names = generation, entries, [2]string{catalogNames[1-i], name}
		}
	}
	if c.generation == 0 {
		// Only an interrupted first start leaves no intact catalog, and then at most the first file.
		existing, err := fileSystem.List(directory)
		if err != nil || slices.ContainsFunc(existing, func(name string) bool { return name != catalogNames[0] }) {
			return nil, fmt.Errorf("directory is not empty and has no intact catalog; if the shards have other copies, "+
				"empty the node's data directory to rebuild it: %w", errors.Join(readErrors, err))
		}
	}
	c.generation++
	for i, name := range names {
		c.paths[i] = fileSystem.PathJoin(directory, name)
		file, err := fileSystem.OpenReadWrite(c.paths[i], vfs.WriteCategoryUnspecified)
		if err == nil {
			c.files[i] = file
			err = errors.Join(c.writeFile(i, c.entries), syncDirectory(fileSystem, directory))
		}
		if err != nil {
			return nil, errors.Join(err, c.closeFiles())
		}
	}
	return c, nil
}

// writeEntries durably replaces the catalog. If IsDiskFull holds for the error, nothing has changed.
func (c *copyRegistry) writeEntries(entries []registryEntry) error {
	c.generation++
	if err := c.writeFile(0, entries); err != nil {
		return err
	}
	c.entries = entries
	err := c.writeFile(1, entries)
	if IsDiskFull(err) {
		// The first file has committed the catalog. The next write starts with the stale one.
		slices.Reverse(c.files[:])
		slices.Reverse(c.paths[:])
		return nil
	}
	return err
}

func (c *copyRegistry) writeFile(index int, entries []registryEntry) error {
	if _, err := c.files[index].WriteAt(encodeCatalog(c.generation, entries), 0); err != nil {
		return err
	}
	if err := c.files[index].SyncData(); err != nil {
		// The file's contents are unknown, so IsDiskFull must not hold.
		return errors.New("fsync: " + err.Error())
	}
	return nil
}

func (c *copyRegistry) closeFiles() (err error) {
	for _, file := range c.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// createDirectory durably creates directory and its missing ancestors.
func createDirectory(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(directory)
	if parent != fileSystem.PathDir(parent) {
		if err := createDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
