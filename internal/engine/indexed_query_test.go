package engine

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/query"
	"syncset/internal/query/mapping"
	"syncset/internal/query/plan"
	"syncset/internal/query/postings"
)

var indexedMappings, _ = mapping.Parse(gjson.Parse(`{"properties": {"depot": {"type": "keyword"}, "order": {"type": "keyword"}, "time": {"type": "long"}, "weight": {"type": "integer"}}}`))

var indexEntries = []string{"order", "depot,time", "time", "depot", "depot,weight,order", "weight,depot"}

// definitionSource stands for the cluster state.
type definitionSource struct {
	definitions atomic.Pointer[postings.Definitions]
}

func (s *definitionSource) setEntries(t testing.TB, entries ...string) {
	t.Helper()
	text, _ := json.Marshal(entries)
	definitions, err := postings.ParseSetting(string(text), indexedMappings)
	requireNoError(t, err)
	s.definitions.Store(&definitions)
}

func (s *definitionSource) configureEngine(options *Options) {
	options.GetDefinitions = func(protocol.ShardID) (postings.Definitions, bool) {
		if definitions := s.definitions.Load(); definitions != nil {
			return *definitions, true
		}
		return nil, false
	}
}

func generateIndexedValue(random *rand.Rand, field string) string {
	switch field {
	case "time", "weight":
		return fmt.Sprint(random.IntN(map[string]int{"time": 200, "weight": 5}[field]) - 2)
	case "depot":
		return []string{`""`, `"a"`, `"a\u0000"`, `"ab"`, `"b"`}[random.IntN(5)]
	}
	return fmt.Sprintf(`"o%d"`, random.IntN(60))
}

// generateIndexedSource has missing and malformed values, and with hasArrays also arrays and documents that overflow.
func generateIndexedSource(random *rand.Rand, hasArrays bool) []byte {
	source := fmt.Appendf(nil, `{"padding":"%s"`, strings.Repeat("x", random.IntN(300)))
	for _, field := range []string{"depot", "order", "time", "weight"} {
		values := []string{generateIndexedValue(random, field)}
		switch choice := random.IntN(300); {
		case choice < 25:
			continue
		case choice < 30:
			values[0] = "{}"
		case hasArrays && choice < 60:
			values = append(values, generateIndexedValue(random, field), generateIndexedValue(random, field))
		case hasArrays && choice == 60:
			values = append(values, `"`+strings.Repeat("a", 2*postings.MaxValueSize)+`"`)
		}
		source = fmt.Appendf(source, `,%q:[%s]`, field, strings.Join(values, ","))
	}
	return append(source, '}')
}

func (m *model) appendIndexedEntries(random *rand.Rand, entryCount int, idSuffix string) []protocol.Entry {
	hasArrays, start := random.IntN(4) == 0, len(m.log)
	for range entryCount {
		key := protocol.NewKey([]string{"", "r1", "r\x002"}[random.IntN(3)], generateName(random, 120)+idSuffix)
		switch choice := random.IntN(400); {
		case choice == 0:
			m.appendEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: random.Uint64N(m.getSeqNo() + 1)})
		case choice < 3:
			m.closePartition()
		case choice == 3:
			m.appendEntry(protocol.Entry{Operation: protocol.OperationForceMerge})
		case choice == 4 && len(m.closeSeqNos) > 0:
			m.expirePartitions(m.closeSeqNos[max(0, len(m.closeSeqNos)-1-random.IntN(3))])
		case choice < 60:
			m.appendWrite(key, nil)
		default:
			m.appendWrite(key, generateIndexedSource(random, hasArrays))
		}
	}
	return m.log[start:]
}

func generateIndexedClause(random *rand.Rand, field string) string {
	value := func() string { return generateIndexedValue(random, field) }
	switch random.IntN(10) {
	case 0:
		return fmt.Sprintf(`{"terms":{%q:[%s,%s]}}`, field, value(), value())
	case 1:
		return fmt.Sprintf(`{"bool":{"should":[%s,%s]}}`, generateIndexedClause(random, field), generateIndexedClause(random, field))
	case 2:
		return fmt.Sprintf(`{"range":{%q:{"gt":%s}}},{"range":{%[1]q:{"lte":%[3]s}}}`, field, value(), value())
	case 3:
		return []string{fmt.Sprintf(`{"exists":{"field":%q}}`, field), fmt.Sprintf(`{"bool":{"must_not":{"term":{%q:%s}}}}`, field, value())}[random.IntN(2)]
	}
	if field == "time" {
		return fmt.Sprintf(`{"range":{"time":{%q:%s}}}`, []string{"gte", "lt"}[random.IntN(2)], value())
	}
	return fmt.Sprintf(`{"term":{%q:%s}}`, field, value())
}

// generateIndexedRequest favors the fields of one entry.
func generateIndexedRequest(random *rand.Rand, entry string) *query.Request {
	var clauses []string
	entryFields := strings.Split(entry, ",")
	for i, field := range entryFields {
		if random.IntN(8) >= 1+3*min(i, 1) {
			clauses = append(clauses, generateIndexedClause(random, field))
		}
	}
	switch random.IntN(12) {
	case 0, 1:
		clauses = append(clauses, generateIndexedClause(random, "weight"))
	case 2:
		clauses = append(clauses, []string{`{"ids":{"values":["0","4","8","12","16"]}}`, `{"exists":{"field":"_routing"}}`}[random.IntN(2)])
	}
	request := &query.Request{Query: gjson.Parse(`{"bool":{"filter":[` + strings.Join(clauses, ",") + `]}}`)}
	if field := []string{"", "_id", "order", entryFields[len(entryFields)-1]}[min(random.IntN(7), 3)]; field != "" {
		option := []string{`"missing":"_first"`, `"missing":` + generateIndexedValue(random, field), `"mode":"min"`, `"missing":"_last"`}[min(random.IntN(6), 3)]
		request.SortClauses = []gjson.Result{gjson.Parse(fmt.Sprintf(`{%q:{"order":%q,%s}}`, field, []string{"asc", "desc"}[random.IntN(2)], option))}
		if random.IntN(3) == 0 {
			request.SearchAfter = gjson.Parse("[" + generateIndexedValue(random, field) + "]")
		}
	}
	if random.IntN(8) == 0 {
		request.Aggregations = gjson.Parse(fmt.Sprintf(`{"values":{"terms":{"field":%q}}}`, entryFields[len(entryFields)-1]))
	}
	return request
}

func newIndexedRead(t testing.TB, compiled *query.Query, limit int, omitsSource bool) *protocol.Read {
	t.Helper()
	encoded, err := proto.Marshal(compiled.Plan)
	requireNoError(t, err)
	return &protocol.Read{Kind: protocol.ReadSearch, Query: &protocol.QueryPlan{Encoded: encoded}, Limit: uint32(limit), OmitsSource: omitsSource}
}

func decodePartial(t testing.TB, result *protocol.ReadResult) *plan.Partial {
	t.Helper()
	partial := &plan.Partial{}
	requireNoError(t, proto.Unmarshal(result.Query.Partial, partial))
	return partial
}

// checkIndexedQuery compares a random query with its evaluation on every document. It returns the number of hits, or -1 if the query is refused.
func checkIndexedQuery(t *testing.T, e *testEngine, random *rand.Rand, definitions postings.Definitions, copyIDs []protocol.CopyID, models []*model) int {
	t.Helper()
	request := generateIndexedRequest(random, definitions[random.IntN(len(definitions))].Name)
	compiled, err := query.Compile(request, indexedMappings)
	requireNoError(t, err)
	if compiled.CheckIndexes("scans", definitions) != nil {
		return -1
	} else if random.IntN(3) > 0 {
		compiled.Plan.SufficientCount = new(random.Uint64N(20))
	}
	read := newIndexedRead(t, compiled, []int{0, 1, 2, 5, 1000}[random.IntN(5)], random.IntN(2) == 0)
	result, err := e.ExecuteIndexedQuery(&IndexedQuery{Read: read, Copies: copyIDs})
	requireNoError(t, err)
	if decodePartial(t, &result).LacksPostings {
		return -1
	}
	collector := query.NewCollector(read.Query.Encoded, int(read.Limit), query.MaxWork, func(document *protocol.Document) protocol.Document {
		hit := *document
		if read.OmitsSource {
			hit.Source = nil
		}
		return hit
	})
	for _, m := range models {
		for _, document := range m.documents {
			collector.AddDocument(&document)
		}
	}
	expected := collector.BuildResult()
	description := fmt.Sprintf("query %s, sort %v after %s, Limit=%d, SufficientCount=%d", request.Query, request.SortClauses, request.SearchAfter, read.Limit, compiled.Plan.GetSufficientCount())
	if sufficient := compiled.Plan.SufficientCount; sufficient != nil && result.TotalCount >= *sufficient && result.TotalCount < expected.TotalCount {
		result.TotalCount = expected.TotalCount
	}
	requireEqual(t, "partial result of "+description, decodePartial(t, &result).String(), decodePartial(t, &expected).String())
	result.Query, expected.Query = nil, nil
	requireEqual(t, description, result, expected)
	return len(result.Documents)
}

func (e *testEngine) waitForPostings(t testing.TB, copyID protocol.CopyID) {
	t.Helper()
	e.SignalDefinitions()
	waitUntil(t, "the postings are built", func() bool {
		_, unindexedSize := e.GetUnindexedSize(copyID)
		return unindexedSize == 0
	})
}

// TestIndexedQueriesMatchModel mixes overwrites, deletes, expiries, merges, rebuilds, crashes and changes of the definitions.
func TestIndexedQueriesMatchModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runIndexedOperations(t, rand.New(rand.NewPCG(seed, 50)))
		})
	}
}

func runIndexedOperations(t *testing.T, random *rand.Rand) {
	var source definitionSource
	source.setEntries(t, "depot,time", "order")
	fs, chosen := newTestDisk(), generateTuning(random)
	configure := func(options *Options) {
		options.tuning = chosen
		source.configureEngine(options)
	}
	e := openTestEngine(t, fs, 4<<20, configure)
	// The copies stand for two shards, so their keys differ.
	copyIDs, models, nextCopyID := []protocol.CopyID{1, 2}, []*model{newModel(nil), newModel(nil)}, protocol.CopyID(3)
	appendEntries := func(index, entryCount int) []protocol.Entry {
		return models[index].appendIndexedEntries(random, entryCount, strings.Repeat("-", index))
	}
	for i, copyID := range copyIDs {
		e.CreateCopy(testShard, copyID)
		e.Apply(copyID, appendEntries(i, 200))
	}
	hitQueryCount := 0
	for range 900 {
		index := random.IntN(len(copyIDs))
		copyID, m := copyIDs[index], models[index]
		switch choice := random.IntN(200); {
		case choice < 45:
			e.Apply(copyID, appendEntries(index, 1+random.IntN(40)))
		case choice < 175:
			if checkIndexedQuery(t, e, random, *source.definitions.Load(), copyIDs, models) > 0 {
				hitQueryCount++
			}
		case choice < 190:
			e.flushThrough(t, copyID, m.getSeqNo())
		case choice < 193:
			entries := slices.Clone(indexEntries)
			random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
			source.setEntries(t, entries[:1+random.IntN(4)]...)
			e.SignalDefinitions()
		case choice < 197:
			e.waitForPostings(t, copyIDs[0])
			e.waitForPostings(t, copyIDs[1])
			e.Apply(copyID, m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum}))
			e.getChecksum(t, copyID, m.getSeqNo())
		case choice < 199: // A restore from a backup installs the same manifest, tables and record stream.
			var snapshot bytes.Buffer
			requireNoError(t, e.WriteSnapshot(copyID, &snapshot))
			e.CreateCopy(testShard, nextCopyID)
			_, err := e.InstallSnapshot(nextCopyID, &snapshot)
			requireNoError(t, err)
			e.DropCopy(copyID)
			copyIDs[index], nextCopyID = nextCopyID, nextCopyID+1
		default:
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			requireNoError(t, e.Close())
			definitions := source.definitions.Swap(nil) // A node can start without a state.
			e = openTestEngine(t, fs, 4<<20, configure)
			for i, copyID := range copyIDs {
				e.CreateCopy(testShard, copyID)
				e.Apply(copyID, models[i].log)
			}
			if random.IntN(2) == 0 {
				e.flushThrough(t, copyID, m.getSeqNo())
			}
			source.definitions.Store(definitions)
			e.SignalDefinitions()
		}
	}
	requireNoError(t, e.getFailure())
	requireEqual(t, "damaged copies", e.getDamaged(), nil)
	if hitQueryCount < 20 {
		t.Errorf("hitQueryCount=%d, expected at least 20", hitQueryCount)
	}
}

func openIndexedEngine(t *testing.T, entries ...string) (*testEngine, *model, *definitionSource) {
	t.Helper()
	source := &definitionSource{}
	source.setEntries(t, entries...)
	e := openTestEngine(t, newTestDisk(), 0, source.configureEngine)
	e.CreateCopy(testShard, 1)
	return e, newModel(nil), source
}

func (e *testEngine) searchIndexed(t testing.TB, filter, sort string, limit int, isBounded bool) (protocol.ReadResult, error) {
	t.Helper()
	compiled, err := query.Compile(&query.Request{Query: gjson.Parse(filter), SortClauses: gjson.Parse(sort).Array()}, indexedMappings)
	requireNoError(t, err)
	if limit > 0 {
		compiled.Plan.SufficientCount = new(uint64(0))
	}
	return e.ExecuteIndexedQuery(&IndexedQuery{Read: newIndexedRead(t, compiled, limit, true), Copies: []protocol.CopyID{1}, IsBounded: isBounded})
}

func (e *testEngine) getPostings(t testing.TB) (all []storage.Postings) {
	t.Helper()
	snapshot, err := e.OpenSnapshot(1)
	requireNoError(t, err)
	defer snapshot.Close()
	for _, run := range snapshot.Manifest.Runs {
		all = append(all, run.Postings)
	}
	return all
}

func TestIndexIsAddedAndRemovedWithoutRewritingDocuments(t *testing.T) {
	e, m, source := openIndexedEngine(t)
	e.Apply(1, m.appendWrite(protocol.NewKey("", "1"), []byte(`{"order":"o1"}`)))
	e.flushThrough(t, 1, m.getSeqNo())
	documentPaths := listTablePaths(t, e.options.FS)
	requireEqual(t, "postings without a definition", e.getPostings(t), []storage.Postings{{}})

	release := e.store.HoldRuns(1) // It delays the build.
	source.setEntries(t, "order")
	result, err := e.searchIndexed(t, `{"term":{"order":"o1"}}`, "", 0, false)
	requireNoError(t, err)
	if _, unindexedSize := e.GetUnindexedSize(1); unindexedSize == 0 || !decodePartial(t, &result).LacksPostings {
		t.Fatalf("before the build, unindexedSize=%d and the result is %v, expected a refusal", unindexedSize, decodePartial(t, &result))
	}
	release()
	e.waitForPostings(t, 1)
	result, err = e.searchIndexed(t, `{"term":{"order":"o1"}}`, "", 0, false)
	requireNoError(t, err)
	requireEqual(t, "count after the build", result.TotalCount, 1)

	source.setEntries(t)
	e.SignalDefinitions()
	waitUntil(t, "only the documents' table is left", func() bool { return slices.Equal(listTablePaths(t, e.options.FS), documentPaths) })
	m.checkContents(t, e, 1)
}

func TestSortedQueryReadsOnlyItsPage(t *testing.T) {
	e, m, _ := openIndexedEngine(t, "depot,time")
	const documentCount = 60_000
	for i := range documentCount {
		e.Apply(1, m.appendWrite(protocol.NewKey("", fmt.Sprint(i)), fmt.Appendf(nil, `{"depot":"a","time":%d}`, i)))
	}
	for range 2 {
		_, err := e.searchIndexed(t, `{"term":{"depot":"a"}}`, "", 0, true)
		requireErrorIs(t, err, ErrNeedsScan)
		for sort, expectedID := range map[string]int{`[{"time":"desc"}]`: documentCount - 1, `["time"]`: 0} {
			result, err := e.searchIndexed(t, `{"term":{"depot":"a"}}`, sort, 10, true)
			requireNoError(t, err)
			requireEqual(t, "first hit of "+sort, result.Documents[0].Key.GetID(), fmt.Sprint(expectedID))
		}
		e.flushThrough(t, 1, m.getSeqNo())
	}
}

func TestForceMergeErasesPostings(t *testing.T) {
	e, m, _ := openIndexedEngine(t, "order")
	const secret = "Kq7-erased-Zx9"
	hasSecret := func() bool {
		names, err := e.options.FS.List(testDirectory)
		requireNoError(t, err)
		return slices.ContainsFunc(names, func(name string) bool {
			file, err := e.options.FS.Open(e.options.FS.PathJoin(testDirectory, name))
			requireNoError(t, err)
			content, err := io.ReadAll(file)
			requireNoError(t, errors.Join(err, file.Close()))
			return bytes.Contains(content, []byte(secret))
		})
	}
	// The escape keeps the text out of the document's own table.
	e.Apply(1, m.appendWrite(protocol.NewKey("", "1"), []byte(`{"order":"`+strings.Replace(secret, "e", `\u0065`, 1)+`"}`)))
	e.Apply(1, m.appendWrite(protocol.NewKey("", "2"), []byte(`{"order":"A"}`)))
	e.flushThrough(t, 1, m.getSeqNo())
	requireEqual(t, "a file has the value before the deletion", hasSecret(), true)
	e.Apply(1, m.appendWrite(protocol.NewKey("", "1"), nil))
	e.forceMerge(t, 1, m)
	requireEqual(t, "a file has the value after the force merge", hasSecret(), false)
	requireEqual(t, "the manifest has a bound from it", bytes.Contains(e.getPostings(t)[0].Summaries[0].MaxLast, []byte(secret)), false)
}

func TestChecksumDetectsAndRepairsWrongPostings(t *testing.T) {
	e, m, source := openIndexedEngine(t, "order")
	// The flush writes the values of another field under the same ID.
	right := source.definitions.Load()
	source.setEntries(t, "depot")
	(*source.definitions.Load())[0].ID = (*right)[0].ID
	e.Apply(1, m.appendWrite(protocol.NewKey("", "1"), []byte(`{"order":"o1","depot":"a"}`)))
	e.flushThrough(t, 1, m.getSeqNo())
	source.definitions.Store(right)

	e.Apply(1, m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum}))
	_, _, err := e.WaitForChecksum(t.Context(), 1, m.getSeqNo())
	requireErrorIs(t, err, storage.ErrPostingsDiffer)
	e.waitForPostings(t, 1)
	e.Apply(1, m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum}))
	e.getChecksum(t, 1, m.getSeqNo())
	result, err := e.searchIndexed(t, `{"term":{"order":"o1"}}`, "", 0, false)
	requireNoError(t, err)
	requireEqual(t, "count after the repair, and damaged copies", []int{int(result.TotalCount), len(e.getDamaged())}, []int{1, 0})
}

func TestPostingsOfWriteBuffersAreBoundedAndCounted(t *testing.T) {
	e, m, _ := openIndexedEngine(t, "weight,time")
	const documentCount, values = 2000, "[1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16]"
	for i := range documentCount {
		e.Apply(1, m.appendWrite(protocol.NewKey("", fmt.Sprint(i)), []byte(`{"weight":`+values+`,"time":`+values+`}`)))
	}
	sizeBefore := e.GetBufferedSize()
	result, err := e.searchIndexed(t, `{"term":{"weight":7}}`, "", 0, false)
	requireNoError(t, err)
	requireEqual(t, "count", result.TotalCount, documentCount)
	if size := e.GetBufferedSize(); size <= sizeBefore || size > 2*sizeBefore {
		t.Errorf("the query raised the buffered size from %d to %d, expected more and at most twice as much", sizeBefore, size)
	}
	e.flushThrough(t, 1, m.getSeqNo())
	waitUntil(t, "nothing is buffered", func() bool { return e.bufferedSize.Load() == 0 })
}

func TestFlushCountsMalformedValues(t *testing.T) {
	e, m, _ := openIndexedEngine(t, "time")
	e.Apply(1, m.appendWrite(protocol.NewKey("", "1"), []byte(`{"time":["yesterday",5],"weight":"heavy"}`)))
	e.flushThrough(t, 1, m.getSeqNo())
	requireEqual(t, "malformed values", e.GetMalformedCount(), 1)
}
