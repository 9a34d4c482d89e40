package repository

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/zeebo/xxh3"
)

const (
	checksumSize = 8
	// maxObjectSize bounds the memory for reading a corrupt object of metadata.
	maxObjectSize = 256 << 20
)

var (
	errObjectMissing = fmt.Errorf("%w: %w", ErrCorrupt, fs.ErrNotExist)
	errWrongChecksum = fmt.Errorf("%w: the object does not match its checksum", ErrCorrupt)
	crcTable         = crc32.MakeTable(crc32.Castagnoli)
)

// newChecksum covers the name, so that objects cannot be confused.
func newChecksum(name string) *xxh3.Hasher {
	return xxh3.NewSeed(xxh3.HashString(name))
}

// appendChecksum returns content as it is stored under name.
func appendChecksum(name string, content []byte) []byte {
	return binary.LittleEndian.AppendUint64(content, xxh3.HashSeed(content, xxh3.HashString(name)))
}

// writeObject has no effect if name exists.
func (r *Repository) writeObject(ctx context.Context, name string, content []byte) error {
	err := r.retryRequest(ctx, r.timeouts.metadataRetry, func() error {
		return r.sendObject(ctx, name, objectContent{bytes.NewReader(content), int64(len(content)), crc32.Checksum(content, crcTable)})
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

// writeChecked may append to content.
func (r *Repository) writeChecked(ctx context.Context, name string, content []byte) error {
	return r.writeObject(ctx, name, appendChecksum(name, content))
}

// readChecked returns an error that wraps fs.ErrNotExist only for a missing object. It blames the stored object
// for a wrong checksum only after two equal responses.
func (r *Repository) readChecked(ctx context.Context, name string) (content []byte, err error) {
	const maxReadCount = 8
	var previous []byte
	for range maxReadCount {
		reader := &objectReader{Repository: r, ctx: ctx, name: name, retryTimeout: r.timeouts.metadataRetry}
		content, err = io.ReadAll(io.LimitReader(reader, maxObjectSize))
		reader.closeRequest()
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		end := len(content) - checksumSize
		if end >= 0 && binary.LittleEndian.Uint64(content[end:]) == xxh3.HashSeed(content[:end], xxh3.HashString(name)) {
			return content[:end], nil
		} else if previous != nil && bytes.Equal(content, previous) {
			break
		}
		previous = content
	}
	return nil, fmt.Errorf("read %s: %w", name, errWrongChecksum)
}

func (r *Repository) writeJSON(ctx context.Context, name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return r.writeChecked(ctx, name, content)
}

func (r *Repository) readJSON(ctx context.Context, name string, value any) error {
	content, err := r.readChecked(ctx, name)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// readOptionalJSON is readJSON for a caller that can continue without the object. It also returns ErrCorrupt for any
// other persistent error of this object alone, such as that of a bad sector or of a lost encryption key.
func (r *Repository) readOptionalJSON(ctx context.Context, name string, value any) error {
	err := r.readJSON(ctx, name, value)
	if err == nil || errors.Is(err, ErrCorrupt) {
		return err
	}
	withoutRetries := &Repository{store: r.store, timeouts: timeouts{stall: r.timeouts.stall}}
	// The marker has no checksum, and an old location lacks it, so ErrCorrupt is the result of a successful request.
	if _, probeError := withoutRetries.readChecked(ctx, locationMarkerName); !errors.Is(probeError, ErrCorrupt) {
		return err
	}
	// An outage may have ended just before the probe.
	if err = withoutRetries.readJSON(ctx, name, value); err == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w, or one of its objects is unreadable: %s", ErrCorrupt, err.Error())
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
