package controller

import (
	"encoding/binary"
	"errors"
	"fmt"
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
	// generationsStart is the start of the pending saveGenerationTable, or nil.
	generationsStart atomic.Pointer[time.Time]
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

// isAppendStalled reports whether a log write, or a write of the generations that appends wait for, has been pending
// for longer than diskCallTimeout.
func (s *store) isAppendStalled() bool {
	isOverdue := func(start *time.Time) bool { return start != nil && time.Since(*start) > diskCallTimeout }
	return isOverdue(s.appendStart.Load()) || isOverdue(s.generationsStart.Load())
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
	return s.checkResult(s.database.StoreLogs(stored))
}

func (s *store) DeleteRange(first, last uint64) error {
	return s.checkResult(s.database.DeleteRange(first, last))
}

func (s *store) Set(key, value []byte) error {
	return s.checkResult(s.database.Set(key, appendChecksum(key, value)))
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

func (s *store) saveGenerationTable(table proto.Message) error {
	s.generationsStart.Store(new(time.Now()))
	defer s.generationsStart.Store(nil)
	return s.saveRecord(generationsKey, table)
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
