package standby

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
)

const modelSeedCount = 1500

// model has one shard at each site. Its source restarts, trims its log and returns to disk images. Its replicators read
// positions at any time, and their pages arrive late, out of order and repeatedly, also after the promotion.
type model struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	writes ancestry

	source, target shardLog
	trimmedSeqNo   uint64
	// images has every log that the source has had, and hasForked is set once it has returned to one.
	images    []shardLog
	hasForked bool

	index *protocol.Index
	pages []modelPage
	// laterKeys were written by the promoted site's clients.
	laterKeys map[protocol.Key]bool
	// noopKeys had an update there that changed nothing, while the tail was pending.
	noopKeys map[protocol.Key]bool
	counts   map[string]int
}

type modelPage struct {
	writes []protocol.Write
	// prefix is the part of the source's log that the page claims to complete, or nil.
	prefix shardLog
}

func (m *model) requireTrue(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		m.t.Fatalf("standby violated with seed %d: %s", m.seed, fmt.Sprintf(format, arguments...))
	}
}

func (m *model) getShard() Shard {
	return Shard{Index: m.index, Config: &protocol.Shard{}, Summary: m.target.computeSummary()}
}

func (m *model) getPosition() (position Position, cursor string) {
	status := m.getShard().GetStatus()
	position, _, _ = DecodePosition(status.Cursor, status.SourceTerm)
	return position, status.Cursor
}

func (m *model) writeAsClient(log *shardLog, key protocol.Key) {
	current := log.listRecords()[key]
	write := convertToWrite(&protocol.Document{Key: key, Version: m.writes.addWrite(current.Version), IsLive: m.random.IntN(3) > 0})
	_, entry, _ := document.Evaluate(&write, &current, nil)
	log.appendEntry(entry)
}

func (m *model) changeSource(forks bool) {
	switch choice := m.random.IntN(40); {
	case choice == 0 && forks:
		m.source, m.hasForked, m.trimmedSeqNo = m.images[m.random.IntN(len(m.images))], true, 0
		m.source.startTerm(m.random)
	case choice < 3:
		m.source.startTerm(m.random)
	case choice < 7:
		m.trimmedSeqNo = uint64(len(m.source))
	default:
		m.writeAsClient(&m.source, pickKey(m.random))
	}
	m.images = append(m.images, m.source)
}

func (m *model) buildPage() {
	previous, previousCursor := m.getPosition()
	records, cursor, isAccepted := m.source.readFeed(previous.ShardCursor, 1+m.random.Uint32N(4), m.trimmedSeqNo)
	next, err := NextPosition(previous, cursor, m.source.computeSummary().GetLineage())
	if !isAccepted || err != nil {
		m.requireTrue(m.hasForked, "a source without a fork refuses the position %+v: %v", previous, err)
		if isAccepted && errors.Is(err, ErrHistoryChanged) {
			m.counts["forks that only the term's id shows"]++
		}
		return
	}
	var page modelPage
	for i := range records {
		page.writes = append(page.writes, convertToWrite(&records[i]))
	}
	page.writes = protocol.NewPageWrites(page.writes, previousCursor, protocol.StandbyPosition{Cursor: EncodeCursor("scans", "uuid", next.ShardCursor), SourceTerm: next.SourceTerm})
	if next.IsPrefix() {
		page.prefix = m.source[:next.AfterSeqNo]
	}
	m.pages = append(m.pages, page)
}

// getVisibleRecord returns what the target's primary would look up, and the last version that the key has had.
func (m *model) getVisibleRecord(key protocol.Key) (current protocol.Document, lastVersion uint64) {
	if current = m.target.listRecords()[key]; !m.target.computeSummary().IsVisible(current.SeqNo, current.IsLive) {
		return protocol.Document{Key: key}, current.Version
	}
	return current, current.Version
}

func (m *model) deliverPage() {
	if len(m.pages) == 0 {
		return
	}
	page := m.pages[max(0, len(m.pages)-1-m.random.IntN(1+m.random.IntN(4)))]
	last := &page.writes[len(page.writes)-1]
	if m.getShard().CheckPage(string(last.Upsert)) != protocol.OutcomeOK {
		return
	}
	m.requireTrue(m.index.StandbyPromotion == nil, "a promoted shard accepts a page")
	for _, write := range page.writes[:len(page.writes)-1] {
		current, lastVersion := m.getVisibleRecord(write.Key)
		m.requireTrue(m.writes.includesWrite(write.Version, lastVersion), "a page replaces write %d with write %d, which does not follow it", lastVersion, write.Version)
		_, entry, _ := document.Evaluate(&write, &current, nil)
		m.target.appendEntry(entry)
	}
	_, entry := m.getShard().EvaluatePosition(last, Clock{})
	m.target.appendEntry(entry)
	if page.prefix != nil {
		m.counts["prefixes"]++
		m.requireTrue(haveSameVersions(m.target, page.prefix), "a caught_up shard differs from the source's first %d entries", len(page.prefix))
	}
}

func haveSameVersions(a, b shardLog) bool {
	return maps.EqualFunc(a.listRecords(), b.listRecords(), func(a, b protocol.Document) bool { return a.Version == b.Version })
}

func (m *model) purgeTarget() {
	if !m.getShard().KeepsTombstones() {
		m.target.appendEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: uint64(len(m.target))})
	}
}

// mergeRecord offers a record of log, whose lineage is cut as the feed does.
func (m *model) mergeRecord(log shardLog, record *protocol.Document) {
	position, _ := m.getPosition()
	history := log.computeSummary().GetLineage()
	for len(history.Terms) > 1 && history.Terms[1].Term <= position.Term {
		history.Terms = history.Terms[1:]
	}
	write := convertToWrite(record)
	write.SetMerge(record.Version, NewTailOrigin(position, history, record.SeqNo))
	current, lastVersion := m.getVisibleRecord(record.Key)
	decision := DecideMerge(&write, &current, m.target.computeSummary())
	switch decision {
	case recordmerge.Apply:
		m.counts["applied merges"]++
		m.requireTrue(!m.noopKeys[record.Key], "a merge replaces an acknowledged no-op update of key %q", record.Key)
		m.requireTrue(m.writes.includesWrite(record.Version, lastVersion), "a merge replaces write %d with write %d, which does not follow it", lastVersion, record.Version)
		_, entry, _ := decision.EvaluateWrite(&write, &current)
		m.target.appendEntry(entry)
	case recordmerge.Superseded:
		m.counts["superseded merges"]++
		m.requireTrue(m.writes.includesWrite(lastVersion, record.Version), "write %d is dropped as superseded, but write %d does not follow it", record.Version, lastVersion)
	case recordmerge.Conflict:
		m.counts["conflicts"]++
	}
}

func (m *model) changePromotedSite() {
	switch m.random.IntN(8) {
	case 0:
		key := pickKey(m.random)
		m.writeAsClient(&m.target, key)
		m.laterKeys[key] = true
	case 1:
		m.purgeTarget()
	case 2:
		m.deliverPage()
	case 3:
		if current, _ := m.getVisibleRecord(pickKey(m.random)); current.IsLive && cluster.IsTailPending(m.index) {
			if entry, hasEntry := m.getShard().EvaluateNoop(&current); hasEntry {
				m.target.appendEntry(entry)
			}
			m.laterKeys[current.Key], m.noopKeys[current.Key] = true, true
		}
	}
}

// recoverTail reads every shard of a forked source from its start, as the worst resume_cursor does.
func (m *model) recoverTail() {
	position, _ := m.getPosition()
	records, _, isAccepted := m.source.readFeed(position.ShardCursor, math.MaxInt32, math.MaxUint64)
	if !isAccepted || position.ThroughSeqNo != 0 {
		records = m.source.listSortedRecords()
	}
	for i := range records {
		m.changePromotedSite()
		m.mergeRecord(m.source, &records[i])
	}
}

func (m *model) runPhases() {
	m.source.startTerm(m.random)
	m.target.startTerm(m.random)
	m.images = []shardLog{m.source}
	forks := m.seed%2 == 0
	for range m.random.IntN(120) {
		switch choice := m.random.IntN(21); {
		case choice < 10:
			m.changeSource(forks)
		case choice < 15:
			m.buildPage()
		case choice < 20:
			m.deliverPage()
		default:
			m.purgeTarget()
		}
	}
	m.buildPage()
	m.index = &protocol.Index{StandbyPromotion: &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_PENDING}}
	for range m.random.IntN(10) {
		m.changeSource(forks)
		m.changePromotedSite()
	}
	for range m.random.IntN(2) * 2 * recordmerge.MaxOriginTermCount {
		m.source.startTerm(m.random)
	}
	for range m.random.IntN(3) {
		m.changeSource(forks)
	}
	m.recoverTail()
	recovered := m.target.listRecords()
	for key, record := range m.source.listRecords() {
		m.requireTrue(m.hasForked || m.laterKeys[key] || recovered[key].Version == record.Version, "key %q has write %d after the recovery, expected %d", key, recovered[key].Version, record.Version)
	}
	// Salvaged copies of any age follow, and purges resume.
	m.index.StandbyPromotion.Phase = protocol.StandbyPromotion_TAIL_CLOSED
	for range 3 {
		image := m.images[m.random.IntN(len(m.images))]
		for _, record := range image.listSortedRecords() {
			m.changePromotedSite()
			m.mergeRecord(image, &record)
		}
	}
}

func TestModelKeepsOneHistoryAndOverwritesNoLaterWrite(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(modelSeedCount) {
		m := &model{
			t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), writes: ancestry{0}, laterKeys: map[protocol.Key]bool{}, noopKeys: map[protocol.Key]bool{}, counts: counts,
			index: &protocol.Index{Settings: &protocol.IndexSettings{OtherSettings: map[string]string{cluster.SettingStandby: "true"}}},
		}
		m.runPhases()
	}
	t.Log(counts)
	if expectedCount := 5; len(counts) != expectedCount {
		t.Errorf("the model has reached %v, expected %d kinds of events", counts, expectedCount)
	}
}
