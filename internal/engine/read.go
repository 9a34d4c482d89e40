package engine

import (
	"bytes"
	"errors"
	"fmt"

	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

const (
	// documentOverheadSize approximates the encoded size of a document without its key and source.
	documentOverheadSize = 48
	// maxBoundedSearchSize is the size of the documents and tombstones that a bounded search may visit.
	maxBoundedSearchSize = 512 << 10
	// maxBoundedKeysSize is the result size of a bounded read by keys. Few larger reads run at once, which bounds their memory.
	maxBoundedKeysSize = 4 << 20
	// maxLookupSourceSize bounds the sources that a lookup of several writes copies.
	maxLookupSourceSize = 4 << 20
)

// ErrNeedsScan is the error of ReadBounded and ReadInMemory for a read that visits many bytes.
var ErrNeedsScan = errors.New("read exceeds maxBoundedSearchSize or maxBoundedKeysSize")

var errResultTooLarge = errors.New("result exceeds its size limit")

// ErrNotCached is the error of LookupInMemory and ReadInMemory for work that may wait for the disk.
var ErrNotCached = storage.ErrNotCached

// readMode selects the sources of a read.
type readMode struct {
	isMemoryOnly, isBounded bool
	// skipsRowCache suits keys that are about to be written.
	skipsRowCache bool
}

func getDocumentSize(document *protocol.Document) int {
	return documentOverheadSize + len(document.Key) + len(document.Source)
}

// Lookup returns the stored document or tombstone for each write. Only ActionUpdate gets a Source.
// An absent key has the zero position, and a write without a key gets the zero Document. If the sources are
// large, the result covers only a non-empty prefix of writes.
func (e *Engine) Lookup(copyID protocol.CopyID, writes []protocol.Write) ([]protocol.Document, error) {
	return e.lookUpWrites(copyID, writes, readMode{skipsRowCache: true})
}

// LookupInMemory is Lookup without disk access.
func (e *Engine) LookupInMemory(copyID protocol.CopyID, writes []protocol.Write) ([]protocol.Document, error) {
	return e.lookUpWrites(copyID, writes, readMode{isMemoryOnly: true})
}

func (e *Engine) lookUpWrites(copyID protocol.CopyID, writes []protocol.Write, mode readMode) ([]protocol.Document, error) {
	documents := make([]protocol.Document, len(writes))
	for i := range writes {
		if writes[i].Action.HasKey() {
			documents[i].Key = writes[i].Key
		}
	}
	// Updates of one key share its source, so that a batch of them cannot multiply its memory.
	var sources map[protocol.Key][]byte
	copiedSize, prefixLength := 0, len(writes)
	err := e.loadDocuments(copyID, documents, mode, func(index int, isBorrowed bool) error {
		document := &documents[index]
		if writes[index].Action != protocol.ActionUpdate {
			document.Source = nil
		} else if isBorrowed {
			if sources == nil {
				sources = map[protocol.Key][]byte{}
			}
			if sources[document.Key] == nil {
				if copiedSize >= maxLookupSourceSize {
					prefixLength = min(prefixLength, max(index, len(sources))) // Parallel loads end in any order.
					return errResultTooLarge
				}
				copiedSize += len(document.Source)
				sources[document.Key] = bytes.Clone(document.Source)
			}
			document.Source = sources[document.Key]
		}
		return nil
	})
	if errors.Is(err, errResultTooLarge) {
		return e.lookUpWrites(copyID, writes[:prefixLength], mode)
	} else if err != nil {
		return nil, err
	}
	return documents, nil
}

// Read executes a read on the copy's applied state. A dropped, unknown or damaged copy gives an
// error. The result's sources can refer to write buffers or caches, and must not be modified.
func (e *Engine) Read(copyID protocol.CopyID, read *protocol.Read) (protocol.ReadResult, error) {
	return e.executeRead(copyID, read, readMode{})
}

// ReadBounded is Read for a goroutine that must not be occupied for long.
func (e *Engine) ReadBounded(copyID protocol.CopyID, read *protocol.Read) (protocol.ReadResult, error) {
	return e.executeRead(copyID, read, readMode{isBounded: true})
}

// ReadInMemory is ReadBounded without disk access.
func (e *Engine) ReadInMemory(copyID protocol.CopyID, read *protocol.Read) (protocol.ReadResult, error) {
	if read.ScansShard() {
		return protocol.ReadResult{}, ErrNotCached
	}
	return e.executeRead(copyID, read, readMode{isMemoryOnly: true, isBounded: true})
}

func (e *Engine) executeRead(copyID protocol.CopyID, read *protocol.Read, mode readMode) (protocol.ReadResult, error) {
	result := protocol.ReadResult{Outcome: protocol.OutcomeOK}
	var err error
	switch read.Kind {
	case protocol.ReadKeys:
		result.Documents, err = e.readKeys(copyID, read, mode)
	case protocol.ReadSearch:
		result.Documents, result.TotalCount, err = e.searchDocuments(copyID, read, mode)
	case protocol.ReadExport:
		result.Documents, err = feed.ScanLiveDocuments(read, e.newScanner(copyID), new(resultArena).cloneDocument)
	case protocol.ReadChanges:
		result, err = feed.ScanWindow(read, e.newScanner(copyID), new(resultArena).cloneDocument)
	default:
		err = fmt.Errorf("unknown read.Kind=%d", read.Kind)
	}
	if errors.Is(err, errResultTooLarge) {
		return protocol.ReadResult{Outcome: protocol.OutcomeTooLarge}, nil
	} else if err != nil {
		return protocol.ReadResult{}, err
	}
	return result, nil
}

func (e *Engine) readKeys(copyID protocol.CopyID, read *protocol.Read, mode readMode) ([]protocol.Document, error) {
	documents := make([]protocol.Document, len(read.Keys))
	for i, key := range read.Keys {
		documents[i].Key = key
	}
	resultSize := 0
	return documents, e.loadDocuments(copyID, documents, mode, func(index int, isBorrowed bool) error {
		document := &documents[index]
		if read.OmitsSource {
			document.Source = nil
		}
		if resultSize += getDocumentSize(document); resultSize > protocol.MaxReadResultSize {
			return errResultTooLarge
		} else if mode.isBounded && resultSize > maxBoundedKeysSize {
			return ErrNeedsScan
		}
		if isBorrowed {
			document.Source = bytes.Clone(document.Source)
		}
		return nil
	})
}

// resultArena copies the keys and sources of a result with few allocations.
type resultArena struct{ chunk []byte }

const (
	minResultChunkSize = 2 << 10
	maxResultChunkSize = 64 << 10
)

func (a *resultArena) cloneDocument(document *protocol.Document) protocol.Document {
	size := len(document.Key) + len(document.Source)
	if size > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, max(size, minResultChunkSize, min(2*cap(a.chunk), maxResultChunkSize)))
	}
	a.chunk = append(append(a.chunk, document.Key...), document.Source...)
	copied := a.chunk[len(a.chunk)-size : len(a.chunk) : len(a.chunk)]
	clone := *document
	clone.Key = protocol.ViewKey(copied[:len(document.Key)])
	if document.Source != nil {
		clone.Source = copied[len(document.Key):]
	}
	return clone
}
