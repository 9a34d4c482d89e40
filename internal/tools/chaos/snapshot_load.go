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
	// One in keptSnapshotPeriod snapshots is kept, and each other is deleted after its successor has started.
	keptSnapshotPeriod = 3
	// About checkedSnapshotCount of the kept ones are restored.
	checkedSnapshotCount = 4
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
	if previous := number - 1; previous%keptSnapshotPeriod > 0 {
		_, _ = l.sendRequired(ctx, http.MethodDelete, fmt.Sprintf("%s/s%d", repositoryPath, previous), "")
	}
	timeutil.SleepFor(ctx, snapshotInterval)
	return nil
}

func (l *snapshotLoad) checkSnapshots(ctx context.Context) (restoredCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	step := keptSnapshotPeriod * max(1, len(l.minCounts)/keptSnapshotPeriod/checkedSnapshotCount)
	for number := 0; number < len(l.minCounts); number += step {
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
