package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const (
	expiringIndexName = "expiring"
	chaosRetention    = 10 * time.Second
	expiryReadSize    = 20
)

// expiringDocument was acknowledged. Its one write was sent at sendTime.
type expiringDocument struct {
	id       int
	sendTime time.Time
	// isExpired is set by the first read that does not find it.
	isExpired bool
}

// retentionLoad checks that no document expires before the retention has passed, and that none returns.
type retentionLoad struct {
	*loadClients
	mutex        sync.Mutex
	documents    []*expiringDocument
	lastID       int
	expiredCount int
}

func startRetentionLoad(ctx context.Context, r *runner) (finishLoad, error) {
	clients, err := newLoadClients(ctx, r, expiringIndexName, fmt.Sprintf(`,"index.retention":"%s"`, chaosRetention))
	if err != nil {
		return nil, err
	}
	l := &retentionLoad{loadClients: clients}
	l.repeatStep(l.writeDocument)
	l.repeatStep(func(ctx context.Context) error { return l.readDocuments(ctx, l.drawDocuments()) })
	return func(ctx context.Context, isConverged bool) error {
		err := l.stopClients()
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		for start := 0; err == nil && isConverged && start < len(l.documents); start += 1000 {
			err = l.readDocuments(ctx, l.documents[start:min(start+1000, len(l.documents))])
		}
		r.result.ExpiredDocumentCount = l.expiredCount
		return err
	}, nil
}

// writeDocument never repeats a write, which would start the document's age again.
func (l *retentionLoad) writeDocument(ctx context.Context) error {
	l.lastID++
	written := &expiringDocument{id: l.lastID, sendTime: time.Now()}
	_, err := l.sendOnce(ctx, fmt.Sprintf("/%s/_create/%d", expiringIndexName, written.id), buildSource(uint64(written.id)))
	if err == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.documents = append(l.documents, written)
	}
	return err
}

// drawDocuments takes half of its documents from those near their expiry.
func (l *retentionLoad) drawDocuments() (drawn []*expiringDocument) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := range min(expiryReadSize, len(l.documents)) {
		candidateCount := len(l.documents)
		if i%2 == 0 {
			candidateCount = min(candidateCount, 1+int(2*chaosRetention/l.interval))
		}
		drawn = append(drawn, l.documents[len(l.documents)-1-rand.IntN(candidateCount)])
	}
	return drawn
}

// readDocuments must not run concurrently with itself, so that its reads are ordered.
func (l *retentionLoad) readDocuments(ctx context.Context, documents []*expiringDocument) error {
	if len(documents) == 0 {
		return nil
	}
	ids := make([]string, len(documents))
	for i, document := range documents {
		ids[i] = fmt.Sprintf(`"%d"`, document.id)
	}
	response, err := l.sendUntilAnswered(ctx, "/"+expiringIndexName+"/_mget?_source=false", `{"ids":[`+strings.Join(ids, ",")+`]}`)
	if err != nil {
		return err
	}
	for i, isFound := range response.Get("docs.#.found").Array() {
		switch document := documents[i]; {
		case isFound.Bool() && document.isExpired:
			return fmt.Errorf("document %s/%d returned after it had expired", expiringIndexName, document.id)
		case !isFound.Bool() && time.Since(document.sendTime) < chaosRetention:
			return fmt.Errorf("document %s/%d is missing after %s, expected at least %s", expiringIndexName, document.id, time.Since(document.sendTime), chaosRetention)
		case !isFound.Bool() && !document.isExpired:
			document.isExpired = true
			l.expiredCount++
		}
	}
	return nil
}
