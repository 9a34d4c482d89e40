package controller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"google.golang.org/protobuf/proto"
)

// store is the Raft log and stable store. It adds a checksum to each record, since bbolt has none
// for data pages, and reports every failed write or corrupt record to onFailure.
type store struct {
	database  *raftboltdb.BoltStore
	onFailure func(error)
	// appendStart is the start of the pending StoreLogs, or nil.
	appendStart atomic.Pointer[time.Time]
	// writeMutex serializes the writes, as the database would, so that each is timed without its wait for another.
	writeMutex sync.Mutex
	// writeStart is the start of the pending write. It and lastWrite may be nil.
	writeStart atomic.Pointer[time.Time]
	lastWrite  atomic.Pointer[completedWrite]
}

type completedWrite struct {
	endTime  time.Time
	duration time.Duration
	// previousDuration is that of the preceding write.
	previousDuration time.Duration
}

// timeWrite runs one transaction.
func (s *store) timeWrite(write func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	startTime := time.Now()
	s.writeStart.Store(&startTime)
	defer s.writeStart.Store(nil)
	err := write()
	completed := &completedWrite{endTime: time.Now(), duration: time.Since(startTime)}
	if previous := s.lastWrite.Load(); previous != nil {
		completed.previousDuration = previous.duration
	}
	s.lastWrite.Store(completed)
	return s.checkResult(err)
}

// getWriteDuration returns the duration of the last write, or of the pending one if that is longer.
func (s *store) getWriteDuration() (duration time.Duration) {
	if startTime := s.writeStart.Load(); startTime != nil {
		duration = time.Since(*startTime)
	}
	if last := s.lastWrite.Load(); last != nil {
		duration = max(duration, last.duration)
	}
	return duration
}

// getSustainedWriteDuration returns the shorter of the last two writes, so that it ignores a single stall.
func (s *store) getSustainedWriteDuration() time.Duration {
	if last := s.lastWrite.Load(); last != nil {
		return min(last.duration, last.previousDuration, diskCallTimeout)
	}
	return 0
}

func (s *store) checkResult(err error) error {
	if err != nil && !errors.Is(err, raft.ErrLogNotFound) && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
		s.onFailure(fmt.Errorf("controller database: %w", err))
	}
	return err
}

func encodeLogKey(entry *raft.Log) []byte {
	key := binary.LittleEndian.AppendUint64(nil, entry.Index)
	return append(binary.LittleEndian.AppendUint64(key, entry.Term), byte(entry.Type))
}

// isAppendStalled reports whether a log write has been pending for longer than diskCallTimeout.
func (s *store) isAppendStalled() bool {
	start := s.appendStart.Load()
	return start != nil && time.Since(*start) > diskCallTimeout
}

// IsMonotonic makes Raft discard the whole log when it installs a snapshot. Otherwise entries of a
// deposed leader can stay below the snapshot and be replicated later.
func (s *store) IsMonotonic() bool { return true }

func (s *store) FirstIndex() (uint64, error) { return s.database.FirstIndex() }

func (s *store) LastIndex() (uint64, error) { return s.database.LastIndex() }

func (s *store) GetLog(index uint64, entry *raft.Log) error {
	err := s.database.GetLog(index, entry)
	if err == nil {
		entry.Data, err = verifyChecksum(encodeLogKey(entry), entry.Data)
	}
	return s.checkResult(err)
}

func (s *store) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s *store) StoreLogs(entries []*raft.Log) error {
	stored := make([]*raft.Log, len(entries))
	for i, entry := range entries {
		stored[i] = new(*entry)
		stored[i].Data = appendChecksum(encodeLogKey(entry), entry.Data)
	}
	s.appendStart.Store(new(time.Now()))
	defer s.appendStart.Store(nil)
	return s.timeWrite(func() error { return s.database.StoreLogs(stored) })
}

func (s *store) DeleteRange(first, last uint64) error {
	return s.timeWrite(func() error { return s.database.DeleteRange(first, last) })
}

func (s *store) Set(key, value []byte) error {
	return s.timeWrite(func() error { return s.database.Set(key, appendChecksum(key, value)) })
}

func (s *store) Get(key []byte) ([]byte, error) {
	value, err := s.database.Get(key)
	if err == nil {
		value, err = verifyChecksum(key, value)
	}
	return value, s.checkResult(err)
}

func (s *store) SetUint64(key []byte, value uint64) error {
	return s.Set(key, binary.LittleEndian.AppendUint64(nil, value))
}

func (s *store) GetUint64(key []byte) (uint64, error) {
	value, err := s.Get(key)
	if err != nil {
		return 0, err
	}
	return binary.LittleEndian.Uint64(value), nil
}

func (s *store) saveRecord(key string, record proto.Message) error {
	value, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	return s.Set([]byte(key), value)
}

// loadRecord leaves record unchanged if key is absent.
func (s *store) loadRecord(key string, record proto.Message) error {
	value, err := s.Get([]byte(key))
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read record %q: %w", key, err)
	}
	return proto.Unmarshal(value, record)
}
