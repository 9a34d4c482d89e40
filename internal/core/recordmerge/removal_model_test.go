package recordmerge

import (
	"testing"

	"syncset/internal/core/protocol"
)

// The target continues a prefix of the source, and has an outdated copy's file and writes of its own when the latest file arrives.
func TestModelRemovesOrNamesExactlyThePurgedDeletions(t *testing.T) {
	var deletedCount, namedCount int
	runSeeds(t, func(m *model) {
		source := m.primaries[0]
		m.stopCopy(source)
		for range modelStepCount / 3 {
			[]func(*modelCopy){func(c *modelCopy) { m.writeAsClient(c) }, m.removeRecords, m.failOver, m.stopCopy}[max(0, m.random.IntN(8)-4)](source)
		}
		m.forkHistory(source, false)
		target := m.primaries[1]
		m.importFile(target, m.salvageCopies([]modelCopy{m.stoppedCopies[m.random.IntN(len(m.stoppedCopies))]}, false))
		clientWrite := m.writeAsClient(target)
		file := m.salvageCopies([]modelCopy{*source}, true)
		if m.importFile(target, file); len(file) == 0 || NewPurgeCheck(file[0].write.Origin) == "" {
			return
		}
		for _, key := range m.unlistedKeys {
			current, summary := target.getRecord(key, len(target.entries)), target.summarizeEntries(len(target.entries))
			check, deletion := protocol.Write{Key: key}, protocol.Write{Key: key, Action: protocol.ActionDelete}
			check.SetMerge(1, NewPurgeCheck(file[0].write.Origin))
			check.SetMergeOption(protocol.MergeChecksRecord, true)
			deletion.SetMerge(current.Version, m.removalOrigin)
			_, _, hasEntry := EvaluateWrite(&deletion, &current, &summary)
			isNamed, isDeleted := Decide(&check, &current, &summary) == Superseded, current.IsLive && hasEntry
			isClientWrite, last := target.findLastEntry(key, len(target.entries)).ownWrite == clientWrite, source.findLastEntry(key, len(source.entries))
			isPurged := last.Operation.IsDeletion() && last.SeqNo <= source.summarizeEntries(len(source.entries)).PurgeHorizon
			switch {
			case isClientWrite && (isNamed || isDeleted), isDeleted && source.getRecord(key, len(source.entries)).IsLive:
				m.Fatalf("merge violated: key %q was not removed, but isNamed=%t and isDeleted=%t", key, isNamed, isDeleted)
			case current.IsLive && isPurged && !isClientWrite && (!isNamed || m.removalOrigin != "" && !isDeleted):
				m.Fatalf("merge violated: the deletion of key %q was purged, but isNamed=%t and isDeleted=%t", key, isNamed, isDeleted)
			case isDeleted:
				deletedCount++
			case isNamed:
				namedCount++
			}
		}
	})
	if deletedCount == 0 || namedCount == 0 {
		t.Errorf("deletedCount=%d and namedCount=%d, expected both outcomes", deletedCount, namedCount)
	}
}
