package storage

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

// An encoded manifest is ManifestMagic, the size of its JSON (uint32), the JSON, and a 64-bit XXH3 of all that.
const (
	ManifestMagic      = "syncman2"
	manifestHeaderSize = len(ManifestMagic) + 4
	maxManifestSize    = 64 << 20
)

// Manifest lists the contents of a copy or of a snapshot.
type Manifest struct {
	Shard   protocol.ShardID
	Summary partition.Summary
	// Runs are in seq_no order.
	Runs []Run
}

// Run is a sorted set of records from one partition: for each key, that of its last entry after the
// previous run's LastSeqNo. A merge may have removed those that are invisible or that a later run replaces.
type Run struct {
	LastSeqNo uint64
	// Tables have ascending keys.
	Tables []table.Info `json:",omitempty"`
	// IsExternal is set if the records are not in Tables. A snapshot then has them in its record stream, and
	// a copy in a version 1 database. The fields below are zero.
	IsExternal bool `json:",omitempty"`
	// IsFullyCompacted marks the only run of a closed partition, in its final compression.
	IsFullyCompacted bool `json:"IsSealed,omitempty"`
	// No record of the run was replaced by an entry through CleanSeqNo.
	CleanSeqNo uint64
	// The sizes are those of uncompressed keys and values. TombstoneSize omits tombstones that were purged
	// already, and were kept only because an earlier run has their key.
	LiveCount, LiveSize, TombstoneSize uint64
	LastTombstoneSeqNo                 uint64
	// Postings needs cluster version 5.
	Postings Postings `json:",omitzero"`
}

// ListTables returns the tables of the run's records, and then those of its postings.
func (r *Run) ListTables() []table.Info {
	return slices.Concat(r.Tables, r.Postings.Tables)
}

// Encode returns the input of ReadManifest.
func (m *Manifest) Encode() []byte {
	text, _ := json.Marshal(m) // All fields are encodable.
	return appendChecksum(append(binary.LittleEndian.AppendUint32([]byte(ManifestMagic), uint32(len(text))), text...))
}

// ReadManifest reads and validates one manifest, and no byte beyond it.
func ReadManifest(input io.Reader) (*Manifest, error) {
	var buffer bytes.Buffer
	if _, err := io.CopyN(&buffer, input, int64(manifestHeaderSize)); err != nil {
		return nil, fmt.Errorf("read manifest header: %w", err)
	}
	size := binary.LittleEndian.Uint32(buffer.Bytes()[len(ManifestMagic):])
	if !bytes.HasPrefix(buffer.Bytes(), []byte(ManifestMagic)) || size > maxManifestSize {
		return nil, fmt.Errorf("invalid manifest header %q", buffer.Bytes())
	}
	if _, err := io.CopyN(&buffer, input, int64(size+checksumSize)); err != nil {
		return nil, fmt.Errorf("read manifest: %w", err)
	}
	encoded, end := buffer.Bytes(), buffer.Len()-checksumSize
	if xxh3.Hash(encoded[:end]) != binary.LittleEndian.Uint64(encoded[end:]) {
		return nil, errors.New("manifest checksum mismatch")
	}
	m := &Manifest{}
	if err := json.Unmarshal(encoded[manifestHeaderSize:end], m); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	return m, m.Validate()
}

// ListTables returns the tables of all runs.
func (m *Manifest) ListTables() (infos []table.Info) {
	for _, r := range m.Runs {
		infos = append(infos, r.ListTables()...)
	}
	return infos
}

func (m *Manifest) startsWithExternalRun() bool {
	return len(m.Runs) > 0 && m.Runs[0].IsExternal
}

// Validate checks what readers of the tables rely on.
func (m *Manifest) Validate() error {
	var previousSeqNo uint64
	for i, r := range m.Runs {
		isInvalid := func(info table.Info) bool {
			return len(info.LastKey) == 0 || int64(info.FilterLineCounts[0])+int64(info.FilterLineCounts[1]) > info.Size/table.LineSize
		}
		if r.LastSeqNo <= previousSeqNo || r.LastSeqNo > m.Summary.Applied.SeqNo || r.IsExternal != (len(r.Tables) == 0) || slices.ContainsFunc(r.ListTables(), isInvalid) {
			return fmt.Errorf("run %d of the manifest, with LastSeqNo=%d, is invalid", i, r.LastSeqNo)
		}
		previousSeqNo = r.LastSeqNo
	}
	return nil
}
