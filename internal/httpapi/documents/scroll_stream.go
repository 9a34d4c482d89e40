package documents

import (
	"bytes"
	"maps"
	"net/http"

	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// pageStream completes a page of elasticdump that has ended at its limit in bytes, because that client counts every page as full.
// Each part is read like a page of its own, so it needs no more memory. The scroll id follows the last.
type pageStream struct {
	handlers *handlers
	call     *rest.Call
	search   search
	state    scroll
	// missingCount is the number of hits that the page lacks.
	missingCount int
}

// completePage takes a complete response without a scroll id as the first part. If the response cannot be streamed,
// all parts must fit in the memory of one request.
func (p *pageStream) completePage() (err error) {
	p.call.Output = bytes.TrimSuffix(p.call.Output, []byte(endOfHits))
	if p.call.CanStreamOutput() {
		p.call.StreamOutput(p.appendPart)
		return nil
	}
	for isLast := false; !isLast && err == nil; {
		isLast, err = p.appendPart()
	}
	if err == nil {
		return nil
	}
	p.call.Output = p.call.Output[:0]
	if failure := rest.ToError(err); failure.Status == http.StatusRequestEntityTooLarge {
		return rest.NewError(failure.Status, failure.Type,
			"a page of [size] %d exceeds the memory of one request; lower --limit, or use HTTP/1.1 without [pretty] and [filter_path]", p.search.size)
	}
	return err
}

// appendPart changes nothing if it fails.
func (p *pageStream) appendPart() (isLast bool, err error) {
	call, s, state := p.call, p.search, p.state
	state.IndexUUIDs = maps.Clone(state.IndexUUIDs)
	if s.isInKeyOrder() {
		state.SurplusCount = uint32(s.size - p.missingCount)
	} else {
		s.size = p.missingCount
	}
	hits, err := p.handlers.readScrollPage(call, &s, &state)
	if err != nil {
		return false, err
	}
	hitCount := min(s.size, len(hits))
	if err := reserveOutput(call, getSourceSize(hits[:hitCount]), hitCount); err != nil {
		return false, err
	}
	for i := range hitCount {
		call.Output = s.appendHit(append(call.Output, ','), call, hits, i)
	}
	p.state, p.missingCount = state, p.missingCount-hitCount
	if hitCount > 0 && p.missingCount > 0 {
		return false, nil
	}
	scrollID, err := p.handlers.encodeScrollID(&state)
	call.Output = append(jsonvalue.AppendString(call.Output, `]},"_scroll_id":`, scrollID), '}')
	return true, err
}
