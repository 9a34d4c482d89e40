package documents

import (
	"bytes"
	"maps"

	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// maxStreamedPageSize ends a streamed page well below 512 MiB, the longest string that elasticdump can parse.
const maxStreamedPageSize = 256 << 20

// pageStream completes a page of elasticdump that has ended at its limit in bytes, because that client counts every page as full.
// Each part is read like a page of its own, so it needs no more memory. The scroll id follows the last.
type pageStream struct {
	handlers *handlers
	call     *rest.Call
	search   search
	state    scroll
	// missingCount is the number of hits that the page lacks, and outputSize the bytes of its parts so far.
	missingCount, outputSize int
}

// startStream takes a complete response without a scroll id as the first part.
func (p *pageStream) startStream() {
	p.call.Output = bytes.TrimSuffix(p.call.Output, []byte(endOfHits))
	p.outputSize = len(p.call.Output)
	p.call.StreamOutput(p.appendPart)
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
		call.Output = s.appendHit(append(call.Output, ','), call, hits[i], hasTie(hits, i))
	}
	p.state, p.missingCount, p.outputSize = state, p.missingCount-hitCount, p.outputSize+len(call.Output)
	if hitCount > 0 && p.missingCount > 0 && p.outputSize < maxStreamedPageSize {
		return false, nil
	}
	scrollID, err := p.handlers.encodeScrollID(&state)
	call.Output = append(jsonvalue.AppendString(call.Output, `]},"_scroll_id":`, scrollID), '}')
	return true, err
}
