package node

import (
	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/wire"
	"syncset/internal/datadir"
)

// voterRecordName names the Record with the leader's last report of the voters. After a restart of every process,
// that report shows the old disk of a formerly single controller that the group has grown.
const voterRecordName = "controller-voters"

// loadVoterReport returns a nil report if none is saved, and also a nil record if it is unreadable.
func (s *storage) loadVoterReport() (*datadir.Record, *wire.RecoveryReport) {
	record, encoded, err := datadir.OpenRecord(s.options.DataDirectory, voterRecordName)
	if err != nil {
		s.options.Logger.Warn("the saved list of controllers is unreadable", "error", err)
	}
	report := &wire.RecoveryReport{}
	if len(encoded) == 0 || proto.Unmarshal(encoded, report) != nil {
		return record, nil
	}
	return record, report
}

// saveVoterReports keeps record, whose value is saved, equal to the result of getReport until the node closes.
func (s *storage) saveVoterReports(record *datadir.Record, saved *wire.RecoveryReport, getReport func() *wire.RecoveryReport) {
	for record != nil && s.tasks.sleepUnlessClosed(stateSaveInterval) {
		report := getReport()
		if report == saved {
			continue
		}
		err := record.Save(wire.EncodeMessage(report))
		if err == nil {
			saved = report
		} else if !datadir.IsDiskFull(err) {
			s.options.Logger.Warn("the saved list of controllers is out of date", "error", err)
		}
	}
}
