package recordmerge

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"syncset/internal/core/document"
	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

const (
	modelSeedCount = 1500
	modelStepCount = 60
	modelKeyCount  = 3
)

// writeSet has one bit for each client write. A record's set has its own write and all that it overwrote, which is the
// truth that the package must infer from lineages.
type writeSet uint64

func (s writeSet) includes(other writeSet) bool { return other&^s == 0 }

type modelEntry struct {
	protocol.Entry
	// ownWrite is the write whose content the record has.
	writes, ownWrite writeSet
	// isExternal and followsRepair are the truth about the version.
	isExternal, followsRepair bool
}

// modelCopy is the whole log of a copy. Its entries are shared with other copies and never modified.
type modelCopy struct {
	entries        []modelEntry
	committedCount int
	lossTerm       uint64
}

func (c *modelCopy) summarizeEntries(count int) (summary partition.Summary) {
	for i := range count {
		summary.ApplyEntry(&c.entries[i].Entry)
	}
	return summary
}

// findLastEntry returns the key's last entry among the first count, even if its record has been removed.
func (c *modelCopy) findLastEntry(key protocol.Key, count int) modelEntry {
	for _, entry := range slices.Backward(c.entries[:count]) {
		if entry.Key == key {
			return entry
		}
	}
	return modelEntry{}
}

func (c *modelCopy) getRecord(key protocol.Key, count int) protocol.Document {
	entry, summary := c.findLastEntry(key, count), c.summarizeEntries(count)
	if stored := entry.ToDocument(); stored.IsStored() && summary.IsVisible(stored.SeqNo, stored.IsLive) {
		return stored
	}
	return protocol.Document{}
}

func (c *modelCopy) getLastTerm() uint64 { return c.entries[len(c.entries)-1].Term }

func (c *modelCopy) appendEntry(term uint64, entry protocol.Entry, writes writeSet) {
	entry.Position = protocol.Position{Term: term, SeqNo: uint64(len(c.entries) + 1)}
	c.entries = append(slices.Clip(c.entries), modelEntry{Entry: entry, writes: writes})
	c.committedCount = len(c.entries)
}

type offeredLine struct {
	modelEntry
	write protocol.Write
}

func newOfferedLine(entry modelEntry, offered protocol.Origin) offeredLine {
	line := offeredLine{entry, protocol.Write{Key: entry.Key, Source: entry.Source}}
	if line.write.SetMerge(entry.Version, offered); entry.Operation.IsDeletion() {
		line.write.Action = protocol.ActionDelete
	}
	line.write.SetMergeOption(protocol.MergeMayLowerVersion, true)
	return line
}

type model struct {
	*testing.T
	random *rand.Rand
	// primaries has one copy for each history that clients write to. stoppedCopies can be salvaged too.
	primaries     []*modelCopy
	stoppedCopies []modelCopy
	files         [][]offeredLine
	writeCount    int
	// unacknowledged has the writes that never committed.
	unacknowledged writeSet
	// acceptedWrites were merged by a procedure, which can include unconfirmedLines.
	acceptedWrites    writeSet
	unconfirmedLines  []offeredLine
	mixesVersionTypes bool
	// removalOrigin and unlistedKeys describe the last result of salvageCopies.
	removalOrigin protocol.Origin
	unlistedKeys  []protocol.Key
	// lacksIDs gives half of the terms no id.
	lacksIDs       bool
	decisionCounts map[Decision]int
}

func getModelKey(index int) protocol.Key { return protocol.NewKey("", strconv.Itoa(index)) }

func (m *model) startTerm(c *modelCopy, term uint64) {
	var id protocol.TermID
	if !m.lacksIDs || m.random.IntN(2) == 0 {
		copy(id[:], fmt.Sprint(m.random.Uint64()))
	}
	c.appendEntry(term, protocol.NewNoop(id), 0)
}

// writeAsClient draws from few versions and sources, so that two histories often make equal writes.
func (m *model) writeAsClient(c *modelCopy) writeSet {
	key := getModelKey(m.random.IntN(modelKeyCount))
	write := protocol.Write{Key: key, Source: fmt.Append(nil, m.random.IntN(2))}
	if m.random.IntN(3) == 0 {
		write.Action = protocol.ActionDelete
	}
	if m.random.IntN(4) == 0 {
		write.Condition, write.Version = protocol.ConditionForce, m.random.Uint64N(3)<<40
	}
	if m.lacksIDs { // Without ids, equal records are offered once.
		write.Condition, write.Version = protocol.ConditionForce, uint64(m.writeCount)
	}
	current := c.getRecord(key, len(c.entries))
	if m.mixesVersionTypes {
		m.drawVersionedWrite(&write, &current)
	}
	_, entry, _ := document.Evaluate(&write, &current, nil)
	own := writeSet(1) << m.writeCount
	m.writeCount++
	c.appendWrite(&write, entry, &current, modelEntry{writes: own, ownWrite: own, isExternal: write.Condition.SetsVersion()})
	return own
}

// appendWrite logs the entry of write as a primary does. content describes what the write stores.
func (c *modelCopy) appendWrite(write *protocol.Write, entry protocol.Entry, current *protocol.Document, content modelEntry) {
	last := c.findLastEntry(entry.Key, len(c.entries))
	entry.VersionFlags = ComputeVersionFlags(write, current, entry.Version)
	c.appendRecord(entry, current, last.writes|content.writes)
	logged := &c.entries[len(c.entries)-1]
	logged.ownWrite, logged.isExternal = content.ownWrite, content.isExternal
	logged.followsRepair = current.IsStored() && (last.followsRepair || entry.Version < current.Version)
}

func (c *modelCopy) appendRecord(entry protocol.Entry, current *protocol.Document, writes writeSet) {
	if summary := c.summarizeEntries(len(c.entries)); current.IsLive && current.SeqNo <= summary.GetLastCloseSeqNo() {
		entry.TargetSeqNo = current.SeqNo
	}
	c.appendEntry(c.getLastTerm(), entry, writes)
}

func (m *model) removeRecords(c *modelCopy) {
	term, seqNo := c.getLastTerm(), uint64(len(c.entries))
	if m.random.IntN(2) == 0 {
		c.appendEntry(term, protocol.Entry{Operation: protocol.OperationPurge, Version: 1 + m.random.Uint64N(seqNo)}, 0)
		return
	}
	c.appendEntry(term, protocol.Entry{Operation: protocol.OperationClosePartition}, 0)
	c.appendEntry(term, protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: seqNo + 1}, 0)
}

// failOver may leave a deposed primary with an entry that the next term replaces.
func (m *model) failOver(c *modelCopy) {
	deposed := *c
	if m.random.IntN(2) == 0 {
		m.unacknowledged |= m.writeAsClient(&deposed)
		deposed.committedCount = c.committedCount
	}
	m.stoppedCopies = append(m.stoppedCopies, deposed)
	m.startTerm(c, c.getLastTerm()+1)
}

// forkHistory continues a prefix of c. It uses a higher term, like accept-data-loss, or any term, like controllers with old disks.
func (m *model) forkHistory(c *modelCopy, reusesTerms bool) {
	fork := &modelCopy{entries: c.entries[:m.random.IntN(len(c.entries)+1)], lossTerm: c.getLastTerm() + 1}
	for _, other := range m.primaries {
		fork.lossTerm = max(fork.lossTerm, other.getLastTerm()+1)
	}
	term := fork.lossTerm
	if reusesTerms && len(fork.entries) > 0 {
		term = fork.getLastTerm() + 1
	}
	m.startTerm(fork, term)
	m.primaries = append(m.primaries, fork)
}

// stopCopy keeps a copy whose knowledge of the commits may lag.
func (m *model) stopCopy(c *modelCopy) {
	stopped := *c
	stopped.committedCount -= m.random.IntN(2)
	m.stoppedCopies = append(m.stoppedCopies, stopped)
}

// salvageCopies reads each key's committed record, some of its overwritten ones, and the uncommitted entries. Some copies have unreadable records.
func (m *model) salvageCopies(sources []modelCopy, hasDamage bool) (file []offeredLine) {
	copies := make([]Copy, len(sources))
	for i, source := range sources {
		all := source.summarizeEntries(len(source.entries))
		copies[i] = Copy{
			History: all.GetLineage(), CommittedSeqNo: uint64(source.committedCount), Summary: source.summarizeEntries(source.committedCount),
			HasAllRecords: !hasDamage || m.random.IntN(2) == 0, LastLossTerm: source.lossTerm, LastKnownTerm: source.getLastTerm(),
		}
	}
	selector := NewSelector(copies)
	m.removalOrigin, m.unlistedKeys = selector.NewRemovalOrigin(), nil
	for keyIndex := range modelKeyCount {
		key := getModelKey(keyIndex)
		var records []Record
		for i, source := range sources {
			current := source.getRecord(key, source.committedCount)
			for _, entry := range source.entries {
				isStored := entry.SeqNo == current.SeqNo || entry.SeqNo > copies[i].CommittedSeqNo || entry.SeqNo < current.SeqNo && m.random.IntN(2) == 0
				if entry.Key == key && isStored && (copies[i].HasAllRecords || m.random.IntN(2) == 0) {
					records = append(records, Record{entry.ToDocument(), i})
				}
			}
		}
		getWrites := func(r *Record) writeSet { return sources[r.CopyIndex].entries[r.SeqNo-1].writes }
		selected := selector.SelectRecords(records)
		if len(selected) == 0 {
			m.unlistedKeys = append(m.unlistedKeys, key)
		}
		for _, s := range selected {
			entry := sources[s.CopyIndex].entries[s.SeqNo-1]
			if s.Offered == "" {
				if s.UncommittedOrigin != "" {
					m.unconfirmedLines = append(m.unconfirmedLines, newOfferedLine(entry, s.UncommittedOrigin))
				}
				continue
			}
			if entry.writes&m.unacknowledged&^m.acceptedWrites != 0 {
				m.Fatalf("merge violated: the record at %v never committed, and is offered", s.Position)
			}
			file = append(file, newOfferedLine(entry, s.Offered))
		}
		for i := range records {
			m.checkRecordIsListed(sources, key, getWrites(&records[i]), selected, getWrites)
		}
	}
	return file
}

// checkRecordIsListed requires that a record which may have been acknowledged is selected, overwritten by a selected one, or was removed.
func (m *model) checkRecordIsListed(sources []modelCopy, key protocol.Key, writes writeSet, selected []Selected, getWrites func(*Record) writeSet) {
	isListed := slices.ContainsFunc(selected, func(s Selected) bool { return getWrites(s.Record).includes(writes) })
	isRemoved := slices.ContainsFunc(sources, func(source modelCopy) bool {
		summary := source.summarizeEntries(source.committedCount)
		return slices.ContainsFunc(source.entries[:source.committedCount], func(entry modelEntry) bool {
			return entry.Key == key && entry.writes.includes(writes) && !summary.IsVisible(entry.SeqNo, !entry.Operation.IsDeletion())
		})
	})
	if !isListed && !isRemoved && writes&m.unacknowledged == 0 {
		m.Fatalf("merge violated: the record of key %q with writes=%b is omitted", key.GetID(), writes)
	}
}

func (m *model) importFile(target *modelCopy, file []offeredLine) (conflictCount int) {
	for _, line := range file {
		count := len(target.entries)
		current, summary := target.getRecord(line.write.Key, count), target.summarizeEntries(count)
		stored, decision := target.findLastEntry(line.write.Key, count).writes, Decide(&line.write, &current, &summary)
		m.decisionCounts[decision]++
		if decision == Apply && !line.writes.includes(stored) || decision == Superseded && !stored.includes(line.writes) {
			m.Fatalf("merge violated: decision=%d for a record with writes=%b, but its key has writes=%b", decision, line.writes, stored)
		}
		if _, entry, hasEntry := EvaluateWrite(&line.write, &current, &summary); hasEntry != (decision == Apply) {
			m.Fatalf("merge violated: hasEntry=%t for decision=%d", hasEntry, decision)
		} else if hasEntry {
			target.appendRecord(entry, &current, line.writes)
		} else if decision == Conflict {
			conflictCount++
		}
	}
	return conflictCount
}

func runSeeds(t *testing.T, runSeed func(*model)) map[Decision]int {
	decisionCounts := map[Decision]int{}
	for seed := range uint64(modelSeedCount) {
		if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), primaries: []*modelCopy{{}}, decisionCounts: decisionCounts}
			m.startTerm(m.primaries[0], 1)
			runSeed(m)
		}) {
			t.FailNow()
		}
	}
	return decisionCounts
}

func TestModelNeverLosesOrRevivesAWrite(t *testing.T) {
	decisionCounts := runSeeds(t, func(m *model) {
		m.lacksIDs = m.random.IntN(4) == 0
		reusesTerms := m.random.IntN(2) == 0
		for range modelStepCount {
			c := m.primaries[m.random.IntN(len(m.primaries))]
			switch step := m.random.IntN(20); {
			case step < 7:
				m.writeAsClient(c)
			case step < 8:
				m.removeRecords(c)
			case step < 10:
				m.failOver(c)
			case step < 11:
				m.forkHistory(c, reusesTerms)
			case step < 13:
				m.stopCopy(c)
			case step < 16:
				sources := slices.DeleteFunc(append(slices.Clone(m.stoppedCopies), *c), func(modelCopy) bool { return m.random.IntN(2) == 0 })
				m.random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
				m.files = append(m.files, m.salvageCopies(sources, true))
			case len(m.files) > 0:
				m.importFile(c, m.files[m.random.IntN(len(m.files))])
			}
		}
	})
	if len(decisionCounts) != 3 || slices.Min(slices.Collect(maps.Values(decisionCounts))) < modelSeedCount {
		t.Errorf("decisionCounts=%v, expected at least %d of each decision", decisionCounts, modelSeedCount)
	}
}

// One history, salvaged at different times, is imported into any of its prefixes in any order, and then again.
func TestModelRestoresOneHistoryWithoutConflicts(t *testing.T) {
	runSeeds(t, func(m *model) {
		source := m.primaries[0]
		for range MaxOriginTermCount - 1 {
			for range m.random.IntN(3) {
				m.writeAsClient(source)
			}
			m.failOver(source)
		}
		m.forkHistory(source, false)
		target := m.primaries[1]
		m.files = append(m.files, m.salvageCopies([]modelCopy{*source}, false))
		for range 3 {
			m.files = append(m.files, m.salvageCopies([]modelCopy{m.stoppedCopies[m.random.IntN(len(m.stoppedCopies))]}, false))
		}
		for _, index := range slices.Concat(m.random.Perm(len(m.files)), m.random.Perm(len(m.files))) {
			if conflictCount := m.importFile(target, m.files[index]); conflictCount > 0 {
				m.Fatalf("merge violated: %d conflicts, although no client has written since the fork", conflictCount)
			}
		}
		for keyIndex := range modelKeyCount {
			key := getModelKey(keyIndex)
			actual, expected := target.findLastEntry(key, len(target.entries)), source.findLastEntry(key, len(source.entries))
			if actual.writes != expected.writes || actual.Version != expected.Version || string(actual.Source) != string(expected.Source) {
				m.Fatalf("merge violated: key %d has %+v, expected %+v", keyIndex, actual, expected)
			}
		}
	})
}

// An outdated copy must not bring back what a later, intact copy of its history has removed.
func TestModelOffersOnlyTheStateOfTheLatestCopy(t *testing.T) {
	runSeeds(t, func(m *model) {
		source := m.primaries[0]
		for range modelStepCount / 2 {
			[]func(*modelCopy){func(c *modelCopy) { m.writeAsClient(c) }, m.removeRecords, m.failOver, m.stopCopy}[max(0, m.random.IntN(7)-3)](source)
		}
		var actual, expected []writeSet
		for _, line := range m.salvageCopies(append(m.stoppedCopies, *source), false) {
			actual = append(actual, line.writes)
		}
		for keyIndex := range modelKeyCount {
			if stored := source.getRecord(getModelKey(keyIndex), len(source.entries)); stored.IsStored() {
				expected = append(expected, source.entries[stored.SeqNo-1].writes)
			}
		}
		if !slices.Equal(actual, expected) {
			m.Fatalf("merge violated: the offered records have writes=%b, expected %b", actual, expected)
		}
	})
}

// The shard continues any prefix of one history, and gets the separate files of an outdated and of the latest copy in either order.
func TestModelReportsEveryDocumentWhosePurgedDeletionItLacks(t *testing.T) {
	var reportCount, revivedCount int
	runSeeds(t, func(m *model) {
		source := m.primaries[0]
		purgeTombstones := func(c *modelCopy) {
			c.appendEntry(c.getLastTerm(), protocol.Entry{Operation: protocol.OperationPurge, Version: uint64(len(c.entries))}, 0)
		}
		m.stopCopy(source)
		for range modelStepCount / 3 {
			[]func(*modelCopy){func(c *modelCopy) { m.writeAsClient(c) }, purgeTombstones, m.failOver, m.stopCopy}[max(0, m.random.IntN(8)-4)](source)
		}
		m.forkHistory(source, false)
		target, outdated := m.primaries[1], m.stoppedCopies[m.random.IntN(len(m.stoppedCopies))]
		files, isReported := [][]offeredLine{m.salvageCopies([]modelCopy{*source}, false), m.salvageCopies([]modelCopy{outdated}, false)}, false
		if len(files[0]) == 0 {
			return // Without a line, nothing names the purges.
		}
		for _, index := range m.random.Perm(len(files)) {
			if m.importFile(target, files[index]); index == 0 {
				check, summary := protocol.Write{}, target.summarizeEntries(len(target.entries))
				check.SetMerge(1, NewPurgeCheck(files[0][0].write.Origin))
				isReported = Decide(&check, &protocol.Document{}, &summary) == Superseded
			}
		}
		if summary := source.summarizeEntries(len(source.entries)); isReported && summary.PurgeHorizon == 0 {
			m.Fatalf("merge violated: purged deletions are reported for a copy that has purged nothing")
		} else if isReported {
			reportCount++
		}
		for keyIndex := range modelKeyCount {
			key := getModelKey(keyIndex)
			if target.getRecord(key, len(target.entries)).IsLive && !source.getRecord(key, len(source.entries)).IsLive {
				if revivedCount++; !isReported {
					m.Fatalf("merge violated: key %d is live although the latest copy has deleted it, and nothing is reported", keyIndex)
				}
			}
		}
	})
	if revivedCount == 0 || reportCount > modelSeedCount/2 {
		t.Errorf("revivedCount=%d and reportCount=%d, expected some revived documents, and no report in most seeds", revivedCount, reportCount)
	}
}

func TestLargestOriginFitsAndSurvivesItsText(t *testing.T) {
	var history lineage.Lineage
	for number := range uint64(2 * MaxOriginTermCount) {
		noop := protocol.NewNoop(protocol.TermID{1})
		noop.Position = protocol.Position{Term: 1<<63 + number, SeqNo: 1<<63 + number}
		history = history.AppendEntries([]protocol.Entry{noop})
	}
	encoded := origin{1 << 63, history, 1 << 63, 1 << 31}.encodeOrigin()
	text := string(AppendOriginText(nil, encoded))
	if parsed, err := ParseOriginText(text); err != nil || parsed != encoded || len(encoded) > protocol.MaxOriginSize {
		t.Errorf("err=%v for an origin of %d bytes, expected the same origin and at most %d bytes", err, len(encoded), protocol.MaxOriginSize)
	}
	for _, malformed := range []string{"", "!", "AA", text[:len(text)-4], text + "AAAA"} {
		if _, err := ParseOriginText(malformed); err == nil {
			t.Errorf("origin %q is accepted", malformed)
		}
	}
}
