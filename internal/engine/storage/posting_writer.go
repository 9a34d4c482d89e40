package storage

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/query/postings"
	"syncset/internal/resources"
)

const (
	// A query reads a few postings from each of thousands of tables, so their chunks are 1/postingChunkDivisor of the documents'.
	postingChunkDivisor = 8
	// Extracted postings are sorted in pieces of sortedSizeFactor times Tuning.MinRunSize.
	sortedSizeFactor = 32
)

// Postings are the secondary indexes of a run. For each summary's definition, Tables have the postings of
// every unexpired document of the run, and of no other version than the run's.
type Postings struct {
	Summaries postings.Summaries `json:",omitempty"`
	// Tables have ascending keys.
	Tables []table.Info `json:",omitempty"`
}

// postingWriter writes the postings of one run. It copies those of a definition that all inputs have, and extracts the
// others from the documents. A nil postingWriter has no definition, and does nothing.
type postingWriter struct {
	store  *Store
	copyID protocol.CopyID
	// takeStep, unless nil, paces finishTables.
	takeStep func(size int) error
	result   Postings

	// inputs have the posting tables to copy from. keptSeqNos, unless nil, selects their postings.
	inputs     []*run
	keptSeqNos *roaring64.Bitmap
	// encoder is nil if all definitions are copied.
	encoder *postings.Encoder
	// extracted is from extractedLists, or nil while it would be empty.
	extracted *postings.List
	// spills are temporary tables, each with an earlier content of extracted.
	spills []*run

	// current writes the last of written, or is nil.
	current *table.Writer
	written []table.Info
}

// extractedLists has empty lists, whose growth would otherwise take a tenth of the time of extracting postings.
var extractedLists = sync.Pool{New: func() any { return &postings.List{} }}

// newPostingWriter returns a writer for a run with documents of inputs, or with new ones if there are none. While the
// shard's definitions are unknown, it keeps those of the inputs.
func (s *Store) newPostingWriter(copyID protocol.CopyID, definitions postings.Definitions, areKnown bool, inputs []*run) *postingWriter {
	w := &postingWriter{store: s, copyID: copyID, result: Postings{Summaries: postings.NewSummaries(definitions)}}
	canCopy := func(id postings.ID) bool {
		return len(inputs) > 0 && !slices.ContainsFunc(inputs, func(r *run) bool { return r.findSummary(id) == nil })
	}
	if !areKnown && len(inputs) > 0 {
		for _, summary := range inputs[0].Postings.Summaries {
			if canCopy(summary.ID) {
				w.result.Summaries = append(w.result.Summaries, postings.Summary{ID: summary.ID, FieldCount: summary.FieldCount})
			}
		}
	}
	if len(w.result.Summaries) == 0 {
		return nil
	}
	missing := slices.DeleteFunc(slices.Clone(definitions), func(definition *postings.Definition) bool { return canCopy(definition.ID) })
	if len(missing) > 0 {
		w.encoder = postings.NewEncoder(missing)
	}
	if len(missing) < len(w.result.Summaries) {
		w.keptSeqNos = roaring64.New()
		for _, r := range inputs {
			w.inputs = append(w.inputs, newPostingRun(r.postingTables))
		}
	}
	return w
}

// newPostingRun lets View.mergeRuns read posting tables.
func newPostingRun(tables []*table.Table) *run {
	return &run{Run: Run{LastSeqNo: math.MaxUint64}, tables: tables}
}

// addDocument takes each of the run's unexpired documents.
func (w *postingWriter) addDocument(key protocol.Key, value []byte, seqNo uint64) error {
	if w == nil {
		return nil
	} else if w.keptSeqNos != nil {
		w.keptSeqNos.Add(seqNo)
	}
	if w.encoder == nil {
		return nil
	}
	document, err := DecodeValue(key, value)
	if err != nil {
		return err
	} else if w.extracted == nil {
		w.extracted = extractedLists.Get().(*postings.List)
	}
	if w.encoder.EncodeDocument(&document, w.extracted.Add); uint64(w.extracted.GetSize()) >= sortedSizeFactor*w.store.options.MinRunSize {
		return w.spillExtracted()
	}
	return nil
}

func (w *postingWriter) writeExtracted(write func(key, value []byte) error) (err error) {
	if w.extracted == nil {
		return nil
	}
	w.extracted.Sort()
	for i := 0; i < w.extracted.GetCount() && err == nil; i++ {
		err = write(w.extracted.GetPosting(i))
	}
	w.extracted.Reset()
	extractedLists.Put(w.extracted)
	w.extracted = nil
	return cmp.Or(err, w.finishTable())
}

func (w *postingWriter) spillExtracted() error {
	err := w.writeExtracted(w.writePosting)
	w.spills, w.written = append(w.spills, newPostingRun(w.store.openTables(w.copyID, w.written))), nil
	return err
}

func (w *postingWriter) writePosting(key, value []byte) error {
	if w.current == nil {
		number, limits := w.store.lastTableNumber.Add(1), w.store.options.Limits
		w.written = append(w.written, table.Info{Number: number})
		file, err := w.store.createTableFile(w.store.getTablePath(w.copyID, number), resources.IOPostings)
		if err != nil {
			return err
		}
		limits.ChunkSize /= postingChunkDivisor
		w.current = table.NewWriter(file, table.Fast, limits)
	}
	err := w.current.AddFiltered(key, value, postings.PeekSeqNo(value), postings.GetFilterKey(key))
	if err == nil && w.takeStep != nil {
		err = w.takeStep(len(key) + len(value))
	}
	if err != nil || !w.current.IsFull() {
		return err
	}
	return w.finishTable()
}

func (w *postingWriter) finishTable() error {
	current := w.current
	if w.current = nil; current == nil {
		return nil
	}
	info, err := current.Finish()
	info.Number = w.written[len(w.written)-1].Number
	w.written[len(w.written)-1] = info
	return err
}

// addResult omits the postings of removed definitions.
func (w *postingWriter) addResult(key, value []byte) error {
	if !postings.IsPostingKey(key) || len(value) == 0 {
		return ClassifyReadError(postings.ErrMalformed)
	}
	summary := w.result.Summaries.Find(postings.GetID(key))
	if summary == nil {
		return nil
	}
	summary.AddPosting(key, value)
	return w.writePosting(key, value)
}

// finishTables follows the last document. The files of the result belong to the caller, also after an error.
func (w *postingWriter) finishTables() (_ Postings, err error) {
	if w == nil {
		return Postings{}, nil
	}
	defer w.discardFiles()
	if len(w.inputs)+len(w.spills) == 0 {
		err = w.writeExtracted(w.addResult)
	} else if err = w.spillExtracted(); err == nil {
		v := &View{store: w.store, copyID: w.copyID}
		readError := v.mergeRuns(slices.Concat(w.inputs, w.spills), Range{IsSequential: true}, func(key protocol.Key, value []byte, _ *LargeValue) bool {
			if w.keptSeqNos == nil || w.keptSeqNos.Contains(postings.PeekSeqNo(value)) {
				err = w.addResult(viewBytes(key), value)
			}
			return err == nil
		})
		err = cmp.Or(err, readError, w.finishTable())
	}
	w.result.Tables, w.written = w.written, nil
	return w.result, err
}

// getWrittenSize returns the size of its files so far.
func (w *postingWriter) getWrittenSize() (size int64) {
	if w == nil {
		return 0
	}
	if w.current != nil {
		size = w.current.GetSize()
	}
	return size + sumTableSizes(w.written) + int64(sumStoredSizes(w.spills))
}

func (w *postingWriter) discardFiles() {
	if w == nil {
		return
	}
	_ = w.finishTable()
	for _, spill := range w.spills {
		for _, t := range spill.tables {
			w.written = append(w.written, t.Info)
		}
	}
	w.store.deleteUnlistedTables(w.copyID, w.written)
	w.spills, w.written = nil, nil
}

// getMalformedCount returns the number of values that it has treated as missing because of their type.
func (w *postingWriter) getMalformedCount() uint64 {
	if w == nil || w.encoder == nil {
		return 0
	}
	return w.encoder.GetMalformedCount()
}
