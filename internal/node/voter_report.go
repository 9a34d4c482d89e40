package node

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/wire"
	"syncset/internal/datadir"
)

// voterRecordName names the Record with the leader's last report of the voters, and with the floor. After a restart
// of every process, that report shows controllers that their disks are old.
const voterRecordName = "controller-voters"

// voterReportStore saves the latest report on a best-effort basis: no request waits for space or fails because of it.
type voterReportStore struct {
	logger *slog.Logger
	// latest is nil until a report has been loaded or received.
	latest atomic.Pointer[wire.RecoveryReport]

	mutex sync.Mutex
	// record is nil if it is unreadable.
	record *datadir.Record
	saved  *wire.RecoveryReport
}

func openVoterReportStore(path string, logger *slog.Logger) *voterReportStore {
	record, encoded, err := datadir.OpenRecord(path, voterRecordName)
	if err != nil {
		logger.Warn("the saved list of controllers is unreadable", "error", err)
	}
	store, report := &voterReportStore{logger: logger, record: record}, &wire.RecoveryReport{}
	if len(encoded) > 0 && proto.Unmarshal(encoded, report) == nil {
		store.saved = report
		store.latest.Store(report)
	}
	return store
}

// saveLatestReport leaves an error to the next call.
func (s *voterReportStore) saveLatestReport() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := s.latest.Load()
	if s.record == nil || report == s.saved {
		return
	}
	err := s.record.Save(wire.EncodeMessage(report))
	if err == nil {
		s.saved = report
	} else if !datadir.IsDiskFull(err) {
		s.logger.Warn("the saved list of controllers is out of date", "error", err)
	}
}

func (s *storage) saveVoterReportsPeriodically(store *voterReportStore) {
	for s.tasks.sleepUnlessClosed(stateSaveInterval) {
		store.saveLatestReport()
	}
}
