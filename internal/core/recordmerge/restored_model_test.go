package recordmerge

import (
	"testing"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

// copyRecords returns a new log with the visible records of source, which is the first copy of a standby.
func (m *model) copyRecords(source *modelCopy) *modelCopy {
	target := &modelCopy{}
	m.startTerm(target, 1)
	for keyIndex := range modelKeyCount {
		if stored := source.getRecord(getModelKey(keyIndex), len(source.entries)); stored.IsStored() {
			write := protocol.Write{Condition: protocol.ConditionForce, Key: stored.Key, Version: stored.Version, Source: stored.Source}
			if !stored.IsLive {
				write.Action = protocol.ActionDelete
			}
			_, entry, _ := document.Evaluate(&write, &protocol.Document{}, nil)
			content := source.entries[stored.SeqNo-1]
			target.appendWrite(&write, entry, &protocol.Document{}, content)
			target.entries[len(target.entries)-1].followsRepair = content.followsRepair
		}
	}
	position := protocol.StandbyPosition{Cursor: "cursor"}
	target.appendEntry(1, protocol.Entry{Operation: protocol.OperationSetPosition, Source: position.AppendTo(nil)}, 0)
	return target
}

// After the snapshot, the records lose their flags as before an upgrade, or move to a standby, or to an empty primary.
func TestModelOfARestoredImportAllowsForUnknownRepairsAndPurges(t *testing.T) {
	runSeeds(t, func(m *model) {
		m.mixesVersionTypes = true
		runSteps := func(c *modelCopy, maxStepCount int) {
			for range m.random.IntN(maxStepCount) {
				if m.random.IntN(6) == 0 {
					m.removeRecords(c)
				} else {
					m.writeAsClient(c)
				}
			}
		}
		source := m.primaries[0]
		runSteps(source, 15)
		lines := exportSnapshot(source)
		runSteps(source, 15)
		target := &modelCopy{}
		switch m.random.IntN(3) {
		case 0:
			for _, entry := range source.entries {
				entry.VersionFlags &= protocol.VersionTypeInverted
				target.entries = append(target.entries, entry)
			}
		case 1:
			target = m.copyRecords(source)
		default:
			m.startTerm(target, 1)
			for _, line := range m.salvageCopies([]modelCopy{*source}, false) {
				m.runProcedure(procedures[0], target, line)
				target.entries[len(target.entries)-1].followsRepair = line.followsRepair
			}
			if len(target.entries) == 1 {
				return // An empty file says nothing about purges.
			}
		}
		runSteps(target, 5)
		for _, line := range lines {
			last := target.findLastEntry(line.Key, len(target.entries))
			wasDeleted := last.SeqNo == 0 && source.findLastEntry(line.Key, len(source.entries)).Operation.IsDeletion() || line.wasDeletedIn(target)
			current, summary := target.getRecord(line.Key, len(target.entries)), target.summarizeEntries(len(target.entries))
			line.write.SetMergeOption(protocol.MergeHasExternalVersion, line.isExternal)
			if _, _, hasEntry := EvaluateWrite(&line.write, &current, &summary); hasEntry && (wasDeleted || current.IsLive && last.followsRepair && last.ownWrite != line.ownWrite) {
				m.Fatalf("merge violated: the restored line %+v replaces %+v, with wasDeleted=%t", line.modelEntry, last, wasDeleted)
			}
		}
	})
}
