package recordmerge

import (
	"fmt"
	"slices"
	"testing"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

// procedure is one import of the manual, with the options that `syncset import` sends for it.
type procedure struct {
	name    string
	input   inputKind
	options protocol.MergeOptions
	// forcedAction, if isForced, replaces the merge by a write with version_type=force.
	isForced     bool
	forcedAction protocol.Action
}

type inputKind int

const (
	salvagedInput inputKind = iota
	unconfirmedInput
	restoredInput
)

// A tail is the salvage of a history that still runs. Package standby has the model of its copied prefix.
var procedures = []procedure{
	{name: "diverged copy, damaged copies or tail", input: salvagedInput},
	{name: "conflicts with --prefer-higher-version", input: salvagedInput, options: protocol.MergePrefersHigherVersion},
	{name: "unproven writes", input: unconfirmedInput},
	{name: "unproven writes with --keep-existing", input: unconfirmedInput, options: protocol.MergeKeepsExisting},
	{name: "unproven writes with --prefer-higher-version", input: unconfirmedInput, options: protocol.MergePrefersHigherVersion},
	{name: "shortened retention", input: restoredInput},
	{name: "shortened retention with --prefer-higher-version", input: restoredInput, options: protocol.MergePrefersHigherVersion},
	{name: "wrong deletes", input: restoredInput, isForced: true, forcedAction: protocol.ActionCreate},
	{name: "deleted index", input: restoredInput, isForced: true, forcedAction: protocol.ActionIndex},
}

// drawVersionedWrite mixes internal versions, small external ones, timestamps and repairs on the same keys.
func (m *model) drawVersionedWrite(write *protocol.Write, current *protocol.Document) {
	write.Condition, write.Version = protocol.ConditionNone, 0
	switch choice := m.random.IntN(10); {
	case choice < 4:
		write.Condition, write.Version = protocol.ConditionExternal, max(current.Version+1, protocol.MinTimestampVersion)+m.random.Uint64N(8)
	case choice < 6:
		write.Condition, write.Version = protocol.ConditionExternal, current.Version+1+m.random.Uint64N(3)
	case choice < 7:
		write.Condition, write.Version = protocol.ConditionForce, protocol.MinTimestampVersion+m.random.Uint64N(3)
	}
}

// exportSnapshot returns the lines of an index that is restored from c.
func exportSnapshot(c *modelCopy) (file []offeredLine) {
	summary := c.summarizeEntries(len(c.entries))
	for keyIndex := range modelKeyCount {
		if stored := c.getRecord(getModelKey(keyIndex), len(c.entries)); stored.IsLive {
			line := newOfferedLine(c.entries[stored.SeqNo-1], NewOrigin(summary.GetLineage(), stored.SeqNo))
			line.write.Flags |= protocol.FlagStoresMissing
			file = append(file, line)
		}
	}
	return file
}

// wasDeletedIn reports whether the log of c ends the line's key with a deletion, which follows the line's write or a merged copy of it.
func (l *offeredLine) wasDeletedIn(c *modelCopy) bool {
	summary, offered := c.summarizeEntries(len(c.entries)), decodeOrigin(l.write.Origin)
	isInLog := offered.isAtOrBefore(origin{seqNo: summary.Applied.SeqNo, history: summary.GetLineage()})
	last := c.findLastEntry(l.Key, len(c.entries))
	return last.Operation.IsDeletion() && (isInLog || last.writes.includes(l.ownWrite))
}

// explainStoring returns why p may store line over last, whose record is current, or "" if it must not.
func explainStoring(p procedure, line offeredLine, target *modelCopy, last modelEntry, current *protocol.Document) string {
	areVersionsSet := line.isExternal && last.isExternal && !last.followsRepair && current.IsStored()
	hasTimestamps := p.input == restoredInput && current.Version >= protocol.MinTimestampVersion
	switch {
	case p.isForced && (p.forcedAction == protocol.ActionIndex || !current.IsLive):
		return "forced"
	case current.IsLive && p.options&protocol.MergeKeepsExisting != 0:
		return ""
	case line.writes.includes(last.ownWrite):
		return "follows the stored record"
	case p.input == restoredInput && !current.IsStored() && !line.wasDeletedIn(target):
		return "restores a missing document"
	case p.input == restoredInput && !current.IsLive:
		return ""
	case areVersionsSet && line.Version > current.Version && (hasTimestamps || p.options&protocol.MergePrefersHigherVersion != 0):
		return "has a higher external version"
	case line.Operation.IsDeletion() && !current.IsLive && line.Version > current.Version && (!current.IsStored() || !last.followsRepair):
		return "raises a tombstone"
	default:
		return ""
	}
}

// explainOmission returns why line may be dropped without being listed, or "" if it must not.
func explainOmission(line offeredLine, last modelEntry, current *protocol.Document) string {
	switch {
	case last.writes.includes(line.ownWrite):
		return "precedes the stored record"
	case line.isExternal && last.isExternal && line.Version < current.Version:
		return "has a lower external version"
	case line.Operation.IsDeletion() && !current.IsLive && (line.Version <= current.Version || !line.isExternal && !current.IsStored()):
		return "deletes nothing"
	default:
		return ""
	}
}

// runProcedure sends one line, as a user who may or may not lower versions, and returns the reason for its outcome.
func (m *model) runProcedure(p procedure, target *modelCopy, line offeredLine) (reason string) {
	count, write, mayLowerVersion := len(target.entries), line.write, m.random.IntN(4) > 0
	current, last, summary := target.getRecord(write.Key, count), target.findLastEntry(write.Key, count), target.summarizeEntries(count)
	write.SetMergeOption(p.options, true)
	write.SetMergeOption(protocol.MergeMayLowerVersion, mayLowerVersion)
	write.SetMergeOption(protocol.MergeHasExternalVersion, new(line.ToDocument()).HasExternalVersion())
	result, entry, hasEntry := EvaluateWrite(&write, &current, &summary)
	if p.isForced {
		write = protocol.Write{Action: p.forcedAction, Condition: protocol.ConditionForce, Key: write.Key, Version: write.Version, Source: write.Source}
		result, entry, hasEntry = document.Evaluate(&write, &current, nil)
		line.isExternal = write.Version >= protocol.MinTimestampVersion
	}
	switch {
	case hasEntry && (p.isForced || mayLowerVersion || entry.Version >= current.Version):
		reason = explainStoring(p, line, target, last, &current)
	case result.Outcome == protocol.OutcomeSuperseded:
		reason = explainOmission(line, last, &current)
	case !hasEntry:
		reason = "is listed"
	}
	if reason == "" {
		m.Fatalf("merge violated: %q gives outcome=%d for the line %+v over %+v, with isStored=%t", p.name, result.Outcome, line.modelEntry, last, current.IsStored())
	}
	if hasEntry {
		if reason == "raises a tombstone" { // The shard's own deletion still counts.
			line.ownWrite |= last.ownWrite
		}
		m.acceptedWrites |= line.writes
		target.appendWrite(&write, entry, &current, line.modelEntry)
	}
	return reason
}

func TestModelOfTheProceduresReplacesNoLaterWrite(t *testing.T) {
	reasonCounts := map[string]int{}
	runSeeds(t, func(m *model) {
		m.mixesVersionTypes = true
		var files [restoredInput + 1][][]offeredLine
		// Several imports run at once, so that other steps come between their lines.
		var pendingLines []func()
		for range modelStepCount {
			c := m.primaries[m.random.IntN(len(m.primaries))]
			switch step, p := m.random.IntN(20), procedures[m.random.IntN(len(procedures))]; {
			case step < 7:
				m.writeAsClient(c)
			case step < 8:
				m.removeRecords(c)
			case step < 9:
				m.failOver(c)
			case step < 10:
				m.forkHistory(c, m.random.IntN(2) == 0)
			case step < 11:
				files[restoredInput] = append(files[restoredInput], exportSnapshot(c))
			case step < 13:
				m.unconfirmedLines = nil
				sources := slices.DeleteFunc(append(slices.Clone(m.stoppedCopies), *c), func(modelCopy) bool { return m.random.IntN(3) == 0 })
				files[salvagedInput] = append(files[salvagedInput], m.salvageCopies(sources, true))
				files[unconfirmedInput] = append(files[unconfirmedInput], m.unconfirmedLines)
			case len(files[p.input]) > 0:
				for _, line := range files[p.input][m.random.IntN(len(files[p.input]))] {
					pendingLines = append(pendingLines, func() { reasonCounts[m.runProcedure(p, c, line)]++ })
				}
			}
			for len(pendingLines) > 0 && m.random.IntN(3) > 0 {
				index := m.random.IntN(len(pendingLines))
				pendingLines[index]()
				pendingLines = slices.Delete(pendingLines, index, index+1)
			}
		}
	})
	const reasonCount, minCount = 9, 10
	for reason, count := range reasonCounts {
		if count < minCount || len(reasonCounts) != reasonCount {
			t.Fatalf("reason %q in reasonCounts=%s, expected %d reasons with at least %d lines each", reason, fmt.Sprint(reasonCounts), reasonCount, minCount)
		}
	}
	t.Log(reasonCounts)
}

// An outdated copy must not bring back what a later, damaged copy of its history has purged.
func TestModelOffersNothingThatADamagedCopyHasPurged(t *testing.T) {
	runSeeds(t, func(m *model) {
		source := m.primaries[0]
		for range modelStepCount / 6 {
			m.writeAsClient(source)
			m.stopCopy(source)
		}
		source.appendEntry(1, protocol.Entry{Operation: protocol.OperationPurge, Version: uint64(len(source.entries) - m.random.IntN(3))}, 0)
		outdated, summary := m.stoppedCopies[m.random.IntN(len(m.stoppedCopies))], source.summarizeEntries(len(source.entries))
		for _, line := range m.salvageCopies([]modelCopy{outdated, *source}, true) {
			last := source.findLastEntry(line.Key, len(source.entries))
			if !line.Operation.IsDeletion() && last.Operation.IsDeletion() && last.SeqNo <= summary.PurgeHorizon && last.SeqNo > uint64(len(outdated.entries)) {
				m.Fatalf("merge violated: the record at %v is offered, but the latest copy has purged its deletion", line.Position)
			}
		}
	})
}
