package bench

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/testutil"
)

type storedDocument struct {
	source  string
	version uint64
}

// memoryStore is a linearizable Driver with three endpoints. intercept replaces the execution of
// each request, to inject faults and bugs.
type memoryStore struct {
	intercept func(endpointIndex int, request *Request) error
	isDown    [3]atomic.Bool

	mutex     sync.Mutex
	byRouting map[string]map[string]storedDocument
}

var errConnectionReset = errors.New("connection reset")

func (s *memoryStore) GetEndpoints() []string { return []string{"a", "b", "c"} }

func (s *memoryStore) IsLinearizable() bool { return true }

func (s *memoryStore) Probe(endpointIndex int, _ time.Time) error {
	if s.isDown[endpointIndex].Load() {
		return errConnectionReset
	}
	return nil
}

func (s *memoryStore) Connect(endpointIndex int, deadline time.Time) (Session, error) {
	if err := s.Probe(endpointIndex, deadline); err != nil {
		return nil, err
	}
	return &memorySession{s, endpointIndex}, nil
}

type memorySession struct {
	store         *memoryStore
	endpointIndex int
}

func (s *memorySession) Close() {}

func (s *memorySession) Execute(request *Request, deadline time.Time) error {
	if s.store.intercept != nil {
		return s.store.intercept(s.endpointIndex, request)
	}
	s.store.applyRequest(request)
	return s.store.Probe(s.endpointIndex, deadline) // A node can fail after it applied the request.
}

func (s *memoryStore) applyRequest(request *Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range request.Items {
		item := &request.Items[index]
		documents := s.byRouting[string(item.Routing)]
		if documents == nil {
			documents = make(map[string]storedDocument)
			s.byRouting[string(item.Routing)] = documents
		}
		current, exists := documents[string(item.ID)]
		item.Outcome = OutcomeOK
		switch action := request.GetItemAction(item); {
		case action == ActionHistory:
			for id, document := range documents {
				request.Hits = append(request.Hits, Hit{request.CopyText(id), request.CopyText(document.source)})
			}
			request.Hits = request.Hits[:min(len(request.Hits), request.HitLimit)]
		case !exists && (action == ActionGet || action == ActionDelete):
			item.Outcome = OutcomeNotFound
		case action == ActionGet:
			item.ResultVersion, item.ResultSource = current.version, request.CopyText(current.source)
		case action == ActionDelete:
			delete(documents, string(item.ID))
		case action == ActionCreate && exists, action == ActionPutVersion && current.version >= item.Version:
			item.Outcome = OutcomeConflict
		default:
			item.ResultVersion = max(item.Version, current.version+1)
			documents[string(item.ID)] = storedDocument{string(item.Source), item.ResultVersion}
		}
	}
}

// deleteDocuments removes up to limit documents whose id has the prefix.
func (s *memoryStore) deleteDocuments(idPrefix string, limit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, documents := range s.byRouting {
		for id := range documents {
			if limit > 0 && strings.HasPrefix(id, idPrefix) {
				delete(documents, id)
				limit--
			}
		}
	}
}

func createTestWorkload() Workload {
	workload := Workload{Mix: Mix{}, ParcelCount: 50, HistoryLength: 5, Skew: 0.99, DocumentSize: 300, BulkSize: 5, MultiGetSize: 5}
	for _, operation := range allOperations {
		workload.Mix[operation] = 1
	}
	delete(workload.Mix, OperationGroup)
	delete(workload.Mix, OperationDepotBatch)
	return workload
}

func createTestGenerator(t testing.TB, workload Workload, seed uint64) (*Generator, *memoryStore) {
	t.Helper()
	store := &memoryStore{byRouting: make(map[string]map[string]storedDocument)}
	generator, err := NewGenerator(t.Context(), store, workload, seed)
	requireNoError(t, err)
	return generator, store
}

var requireNoError = testutil.RequireNoError

func executeRequests(t testing.TB, generator *Generator, requestCount int64, mix Mix) *Result {
	t.Helper()
	result, err := generator.Execute(t.Context(), Load{Mix: mix, ConnectionCount: 12, Duration: time.Hour, RequestLimit: requestCount})
	requireNoError(t, err)
	return result
}
