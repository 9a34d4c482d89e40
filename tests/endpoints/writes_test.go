package endpoints

import (
	"fmt"
	"strings"
)

const (
	routingMissing  = "400 routing_missing_exception"
	versionConflict = "409 version_conflict_engine_exception"
	documentMissing = "404 document_missing_exception"
)

var writeOutcomes = []string{"200", "201", "404", versionConflict, documentMissing, routingMissing, outcomeUnknown}

// getDocumentID gives a parcel's second document the parcel's name, so that it has the same key with and without routing.
func getDocumentID(parcel, position int) string {
	return [...]string{"scan-" + parcels[parcel], parcels[parcel]}[position]
}

// write is one single request or _bulk item.
type write struct {
	operation    string
	position     int
	token        int64
	lacksRouting bool
}

func (w *worker) drawWrite(position int) write {
	operation := drawElement(w.random, "index", "index", "create", "update", "delete")
	return write{operation, position, w.newToken(), position == 1 && w.random.IntN(3) == 0}
}

// allowStaleRefusal covers the check of required routing, which no shard verifies.
func allowStaleRefusal(r response) response {
	if r.outcome == routingMissing {
		return r.allowStaleState()
	}
	return r
}

func (x write) formatBody() string {
	source := fmt.Sprintf(`{"token": %d}`, x.token)
	return map[string]string{"index": source, "create": source, "update": `{"doc": ` + source + `}`}[x.operation]
}

// applyWrite returns the expected outcome.
func (x write) applyWrite(state *indexState) string {
	stored := &state.documents[x.position]
	exists := *stored != 0
	switch {
	case x.lacksRouting && state.definition.isRoutingRequired:
		return routingMissing
	case x.operation == "create" && exists:
		return versionConflict
	case x.operation == "update" && !exists:
		return documentMissing
	case x.operation == "delete":
		*stored = 0
		return map[bool]string{true: "200", false: "404"}[exists]
	}
	*stored = x.token
	return map[bool]string{true: "200", false: "201"}[exists]
}

// checkOutcome accepts no refusal, because the other write of the group has a result.
func (x write) checkOutcome(state *indexState, r response) bool {
	expected := x.applyWrite(state)
	return r.outcome == expected || r.outcome == outcomeUnknown
}

func (s *indexScenario) writeDocument(w *worker) {
	parcel, x := w.random.IntN(len(parcels)), w.drawWrite(w.random.IntN(2))
	prefix := map[string]string{"index": "PUT /INDEX/_doc", "create": "PUT /INDEX/_create", "update": "POST /INDEX/_update", "delete": "DELETE /INDEX/_doc"}[x.operation]
	requestLine := s.formatRequest("%s/%s", prefix, getDocumentID(parcel, x.position))
	if !x.lacksRouting {
		requestLine += "?routing=" + parcels[parcel]
	}
	if r := w.send(requestLine, x.formatBody()); s.isAnswered(r, writeOutcomes...) {
		s.histories[parcel].recordClaim(allowStaleRefusal(r), func(state *indexState) bool { return state.isServing() && x.checkOutcome(state, r) })
	}
}

// writeGroup requires both writes to take effect at one moment.
func (s *indexScenario) writeGroup(w *worker) {
	parcel, writes, isAtomic := w.random.IntN(len(parcels)), [2]write{w.drawWrite(0), w.drawWrite(1)}, w.random.IntN(2) == 0
	var body strings.Builder
	for _, x := range writes {
		routing := map[bool]string{false: `, "routing": "` + parcels[parcel] + `"`}[x.lacksRouting]
		fmt.Fprintf(&body, "{%q: {\"_id\": %q%s}}\n%s\n", x.operation, getDocumentID(parcel, x.position), routing, x.formatBody())
	}
	if isAtomic && w.random.IntN(8) == 0 {
		// No read may ever return these tokens.
		fmt.Fprintf(&body, "{\"create\": {\"routing\": %q}}\n{\n", parcels[parcel])
		w.send(s.formatRequest("POST /INDEX/_bulk?atomic=true"), body.String()).expectOutcome("400 mapper_parsing_exception")
		return
	}
	r := w.send(s.formatRequest("POST /INDEX/_bulk?atomic=%v", isAtomic), body.String())
	first, second := r.selectItem(0), r.selectItem(1)
	isFirstAnswered, isSecondAnswered := s.isAnswered(first, writeOutcomes...), s.isAnswered(second, writeOutcomes...)
	if !isFirstAnswered && (!isSecondAnswered || second.outcome == routingMissing) {
		return
	}
	s.histories[parcel].recordClaim(allowStaleRefusal(first), func(state *indexState) bool {
		if isRefused := isAtomic && writes[1].lacksRouting && state.definition.isRoutingRequired; isRefused || r.outcome == routingMissing {
			return state.isServing() && isRefused && r.outcome == routingMissing
		}
		return state.isServing() && writes[0].checkOutcome(state, first) && writes[1].checkOutcome(state, second)
	})
}

// writeGeneratedID uses a routing value that is outside the histories.
func (s *indexScenario) writeGeneratedID(w *worker) {
	if r := w.send(s.formatRequest("POST /INDEX/_doc?routing=other"), "{}"); s.isAnswered(r, "201", outcomeUnknown) {
		s.recordClaim(r, (*indexState).isServing)
	}
}
