package backup

import (
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/auth"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

// go test ./tests/backup -run TestRestoreAtSize -v -timeout 1h -user-count 100000 -index-count 10000 -shard-count 20000 -node-count 6
var (
	userCountFlag  = flag.Int("user-count", 20_000, "users in TestRestoreAtSize, including the administrator")
	indexCountFlag = flag.Int("index-count", 20, "indices in TestRestoreAtSize")
	shardCountFlag = flag.Int("shard-count", 40, "shards of all indices in TestRestoreAtSize")
	nodeCountFlag  = flag.Int("node-count", 3, "nodes of each cluster in TestRestoreAtSize")
	repositoryFlag = flag.String("repository", "", "directory that keeps the snapshot of TestRestoreAtSize, for further runs with the same sizes")
)

const (
	documentsPerShard = 2
	scannerPassword   = "ssk_ABCDEFGHIJKLMNOPQRSTUVWXYZ"
)

// sendAll sends requests, each a method, a path and a body, concurrently. Each must succeed.
func (s session) sendAll(requests [][3]string) {
	s.t.Helper()
	senders, ctx := errgroup.WithContext(s.t.Context())
	senders.SetLimit(64)
	for _, request := range requests {
		senders.Go(func() error {
			response, err := s.Send(ctx, request[0], request[1], []byte(request[2]))
			if err == nil && (response.StatusCode != http.StatusOK || strings.Contains(string(response.Body), `"errors":true`)) {
				return fmt.Errorf("%s %s: status %d: %.500s", request[0], request[1], response.StatusCode, response.Body)
			}
			return err
		})
	}
	testutil.RequireNoError(s.t, senders.Wait())
}

func (s session) createScanners(scannerCount int) {
	for first := 0; first < scannerCount; first += auth.MaxBatchSize {
		var members []string
		for i := first; i < min(first+auth.MaxBatchSize, scannerCount); i++ {
			members = append(members, fmt.Sprintf(`"scanner-of-a-depot-%06d": {"password": %q, "grants": ["write:scans*", "read:depot-%[1]d-*"]}`, i, scannerPassword))
		}
		s.requireStatus(200, "PUT /_syncset/users", "{"+strings.Join(members, ",")+"}")
	}
}

const waitForGreen = "GET /_cluster/health?wait_for_status=green&timeout=10m"

func measureStep(t *testing.T, name string, run func()) {
	startTime := time.Now()
	run()
	t.Logf("%s: %v", name, time.Since(startTime).Round(time.Millisecond))
}

// takeSnapshotAtSize fills a cluster, and takes the snapshot "all". The index "scans" has all shards except one for each other index.
func takeSnapshotAtSize(t *testing.T, options devcluster.Options) {
	source := startSecureCluster(t, options)
	s := newSession(t, source, source.GetNodes()[0])
	largeShardCount := *shardCountFlag - *indexCountFlag + 1
	creations := [][3]string{{"PUT", "/scans?timeout=10m", fmt.Sprintf(`{"settings": {"number_of_shards": %d, "retention": "90d"}}`, largeShardCount)}}
	var writes [][3]string
	var bulk strings.Builder
	documentCount := documentsPerShard * *shardCountFlag
	for i := range documentCount {
		index := "scans"
		if number := i / documentsPerShard; number >= largeShardCount {
			if index = fmt.Sprintf("depot-%d", number); i%documentsPerShard == 0 {
				creations = append(creations, [3]string{"PUT", "/" + index + "?wait_for_active_shards=0&timeout=10m", `{"settings": {"number_of_shards": 1}}`})
			}
		}
		fmt.Fprintf(&bulk, "{\"index\":{\"_index\":%q,\"_id\":\"scan-%d\"}}\n{\"number\":%[2]d}\n", index, i)
		if i%1000 == 999 || i == documentCount-1 {
			writes = append(writes, [3]string{"POST", "/_bulk?timeout=10m", bulk.String()})
			bulk.Reset()
		}
	}
	measureStep(t, "create the indices", func() { s.sendAll(creations); s.requireStatus(200, waitForGreen, "") })
	measureStep(t, "write the documents", func() { s.sendAll(writes) })
	measureStep(t, "create the users", func() { s.createScanners(*userCountFlag - 1) })
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	measureStep(t, "take the snapshot", func() { s.requireStatus(200, "PUT /_snapshot/backups/all?wait_for_completion=true", "", `"SUCCESS"`) })
	source.RequireNoError(source.Kill())
}

// TestRestoreAtSize restores a snapshot with the global state into a new cluster, and logs the time of each step. Its
// flags raise the sizes.
func TestRestoreAtSize(t *testing.T) {
	t.Parallel()
	root := cmp.Or(*repositoryFlag, t.TempDir())
	options := devcluster.Options{NodeCount: *nodeCountFlag, ControllerCount: 1, NodeFlags: []string{"--repository-path", root, "--memory-budget=1GiB"}}
	options.Client.Timeout = time.Hour
	if len(listFiles(t, root, "snapshots/*.result")) == 0 {
		takeSnapshotAtSize(t, options)
	}
	target := startSecureCluster(t, options)
	s := newSession(t, target, target.GetNodes()[0])
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": ".", "readonly": true}}`)
	measureStep(t, "restore", func() {
		s.requireStatus(200, "POST /_snapshot/backups/all/_restore?wait_for_completion=true", `{"include_global_state": true}`,
			fmt.Sprintf(`"successful":%d`, *shardCountFlag), fmt.Sprintf(`"existing":1,"restored":%d,"skipped":0`, *userCountFlag-1))
	})
	measureStep(t, "wait for green", func() { s.requireStatus(200, waitForGreen, "") })
	s.requireStatus(200, "GET /_count?timeout=10m", "", fmt.Sprintf(`"count":%d,`, documentsPerShard**shardCountFlag), `"failed":0`)
	if indices := s.requireStatus(200, "GET /_cat/indices?format=json&h=index", "").Array(); len(indices) != *indexCountFlag {
		t.Errorf("the cluster has %d indices, expected %d", len(indices), *indexCountFlag)
	}
	clientOptions := target.GetClientOptions()
	clientOptions.Username, clientOptions.Password = fmt.Sprintf("scanner-of-a-depot-%06d", *userCountFlag-2), scannerPassword
	scanner, err := client.New(clientOptions)
	testutil.RequireNoError(t, err)
	session{t, scanner}.requireStatus(200, "PUT /scans/_doc/scan-0?timeout=60s", "{}", `"_version":2`)
}
