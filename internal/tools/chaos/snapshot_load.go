package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/timeutil"
)

const (
	backedUpIndexName = "backed-up"
	repositoryPath    = "/_snapshot/chaos"
	snapshotInterval  = time.Second
	// keptSnapshotCount bounds the snapshots in the repository, apart from those whose deletion has failed.
	keptSnapshotCount = 3
)

// snapshotLoad takes and deletes snapshots during the faults. Afterwards it restores those listed as complete, and
// checks that each has the writes that were acknowledged before it began.
type snapshotLoad struct {
	*loadClients
	mutex           sync.Mutex
	acknowledgedIDs []string
	// minCounts holds, for each snapshot, the length of acknowledgedIDs before its request.
	minCounts []int
}

func startSnapshotLoad(ctx context.Context, r *runner) (finishLoad, error) {
	clients, err := newLoadClients(ctx, r, backedUpIndexName, "")
	if err != nil {
		return nil, err
	}
	l, lastID := &snapshotLoad{loadClients: clients}, 0
	if _, err := l.sendRequired(ctx, http.MethodPut, repositoryPath+"?verify=false", `{"type":"fs","settings":{"location":"."}}`); err != nil {
		return nil, err
	}
	l.repeatStep(func(ctx context.Context) error {
		lastID++
		_, err := l.sendOnce(ctx, fmt.Sprintf("/%s/_create/%d", backedUpIndexName, lastID), buildSource(uint64(lastID)))
		if err == nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.acknowledgedIDs = append(l.acknowledgedIDs, fmt.Sprintf(`"%d"`, lastID))
		}
		return err
	})
	l.repeatStep(l.replaceSnapshot)
	return func(ctx context.Context, isConverged bool) (err error) {
		if err = l.stopClients(); err == nil && isConverged {
			r.result.RestoredSnapshotCount, err = l.checkSnapshots(ctx)
		}
		return err
	}, nil
}

func (l *snapshotLoad) sendRequired(ctx context.Context, method, path, body string) (gjson.Result, error) {
	response, err := l.client.Send(ctx, method, path, []byte(body))
	if err != nil {
		return gjson.Result{}, err
	}
	return gjson.ParseBytes(response.Body), response.CheckStatus()
}

// replaceSnapshot ignores errors, which faults can cause.
func (l *snapshotLoad) replaceSnapshot(ctx context.Context) error {
	l.mutex.Lock()
	number := len(l.minCounts)
	l.minCounts = append(l.minCounts, len(l.acknowledgedIDs))
	l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, loadRequestTimeout+snapshotInterval)
	defer cancel()
	_, _ = l.sendRequired(ctx, http.MethodPut, fmt.Sprintf("%s/s%d", repositoryPath, number), `{"indices":"`+backedUpIndexName+`"}`)
	_, _ = l.sendRequired(ctx, http.MethodDelete, fmt.Sprintf("%s/s%d", repositoryPath, number-keptSnapshotCount), "")
	timeutil.SleepFor(ctx, snapshotInterval)
	return nil
}

// checkSnapshots omits the snapshots whose deletion was requested, since that may still take effect.
func (l *snapshotLoad) checkSnapshots(ctx context.Context) (restoredCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for number := max(0, len(l.minCounts)-keptSnapshotCount); number < len(l.minCounts); number++ {
		path, index := fmt.Sprintf("%s/s%d", repositoryPath, number), fmt.Sprint("restored-", number)
		listed, err := l.sendRequired(ctx, http.MethodGet, path+"?ignore_unavailable=true", "")
		if err == nil && listed.Get("snapshots.0.state").Str != "SUCCESS" {
			continue
		} else if err == nil {
			_, err = l.sendRequired(ctx, http.MethodPost, path+"/_restore?wait_for_completion=true", `{"rename_pattern":".+","rename_replacement":"`+index+`"}`)
		}
		if err != nil {
			return restoredCount, err
		}
		for ids := range slices.Chunk(l.acknowledgedIDs[:l.minCounts[number]], 1000) {
			result, err := l.sendRequired(ctx, http.MethodPost, "/"+index+"/_mget?_source=false&timeout=30s", `{"ids":[`+strings.Join(ids, ",")+`]}`)
			if foundCount := len(result.Get("docs.#(found==true)#").Array()); err != nil || foundCount != len(ids) {
				return restoredCount, errors.Join(err, fmt.Errorf("snapshot s%d has %d of %d acknowledged documents", number, foundCount, len(ids)))
			}
		}
		if _, err := l.sendRequired(ctx, http.MethodDelete, "/"+index, ""); err != nil {
			return restoredCount, err
		}
		restoredCount++
	}
	return restoredCount, nil
}
