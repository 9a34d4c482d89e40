package storage

import (
	"errors"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/query/postings"
)

// refusedBuild describes the builds of a run's postings that have lacked disk space. The size of new postings has no estimate.
type refusedBuild struct {
	ids []postings.ID
	// minSize exceeds what those attempts wrote, so that the next one waits for more space.
	minSize  int64
	isLogged bool
}

// allocateBuild admits w, which writes the next postings of r. It returns nil if w is nil.
func (s *Store) allocateBuild(copyID protocol.CopyID, r *run, w *postingWriter) (*diskspace.Allocation, error) {
	if w == nil {
		return nil, nil
	}
	var ids []postings.ID
	for _, summary := range w.result.Summaries {
		ids = append(ids, summary.ID)
	}
	if !slices.Equal(ids, r.refusedBuild.ids) {
		r.refusedBuild = refusedBuild{ids: ids}
	}
	request := diskspace.Request{Priority: diskspace.PriorityBuild, Copy: copyID, Size: r.refusedBuild.minSize}
	if w.encoder == nil { // It only removes postings, which frees space.
		request.Priority = diskspace.PriorityMerge
	}
	allocation, err := s.options.Space.Allocate(s.options.Space.MeasureUsage(), request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrLacksSpace, err)
	}
	return allocation, nil
}

// releaseBuild takes the results of allocateBuild, or the error of the build that followed.
func (s *Store) releaseBuild(copyID protocol.CopyID, r *run, allocation *diskspace.Allocation, err error) {
	allocation.Release()
	if !errors.Is(err, ErrLacksSpace) {
		return
	}
	refused := &r.refusedBuild
	if allocation != nil {
		refused.minSize = max(refused.minSize, allocation.GetWrittenSize()+allocation.GetWrittenSize()/4)
	}
	if !refused.isLogged {
		refused.isLogged = true
		s.options.Logger.Warn("build of a secondary index waits for disk space", "copy", copyID, "error", err)
	}
}
