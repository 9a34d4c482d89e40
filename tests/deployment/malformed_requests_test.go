package deployment

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// listBoundaryValues returns values that are invalid for most fields of the kind of field.
func listBoundaryValues(field protoreflect.FieldDescriptor) []any {
	return map[protoreflect.Kind][]any{
		protoreflect.BoolKind:   {true},
		protoreflect.Uint32Kind: {uint32(3), uint32(math.MaxUint32)},
		protoreflect.Uint64Kind: {uint64(math.MaxUint64)},
		protoreflect.Int64Kind:  {int64(1), int64(math.MinInt64), int64(math.MaxInt64)},
		protoreflect.StringKind: {"../A"},
		protoreflect.BytesKind:  {[]byte("{")},
	}[field.Kind()]
}

// visitMutations calls visit after each change of one field in message, at any depth, and then undoes that change.
func visitMutations(message protoreflect.Message, visit func()) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		isSet, original := message.Has(field), message.Get(field)
		if !isSet && field.ContainingOneof() != nil {
			continue
		}
		var values []protoreflect.Value
		switch {
		case field.IsMap():
		case field.IsList():
			for j := 0; field.Message() != nil && j < original.List().Len(); j++ {
				visitMutations(original.List().Get(j).Message(), visit)
			}
		case field.Message() != nil:
			if values = append(values, message.NewField(field)); isSet {
				visitMutations(original.Message(), visit)
			}
		default:
			for _, value := range listBoundaryValues(field) {
				values = append(values, protoreflect.ValueOf(value))
			}
		}
		for _, value := range values {
			message.Set(field, value)
			visit()
		}
		if message.Clear(field); isSet && !field.IsList() && !field.IsMap() {
			visit()
			message.Set(field, original)
		}
	}
}

// requireService requires that every node serves the index private, and that no handler has panicked.
func requireService(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	for _, node := range c.GetNodes() {
		c.RequireNoError(c.RequireClient(node).SendJSON(t.Context(), http.MethodPut, "/private/_doc/1?timeout=60s", struct{}{}, nil))
		log, err := os.ReadFile(node.LogPath)
		if c.RequireNoError(err); bytes.Contains(log, []byte("panic")) {
			t.Errorf("the log of %s has a panic", node.Name)
		}
	}
}

func TestMalformedAdminRequestsEndNoProcess(t *testing.T) {
	repositoryPath := t.TempDir()
	c, dataDirectory := startClusterWithUsers(t, devcluster.Options{NodeFlags: []string{"--repository-path", repositoryPath}})
	c.RequireGreen()
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups"}}`)
	gateway := startBareGateway(t, c, dataDirectory, "admin:*")
	state := gateway.state.Load()
	scans, location := state.Indices["scans"], state.Repositories["backups"].CopyLocation()
	restore := &protocol.IndexRestore{Repository: location, SnapshotId: "MISSING", SourceIndexUuid: "MISSING"}
	buildIndex := func(restore *protocol.IndexRestore) *protocol.Index {
		return &protocol.Index{Name: "index", Uuid: "UUID", Settings: scans.Settings, Restore: restore}
	}
	task := &protocol.SnapshotTask{SnapshotId: "MISSING", ParentIds: map[string]string{scans.Uuid: ""}}
	policy := &protocol.SnapshotPolicy{Name: "daily", IsEnabled: true, Definition: []byte("{}")}
	templateBody := []byte(`{"index_patterns":["templated-*"],"template":{"mappings":{}}}`)

	requestCount, refusalCount := 0, 0
	for _, request := range []*protocol.AdminRequest{
		{Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: buildIndex(nil)}},
		{Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: buildIndex(restore)}},
		{Operation: &protocol.AdminRequest_StartRestore{StartRestore: &protocol.RestoreStart{Indices: []*protocol.Index{buildIndex(restore)}}}},
		{Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: &protocol.Index{Uuid: scans.Uuid, Settings: scans.Settings}}},
		{Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: &protocol.Template{Name: "template", IndexPatterns: []string{"templated-*"}, Body: templateBody}}},
		location.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_StartTask{StartTask: task}}),
		location.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportFailedStart{ReportFailedStart: task}}),
		location.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_PutPolicy{PutPolicy: policy}}),
		location.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportListing{ReportListing: &protocol.ListingReport{}}}),
		location.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_DeleteSnapshots{DeleteSnapshots: &protocol.SnapshotDeletion{}}}),
		protocol.NewRepositoryChange(nil, &protocol.Repository{Name: "other", Tasks: []*protocol.SnapshotTask{task}}),
		protocol.NewRepositoryChange(nil, &protocol.Repository{Name: "other", Policies: []*protocol.SnapshotPolicy{policy}}),
	} {
		request = proto.CloneOf(request)
		operation := request.ProtoReflect().WhichOneof(request.ProtoReflect().Descriptor().Oneofs().ByName("operation"))
		visitMutations(request.ProtoReflect().Get(operation).Message(), func() {
			requestCount++
			sent := proto.CloneOf(request)
			sent.RequestId = uint64(requestCount)
			indices := sent.GetStartRestore().GetIndices()
			if sent.GetCreateIndex() != nil {
				indices = append(indices, sent.GetCreateIndex())
			}
			for _, index := range indices {
				index.Name = strings.Replace(index.Name, "index", fmt.Sprint("index-", requestCount), 1)
				index.Uuid = strings.Replace(index.Uuid, "UUID", fmt.Sprint("UUID", requestCount), 1)
			}
			if change := sent.GetChangeRepository(); change.GetReplacement().GetName() == "other" {
				change.Replacement.Name += fmt.Sprint(requestCount)
			}
			if policy := sent.GetChangeSnapshots().GetPutPolicy(); policy.GetName() == "daily" {
				policy.Name += fmt.Sprint(requestCount)
			}
			if gateway.executeAdmin(sent).Error != protocol.AdminError_ADMIN_ERROR_NONE {
				refusalCount++
				return
			}
			useAcceptedChange(t, c, sent, indices)
		})
	}
	for _, operation := range []service.RepositoryOperation{service.RepositoryStart, service.RepositoryCountPending, service.RepositoryPrepareRestore} {
		for _, index := range []*protocol.Index{nil, {Name: "scans"}, {Name: "scans", Settings: &protocol.IndexSettings{ShardCount: math.MaxUint32}}} {
			encoded, err := json.Marshal(map[string]any{"repository": service.RepositoryRequest{
				Operation: operation, Repository: location, Metadata: &protocol.StateDelta{Indices: []*protocol.Index{index}},
				Snapshot: &service.Backup{Name: "malformed", Indices: []service.SnapshotIndex{{ShardCount: index.GetSettings().GetShardCount()}}},
			}})
			c.RequireNoError(err)
			if answer := gateway.exchangeFrames(state.ListLiveNodeIDs()[0], dataplane.FrameQuery, 1, encoded); !bytes.Contains(answer, []byte("expected 1 to")) {
				t.Errorf("query %s: answer %.200s, expected a refusal of the shard count", encoded, answer)
			}
		}
	}
	if refusalCount == 0 || refusalCount == requestCount {
		t.Errorf("refusalCount=%d of requestCount=%d, expected both results", refusalCount, requestCount)
	}
	for _, path := range []string{"/_syncset/status", "/_cat/indices", "/_cat/shards", "/_snapshot", "/_plugins/_sm/policies", "/metrics"} {
		c.RequireStatus(http.StatusOK, http.MethodGet, path, "")
	}
	requireService(t, c)
}

// useAcceptedChange requires that nodes can use the records of an accepted request.
func useAcceptedChange(t *testing.T, c *testcluster.Cluster, request *protocol.AdminRequest, indices []*protocol.Index) {
	t.Helper()
	requireStatus := func(method, path string, body any) {
		t.Helper()
		if err := c.RequireClient().SendJSON(t.Context(), method, path, body, new(any)); err != nil {
			t.Errorf("after the accepted request {%v}: %v", request, err)
		}
	}
	for _, index := range indices {
		if requireStatus(http.MethodGet, "/"+index.Name, nil); index.Restore == nil {
			requireStatus(http.MethodPut, "/"+index.Name+"/_doc/1?routing=1&timeout=20s", struct{}{})
		}
	}
	if request.GetUpdateIndex() != nil {
		requireStatus(http.MethodGet, "/scans", nil)
	}
	if request.GetPutTemplate() != nil {
		requireStatus(http.MethodGet, "/_index_template", nil)
		requireStatus(http.MethodPut, fmt.Sprint("/templated-", request.RequestId), map[string]any{"mappings": struct{}{}})
	}
}

func TestMalformedAttemptsEndNoProcess(t *testing.T) {
	c, dataDirectory := startClusterWithUsers(t, devcluster.Options{})
	c.RequireGreen()
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/1?timeout=60s", `{"member":{"first":1}}`)
	gateway, key, longText := startBareGateway(t, c, dataDirectory), protocol.NewKey("", "1"), strings.Repeat("x", 70_000)
	valid := protocol.Write{Key: protocol.NewKey("", "2"), Source: []byte("{}")}
	grouped := valid
	grouped.Flags = protocol.FlagContinuesGroup

	var attempts []protocol.Attempt
	addWrites := func(writes ...protocol.Write) { attempts = append(attempts, protocol.Attempt{Writes: writes}) }
	for _, source := range []string{"", "{", "[]", `{"member":{"first":1,"first":2}}`, `{"member":[{"first":1,"first":2}]}`, `{}, "injected": {}`, "{\"\xff\":1}"} {
		addWrites(protocol.Write{Action: protocol.ActionUpdate, Key: key, Source: []byte(source)})
		addWrites(protocol.Write{Action: protocol.ActionUpdate, Key: protocol.NewKey("", "3"), Source: []byte("{}"), Upsert: []byte(source + " ")})
		addWrites(protocol.Write{Key: key, Source: []byte(source)})
	}
	addWrites(protocol.Write{Key: protocol.NewKey("routing", longText), Source: valid.Source})
	addWrites(protocol.Write{Key: protocol.NewKey("", ""), Source: valid.Source})
	addWrites(protocol.Write{Key: key, Source: valid.Source, Condition: protocol.ConditionExternal, Version: math.MaxUint64})
	addWrites(grouped, valid, valid)
	addWrites(valid, grouped, valid)
	addWrites(grouped)
	for _, kind := range []protocol.ReadKind{protocol.ReadKeys, protocol.ReadSearch, protocol.ReadExport, protocol.ReadChanges} {
		for _, read := range []protocol.Read{
			{}, {Limit: math.MaxUint32, MaxSize: math.MaxUint32}, {Limit: 1, MaxSize: 1, After: "\xff"}, {Limit: 1, Routing: longText, IsDescending: true},
			{Limit: 1, IDs: []string{"", longText}, After: longText}, {Limit: 1, Routing: "1", IDs: []string{"", longText}, Keys: []protocol.Key{key, key}},
			{Limit: 1, Keys: []protocol.Key{protocol.NewKey("", ""), protocol.NewKey("routing", longText)}},
			{Limit: 1, Cursor: &protocol.Cursor{AfterSeqNo: math.MaxUint64}}, {Limit: 1, Cursor: &protocol.Cursor{AfterSeqNo: 2, ThroughSeqNo: 1, AfterKey: key}},
			{Limit: 1, FeedFlags: protocol.FeedReportsProgress, Cursor: &protocol.Cursor{ThroughSeqNo: math.MaxUint64, Term: math.MaxUint64, IgnoredSeqNo: math.MaxUint64}},
		} {
			if read.Kind = kind; read.Cursor == nil {
				read.Cursor = &protocol.Cursor{}
			}
			attempts = append(attempts, protocol.Attempt{Read: &read})
		}
	}
	for _, isRelayed := range []bool{false, true} {
		for _, attempt := range attempts {
			gateway.sendAttempt("scans", attempt, isRelayed)
			gateway.awaitAttempt("scans", protocol.Attempt{Writes: []protocol.Write{valid}}, isRelayed)
		}
		// The retry has fewer writes than the request that the primary has logged.
		gateway.awaitAttempt("scans", protocol.Attempt{Writes: []protocol.Write{valid, valid}}, isRelayed)
		retried := protocol.RequestID{Origin: gateway.origin.Load(), Number: gateway.attemptNumber}
		gateway.awaitAttempt("scans", protocol.Attempt{Request: retried, InDoubtSince: 1, Writes: []protocol.Write{valid}}, isRelayed)
	}

	var result struct {
		Hits struct{ Hits []map[string]any }
	}
	c.RequireNoError(c.RequireClient().SendJSON(t.Context(), http.MethodGet, "/scans/_search", nil, &result))
	if hits := result.Hits.Hits; len(hits) != 2 || fmt.Sprint(hits[0]["_source"]) != "map[member:map[first:1]]" {
		t.Errorf("hits=%.300v, expected the unchanged document 1, and document 2", hits)
	}
	c.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	requireService(t, c)
}
