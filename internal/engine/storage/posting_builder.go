package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"syncset/internal/background"
	"syncset/internal/channels"
	"syncset/internal/core/protocol"
	"syncset/internal/query/postings"
	"syncset/internal/timeutil"
)

// buildRateDivisor leaves a build about a quarter of a core, since it parses the documents that a merge only copies.
const buildRateDivisor = 2

// DefinitionSource returns the secondary indexes that a shard should have. It must not block.
type DefinitionSource func(protocol.ShardID) (definitions postings.Definitions, areKnown bool)

// postingBuilder gives runs the postings of new definitions, and removes those of former ones.
type postingBuilder struct {
	signal  chan struct{}
	limiter *rate.Limiter
	// malformedCount counts the values of new documents that were treated as missing because of their type.
	malformedCount atomic.Uint64
	// pendingDefinitions has the postings.Definitions of each copy's TableWriter, by copy id.
	pendingDefinitions sync.Map
}

func (s *Store) getDefinitions(shard protocol.ShardID) (postings.Definitions, bool) {
	if s.options.GetDefinitions == nil {
		return nil, false
	}
	return s.options.GetDefinitions(shard)
}

// startIndexing returns the definitions for a TableWriter.
func (s *Store) startIndexing(copyID protocol.CopyID, shard protocol.ShardID) postings.Definitions {
	definitions, _ := s.getDefinitions(shard)
	s.builder.pendingDefinitions.Store(copyID, definitions)
	return definitions
}

// SignalDefinitions must follow a change of the results of Options.GetDefinitions.
func (s *Store) SignalDefinitions() {
	channels.SendSignal(s.builder.signal)
}

// GetMalformedCount returns the number of values in flushed documents that secondary indexes treat as missing because of their type.
func (s *Store) GetMalformedCount() uint64 {
	return s.builder.malformedCount.Load()
}

// findSummary returns nil unless the run has valid postings for id.
func (r *run) findSummary(id postings.ID) *postings.Summary {
	if r.hasInvalidPostings.Load() {
		return nil
	}
	return r.Postings.Summaries.Find(id)
}

func (r *run) lacksPostings(definitions postings.Definitions) bool {
	return slices.ContainsFunc(definitions, func(definition *postings.Definition) bool { return r.findSummary(definition.ID) == nil })
}

// GetUnindexedSize returns the uncompressed bytes of the copy's documents, and of those that await a build. The latter is
// zero only if none does.
func (s *Store) GetUnindexedSize(copyID protocol.CopyID) (totalSize, unindexedSize uint64) {
	v := s.acquireCurrent(copyID)
	if v == nil {
		return 0, 0
	}
	defer s.releaseVersion(v)
	definitions, _ := s.getDefinitions(v.state.Shard)
	for i := 0; i < len(v.runs) && len(definitions) > 0; i++ {
		size := v.runs[i].LiveSize + 1
		if totalSize += size; v.runs[i].lacksPostings(definitions) {
			unindexedSize += size - min(uint64(v.runs[i].indexedSize.Load()), size-1)
		}
	}
	return totalSize, unindexedSize
}

func (s *Store) runPostingBuilder() {
	s.builder.limiter = rate.NewLimiter(rate.Limit(s.options.MergeRate/buildRateDivisor), mergeBurstSize)
	for waitForSignal(s.lifetime, s.builder.signal) {
		s.mutex.Lock()
		copyIDs := slices.Collect(maps.Keys(s.copies))
		s.mutex.Unlock()
		isWaiting := false
		for _, copyID := range copyIDs {
			isWaiting = !s.buildCopy(copyID) || isWaiting
		}
		if isWaiting && timeutil.SleepFor(s.lifetime, s.options.RetryInterval) {
			s.SignalDefinitions()
		}
	}
}

// listOutdatedRuns returns the runs whose postings are not those of the shard's definitions.
func (s *Store) listOutdatedRuns(v *version) (outdated []*run) {
	if definitions, areKnown := s.getDefinitions(v.state.Shard); areKnown && !v.state.IsDamaged {
		for _, r := range v.runs {
			if len(r.Postings.Summaries) != len(definitions) || r.lacksPostings(definitions) {
				outdated = append(outdated, r)
			}
		}
	}
	return outdated
}

// selectOutdatedRun returns an acquired version with only the next run to build, so that a long build delays the deletion
// of no other. Without one, it reports whether the copy has no outdated run.
func (s *Store) selectOutdatedRun(copyID protocol.CopyID) (selected *version, isComplete bool) {
	v := s.acquireCurrent(copyID)
	if v == nil {
		return nil, true
	}
	defer s.releaseVersion(v)
	outdated := s.listOutdatedRuns(v)
	if i := slices.IndexFunc(outdated, func(r *run) bool { return s.isReplaceable(copyID, r, false) }); i >= 0 {
		return v.deriveVersion(v.state, outdated[i:i+1]).acquireVersion(), false
	}
	return nil, len(outdated) == 0
}

// isReplaceable reports whether r is a current run that nothing else uses. With reserves, it then keeps merges away from it.
func (s *Store) isReplaceable(copyID protocol.CopyID, r *run, reserves bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.copies[copyID]
	isReplaceable := c != nil && !c.current.state.IsDamaged && !r.isMerging && r.holdCount == 0 && slices.Contains(c.current.runs, r)
	r.isMerging = r.isMerging || isReplaceable && reserves
	return isReplaceable
}

// buildCopy reports whether the copy needs no further attempt.
func (s *Store) buildCopy(copyID protocol.CopyID) (isComplete bool) {
	for s.lifetime.Err() == nil && s.fileSystem.getFailure() == nil {
		v, isComplete := s.selectOutdatedRun(copyID)
		if v == nil {
			return isComplete
		}
		err := s.buildRun(copyID, v)
		v.runs[0].indexedSize.Store(0)
		if s.releaseVersion(v); err != nil {
			if !errors.Is(err, errMergeObsolete) && !errors.Is(err, ErrLacksSpace) && s.lifetime.Err() == nil {
				s.options.Logger.Warn("build of a secondary index failed and will be retried", "copy", copyID, "error", err)
				s.options.OnReadError(copyID, err)
			}
			return false
		}
	}
	return true
}

// buildRun gives the only run of v new posting tables. It gives way to a merge of that run, which writes them anyway.
func (s *Store) buildRun(copyID protocol.CopyID, v *version) (err error) {
	r, job := v.runs[0], background.StartJob(s.lifetime, background.PriorityNormal, s.builder.limiter)
	defer job.Finish()
	definitions, areKnown := s.getDefinitions(v.state.Shard)
	w := s.newPostingWriter(copyID, definitions, areKnown, v.runs)
	allocation, err := s.allocateBuild(copyID, r, w)
	defer func() { s.releaseBuild(copyID, r, allocation, err) }()
	if err != nil {
		return err
	}
	defer w.discardFiles()
	stepSize := s.options.MergeStepSize
	takeStep := func(size int) error {
		if stepSize += size; stepSize < s.options.MergeStepSize {
			return job.AddRecord(size)
		} else if stepSize = 0; !s.isReplaceable(copyID, r, false) {
			return errMergeObsolete
		} else if err := recordWrittenSize(allocation, w.getWrittenSize()); err != nil {
			return err
		}
		return job.AddRecord(size)
	}
	if w != nil {
		w.takeStep, w.keptSeqNos = takeStep, nil
	}
	if w != nil && w.encoder != nil {
		err = (&View{store: s, copyID: copyID, version: v}).visitUnexpired(r, func(key protocol.Key, value []byte, seqNo uint64) error {
			r.indexedSize.Add(int64(len(key) + len(value)))
			return cmp.Or(w.addDocument(key, value, seqNo), takeStep(len(key)+len(value)))
		})
	}
	var built Postings
	if err == nil {
		built, err = w.finishTables()
	}
	if job.Finish(); err == nil {
		err = s.commitPostings(copyID, r, built)
	}
	if err != nil {
		s.deleteUnlistedTables(copyID, built.Tables)
	}
	return err
}

// visitUnexpired passes the whole value of each live document of r that has not expired in the view.
func (v *View) visitUnexpired(r *run, visit func(key protocol.Key, value []byte, seqNo uint64) error) (err error) {
	readError := v.mergeRuns([]*run{r}, Range{IsSequential: true}, func(key protocol.Key, value []byte, large *LargeValue) bool {
		seqNo, isLive := PeekValue(value)
		if !isLive || seqNo <= v.version.state.ExpiryHorizon {
			return true
		} else if large != nil {
			err = ClassifyReadError(large.Use(false, func(whole []byte) { value = whole }))
		}
		if err == nil {
			err = visit(key, value, seqNo)
		}
		return err == nil
	})
	return cmp.Or(err, readError)
}

// commitPostings replaces r by a run with the same document tables.
func (s *Store) commitPostings(copyID protocol.CopyID, r *run, built Postings) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if !s.isReplaceable(copyID, r, true) {
		return errMergeObsolete
	}
	defer s.signalChange()
	c, successor := s.copies[copyID], &run{Run: r.Run, tables: r.tables, postingTables: s.openTables(copyID, built.Tables)}
	successor.Postings = built
	next := c.current.deriveVersion(c.current.state, slices.Clone(c.current.runs))
	next.runs[slices.Index(next.runs, r)] = successor
	if err := s.writeManifests(map[protocol.CopyID]*version{copyID: next}); err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		r.isMerging = false
		return err
	}
	successor.versionCount.Add(1)
	r.successor = successor
	s.replaceVersion(c, next)
	return nil
}
