package httpapi_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

const verifiedShardCount = 100

// blockedVerification is a backend whose checksums wait for releaseChecksums, and a request in progress.
type blockedVerification struct {
	*apitest.Backend
	released         context.Context
	releaseChecksums context.CancelFunc
	queryCount       atomic.Int64
	hasEnded         atomic.Bool
	connection       net.Conn
}

func (v *blockedVerification) GetChecksum(ctx context.Context, _ protocol.NodeID, _ protocol.CopyID, _ uint64) (service.Checksum, error) {
	v.queryCount.Add(1)
	select {
	case <-v.released.Done():
	case <-ctx.Done():
	}
	return service.Checksum{}, ctx.Err()
}

func (v *blockedVerification) sendRequest(t *testing.T, requestLine string) {
	_, err := io.WriteString(v.connection, requestLine+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")
	testutil.RequireNoError(t, err)
}

func startBlockedVerification(t *testing.T) *blockedVerification {
	v := &blockedVerification{Backend: apitest.NewBackend()}
	v.released, v.releaseChecksums = context.WithCancel(t.Context())
	client := apitest.StartServer(t, httpapi.Options{Backend: v, ObserveCall: func(call *rest.Call) {
		v.hasEnded.Store(call.Route.Name == "syncset.verify")
	}})
	client.RequireStatus(200, "PUT /scans", fmt.Sprintf(`{"settings":{"number_of_shards":%d}}`, verifiedShardCount))
	var err error
	v.connection, err = net.Dial("tcp", strings.TrimPrefix(client.URL, "http://"))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = v.connection.Close() })
	v.sendRequest(t, "POST /_syncset/verify")
	testutil.WaitUntil(t, "a checksum is requested", func() bool { return v.queryCount.Load() > 0 })
	return v
}

func TestVerifyEndsWhenClientDisconnects(t *testing.T) {
	v := startBlockedVerification(t)
	testutil.RequireNoError(t, v.connection.Close())
	testutil.WaitUntil(t, "the verification has ended", v.hasEnded.Load)
	if queryCount := v.queryCount.Load(); queryCount >= verifiedShardCount {
		t.Errorf("queryCount=%d, expected no queries for the remaining shards", queryCount)
	}
}

func TestConnectionIsReusableAfterVerify(t *testing.T) {
	for _, isPipelined := range []bool{false, true} {
		v := startBlockedVerification(t)
		reader := bufio.NewReader(v.connection)
		requireResponse := func(expected string) {
			response, err := http.ReadResponse(reader, nil)
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), expected) {
				t.Fatalf("isPipelined=%t: body=%s and err=%v, expected %s", isPipelined, body, err, expected)
			}
		}
		if isPipelined {
			v.sendRequest(t, "GET /scans/_count")
		}
		v.releaseChecksums()
		requireResponse(`"errors":[]`)
		if !isPipelined {
			v.sendRequest(t, "GET /scans/_count")
		}
		requireResponse(`"count":0`)
	}
}

func TestVerifyContinuesThroughAChangeThatKeepsAllMembers(t *testing.T) {
	v := startBlockedVerification(t)
	previous := v.GetState().GetShard(1)
	const addedNode = apitest.NodeCount + 1
	v.ApplyChange(clustertest.BuildRegistration(addedNode, addedNode, addedNode, 1))
	placement := &protocol.Placement{ShardId: 1, ConfigVersion: previous.ConfigVersion, AddedNodeIds: []uint64{addedNode}}
	v.ApplyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: placement}})
	if shard := v.GetState().GetShard(1); shard.ConfigVersion == previous.ConfigVersion {
		t.Fatalf("shard={%v}, expected a new config_version", shard)
	}
	time.Sleep(100 * time.Millisecond) // A cancellation would follow within this time.
	v.releaseChecksums()
	testutil.WaitUntil(t, "the verification has ended", v.hasEnded.Load)
	if queryCount, expected := v.queryCount.Load(), int64(verifiedShardCount*len(previous.InSync)); queryCount != expected {
		t.Errorf("queryCount=%d, expected %d", queryCount, expected)
	}
}
